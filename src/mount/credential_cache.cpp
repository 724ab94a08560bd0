#include "mount/credential_cache.h"

namespace rangefs::mount {

const ThreadIdentity& CredentialCache::get_identity(const fuse_ctx& context) {
  if (const TimePoint now = BootClock::now(); now >= expiry_time_) {
    identities_.clear();
    expiry_time_ = now + std::chrono::seconds{1};
  }
  const auto [entry, is_new] = identities_.try_emplace({context.pid, context.uid, context.gid});
  if (is_new) entry->second = read_identity(context.pid);
  return entry->second;
}

client::Credentials CredentialCache::get_credentials(fuse_req_t request) {
  const fuse_ctx& context = *fuse_req_ctx(request);
  return {context.uid, context.gid, get_identity(context).groups,
          static_cast<uint32_t>(context.pid)};
}

pid_t CredentialCache::get_process_id(fuse_req_t request) {
  return get_identity(*fuse_req_ctx(request)).process_id;
}

}  // namespace rangefs::mount
