#include "mount/credential_cache.h"

#include <algorithm>

namespace rangefs::mount {

client::Credentials CredentialCache::get_credentials(fuse_req_t request) {
  constexpr int kMaximumGroupCount = 16;  // Of AUTH_SYS (RFC 5531 appendix A).
  if (const TimePoint now = BootClock::now(); now >= expiry_time_) {
    groups_.clear();
    expiry_time_ = now + std::chrono::seconds{1};
  }
  const fuse_ctx& context = *fuse_req_ctx(request);
  const auto [entry, is_new] = groups_.try_emplace({context.pid, context.uid, context.gid});
  std::vector<uint32_t>& groups = entry->second;
  if (is_new) {
    groups.resize(kMaximumGroupCount);
    const int group_count = fuse_req_getgroups(request, kMaximumGroupCount, groups.data());
    groups.resize(std::clamp(group_count, 0, kMaximumGroupCount));
  }
  return {context.uid, context.gid, groups};
}

}  // namespace rangefs::mount
