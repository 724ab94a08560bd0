#include "mount/process/credential_cache.h"

#include <utility>

namespace rangefs::mount {

const ProcessStatus& CredentialCache::get_identity(const Key& key, bool must_read) {
  if (const TimePoint now = BootClock::now(); now >= expiry_time_) {
    identities_.clear();
    expiry_time_ = now + std::chrono::seconds{1};
  }
  const auto [entry, is_new] = identities_.try_emplace(key);
  // fuse_req_getgroups of libfuse 3.14 reads past its buffer.
  if (is_new || must_read) {
    entry->second = read_process_status(std::get<0>(key)).value_or(ProcessStatus{});
  }
  return entry->second;
}

client::Credentials CredentialCache::make_credentials(fuse_req_t request, bool must_read) {
  const fuse_ctx& context = *fuse_req_ctx(request);
  const std::lock_guard lock(mutex_);
  return {context.uid, context.gid,
          get_identity({context.pid, context.uid, context.gid}, must_read).groups,
          static_cast<uint32_t>(context.pid)};
}

client::Credentials CredentialCache::get_credentials(fuse_req_t request) {
  return make_credentials(request, /*must_read=*/false);
}

client::Credentials CredentialCache::read_credentials(fuse_req_t request) {
  return make_credentials(request, /*must_read=*/true);
}

bool CredentialCache::should_retry(const client::Error& error, client::Credentials& caller) {
  if (client::get_errno(error) != EACCES) return false;
  const std::lock_guard lock(mutex_);
  const auto& groups =
      get_identity({caller.process_id, caller.uid, caller.gid}, /*must_read=*/true).groups;
  return std::exchange(caller.groups, groups) != groups;
}

Thread CredentialCache::get_thread(fuse_req_t request) {
  const fuse_ctx& context = *fuse_req_ctx(request);
  const std::lock_guard lock(mutex_);
  return {get_identity({context.pid, context.uid, context.gid}, /*must_read=*/false).process_id,
          context.pid};
}

}  // namespace rangefs::mount
