#include "client/data/recovery_resend.h"

#include <algorithm>

#include "client/data/uncommitted_writes.h"
#include "client/session/errors.h"

namespace rangefs::client {
namespace {

/// Upper bounds for a WRITE without its data.
constexpr size_t kArgumentSize = 40;
constexpr size_t kResultSize = 24;

/// Half of a session's slots.
constexpr size_t kMaxConcurrentFileCount = 32;

struct Resend {
  std::vector<FileReference> remaining_files;
  size_t request_count = 0;
  std::function<void()> on_done;
};

/// Takes one file after another, and sends its extents as stable writes, many to a compound.
class ResendRequest final : public Request {
 public:
  ResendRequest(CoreState& core, std::shared_ptr<Resend> resend)
      : core_(core), resend_(std::move(resend)) {
    priority = Priority::kRecovery;
  }

  void continue_resend() {
    while (!file_ || file_->uncommitted.extents.empty()) {
      if (resend_->remaining_files.empty()) {
        if (--resend_->request_count == 0) resend_->on_done();
        return;
      }
      file_ = std::move(resend_->remaining_files.back());
      resend_->remaining_files.pop_back();
    }
    credentials = file_->credentials;
    core_.session.submit(shared_from_this());
  }

  bool encode(CallBuilder& builder) override {
    const FileState& file = *file_;
    builder.add_operations(nfs::PutFhArgs{file.handle});
    // The budget below leaves room for one more operation.
    has_version_ = file.uncommitted.is_version_known && core_.session.has_extensions();
    if (has_version_) builder.add_operations(file.uncommitted.version);
    const size_t max_count = core_.session.get_operation_budget(kArgumentSize, kResultSize);
    size_t space = core_.session.get_max_io_size();
    ranges_.clear();
    for (const auto& [end, extent] : file.uncommitted.extents) {
      const auto data = std::string_view{extent.data}.substr(0, space);
      builder.add_exempt_operation(
          Exemption::kResend,
          nfs::WriteArgs{file.open_stateid, extent.offset, nfs::Stability::kFileSync, data});
      ranges_.push_back({extent.offset, data.size()});
      space -= std::min(space, data.size() + kArgumentSize);
      if (space == 0 || ranges_.size() == max_count) break;
    }
    return true;
  }

  void handle_reply(Reply& reply) override {
    FileState& file = *file_;
    if (!reply.skip_results(has_version_ ? 2 : 1) && reply.get_status() == nfs::Status::kSame) {
      confirm_writes(core_, file, file.uncommitted.last_serial);
      return continue_resend();
    }
    for (const Range range : ranges_) {
      if (nfs::WriteResult result; reply.take_result(result)) {
        erase_writes(core_, file, {range.offset, result.count});
      }
    }
    if (is_transient(reply.get_status())) return core_.session.retry_later(shared_from_this());
    if (reply.get_status() == nfs::Status::kOk) return continue_resend();
    handle_failure(convert_status(reply.get_status()));
  }

  void handle_failure(const Error& error) override {
    handle_lost_writes(core_, *file_, error);
    continue_resend();
  }

 private:
  CoreState& core_;
  std::shared_ptr<Resend> resend_;
  FileReference file_;
  std::vector<Range> ranges_;  // Of the WRITEs in flight.
  bool has_version_ = false;   // They follow a BEGIN_RESEND.
};

}  // namespace

void restore_unstable_writes(CoreState& core, std::function<void()> on_done) {
  // Other servers refuse writes during their grace period.
  if (!core.session.has_extensions()) return on_done();
  const auto resend = std::make_shared<Resend>(
      Resend{core.list_files(), kMaxConcurrentFileCount, std::move(on_done)});
  for (size_t index = 0; index < kMaxConcurrentFileCount; ++index) {
    std::make_shared<ResendRequest>(core, resend)->continue_resend();
  }
}

}  // namespace rangefs::client
