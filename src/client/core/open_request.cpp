#include "client/core/open_request.h"

#include <absl/hash/hash.h>
#include <fmt/compile.h>
#include <sys/stat.h>

#include <bit>

#include "client/core/combined_calls.h"
#include "client/core/file_lifecycle.h"
#include "client/core/namespace_requests.h"
#include "client/data/attribute_conversion.h"
#include "client/data/read_requests.h"
#include "client/data/uncommitted_writes.h"
#include "client/delegation/delegation.h"
#include "client/delegation/lock_changes.h"
#include "client/fencing/mutation.h"
#include "client/locking/lock_limit.h"
#include "client/locking/lock_operation.h"
#include "client/locking/lock_requests.h"
#include "client/locking/lock_undo.h"
#include "client/model/undo_timer.h"
#include "client/session/errors.h"
#include "wire/name_types.h"

namespace rangefs::client {
namespace {

using nfs::Status;

/// Private owners are this plus a serial number, far from the small IDs that applications choose.
constexpr uint64_t kPrivateOwnerBase = 0xf11e'0000'0000'0000;
/// How long an open with kNoWait waits for a connection, such as the first one to another group.
constexpr Duration kConnectionCheckInterval = std::chrono::seconds{2};
/// How long opens wait for another group to confirm or revoke locks that are past their deadline.
constexpr Duration kMaxLossReportWait = std::chrono::seconds{2};
constexpr Duration kLossReportPollInterval = std::chrono::milliseconds{5};

/// Whether another group may be about to report a lost lock, which fences every open file. A group
/// that is down never answers, so the waits for one deadline share one timeout.
bool must_await_loss_report(CoreState& core) {
  if (core.are_other_leases_valid()) return false;
  SharedState::LossReportWait& wait = core.shared->loss_report_wait;
  const TimePoint deadline = core.foreign_deadline;
  if (deadline > wait.lease_deadline) wait = {deadline, core.now + kMaxLossReportWait};
  return core.now < wait.end_time;
}

/// Opens a file, then locks and truncates it as the options ask. The truncation is last, because it
/// cannot be undone. A failure is reported once the other steps are undone.
///
/// The file behind a name is unknown until the reply, and a CLOSE of it may be in flight. So OPEN
/// uses a new open-owner, whose state no other call can change. If the file turns out to be open
/// already, that redundant open is closed again.
class OpenRequest final : public Request {
 public:
  OpenRequest(CoreState& core, Location location, const OpenOptions& options, FenceStamp stamp,
              Callback<OpenReference> callback)
      : core_(core),
        stamp_(stamp),
        location_(std::move(location)),
        options_(options),
        callback_(std::move(callback)),
        open_(std::make_shared<OpenInstance>()) {
    credentials = core.session.encode_credentials(options.caller);
    starts_at_root = location_.base.bytes.empty();
    open_->credentials = credentials;
    open_->share_access = static_cast<uint32_t>(options.access);
    open_->private_owner = OwnerId{kPrivateOwnerBase + core.next_serial++};
    if (!fence_.permits_mutation(stamp) && options.creation == Creation::kCreateIfMissing) {
      options_.creation = Creation::kOpenExisting;
      is_creation_fenced_ = true;
    }
    is_recorded = options_.creation != Creation::kOpenExisting;
    if (is_recorded) fixed_call_serial = core.session.allocate_call_serial();
  }

  void start(RequestId id) {
    if (const auto valid = check_options(); !valid) return handle_failure(valid.error());
    Timeout timeout = options_.timeout;
    if (options_.first_lock && options_.first_lock->timeout > kNoWait) {
      const Timeout lock_timeout = std::exchange(options_.first_lock->timeout, kWaitForever);
      timeout = timeout > kNoWait ? std::min(timeout, lock_timeout) : lock_timeout;
    }
    // The lock gets a timeout that never elapses, which keeps deadlock detection away from it.
    if (options_.first_lock && options_.first_lock->timeout > kNoWait && timeout != kWaitForever) {
      options_.first_lock->timeout = kWaitForever - Timeout{1};
    }
    is_nonblocking_ = timeout <= kNoWait;
    if (is_nonblocking_) schedule_connection_check();
    if (is_nonblocking_ || Interruption::is_needed(id, timeout)) {
      cancellation = &cancellation_;
      interruption_.arm(core_, id, timeout,
                        [self = share(this)](const Error& error) { self->interrupt(error); });
    }
    core_.session.submit(shared_from_this());
  }

