#include "client/uncommitted_writes.h"

#include "client/errors.h"
#include "client/file_lifecycle.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCommitDelay = 1s;
constexpr size_t kCommitThresholdBytes = size_t{16} << 20;
constexpr size_t kMaxUncommittedBytes = size_t{128} << 20;
constexpr size_t kBytesPerRecord = sizeof(UncommittedWrites::Write);
/// A server whose verifier keeps changing without a restart cannot store the data.
constexpr int kMaxMismatchCount = 3;

void schedule_commit(CoreState& core, FileState& file) {
  UncommittedWrites& state = file.uncommitted;
  if (!state.waiters.empty() || state.byte_count >= kCommitThresholdBytes) {
    return start_commit(core, file);
  }
  if (state.writes.empty() || state.commit_timer != TimerQueue::Key{}) return;
  state.commit_timer =
      core.timers.add_timer(core.now + kCommitDelay, [&core, reference = file.shared_from_this()] {
        reference->uncommitted.commit_timer = {};
        start_commit(core, *reference);
      });
}

/// Forgets the first `count` writes, and wakes whatever waited for them.
void remove_writes(CoreState& core, FileState& file, size_t count) {
  UncommittedWrites& state = file.uncommitted;
  for (size_t index = 0; index < count; ++index) {
    const size_t size = state.writes[index].data.size() + kBytesPerRecord;
    state.byte_count -= size;
    core.uncommitted_byte_count -= size;
  }
  state.writes.erase(state.writes.begin(), state.writes.begin() + count);
  state.committed_count += count;
  state.resent_count.reset();
  core.timers.cancel_timer(state.commit_timer);
  for (auto& request : std::exchange(state.blocked_requests, {})) {
    core.session.submit(std::move(request));
  }
  for (auto& waiter : std::exchange(state.waiters, {})) {
    if (waiter.write_count <= state.committed_count) {
      waiter.action();
    } else {
      state.waiters.push_back(std::move(waiter));
    }
  }
  schedule_commit(core, file);
  core.schedule_advance(file);
}

/// Resends the writes if that is due, then commits and compares verifiers (RFC 8881
/// section 18.3.4).
class CommitRequest final : public Request {
 public:
  CommitRequest(CoreState& core, FileState& file)
      : core_(core), file_(file.shared_from_this()), state_(file.uncommitted) {
    credentials = file.credentials;
    priority = Priority::kUrgent;
  }

  bool encode(nfs::CompoundBuilder& builder) override {
    if (file_->final_error) return false;
    builder.add_operations(nfs::PutFhArgs{file_->handle});
    is_resend_ = needs_resend();
    if (is_resend_) {
      const auto& write = state_.writes[*state_.resent_count];
      builder.add_operations(
          nfs::WriteArgs{file_->open_stateid, write.offset, nfs::Stability::kUnstable, write.data});
    } else {
      covered_count_ = state_.writes.size();
      builder.add_operations(nfs::CommitArgs{});
    }
    return true;
  }

  void handle_reply(Reply& reply) override {
    if (file_->final_error) return;
    nfs::WriteResult result;
    reply.skip_results(1);
    if (!(is_resend_ ? reply.take_result(result) : reply.take_result(result.verifier))) {
      if (is_transient(reply.get_status())) return core_.session.retry_later(shared_from_this());
      return handle_failure(handle_file_status(core_, *file_, reply.get_status()));
    }
    if (is_resend_) {
      auto& write = state_.writes[(*state_.resent_count)++];
      if (result.count != write.data.size()) return handle_failure(make_errno_error(ENOSPC));
      write.verifier = result.verifier;
    } else if (!is_committed(result.verifier)) {
      if (++mismatch_count_ > kMaxMismatchCount) return handle_failure(make_errno_error(EIO));
      state_.resent_count = 0;
    } else if (!needs_resend()) {
      state_.is_commit_pending = false;
      return remove_writes(core_, *file_, covered_count_);
    }
    core_.session.submit(shared_from_this());
  }

  void handle_failure(const Error& error) override {
    state_.is_commit_pending = false;
    discard_uncommitted_writes(core_, *file_, error);
  }

 private:
  [[nodiscard]] bool needs_resend() const {
    return state_.resent_count && *state_.resent_count < state_.writes.size();
  }
  [[nodiscard]] bool is_committed(const nfs::Verifier& verifier) const {
    return std::all_of(state_.writes.begin(), state_.writes.begin() + covered_count_,
                       [&](const auto& write) { return write.verifier == verifier; });
  }

  CoreState& core_;
  FileReference file_;
  UncommittedWrites& state_;
  size_t covered_count_ = 0;
  int mismatch_count_ = 0;
  bool is_resend_ = false;
};

}  // namespace

void record_write(CoreState& core, FileState& file, uint64_t offset, std::string_view data,
                  const nfs::WriteResult& result) {
  UncommittedWrites& state = file.uncommitted;
  // A stable write is kept too if resending an earlier one could overwrite it.
  if (result.committed != nfs::Stability::kUnstable && state.writes.empty()) return;
  state.writes.push_back({offset, std::string{data}, result.verifier});
  state.byte_count += data.size() + kBytesPerRecord;
  core.uncommitted_byte_count += data.size() + kBytesPerRecord;
  schedule_commit(core, file);
}

bool may_write_unstable(const CoreState& core) {
  return core.uncommitted_byte_count < kMaxUncommittedBytes;
}

void start_commit(CoreState& core, FileState& file) {
  UncommittedWrites& state = file.uncommitted;
  if (state.writes.empty() || std::exchange(state.is_commit_pending, true)) return;
  core.session.submit(std::make_shared<CommitRequest>(core, file));
}

void call_when_committed(CoreState& core, FileState& file, std::function<void()> action) {
  UncommittedWrites& state = file.uncommitted;
  if (state.writes.empty()) return action();
  state.waiters.push_back({state.committed_count + state.writes.size(), std::move(action)});
  start_commit(core, file);
}

Result<void> take_commit_result(FileState& file) {
  if (file.final_error) return tl::make_unexpected(*file.final_error);
  if (auto error = std::exchange(file.uncommitted.error, std::nullopt)) {
    return tl::make_unexpected(std::move(*error));
  }
  return {};
}

void resend_uncommitted_writes(CoreState& core, FileState& file) {
  if (file.uncommitted.writes.empty()) return;
  file.uncommitted.resent_count = 0;
  start_commit(core, file);
}

bool defer_during_resend(FileState& file, Request& request) {
  if (!file.uncommitted.resent_count) return false;
  file.uncommitted.blocked_requests.push_back(request.shared_from_this());
  return true;
}

void discard_uncommitted_writes(CoreState& core, FileState& file, const Error& error) {
  if (file.uncommitted.writes.empty()) return;
  file.uncommitted.error = error;
  file.cache.clear();
  remove_writes(core, file, file.uncommitted.writes.size());
}

}  // namespace rangefs::client
