#include "client/file_lifecycle.h"
#include "client/file_state.h"

namespace rangefs::client {

FileState::FileState(CoreState& core)
    : cache(core.cached_byte_count), lease(core.session.get_lease()) {}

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
    : CoreContext{std::move(core_options), core_effects}, session(*this, *this) {}

CoreState::~CoreState() {
  // Pending work refers back to its file.
  for (const auto& [handle, file] : files) {
    file->lock_operations.clear();
    file->submitted_lock_operations.clear();
    file->close_callbacks.clear();
    file->uncommitted = {};
  }
}

void CoreState::schedule_advance(FileState& file) {
  if (!std::exchange(file.needs_advance, true)) files_to_advance.push_back(file.shared_from_this());
}

void CoreState::run_pending_work() {
  do {
    for (size_t index = 0; index < files_to_advance.size(); ++index) {
      const FileReference file = std::move(files_to_advance[index]);
      file->needs_advance = false;
      advance_file(*this, *file);
    }
    files_to_advance.clear();
    session.dispatch_requests();
  } while (!files_to_advance.empty());
  if (files.empty()) session.destroy_if_idle();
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

void CoreState::handle_fatal_error(const Error& error) {
  final_error = error;
  if (error.code != ErrorCode::kShutDown) handle_revocation();
  for (const FileReference& file : list_files()) retire_file(*this, *file, error);
  session.abort(error);
}

}  // namespace rangefs::client