  bool encode(CallBuilder& builder) override {
    pin_.release();
    end_creation();
    if (!get_client_error() && must_await_loss_report(core_)) {
      core_.session.submit_at(shared_from_this(), core_.now + kLossReportPollInterval);
      return false;
    }
    if (!begin_creation()) return false;
    if (const std::optional<Error> error = get_client_error()) {
      handle_failure(*error);
      return false;
    }
    if (options_.is_speculative) {
      if (!core_.session.has_extensions()) {
        handle_failure(make_errno_error(EAGAIN));
        return false;
      }
      builder.add_operations(nfs::SetNameFlagsArgs{nfs::kNameSpeculativeOpen});
    }
    select_file_state();
    namespace_version_ = core_.namespace_version;
    const size_t name_count = location_.components.empty() || is_name_verified() ? 0 : 1;
    encode_location(builder, location_, location_.components.size() - name_count);
    if (is_name_verified()) {
      builder.add_operations(
          nfs::VerifyArgs{{{nfs::Attr::kFilehandle}, encode_xdr(file_->handle)}});
    }

    const std::string owner_name = format_open_owner(file_->serial);
    requests_delegation = wants_delegation() && !core_.shared->is_suspended;
    nfs::OpenArgs args{
        .share_access = open_->share_access |
                        (requests_delegation ? nfs::kWantWriteDelegation : nfs::kWantNoDelegation),
        .owner = {core_.session.get_client_id(), owner_name}};
    if (name_count > 0) args.claim = {nfs::ClaimType::kName, location_.components.back()};
    if (creation_token_) {
      const AttributeValues values{core_.session, options_.mode, options_.umask};
      // The verifier identifies this creation if the call is repeated after a server restart.
      const uint64_t verifier = boost::endian::native_to_big(fixed_call_serial);
      args.create = {options_.creation == Creation::kCreateNew ? nfs::CreateMode::kExclusive41
                                                               : nfs::CreateMode::kUnchecked,
                     std::bit_cast<nfs::Verifier>(verifier), values.get_view()};
      creation_token_->add_operation(builder, args);
    } else {
      builder.add_operations(args);
    }
    builder.add_operations(nfs::GetFhArgs{}, nfs::GetAttrArgs{get_attribute_mask(core_.session)});
    encode_first_lock(builder);
    return true;
  }

