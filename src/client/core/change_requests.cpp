#include "client/core/change_requests.h"

#include "client/core/simple_request.h"
#include "wire/change_types.h"

namespace rangefs::client {
namespace {

/// Has the application list the changes again once the server may grant its change lease, if a lock
/// in another group needs that.
void schedule_lease_renewal(CoreState& core) {
  ChangeNotices& notices = core.session.get_change_notices();
  if (!notices.has_leases || !core.has_open_files() ||
      std::ranges::count_if(core.shared->cores, &CoreState::has_open_files) < 2 ||
      std::exchange(notices.has_renewal_timer, true)) {
    return;
  }
  core.timers.add_timer(core.now + nfs::kChangeLeaseHoldoff, [&core, &notices] {
    notices.has_renewal_timer = false;
    core.effects.report_changed_files(core.options.group_index);
  });
}

class ListRequest final : public Request {
 public:
  ListRequest(CoreState& core, Callback<ChangedFiles> callback)
      : core_(core), notices_(core.session.get_change_notices()), callback_(std::move(callback)) {
    is_idempotent = true;
    // Lock holders and other clients' writes wait for it, so parked lock requests must not.
    priority = Priority::kUrgent;
  }

  void start(Timeout timeout) {
    interruption_.arm(core_, RequestId{}, timeout,
                      [self = share(this)](const Error& error) { self->handle_failure(error); });
    core_.session.submit(shared_from_this());
  }

  bool encode(CallBuilder& builder) override {
    if (core_.final_error) handle_failure(*core_.final_error);
    if (!core_.session.has_feature(nfs::kFeatureChangeReports)) finish_call(ChangedFiles{});
    if (!callback_) return false;
    gap_count_ = notices_.gap_count;
    const bool is_same_epoch = notices_.listed_epoch == core_.session.get_epoch();
    builder.add_operations(
        nfs::ListChangedFilesArgs{.sequence = core_.next_serial++,
                                  .acknowledged_serial = is_same_epoch ? notices_.listed_serial : 0,
                                  .lists_all = gap_count_ != notices_.listed_gap_count});
    return true;
  }

  void handle_reply(Reply& reply) override {
    if (!callback_) return;
    nfs::ListChangedFilesResult result;
    if (!reply.take_result(result)) {
      if (is_transient(reply.get_status())) return core_.session.retry_later(shared_from_this());
      return handle_failure(convert_status(reply.get_status()));
    }
    notices_.listed_serial = result.serial;
    notices_.listed_epoch = core_.session.get_epoch();
    ChangedFiles changed{.has_more = result.has_more || gap_count_ != notices_.gap_count,
                         .has_waiting_writer = result.has_waiting_writer,
                         .serial = result.serial};
    for (auto& [filehandle, size] : result.files) {
      changed.files.push_back({{std::move(filehandle), core_.options.group_index}, size});
    }
    if (notices_.listed_gap_count != gap_count_ && add_reopening_files(changed)) {
      ++notices_.count;
    } else {
      notices_.listed_gap_count = gap_count_;
    }
    if (notices_.get_lease_serial() != lease_serial_) schedule_lease_renewal(core_);
    finish_call(std::move(changed));
  }

  void handle_failure(const Error& error) override { finish_call(tl::make_unexpected(error)); }

 private:
  /// Until they are open again, the server records none of their changes. They get a size that no
  /// file has. Returns whether there are any.
  bool add_reopening_files(ChangedFiles& changed) const {
    const size_t listed_count = changed.files.size();
    for (const auto& [key, file] : core_.files) {
      if (file->reopen_count == 0 || file->has_open_in(core_.session.get_epoch())) continue;
      changed.files.push_back({{file->handle, core_.options.group_index}, UINT64_MAX});
    }
    return changed.files.size() > listed_count;
  }

  void finish_call(Result<ChangedFiles> result) {
    interruption_.disarm(core_);
    complete_once(callback_, std::move(result));
  }

  CoreState& core_;
  ChangeNotices& notices_;
  Callback<ChangedFiles> callback_;  // Empty once the call is complete or has timed out.
  Interruption interruption_;
  const uint64_t lease_serial_ = notices_.get_lease_serial();
  uint64_t gap_count_ = 0;  // When the latest attempt was sent.
};

}  // namespace

void list_changed_files(CoreState& core, Timeout timeout, Callback<ChangedFiles> callback) {
  if (core.final_error) return callback(tl::make_unexpected(*core.final_error));
  std::make_shared<ListRequest>(core, std::move(callback))->start(timeout);
}

void acknowledge_changes(CoreState& core, uint64_t serial, Callback<void> callback) {
  const auto encode = [&core, serial, epoch = core.session.get_change_notices().listed_epoch](
                          CallBuilder& builder) {
    builder.add_operations(
        nfs::AcknowledgeChangesArgs{epoch == core.session.get_epoch() ? serial : 0});
  };
  const auto decode = [](Reply& /*reply*/) { return Result<void>{}; };
  submit_query<void>(core, nullptr, encode, decode, std::move(callback)).priority =
      Priority::kUrgent;
}

void watch_data(CoreState& core, const OpenReference& open, Callback<void> callback) {
  if (auto usable = check_open(core, *open);
      !usable || !core.session.get_change_notices().is_supported) {
    return callback(std::move(usable));
  }
  auto& request = submit_query<void>(
      core, open->credentials,
      [open](CallBuilder& builder) {
        builder.add_operations(nfs::PutFhArgs{open->file->handle}, nfs::WatchDataArgs{});
      },
      [](Reply& reply) {
        reply.skip_results(2);
        return Result<void>{};
      },
      std::move(callback));
  request.bind_to_file(*open->file);
  request.requires_open = true;
}

}  // namespace rangefs::client
