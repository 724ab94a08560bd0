#include "client/model/file_state.h"

#include "client/session/errors.h"

namespace rangefs::client {
namespace {

/// Whether the lease of `core` may protect a lock at `now`, or did so past its deadline: the
/// program may then have lost the lock before it unlocked. Until its deadline the core can grant
/// one at any moment, so its files are not examined.
bool may_have_locks(const CoreState& core, TimePoint now) {
  const TimePoint deadline = core.session.get_lease().get_deadline();
  if (core.files.empty()) return false;
  if (now < deadline || core.last_release_time >= deadline) return true;
  auto& [search_deadline, file] = core.lock_search;
  if (search_deadline != deadline || (file && (file->final_error || !file->locks.has_locks()))) {
    const auto entry = std::ranges::find_if(
        core.files, [](const auto& entry) { return entry.second->locks.has_locks(); });
    search_deadline = deadline;
    file = entry == core.files.end() ? nullptr : entry->second;
  }
  return file != nullptr;
}

/// It differs between clients, so that those which close their files at one instant take turns.
Duration select_close_interval(const CoreOptions& options) {
  return std::chrono::microseconds{15'000 +
                                   std::hash<std::string>{}(options.client_owner) % 20'000};
}

void publish_deadlines(const SharedState& shared) {
  CoreState* earliest = std::ranges::min(shared.cores, {}, &CoreState::fencing_deadline);
  TimePoint second_deadline = TimePoint::max();
  for (CoreState* core : shared.cores) {
    if (core == earliest) continue;
    second_deadline = std::min(second_deadline, core->fencing_deadline);
    core->foreign_deadline.store(earliest->fencing_deadline, std::memory_order_release);
  }
  earliest->foreign_deadline.store(second_deadline, std::memory_order_release);
}

void update_fencing_deadline(CoreState& core) {
  const TimePoint deadline =
      may_have_locks(core, core.now) ? core.session.get_lease().get_deadline() : TimePoint::max();
  if (std::exchange(core.fencing_deadline, deadline) != deadline) publish_deadlines(*core.shared);
}

}  // namespace

FileState::FileState(CoreState& core)
    : cache(core.shared->block_pool),
      lease(core.session.get_lease()),
      change_notices(core.session.get_change_notices()),
      foreign_deadline(core.foreign_deadline),
      indirectly_guarded_count(core.shared->indirectly_guarded_count),
      is_client_halted(core.shared->is_halted) {}

void Interruption::arm(CoreState& core, RequestId id, Timeout timeout,
                       const std::function<void(Error)>& interrupt) {
  if (timeout > kNoWait && timeout < TimePoint::max() - core.now) {
    timer_ = core.timers.add_timer(core.now + timeout,
                                   [interrupt] { interrupt({.code = ErrorCode::kTimedOut}); });
  }
  id_ = id;
  if (id != RequestId{}) core.cancellable_requests.emplace(id, interrupt);
}

void Interruption::disarm(CoreState& core) {
  core.timers.cancel_timer(timer_);
  if (id_ != RequestId{}) core.cancellable_requests.erase(std::exchange(id_, RequestId{}));
}

CoreState::CoreState(CoreOptions core_options, CoreEffects& core_effects)
    : CoreContext{std::move(core_options), core_effects},
      shared(options.shared_state ? options.shared_state : std::make_shared<SharedState>()),
      session(*this, *this),
      close_batcher(*this, session, select_close_interval(options)) {
  shared->cores.push_back(this);
  publish_deadlines(*shared);
}

CoreState::~CoreState() {
  std::erase(shared->cores, this);
  // Pending work refers back to its file.
  for (const auto& [handle, file] : files) {
    file->lock_operations.clear();
    file->submitted_lock_operations.clear();
    file->wait_groups = {};
    file->close_callbacks.clear();
    file->uncommitted = {};
    file->read_ahead.fetches.clear();
    file->cache.clear();
  }
}

void CoreState::execute(TimePoint time, absl::FunctionRef<void(CoreState&)> action) {
  if (shared->is_halted) return;
  // A referral or a commit can lead from a callback of this core back to it.
  if (std::exchange(is_executing, true)) return action(*this);
  now = time;
  action(*this);
  run_pending_work();
  update_fencing_deadline(*this);
  if (shared->has_unreported_restoration && now < fencing_deadline && are_other_leases_valid()) {
    shared->has_unreported_restoration = false;
    report_event(EventType::kLeaseRestored);
  }
  if ((!files.empty() || session.has_sent_mutation()) &&
      !std::exchange(is_group_use_recorded, true)) {
    effects.record_group_use(session.get_server_scope());
  }
  is_executing = false;
}

void CoreState::schedule_advance(FileState& file) {
  if (!std::exchange(file.needs_advance, true)) files_to_advance.push_back(file.shared_from_this());
}

void CoreState::run_pending_work() {
  do {
    for (size_t index = 0; index < files_to_advance.size(); ++index) {
      const FileReference file = std::move(files_to_advance[index]);
      file->needs_advance = false;
      advance_file(*file);
    }
    files_to_advance.clear();
    session.dispatch_requests();
  } while (!files_to_advance.empty());
  if (files.empty()) session.destroy_if_idle();
}

TimePoint CoreState::get_write_deadline() {
  TimePoint earliest = TimePoint::max();
  for (const CoreState* other : shared->cores) {
    if (other != this && may_have_locks(*other, now)) {
      earliest = std::min(earliest, other->session.get_lease().get_deadline());
    }
  }
  if (earliest != TimePoint::max())
    latest_write_deadline = std::max(latest_write_deadline, earliest);
  return earliest;
}

void CoreState::end_other_change_leases(bool renews_leases) {
  for (CoreState* other : shared->cores) {
    ChangeNotices& notices = other->session.get_change_notices();
    if (other == this || !notices.has_leases) continue;
    ++notices.recall_count;
    if (renews_leases && other->has_open_files()) {
      other->effects.report_changed_files(other->options.group_index);
    }
  }
}

FileState* CoreState::find_file(std::string_view handle) const {
  const auto entry = files.find(absl::string_view{handle.data(), handle.size()});
  return entry == files.end() ? nullptr : entry->second.get();
}

std::vector<FileReference> CoreState::list_files() const {
  std::vector<FileReference> list;
  list.reserve(files.size());
  for (const auto& [handle, file] : files) list.push_back(file);
  return list;
}

void CoreState::set_location_hash(FileState& file, std::optional<size_t> hash) {
  if (file.location_hash == hash) return;
  if (hash) location_hashes.insert(*hash);
  if (file.location_hash) location_hashes.erase(location_hashes.find(*file.location_hash));
  file.location_hash = hash;
}

FilePin::FilePin(CoreState& core, FileReference file) : core_(&core), file_(std::move(file)) {
  ++file_->pending_request_count;
}

void FilePin::release() {
  if (!file_) return;
  if (--file_->pending_request_count == 0 && file_->open_count == 0) {
    core_->schedule_advance(*file_);
  }
  file_.reset();
}

Result<void> check_open(const CoreState& core, const OpenInstance& open, uint32_t share_access) {
  const auto make_bad_file_error = [](const char* detail) {
    return tl::make_unexpected(Error{.code = ErrorCode::kBadFile, .detail = detail});
  };
  if (open.is_closed) return make_bad_file_error("the file is closed");
  if (core.final_error) return tl::make_unexpected(*core.final_error);
  if (open.file->final_error) return tl::make_unexpected(*open.file->final_error);
  if ((share_access & ~open.share_access) == 0) {
    if ((share_access & ~open.file->share_access & nfs::kShareWrite) == 0) return {};
    return tl::make_unexpected(
        make_errno_error(EACCES, "the server refused to reopen the file for writing"));
  }
  return make_bad_file_error(share_access == nfs::kShareRead ? "the file is not open for reading"
                                                             : "the file is not open for writing");
}

Error handle_file_status(CoreState& core, FileState& file, nfs::Status status) {
  if (is_state_lost(status)) core.lose_file(file, status);
  return convert_status(status);
}

}  // namespace rangefs::client