  void handle_reply(Reply& reply) override {
    end_creation();
    nfs::OpenResult result;
    std::string_view handle;
    if (options_.is_speculative) reply.skip_results(1);
    reply.skip_results(std::max<size_t>(location_.components.size(), 1));
    if (is_name_verified() && !reply.skip_results(2) && reply.get_status() == Status::kNotSame) {
      options_.expected_file = {};
      return core_.session.submit(shared_from_this());
    }
    if (!reply.take_result(result) || !reply.take_result(handle)) {
      return retry_or_fail(reply.get_status());
    }
    nfs::Attributes attributes;
    reply.take_result(attributes);
    Status status = reply.get_status();
    open_->node = {{std::string{handle}, core_.options.group_index},
                   convert_attributes(attributes)};
    // RFC 8881 section 18.16.4: the server may have stored the verifier in the file's times.
    needs_time_reset_ = needs_time_reset_ || (options_.creation == Creation::kCreateNew &&
                                              result.attributes_set.has(nfs::Attr::kTimeModify));
    // A new file needs no truncation. Another empty one may have been emptied by a change that a
    // crash can still undo.
    const bool has_set_mode = result.attributes_set.has(nfs::Attr::kMode) ||
                              result.attributes_set.has(nfs::Attr::kModeUmask);
    const bool is_created = creation_ || (has_set_mode && attributes.size == 0);
    if (is_created && !options_.first_lock) options_.truncate = false;
    may_have_effect_ =
        may_have_effect_ || options_.creation == Creation::kCreateNew || has_set_mode;
    // The call may have created the file, so it succeeds if it has not returned and needs no more.
    if (callback_ && is_recorded && cancellation_.error && status == Status::kOk &&
        !options_.first_lock && !options_.truncate && core_.find_file(handle) == nullptr &&
        core_.session.is_lease_valid()) {
      resume_call();
    }
    if (const std::optional<Error> error = get_client_error()) record_error(*error);
    if (pin_.get() != nullptr) return handle_shared_open(reply, result, status);

    file_->handle = handle;
    file_->open_stateid = make_unversioned(result.stateid);
    file_->open_epoch = core_.session.get_epoch();
    file_->server_notifies_waiters = (result.flags & nfs::kOpenResultMayNotifyLock) != 0;
    if (first_lock_ && create_lock_undo()) {
      lock_undo_->watch_later_calls(*file_);
      lock_undo_->record_locks(file_->locks.take_contents().table);
    }
    const bool is_locked = first_lock_ && lock_changes_.decode(*file_, reply) &&
                           file_->locks.take_contents().table.acquire_lock(*first_lock_);
    // A late grant may have been revoked, and must not count as a lost lock. The call starts over.
    if (is_locked && (!core_.session.is_lease_valid() || has_foreign_unstable_writes(core_))) {
      status = Status::kDelay;
    }
    const bool is_usable =
        !cancellation_.error && status == Status::kOk && core_.find_file(handle) == nullptr;
    if (is_usable) core_.files.emplace(file_->handle, file_);
    accept_delegation(core_, handle, result.delegation, reply);
    if (!is_usable) return handle_redundant_open(status);
    if (file_->delegation.is_pending() && !reply.is_retransmitted) {
      file_->granted_attributes = {{open_->node.attributes, namespace_version_},
                                   file_->cache.get_version()};
    }
    if (is_locked) {
      options_.first_lock.reset();
      is_locked_ = true;
      decode_first_read(reply);
      ++core_.statistics.server_lock_count;
    }
    attach_to_file(*file_);
    if (reply.get_status() == Status::kDenied && has_nonblocking_lock()) {
      return fail_call(convert_status(Status::kDenied));
    }
    finish_open();
  }

  /// The file was created. Its name may lead to another one by now.
  void handle_recorded_result(const nfs::FindCallResult& result) override {
    end_creation();
    may_have_effect_ = true;
    if (options_.creation != Creation::kOpenExisting) {
      creation_.emplace(std::exchange(location_, {{std::string{result.created_filehandle}}}),
                        std::exchange(options_.creation, Creation::kOpenExisting));
    }
    core_.session.submit(shared_from_this());
  }

  void handle_failure(const Error& error) override {
    pin_.release();
    end_creation();
    fail_call(error);
  }

  void abandon_query(const Error& error) override {
    if (open_->file || options_.first_lock || is_recorded) return;
    cancellation = &cancellation_;
    interrupt(error);
  }

 private:
  /// A fenced client may open a file, but the File of a call that began before the loss could be
  /// used under the lost lock.
  [[nodiscard]] std::optional<Error> get_client_error() const {
    if (core_.final_error) return core_.final_error;
    const bool is_change = options_.truncate || options_.creation != Creation::kOpenExisting;
    const bool is_fenced = is_change
                               ? !fence_.permits_mutation(stamp_)
                               : options_.access != Access::kRead && fence_.has_loss_since(stamp_);
    return is_fenced ? std::optional{make_fence_error()} : std::nullopt;
  }

  [[nodiscard]] bool has_nonblocking_lock() const {
    return options_.first_lock && options_.first_lock->timeout <= kNoWait;
  }

  void schedule_connection_check() {
    core_.timers.add_timer(
        core_.now + kConnectionCheckInterval, [weak = std::weak_ptr<OpenRequest>{share(this)}] {
          const auto self = weak.lock();
          if (!self || !self->callback_ || self->cancellation_.error || !self->is_nonblocking_)
            return;
          if (self->core_.session.is_ready()) return self->schedule_connection_check();
          self->interrupt({.code = ErrorCode::kTimedOut});
        });
  }

