#include "client/data/recovery_resend.h"

#include <algorithm>

#include "client/data/uncommitted_writes.h"
#include "client/session/errors.h"

namespace rangefs::client {
namespace {

/// Upper bounds for a WRITE without its data.
constexpr size_t kArgumentSize = 40;
constexpr size_t kResultSize = 24;

/// Sends the extents of one file after another as stable writes, many to a compound.
class ResendRequest final : public Request {
 public:
  ResendRequest(CoreState& core, std::vector<FileReference> files, std::function<void()> on_done)
      : core_(core), files_(std::move(files)), on_done_(std::move(on_done)) {
    priority = Priority::kRecovery;
  }

  void continue_resend() {
    while (!files_.empty() && files_.back()->uncommitted.extents.empty()) files_.pop_back();
    if (files_.empty()) return on_done_();
    credentials = files_.back()->credentials;
    core_.session.submit(shared_from_this());
  }

  bool encode(CallBuilder& builder) override {
    const FileState& file = *files_.back();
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
    FileState& file = *files_.back();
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
    handle_lost_writes(core_, *files_.back(), error);
    continue_resend();
  }

 private:
  CoreState& core_;
  std::vector<FileReference> files_;
  std::function<void()> on_done_;
  std::vector<Range> ranges_;  // Of the WRITEs in flight.
  bool has_version_ = false;   // They follow a BEGIN_RESEND.
};

}  // namespace

void restore_unstable_writes(CoreState& core, std::function<void()> on_done) {
  // Other servers refuse writes during their grace period.
  if (!core.session.has_extensions()) return on_done();
  std::make_shared<ResendRequest>(core, core.list_files(), std::move(on_done))->continue_resend();
}

}  // namespace rangefs::client
