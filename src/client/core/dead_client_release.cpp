#include "client/core/dead_client_release.h"

#include "client/session/errors.h"

namespace rangefs::client {
namespace {

/// Covers a difference in clock rates, and the time from a server's check of a deadline to the
/// change.
constexpr Duration kChangeWindowMargin = std::chrono::seconds{1};

/// The release of one process's state, which its requests share.
struct Release {
  ProcessExitProof proof;
  std::vector<CoreState*> cores;
  size_t unfenced_count = 0;
};

class ReleaseRequest final : public Request {
 public:
  ReleaseRequest(CoreState& core, std::shared_ptr<Release> release)
      : core_(core), release_(std::move(release)) {
    priority = Priority::kUrgent;
  }

  static void submit_to_all_cores(const std::shared_ptr<Release>& release, TimePoint now) {
    for (CoreState* core : release->cores) {
      core->shared->dead_client_tokens.insert(release->proof.token);
      core->execute(now, [&](CoreState& state) {
        state.session.submit(std::make_shared<ReleaseRequest>(state, release));
      });
    }
  }

  bool encode(CallBuilder& builder) override {
    const std::string& token = release_->proof.token;
    const bool releases_state = release_->unfenced_count == 0;
    // The first matches no client on a server of release 0.5.0.
    if (release_->proof.has_siblings) {
      const std::string pattern =
          std::string{nfs::kAnyInstanceName} + token.substr(nfs::kInstanceNameSize);
      builder.add_operations(nfs::FenceDeadArgs{pattern, releases_state});
    }
    builder.add_operations(nfs::FenceDeadArgs{token, releases_state});
    return true;
  }

  void handle_reply(Reply& reply) override {
    const bool is_done = reply.skip_results(release_->proof.has_siblings ? 2 : 1);
    if (is_transient(reply.get_status())) return core_.session.retry_later(shared_from_this());
    finish();
    if (is_done && release_->unfenced_count > 0 && --release_->unfenced_count == 0) {
      submit_to_all_cores(release_, core_.now);
    }
  }

  void handle_failure(const Error& /*error*/) override { finish(); }

 private:
  void finish() { core_.shared->dead_client_tokens.extract(release_->proof.token); }

  CoreState& core_;
  std::shared_ptr<Release> release_;
};

}  // namespace

void release_dead_client(CoreState& core, ProcessExitProof proof) {
  if (core.shared->dead_client_tokens.contains(proof.token)) return;
  std::vector<CoreState*> cores = core.shared->cores;
  std::erase_if(cores, [&](const CoreState* other) {
    return other != &core &&
           std::ranges::count(proof.group_indexes, other->options.group_index) == 0;
  });
  const size_t unfenced_count = cores.size() > 1 ? cores.size() : 0;
  const auto release =
      std::make_shared<Release>(Release{std::move(proof), std::move(cores), unfenced_count});
  ReleaseRequest::submit_to_all_cores(release, core.now);
  if (unfenced_count == 0 || !release->proof.has_bounded_changes) return;
  // By then every group refuses the dead process's changes, even one that is unreachable.
  core.timers.add_timer(core.now + kChangeWindow + kChangeWindowMargin, [release, &core] {
    if (std::exchange(release->unfenced_count, 0) > 0) {
      ReleaseRequest::submit_to_all_cores(release, core.now);
    }
  });
}

}  // namespace rangefs::client