  /// Returns false if it has failed the call.
  bool begin_creation() {
    if (options_.creation == Creation::kOpenExisting) return true;
    const Result<MutationToken> token =
        MutationToken::begin_mutation(core_, {.kind = MutationKind::kCreation, .stamp = stamp_});
    if (token) {
      creation_token_ = *token;
    } else {
      handle_failure(token.error());
    }
    return token.has_value();
  }

  void end_creation() {
    if (const auto token = std::exchange(creation_token_, std::nullopt)) token->end_mutation();
  }

  /// Ends the step in progress, whose completion then fails the call.
  void interrupt(const Error& error) {
    const auto self = share(this);
    if (awaits_lease_ || is_reading_) return fail_call(error);
    record_error(error);
    core_.session.cancel_calls(
        [this](const Request& request) { return request.cancellation == cancellation; });
    // An OPEN alone keeps nobody waiting.
    if (!open_->file && !first_lock_ && !is_recorded) return report_failure();
    start_undo_timer();
    if (open_->file) cancel_lock_waits(core_, *open_->file, open_.get(), error);
  }

  void record_error(const Error& error) {
    if (!cancellation_.error) cancellation_.error = error;
    interruption_.disarm(core_);
  }

  /// After a step that cannot be undone, the call ignores its timeout and its cancellation.
  void resume_call() {
    is_nonblocking_ = false;
    cancellation_.error.reset();
    interruption_.disarm(core_);
    undo_timer_.stop(core_);
  }

  void start_undo_timer() {
    undo_timer_.start(
        core_, [self = share(this)] { self->leave_step(); }, cancellation_.effect_deadline);
  }

  /// Fails the call while a step is still in progress. The undo of its lock is queued first: if it
  /// followed that step, it would release the locks that the same owner takes meanwhile.
  void leave_step() {
    may_have_effect_ = may_have_effect_ || first_lock_ || is_locking_ || is_locked_;
    const auto undo = std::exchange(lock_undo_, nullptr);
    if (undo && (is_locked_ || !undo->is_possible())) undo->restore_locks(core_, open_, [] {});
    report_failure();
  }

  /// Undoes the completed steps, then reports the call's first error. No step may be in progress.
  void fail_call(const Error& error) {
    record_error(error);
    if (!open_->file) return report_failure();
    start_undo_timer();
    const auto close = [self = share(this)] {
      close_open(self->core_, self->open_, [self](const Result<void>&) { self->report_failure(); });
    };
    if (!is_locked_ || !lock_undo_) return close();
    std::exchange(lock_undo_, nullptr)->restore_locks(core_, open_, close);
  }

  void report_failure() {
    undo_timer_.stop(core_);
    const bool has_unanswered_mutation = cancellation_.effect_deadline != TimePoint{};
    complete_once(callback_,
                  tl::make_unexpected(mark_outcome(*cancellation_.error,
                                                   may_have_effect_ || has_unanswered_mutation)));
  }

  /// Closing the open releases the locks of its private owner, but not those of an explicit one.
  bool create_lock_undo() {
    if (options_.first_lock->owner.id == 0) return false;
    lock_undo_ = std::make_shared<LockUndo>(*convert_lock_request(*open_, *options_.first_lock));
    return true;
  }

  [[nodiscard]] Result<void> check_options() const {
    if (location_.components.empty() && options_.creation != Creation::kOpenExisting) {
      return tl::make_unexpected(make_errno_error(EINVAL, "creation requires a name"));
    }
    uint32_t required_access = options_.truncate ? nfs::kShareWrite : 0;
    if (options_.first_lock) {
      required_access |= get_required_access(options_.first_lock->type);
      const Result<LockRange> range = convert_range(options_.first_lock->range);
      if (!range) return tl::make_unexpected(range.error());
    }
    if (options_.first_read) {
      required_access |= nfs::kShareRead;
      if (!options_.first_lock || options_.truncate || options_.first_read->byte_count == nullptr) {
        return tl::make_unexpected(make_errno_error(
            EINVAL, "first_read requires first_lock and byte_count, and excludes truncate"));
      }
    }
    if ((required_access & ~open_->share_access) == 0) return {};
    return tl::make_unexpected(
        Error{.code = ErrorCode::kBadFile,
              .detail = "access does not permit truncate, first_lock or first_read"});
  }

