#pragma once

#include <array>
#include <map>
#include <optional>

#include "admin/admin_client.h"
#include "support/server_process.h"
#include "support/tcp_proxy.h"

namespace rangefs {

/// A one-member etcd in a temporary directory.
class TestEtcd {
 public:
  explicit TestEtcd(std::vector<std::string> extra_arguments = {})
      : extra_arguments_(std::move(extra_arguments)) {
    start();
  }
  /// Waits until etcd answers.
  void start();
  void enable_authentication(const std::string& root_password) const;
  void kill() { process_.reset(); }
  /// Restarts etcd without any key.
  void erase_data();
  [[nodiscard]] std::string get_data_directory() const { return directory_.get_path("data"); }
  [[nodiscard]] std::string get_address() const { return client_port_.get_address(); }

 private:
  std::vector<std::string> extra_arguments_;
  TemporaryDirectory directory_;
  ReservedPort client_port_;
  ReservedPort peer_port_;
  std::optional<ChildProcess> process_;
};

/// Three `rangefs serve` processes and their etcd. Every connection that a member opens passes
/// through its own proxy. Prints the logs if the test fails.
class TestGroup {
 public:
  static constexpr size_t kMemberCount = 3;

  /// Starts only etcd.
  TestGroup();
  ~TestGroup();

  /// Lists only these members in the configuration file of member `index`.
  void write_config(size_t index, const std::vector<size_t>& member_indexes = {0, 1, 2});
  /// For a test that is not about slow members. Call it before any member starts.
  void set_lag_tolerance(std::chrono::milliseconds tolerance);
  /// For a test in which no primary falls silent, so that a stall of the host causes no failover.
  /// Call it before any member starts.
  void extend_primary_lease();
  void start_member(size_t index);
  /// Starts every stopped member, and calls `wait_until_in_sync`.
  size_t start_all();
  void kill_member(size_t index);
  /// As at one instant: the death of the primary begins no further epoch.
  void kill_all();
  /// For a member whose process the test has ended in another way.
  void erase_member(size_t index) { members_[index].process.reset(); }
  /// The command line of a member, without the options for the group.
  [[nodiscard]] std::vector<std::string> make_standalone_command(size_t index) const;

  /// Runs the shipped HAProxy configuration, and returns its address once that answers.
  std::string start_haproxy();

  /// Waits for a serving primary other than `excluded_index`, and returns its index.
  size_t wait_for_primary(std::optional<size_t> excluded_index = {});
  /// Waits until every member is in sync and reachable, and has the writes that were acknowledged
  /// before this call. Returns the primary's index.
  size_t wait_until_in_sync();
  /// The same, and until every member has the primary's whole log.
  size_t wait_until_logs_are_equal();
  /// Switches over until member `index` serves.
  void make_primary(size_t index);
  /// The result of `rangefs admin group`, or an empty object.
  AdminJson get_status(size_t index);

  /// Holds all data that member `sender` sends to member `recipient`.
  void hold_traffic(size_t sender, size_t recipient);
  void hold_etcd_traffic(size_t index) { members_[index].etcd_proxy->hold_traffic(); }
  void release_traffic();
  /// Delays all data that member `sender` sends to the other members.
  void set_delay(size_t sender, Duration delay);
  /// Both concern the connections that member `index` opens, which carry its log stream and its
  /// snapshots. A rate of 0 removes the limit.
  void limit_rate(size_t index, size_t bytes_per_second);
  [[nodiscard]] size_t count_received_bytes(size_t index) const;

  /// The proxy of the connections that member `index` opens to member `peer`.
  TcpProxy& get_proxy(size_t index, size_t peer) { return members_[index].peer_proxies.at(peer); }
  TestEtcd& get_etcd() { return etcd_; }
  ChildProcess& get_process(size_t index) { return *members_[index].process; }
  [[nodiscard]] static std::string get_name(size_t index) {
    return {static_cast<char>('a' + index)};
  }
  [[nodiscard]] std::filesystem::path get_data_directory(size_t index) const {
    return directory_.get_path(get_name(index));
  }
  [[nodiscard]] std::string get_config_path(size_t index) const {
    return directory_.get_path(get_name(index) + ".toml");
  }
  [[nodiscard]] std::filesystem::path get_secret_path(size_t index) const {
    return directory_.get_path(get_name(index) + ".key");
  }
  [[nodiscard]] std::string get_nfs_address(size_t index) const {
    return members_[index].nfs_port.get_address();
  }
  [[nodiscard]] std::vector<std::string> get_nfs_addresses() const;

  /// These apply to the members that start afterwards.
  std::string program_path = get_program_path();
  std::vector<std::string> extra_arguments;
  /// Shortens the grace period that follows the continuation from a last copy.
  bool has_short_client_lease = false;

 private:
  struct Member {
    ReservedPort nfs_port;
    ReservedPort replication_port;
    std::optional<TcpProxy> etcd_proxy;
    std::map<size_t, TcpProxy> peer_proxies;
    std::optional<ChildProcess> process;
    std::string earlier_output;
  };

  TemporaryDirectory directory_;
  std::string timing_settings_;
  TestEtcd etcd_;
  TcpProxy silent_etcd_{etcd_.get_address()};  ///< The first endpoint never answers.
  std::array<Member, kMemberCount> members_;
  ReservedPort haproxy_port_;
  std::optional<ChildProcess> haproxy_;
};

}  // namespace rangefs
