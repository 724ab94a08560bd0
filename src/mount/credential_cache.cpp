#include "mount/credential_cache.h"

#include "mount/thread_status.h"

namespace rangefs::mount {

client::Credentials CredentialCache::get_credentials(fuse_req_t request) {
  if (const TimePoint now = BootClock::now(); now >= expiry_time_) {
    groups_.clear();
    expiry_time_ = now + std::chrono::seconds{1};
  }
  const fuse_ctx& context = *fuse_req_ctx(request);
  const auto [entry, is_new] = groups_.try_emplace({context.pid, context.uid, context.gid});
  if (is_new) entry->second = read_groups(context.pid);
  return {context.uid, context.gid, entry->second, static_cast<uint32_t>(context.pid)};
}

}  // namespace rangefs::mount