  [[nodiscard]] bool wants_delegation() const {
    return core_.options.use_delegations && options_.want_delegation &&
           (open_->share_access & nfs::kShareWrite) != 0;
  }

  /// Whether the attempt looks the name up, and opens it only if it is the expected file.
  [[nodiscard]] bool is_name_verified() const {
    return pin_.get() != nullptr && !location_.components.empty();
  }

  void select_file_state() {
    const Handle& handle = location_.components.empty() ? location_.base : options_.expected_file;
    FileState* known_file =
        options_.creation == Creation::kOpenExisting ? core_.find_file(handle.bytes) : nullptr;
    if (known_file != nullptr) {
      file_ = known_file->shared_from_this();
      pin_ = FilePin{core_, file_};
      return;
    }
    // A repeated attempt keeps its open-owner, so that it cannot leave a second open behind.
    if (file_ && file_->handle.empty()) return;
    file_ = std::make_shared<FileState>(core_);
    file_->serial = core_.next_serial++;
    file_->credentials = credentials;
    file_->share_access = open_->share_access;
    file_->open_stateid = nfs::kCurrentStateid;
  }

  /// A lock under a redundant open has another owner at the server. It would wait for the locks of
  /// its real owner, and must then be released and queue again.
  [[nodiscard]] bool may_be_redundant() const {
    if (has_nonblocking_lock()) return false;
    if (core_.location_hashes.contains(location_hash_)) return true;
    if (options_.first_lock->owner.id == 0) return false;  // The private owner has no lock yet.
    const OwnerId owner = open_->resolve_owner(options_.first_lock->owner);
    const LockRange range = *convert_range(options_.first_lock->range);
    return std::ranges::any_of(core_.files, [&](const auto& entry) {
      FileState& file = *entry.second;
      return file.owners.contains(owner) &&
             file.locks.visit_contents([&](const LocalLocks::Contents& contents) {
               return contents.table.find_first_lock(owner, range).has_value();
             });
    });
  }

  void encode_first_lock(CallBuilder& builder) {
    first_lock_.reset();
    if (!options_.first_lock || pin_.get() != nullptr || !core_.are_other_leases_valid()) return;
    if (has_foreign_unstable_writes(core_)) return;
    // Another open of this client may hold the same owner's lock, and the server would deny this
    // one.
    if (options_.first_lock->owner.id != 0 && options_.first_lock->timeout == kNoWait) return;
    if (may_be_redundant()) return;
    first_lock_ = *convert_lock_request(*open_, *options_.first_lock);
    if (const uint32_t process_id = options_.first_lock->owner.process_id; process_id != 0) {
      file_->locks.take_contents().process_ids[first_lock_->owner] = process_id;
    }
    lock_changes_.clear();
    lock_changes_.is_blocking = !has_nonblocking_lock();
    lock_changes_.add_change(
        {first_lock_->owner, first_lock_->range, get_lock_action(first_lock_->kind)});
    lock_changes_.encode(core_, *file_, builder);
    if (!has_attached_read()) return;
    builder.add_operations(
        nfs::ReadArgs{nfs::kCurrentStateid, read_offset_,
                      static_cast<uint32_t>(options_.first_read->buffer.size())});
  }

  [[nodiscard]] bool has_attached_read() const {
    return options_.first_read && options_.first_read->buffer.size() <= kMaxAttachedReadSize;
  }

  /// A failed or short read is repeated as a step of its own.
  void decode_first_read(Reply& reply) {
    nfs::ReadResult result;
    if (!has_attached_read() || !reply.take_result(result)) return;
    if (result.is_end_of_file || result.data.size() == options_.first_read->buffer.size()) {
      complete_first_read(result.data);
    }
  }

  void complete_first_read(std::string_view data) {
    const auto [buffer, byte_count] = *std::exchange(options_.first_read, std::nullopt);
    *byte_count = data.copy(reinterpret_cast<char*>(buffer.data()), buffer.size());
  }

