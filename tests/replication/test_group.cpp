#include "replication/test_group.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <httplib.h>

#include "cli/group/local_group.h"
#include "etcd/etcd_client.h"

namespace rangefs {

void TestEtcd::start() {
  std::vector<std::string> command =
      make_etcd_command(get_data_directory(), get_address(), peer_port_.get_address());
  command.insert(command.end(), extra_arguments_.begin(), extra_arguments_.end());
  process_.emplace(command);
  EtcdClient client({.endpoints = {"http://" + get_address()}}, std::chrono::seconds{1});
  if (!wait_until([&] {
        const auto entry = client.get_entry("/probe");
        return entry || entry.error().find("request failed") == std::string::npos;
      })) {
    throw std::runtime_error("etcd did not start: " + process_->get_output());
  }
}

void TestEtcd::erase_data() {
  kill();
  std::filesystem::remove_all(get_data_directory());
  start();
}

void TestEtcd::enable_authentication(const std::string& root_password) const {
  httplib::Client client("http://" + get_address());
  client.set_read_timeout(kTestTimeout);
  for (const auto& [path, request] : std::vector<std::pair<std::string, AdminJson>>{
           {"user/add", {{"name", "root"}, {"password", root_password}}},
           {"user/grant", {{"user", "root"}, {"role", "root"}}},
           {"enable", AdminJson::object()}}) {
    const auto response = client.Post("/v3/auth/" + path, request.dump(), "application/json");
    if (!response || response->status != 200) throw std::runtime_error("etcd refused " + path);
  }
}

TestGroup::TestGroup() {
  silent_etcd_.hold_traffic();
  for (size_t index = 0; index < kMemberCount; ++index) write_config(index);
}

TestGroup::~TestGroup() {
  for (size_t index = 0; index < kMemberCount; ++index) {
    kill_member(index);
    if (testing::Test::HasFailure() || std::uncaught_exceptions() > 0) {
      fmt::print(stderr, "--- member {}\n{}", get_name(index), members_[index].earlier_output);
    }
  }
}

void TestGroup::set_lag_tolerance(std::chrono::milliseconds tolerance) {
  timing_settings_ += fmt::format("lag_tolerance_milliseconds = {}\n", tolerance.count());
  for (size_t index = 0; index < kMemberCount; ++index) write_config(index);
}

void TestGroup::extend_primary_lease() {
  timing_settings_ += "primary_lease_milliseconds = 4000\nstandby_timeout_milliseconds = 400\n";
  for (size_t index = 0; index < kMemberCount; ++index) write_config(index);
}

void TestGroup::write_config(size_t index, const std::vector<size_t>& member_indexes) {
  Member& member = members_[index];
  if (!member.etcd_proxy) member.etcd_proxy.emplace(etcd_.get_address());
  std::string config = fmt::format(
      "name = 'test'\nsecret_file = '{}.key'\netcd.endpoints = ['http://{}', 'http://{}']\n",
      get_name(index), silent_etcd_.get_address(), member.etcd_proxy->get_address());
  config += timing_settings_;
  for (const size_t peer : member_indexes) {
    std::string address = members_[peer].replication_port.get_address();
    if (peer != index) {
      address = member.peer_proxies.try_emplace(peer, address).first->second.get_address();
    }
    config += fmt::format("[[member]]\nname = '{}'\naddress = '{}'\nnfs_address = '{}'\n",
                          get_name(peer), address, get_nfs_address(peer));
  }
  write_text_file(get_config_path(index), config);
  write_text_file(get_secret_path(index), std::string(32, 's'));
  permissions(get_secret_path(index), std::filesystem::perms::owner_all);
}

std::vector<std::string> TestGroup::make_standalone_command(size_t index) const {
  std::vector<std::string> command = {get_program_path(),
                                      "serve",
                                      "--data-dir=" + get_data_directory(index).string(),
                                      "--listen=" + get_nfs_address(index),
                                      "--threads=2",
                                      "--log-size-mib=16",
                                      "--no-root-squash"};
  if (has_short_client_lease) command.emplace_back("--lease-seconds=8");
  return command;
}

void TestGroup::start_member(size_t index) {
  std::vector<std::string> command = make_standalone_command(index);
  command.front() = program_path;
  command.insert(command.end(), extra_arguments.begin(), extra_arguments.end());
  command.push_back("--group-config=" + get_config_path(index));
  command.push_back("--node=" + get_name(index));
  members_[index].process.emplace(command);
}

size_t TestGroup::start_all() {
  for (size_t index = 0; index < kMemberCount; ++index) {
    if (!members_[index].process) start_member(index);
  }
  return wait_until_in_sync();
}

void TestGroup::kill_member(size_t index) {
  Member& member = members_[index];
  if (!member.process) return;
  const std::string output = member.process->get_output();
  EXPECT_TRUE(member.process->is_running() || member.process->wait_for_exit() == 0) << output;
  EXPECT_EQ(output.find("Sanitizer"), std::string::npos);
  member.earlier_output += output;
  member.process.reset();
}

void TestGroup::kill_all() {
  for (Member& member : members_) {
    if (member.process && member.process->is_running()) member.process->pause();
  }
  for (size_t index = 0; index < kMemberCount; ++index) kill_member(index);
}

std::string TestGroup::start_haproxy() {
  std::string address = haproxy_port_.get_address();
  const std::string path = directory_.get_path("haproxy.cfg");
  write_text_file(path,
                  absl::StrReplaceAll(read_text_file(RANGEFS_EXAMPLE_DIRECTORY "/haproxy.cfg"),
                                      {{"127.0.0.1:2049", address},
                                       {"192.0.2.1:2049", get_nfs_address(0)},
                                       {"192.0.2.2:2049", get_nfs_address(1)},
                                       {"192.0.2.3:2049", get_nfs_address(2)},
                                       {"maxconn 8000", "maxconn 100"}}));
  haproxy_.emplace(std::vector<std::string>{"/usr/sbin/haproxy", "-db", "-f", path});
  if (!wait_until([&] { return is_nfs_server_responding(address); })) {
    throw std::runtime_error("HAProxy does not forward: " + haproxy_->get_output());
  }
  return address;
}

AdminJson TestGroup::get_status(size_t index) {
  return call_admin_command(get_data_directory(index), "group").value_or(AdminJson::object());
}

size_t TestGroup::wait_for_primary(std::optional<size_t> excluded_index) {
  size_t index = 0;
  const bool is_found = wait_until([&] {
    index = (index + 1) % kMemberCount;
    return index != excluded_index && get_status(index).value("serving", false) &&
           is_nfs_server_responding(get_nfs_address(index));
  });
  if (!is_found) throw std::runtime_error("no member became primary");
  return index;
}

size_t TestGroup::wait_until_in_sync() {
  size_t index = 0;
  const auto start_time = std::chrono::steady_clock::now();
  const bool is_in_sync = wait_until([&] {
    index = wait_for_primary();
    const auto max_lag = std::chrono::floor<std::chrono::milliseconds>(
        std::chrono::steady_clock::now() - start_time);
    const AdminJson members = get_status(index).value("members", AdminJson::array());
    return std::count_if(members.begin(), members.end(), [&](const AdminJson& member) {
             return member["in_sync"] == true && member["reachable"] == true &&
                    member.value("lag_milliseconds", AdminJson(0)) <= max_lag.count();
           }) == kMemberCount;
  });
  if (!is_in_sync) throw std::runtime_error("not in sync: " + get_status(index).dump());
  return index;
}

size_t TestGroup::wait_until_logs_are_equal() {
  size_t index = 0;
  const bool are_equal = wait_until([&] {
    index = wait_until_in_sync();
    const AdminJson members = get_status(index).value("members", AdminJson::array());
    return std::count_if(members.begin(), members.end(), [&](const AdminJson& member) {
             return member["log_position"] == members[index]["log_position"];
           }) == kMemberCount;
  });
  if (!are_equal) throw std::runtime_error("the logs differ: " + get_status(index).dump());
  return index;
}

void TestGroup::make_primary(size_t index) {
  const bool is_primary = wait_until([&] {
    const size_t primary = wait_for_primary();
    if (primary == index) return true;
    static_cast<void>(
        call_admin_command(get_data_directory(primary), "switchover", {{"to", get_name(index)}}));
    return false;
  });
  if (!is_primary) throw std::runtime_error("no switchover: " + get_status(index).dump());
}

void TestGroup::hold_traffic(size_t sender, size_t recipient) {
  members_[sender].peer_proxies.at(recipient).hold_traffic(Direction::kToServer);
  members_[recipient].peer_proxies.at(sender).hold_traffic(Direction::kToClient);
}

void TestGroup::set_delay(size_t sender, Duration delay) {
  for (auto& [recipient, proxy] : members_[sender].peer_proxies) {
    proxy.set_delay(Direction::kToServer, delay);
    members_[recipient].peer_proxies.at(sender).set_delay(Direction::kToClient, delay);
  }
}

void TestGroup::release_traffic() {
  for (Member& member : members_) {
    member.etcd_proxy->release_traffic();
    for (auto& [peer, proxy] : member.peer_proxies) proxy.release_traffic();
  }
}

void TestGroup::limit_rate(size_t index, size_t bytes_per_second) {
  for (auto& [peer, proxy] : members_[index].peer_proxies) proxy.set_rate(bytes_per_second);
}

size_t TestGroup::count_received_bytes(size_t index) const {
  size_t byte_count = 0;
  for (const auto& [peer, proxy] : members_[index].peer_proxies) {
    byte_count += proxy.get_forwarded_byte_count(Direction::kToClient);
  }
  return byte_count;
}

std::vector<std::string> TestGroup::get_nfs_addresses() const {
  return {get_nfs_address(0), get_nfs_address(1), get_nfs_address(2)};
}

}  // namespace rangefs
