#pragma once

#include "etcd/etcd_client.h"
#include "replication/core/group_types.h"

namespace rangefs {

/// Executes the etcd requests of a GroupMember. Calls block. Not thread-safe.
///
/// A compare-and-swap names the revision at which the expected state was read, so it does not
/// depend on how the program that wrote that state encodes it.
class GroupStateClient {
 public:
  GroupStateClient(EtcdOptions options, std::string key, Duration timeout)
      : etcd_(std::move(options), timeout), key_(std::move(key)) {}

  tl::expected<EtcdReply, std::string> execute_request(const EtcdRequest& request);
  /// See `EtcdClient::probe_write`.
  EtcdClient::Result<EtcdClient::Entry> probe_write() { return etcd_.probe_write(key_); }
  [[nodiscard]] EtcdClient& get_etcd() { return etcd_; }

 private:
  tl::expected<EtcdReply, std::string> record_entry(EtcdClient::Entry entry);

  EtcdClient etcd_;
  std::string key_;
  EtcdClient::Entry last_entry_;
  std::optional<GroupState> last_state_;  ///< Decoded from `last_entry_`.
};

}  // namespace rangefs