  void retry_or_fail(Status status) {
    pin_.release();
    if (cancellation_.error) return fail_call(*cancellation_.error);
    if (is_transient(status) && options_.is_speculative) return fail_call(make_errno_error(EAGAIN));
    if (status == Status::kGrace && (is_nonblocking_ || has_nonblocking_lock()))
      return fail_call(convert_status(status));
    if (is_transient(status)) return core_.session.retry_later(shared_from_this());
    if (status == Status::kNoEnt && is_creation_fenced_) return fail_call(make_fence_error());
    if (status == Status::kStale && !creation_ && named_open_) {
      std::tie(location_, options_.creation) = *std::exchange(named_open_, std::nullopt);
      if (is_recorded) fixed_call_serial = core_.session.allocate_call_serial();
      return core_.session.submit(shared_from_this());
    }
    if (status != Status::kStale || !creation_) return handle_failure(convert_status(status));
    if (creation_->second == Creation::kCreateNew) {
      return handle_failure(
          make_errno_error(EIO, "the file was created, and removed before it could be opened"));
    }
    // The created file is gone, so the call counts as one that followed its removal.
    std::tie(location_, options_.creation) = *std::exchange(creation_, std::nullopt);
    fixed_call_serial = core_.session.allocate_call_serial();
    core_.session.submit(shared_from_this());
  }

  /// The OPEN used the open-owner of a file that is open already.
  void handle_shared_open(const Reply& reply, const nfs::OpenResult& result, Status status) {
    accept_delegation(core_, file_->handle, result.delegation, reply);
    if (file_->final_error) return retry_or_fail(Status::kDelay);
    if (cancellation_.error || status != Status::kOk) return retry_or_fail(status);
    attach_to_file(*file_);
    pin_.release();
    finish_open();
  }

  void handle_redundant_open(Status status) {
    FileState* known_file = core_.find_file(file_->handle);
    if (!location_.components.empty() && options_.creation != Creation::kCreateNew) {
      named_open_.emplace(location_, options_.creation);
    }
    location_ = {open_->node.handle};
    options_.creation = Creation::kOpenExisting;
    if (cancellation_.error || status != Status::kOk) {
      if (cancellation_.error) start_undo_timer();
      return close_at_server(core_, file_, [self = share(this), status](const Result<void>&) {
        self->retry_or_fail(status);
      });
    }
    if ((open_->share_access & ~known_file->share_access) != 0) {
      // Widen the open that stays.
      return close_at_server(core_, file_, [self = share(this)](const Result<void>&) {
        self->core_.session.submit(self);
      });
    }
    attach_to_file(*known_file);
    if (!first_lock_) {
      close_at_server(core_, file_, nullptr);
      return finish_open();
    }
    // The lock under the redundant open would conflict with the real one.
    close_at_server(core_, file_,
                    [self = share(this)](const Result<void>&) { self->finish_open(); });
  }

  void attach_to_file(FileState& file) {
    if ((open_->share_access & ~file.share_access) != 0) file.credentials = credentials;
    file.share_access |= open_->share_access;
    core_.set_location_hash(file, location_hash_);
    if (core_.options.use_delegations && options_.want_delegation) {
      enable_delegation_requests(file, wants_delegation());
    }
    open_->file = file.shared_from_this();
    add_open(core_, open_, &file == file_.get() && pin_.get() == nullptr);
    static_cast<void>(reserve_lock(core_, file));  // Lets the first lock use the fast path.
    core_.schedule_advance(file);
  }

  /// Performs the next step that follows OPEN.
  void finish_open() {
    if (cancellation_.error) return fail_call(*cancellation_.error);
    if (std::exchange(needs_time_reset_, false)) {
      const timespec now{.tv_nsec = UTIME_NOW};
      return change_attributes({.access_time = now, .modify_time = now});
    }
    if (options_.first_lock) return acquire_first_lock();
    if (options_.first_read) return start_first_read();
    if (std::exchange(options_.truncate, false)) {
      return change_attributes({.size = 0});
    }
    awaits_lease_ = true;
    core_.session.call_when_lease_valid([self = share(this)] {
      if (self->cancellation_.error) return;
      self->interruption_.disarm(self->core_);
      const auto& error = self->open_->file->final_error;
      if (error) return self->handle_failure(*error);
      if (std::exchange(self->lock_undo_, nullptr))
        self->core_.schedule_advance(*self->open_->file);
      complete_once(self->callback_, self->open_);
    });
  }

  void acquire_first_lock() {
    create_lock_undo();
    is_locking_ = true;
    acquire_lock(
        core_, RequestId{}, open_, *std::exchange(options_.first_lock, std::nullopt),
        [self = share(this)](const Result<Grantor>& grantor) {
          self->is_locking_ = false;
          if (!grantor && grantor.error().is_outcome_unknown) self->may_have_effect_ = true;
          if (!grantor) return self->fail_call(grantor.error());
          self->is_locked_ = true;
          if (self->callback_ && self->lock_undo_ && !self->lock_undo_->is_possible()) {
            self->resume_call();
          }
          self->finish_open();
        },
        nullptr, this, lock_undo_);
  }

  void start_first_read() {
    is_reading_ = true;
    // The read of an interrupted call ends after the caller's buffer is gone.
    const auto data = std::make_shared<std::string>(options_.first_read->buffer.size(), '\0');
    read_file(core_, open_, read_offset_, std::as_writable_bytes(std::span{*data}),
              [self = share(this), data](const Result<size_t>& size) {
                self->is_reading_ = false;
                if (self->cancellation_.error) return;
                if (!size) return self->fail_call(size.error());
                self->complete_first_read(std::string_view{*data}.substr(0, *size));
                self->finish_open();
              });
  }

  void change_attributes(const AttributeChanges& changes) {
    auto on_changed = [self = share(this),
                       is_truncation = changes.size.has_value()](const Result<Attributes>& result) {
      if (!result) return self->fail_call(result.error());
      self->open_->node.attributes = *result;
      if (is_truncation && self->callback_) self->resume_call();
      self->finish_open();
    };
    const bool was_blocked = std::exchange(core_.shared->is_caller_blocked, is_caller_blocked_);
    set_attributes(core_, open_, changes, std::move(on_changed), this);
    core_.shared->is_caller_blocked = was_blocked;
  }

  CoreState& core_;
  const WriteFence& fence_ = get_write_fence(core_);
  FenceStamp stamp_;
  Location location_;
  size_t location_hash_ = absl::HashOf(location_.base.bytes, location_.components);
  OpenOptions options_;               // The steps that are done are removed from it.
  Callback<OpenReference> callback_;  // Empty once the call has returned.
  OpenReference open_;
  Interruption interruption_;
  Cancellation cancellation_;  // Its error is also set by a step that fails.
  UndoTimer undo_timer_;
  std::shared_ptr<LockUndo> lock_undo_;
  FileReference file_;                  // Whose open-owner the latest attempt used.
  FilePin pin_;                         // Set if `file_` was open before that attempt.
  std::optional<HeldLock> first_lock_;  // Set if it is part of that attempt.
  LockChangeList lock_changes_;
  std::optional<std::pair<Location, Creation>>
      creation_;  // Of a file that is now opened by handle.
  /// Of an open by name that continues by handle. It starts over if that file is removed.
  std::optional<std::pair<Location, Creation>> named_open_;
  uint64_t read_offset_ = options_.first_lock.value_or(LockRequest{}).range.offset;
  std::optional<MutationToken> creation_token_;  // Set while an attempt may create the file.
  bool is_caller_blocked_ = core_.shared->is_caller_blocked;  // Also during the later steps.
  bool is_creation_fenced_ = false;
  bool is_nonblocking_ = false;
  bool needs_time_reset_ = false;
  bool is_locking_ = false;
  bool is_locked_ = false;
  bool may_have_effect_ = false;  // A creation or a lock outlasts a failure of the call.
  bool is_reading_ = false;
  bool awaits_lease_ = false;       // All steps are done.
  uint64_t namespace_version_ = 0;  // When the latest attempt was sent.
};

}  // namespace

std::string format_open_owner(uint64_t serial) {
  return fmt::format(FMT_COMPILE("open {:x}"), serial);
}

void open_file(CoreState& core, RequestId id, Location location, const OpenOptions& options,
               Callback<OpenReference> callback, std::optional<FenceStamp> stamp) {
  if (core.final_error) return callback(tl::make_unexpected(*core.final_error));
  std::make_shared<OpenRequest>(core, std::move(location), options,
                                stamp.value_or(get_write_fence(core).get_stamp()),
                                std::move(callback))
      ->start(id);
}

}  // namespace rangefs::client
