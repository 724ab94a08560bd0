// One namespace on real processes: etcd and groups of two members.

#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <rangefs/client.h>

#include <csignal>
#include <future>

#include "admin/admin_socket.h"
#include "cli/group/local_group.h"
#include "cluster/cluster_admin.h"
#include "support/child_process.h"
#include "support/cluster_process.h"
#include "support/files.h"
#include "support/server_process.h"

namespace rangefs {
namespace {

using testing::HasSubstr;

const client::OpenOptions kCreate{.creation = client::Creation::kCreateIfMissing, .mode = 0666};
const client::LockRequest kTryLock{.range = {0, 4096}, .timeout = client::kNoWait};

std::unique_ptr<client::Client> connect_client(const std::vector<std::string>& addresses) {
  return client::Client::connect({.addresses = addresses, .connect_timeout = kTestTimeout}).value();
}

class ClusterTest : public testing::Test {
 protected:
  LocalGroup start_group(const std::string& name, std::vector<std::string> serve_arguments = {}) {
    serve_arguments.insert(serve_arguments.end(), {"--threads=1", "--log-size-mib=16"});
    LocalGroupOptions options{
        .directory = directory_.get_path(name), .name = name, .serve_arguments = serve_arguments};
    options.root_group = "root";
    options.primary_lease = std::chrono::seconds{1};  // Outlasts a brief stall of the host.
    LocalGroup group = launcher_.start_group(options);
    EXPECT_TRUE(wait_until([&] { return group.is_ready(); }));
    EXPECT_TRUE(wait_until(
        [&] { return ClusterAdmin{group.config_path}.read_map().groups.contains(name); }));
    return group;
  }
  CommandResult run_cluster_command(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {get_program_path(), "cluster"});
    arguments.insert(arguments.end(), {"--group-config", root_.config_path});
    return run_command(arguments, 2 * kTestTimeout);
  }
  void add_volume(const std::string& path, const std::string& group) {
    const CommandResult result = run_cluster_command({"add-volume", path, "--group", group});
    ASSERT_EQ(result.exit_code, 0) << result.output;
  }
  std::unique_ptr<client::Client> connect_to_root() {
    std::vector<std::string> addresses;
    addresses.reserve(root_.members.size());
    for (const LocalMember& member : root_.members) addresses.push_back(member.nfs_address);
    return connect_client(addresses);
  }
  uint64_t count_root_compounds() {
    uint64_t count = 0;
    for (const LocalMember& member : root_.members) {
      const AdminJson status = call_admin_command(member.data_directory, "status").value();
      count += status.value("/totals/compounds"_json_pointer, uint64_t{0});
    }
    return count;
  }
  static const LocalMember& find_primary(const LocalGroup& group) {
    return *std::ranges::find_if(group.members, [](const LocalMember& member) {
      return call_admin_command(member.data_directory, "group").value().at("serving") == true;
    });
  }
  static void switch_primary(const LocalGroup& group) {
    EXPECT_TRUE(
        std::any_of(group.members.begin(), group.members.end(), [](const LocalMember& member) {
          return call_admin_command(member.data_directory, "switchover").has_value();
        }));
  }

  TemporaryDirectory directory_;
  LocalLauncher launcher_{get_program_path(), directory_.get_path()};
  LocalGroup root_ = start_group("root");
};

TEST_F(ClusterTest, AddsAGroupAndVolumesWhileServing) {
  const auto desktop = connect_to_root();
  const client::File root_file = desktop->open("/ledger", kCreate).value();
  ASSERT_TRUE(root_file.lock(kTryLock));

  const LocalGroup east = start_group("east");
  add_volume("/clients/east", "east");
  add_volume("/clients/local", "root");
  const client::File east_file = desktop->open("/clients/east/ledger", kCreate).value();
  EXPECT_EQ(east_file.lock(kTryLock), client::Grantor::kLocal);

  const auto clerk = connect_to_root();
  EXPECT_FALSE(clerk->open("/ledger").value().lock(kTryLock));
  const AdminJson status = ClusterAdmin{east.config_path}.describe_cluster();
  EXPECT_EQ(status.at("groups").at(0).at("group"), "east");
  EXPECT_EQ(status.at("groups").at(0).at("clients"), 1) << "the clerk has not used this group";
  EXPECT_EQ(status.at("clients"), 3);
  EXPECT_EQ(clerk->open("/clients/east/ledger").value().lock(kTryLock).error().code,
            client::ErrorCode::kWouldBlock);

  const client::Handle root = clerk->resolve_path("/")->handle;
  for (const char* volume : {"/clients/east", "/clients/local"}) {
    const auto result = clerk->rename(root, "ledger", clerk->resolve_path(volume)->handle, "moved");
    EXPECT_EQ(get_errno(result.error()), EXDEV) << volume;
  }
  const CommandResult locks =
      run_command({get_program_path(), "admin", "--cluster", root_.config_path, "locks"});
  EXPECT_EQ(locks.exit_code, 0) << locks.output;
  EXPECT_THAT(locks.output, HasSubstr("/clients/east/ledger"));
  EXPECT_EQ(AdminJson::parse(run_cluster_command({"targets"}).output).size(), 6);
}

TEST_F(ClusterTest, CommandsOnAPathNeverOmitAnotherGroupsFilesSilently) {
  const LocalGroup east = start_group("east");
  add_volume("/clients/east", "east");
  const auto desktop = connect_to_root();
  const client::File file = desktop->open("/clients/east/ledger", kCreate).value();
  ASSERT_TRUE(file.lock(kTryLock));
  const auto run_admin = [](const std::string& target, const char* command, const char* path) {
    return run_command({get_program_path(), "admin", target, command, path});
  };
  const std::string root = "--data-dir=" + find_primary(root_).data_directory.native();
  const std::string cluster = "--cluster=" + root_.config_path.native();
  for (const char* path : {"/clients", "/clients/east", "/clients/east/ledger"}) {
    for (const char* command : {"locks", "delegations", "recall"}) {
      const CommandResult result = run_admin(root, command, path);
      EXPECT_EQ(result.exit_code, 1) << command << " " << path;
      EXPECT_THAT(result.output, HasSubstr("other groups hold /clients/east"));
    }
    const CommandResult result = run_admin(cluster, "delegations", path);
    EXPECT_EQ(result.exit_code, 0) << result.output;
    EXPECT_THAT(result.output, HasSubstr("/clients/east/ledger"));
  }
  const std::string holder = "--data-dir=" + find_primary(east).data_directory.native();
  EXPECT_EQ(run_admin(holder, "locks", "/clients").exit_code, 1);
  EXPECT_EQ(run_admin(holder, "locks", "/clients/east").exit_code, 0);
  EXPECT_EQ(run_admin(holder, "locks", "/clients/east/ledger").exit_code, 0);
  const CommandResult missing = run_admin(cluster, "locks", "/clients/east/missing");
  EXPECT_EQ(missing.exit_code, 1);
  EXPECT_THAT(missing.output, HasSubstr("does not exist"));
}

TEST_F(ClusterTest, RulesOfTheRootGroupApplyOnADirectConnectionToAnotherGroup) {
  const std::string settings_path = directory_.get_path("serve.toml");
  write_text_file(settings_path, "[[client]]\nnetwork = '127.0.0.1'\npaths = '/east/open'");
  const auto start_member_group = [&](const char* name, std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"--threads=1", "--log-size-mib=16"});
    return launcher_.start_group({.directory = directory_.get_path(name),
                                  .name = name,
                                  .root_group = "firm",
                                  .member_count = 2,
                                  .serve_arguments = arguments});
  };
  const LocalGroup firm = start_member_group("firm", {"--config", settings_path});
  const LocalGroup east = start_member_group("east", {});
  ASSERT_TRUE(wait_until([&] {
    return run_command({get_program_path(), "cluster", "add-volume", "/east", "--group", "east",
                        "--group-config", firm.config_path})
               .exit_code == 0;
  }));
  const auto direct = connect_client({east.members[0].nfs_address, east.members[1].nfs_address});
  EXPECT_TRUE(wait_until([&] { return !direct->open("/east/payroll", kCreate); }));
  EXPECT_EQ(get_errno(direct->open("/east/payroll", kCreate).error()), EACCES);
  EXPECT_TRUE(connect_client({firm.members[0].nfs_address, firm.members[1].nfs_address})
                  ->open("/east/open", kCreate));

  write_text_file(settings_path, "");
  for (const LocalMember& member : firm.members)
    ASSERT_TRUE(call_admin_command(member.data_directory, "reload"));
  EXPECT_TRUE(wait_until([&] { return direct->open("/east/payroll", kCreate).has_value(); }));
}

TEST_F(ClusterTest, StatusReportsAMemberThatAcceptsButDoesNotAnswer) {
  ServerProcess paused_server;
  paused_server.pause();
  VolumeMapClient map_client{{.endpoints = {launcher_.get_etcd_endpoint()}}, "root"};
  ASSERT_TRUE(map_client.update_map([&](VolumeMap& map) {
    map.groups["paused"].monitor_addresses["a"] = paused_server.get_address();
    return map.add_volume({.path = "/ledgers", .group = "paused"});
  }));
  const CommandResult result =
      run_command({get_program_path(), "cluster", "--group-config", root_.config_path, "status"});
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("no primary answers"));
}

TEST_F(ClusterTest, AVolumeIsFoundWithoutTheRootGroupAndASecondOneConnectsAll) {
  std::vector<LocalGroup> groups;
  for (const std::string name : {"east", "west", "north"}) {
    groups.push_back(start_group(name));
    add_volume("/clients/" + name, name);
  }
  const auto count_clients = [&](const LocalGroup& group) {
    size_t count = 0;
    for (const LocalMember& member : group.members) {
      if (const auto result = call_admin_command(member.data_directory, "clients")) {
        count += result->at("clients").size();
      }
    }
    return count;
  };
  add_volume("/payroll", "west");
  const auto clerk = connect_to_root();
  const client::Handle root_handle = clerk->resolve_path("/").value().handle;
  // An unused root group is left after a second, so any later use of it would be counted.
  const client::File first = clerk->open("/clients/east/ledger", kCreate).value();
  ASSERT_TRUE(wait_until([&] { return count_clients(root_) == 0; }));
  const uint64_t root_compound_count = count_root_compounds();
  ASSERT_GT(root_compound_count, 0);
  EXPECT_TRUE(clerk->resolve_path("/clients/west"));
  EXPECT_TRUE(clerk->lookup(root_handle, "payroll"));
  EXPECT_EQ(count_root_compounds(), root_compound_count);
  EXPECT_EQ(count_clients(groups[2]), 0);

  EXPECT_TRUE(clerk->open("/clients/west/ledger", kCreate));
  EXPECT_TRUE(wait_until([&] { return count_clients(groups[2]) == 1; }));
  const auto eager = client::Client::connect(
      {.addresses = {root_.members[0].nfs_address, root_.members[1].nfs_address,
                     root_.members[2].nfs_address},
       .connects_to_all_groups = true});
  EXPECT_TRUE(wait_until([&] { return count_clients(groups[2]) == 2; }));
}

TEST_F(ClusterTest, AClientOfAVolumeStartsWithOneRequestToTheRootGroup) {
  start_group("east");
  add_volume("/east", "east");
  std::unique_ptr<client::Client> client;
  // The root group's primary polls the volume map.
  EXPECT_TRUE(wait_until([&] {
    client.reset();
    const uint64_t compound_count = count_root_compounds();
    client = connect_to_root();
    return client->open("/east/ledger", kCreate) && count_root_compounds() == compound_count + 1;
  }));
  EXPECT_TRUE(client->resolve_path("/"));
}

TEST_F(ClusterTest, ListedReferralsFollowNewAddressesAndRespectPrivateParents) {
  const ReservedPort old_port;
  const ServerProcess server;
  VolumeMapClient map_client{{.endpoints = {launcher_.get_etcd_endpoint()}}, "root"};
  ASSERT_TRUE(map_client.update_map([&](VolumeMap& map) {
    map.groups["moved"].nfs_addresses = {old_port.get_address()};
    return map.add_volume({.path = "/parent/moved", .group = "moved"}).map([&] {
      map.volumes.back().state = VolumeState::kLinking;
    });
  }));
  ASSERT_TRUE(
      wait_until([&] { return map_client.read_map()->volumes[0].state == VolumeState::kActive; }));
  const auto direct = connect_client({server.get_address()});
  const client::Node parent =
      direct->create_node(direct->resolve_path("/")->handle, "parent", {}).value();
  ASSERT_TRUE(direct->create_node(parent.handle, "moved", {}));

  const auto clerk = connect_to_root();
  ASSERT_TRUE(map_client.update_map([&](VolumeMap& map) {
    map.groups["moved"].nfs_addresses = {server.get_address()};
    return ClusterResult<>{};
  }));
  EXPECT_TRUE(clerk->open("/parent/moved/ledger",
                          {.creation = client::Creation::kCreateNew, .timeout = kTestTimeout}));

  const LocalMember& primary = find_primary(root_);
  const auto administrator =
      client::Client::connect(
          {.addresses = {"unix:" + (primary.data_directory / kAdminNfsSocketName).native()},
           .credentials = client::Credentials{}})
          .value();
  auto result = std::async([&] {
    return administrator->set_attributes(administrator->resolve_path("/parent")->handle,
                                         {.mode = 0700});
  });
  // `server` is in no group, so the test confirms the change in its place.
  ASSERT_TRUE(wait_until([&] {
    const auto map = map_client.update_map([](VolumeMap& map) {
      for (PendingParent& pending : map.pending_parents) pending.confirmed_groups.insert("moved");
      return ClusterResult<>{};
    });
    return map && !map->pending_parents.empty();
  }));
  ASSERT_TRUE(result.get());
  EXPECT_EQ(get_errno(connect_to_root()->resolve_path("/parent/moved").error()), EACCES);
}

TEST_F(ClusterTest, AnAclAboveAVolumeAppliesOnItsGroupAndSurvivesAChangeOfEachPrimary) {
  const LocalGroup east = start_group("east");
  add_volume("/clients/east", "east");
  const auto administrator =
      client::Client::connect(
          {.addresses = {"unix:" +
                         (find_primary(root_).data_directory / kAdminNfsSocketName).native()},
           .credentials = client::Credentials{}})
          .value();
  const auto desktop = connect_to_root();
  ASSERT_TRUE(desktop->open("/clients/east/ledger", kCreate));
  ASSERT_TRUE(
      desktop->change_path_extended_attribute("/clients/east/ledger", {"user.reviewer", "kim"}));
  const std::string acl = "user::rwx,user:1017:---,group::r-x,mask::r-x,other::r-x";
  ASSERT_TRUE(administrator->set_path_attributes("/clients", {.access_acl = acl}));
  administrator->shut_down();
  const auto direct = connect_client({east.members[0].nfs_address, east.members[1].nfs_address});
  const auto expect_enforcement = [&] {
    for (client::Client* client : {desktop.get(), direct.get()}) {
      const auto denied =
          client->open("/clients/east/ledger", {.caller = client::Credentials{1017, 500}});
      EXPECT_EQ(denied ? 0 : get_errno(denied.error()), EACCES);
      EXPECT_TRUE(client->open("/clients/east/ledger", {.caller = client::Credentials{1018, 500}}));
    }
  };
  expect_enforcement();
  switch_primary(east);
  switch_primary(root_);
  expect_enforcement();
  EXPECT_EQ(desktop->resolve_path("/clients")->attributes.access_acl, acl);
  EXPECT_EQ(direct->get_extended_attribute(direct->resolve_path("/clients/east/ledger")->handle,
                                           "user.reviewer"),
            "kim");
}

TEST_F(ClusterTest, RefusesAVolumeOverExistingData) {
  start_group("east");
  const auto client = connect_to_root();
  ASSERT_TRUE(client->create_node(client->resolve_path("/")->handle, "used", {}));
  ASSERT_TRUE(client->open("/used/ledger", kCreate));
  const CommandResult result = run_cluster_command({"add-volume", "/used", "--group", "east"});
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("not an empty directory"));
  EXPECT_TRUE(client->open("/used/ledger"));
}

TEST_F(ClusterTest, StatusReportsAMissingVolumeRootUntilTheVolumeIsAddedAgain) {
  start_group("east");
  // The map as it is after both groups were restored from backups that predate the volume.
  VolumeMapClient map_client{{.endpoints = {launcher_.get_etcd_endpoint()}}, "root"};
  ASSERT_TRUE(wait_until([&] {
    return map_client
        .update_map([](VolumeMap& map) {
          return map.add_volume({.path = "/east", .group = "east", .state = VolumeState::kActive});
        })
        .has_value();
  }));
  ASSERT_TRUE(wait_until([&] {
    const CommandResult status = run_cluster_command({"status"});
    return status.exit_code == 1 &&
           status.output.find("root directory is missing") != std::string::npos;
  }));
  add_volume("/east", "east");
  EXPECT_EQ(connect_to_root()->open("/east/ledger", kCreate).value().get_node().handle.group_index,
            1);
  EXPECT_THAT(run_cluster_command({"status"}).output,
              testing::Not(HasSubstr("root directory is missing")));
}

TEST_F(ClusterTest, LocksAndReferralsSurviveAChangeOfEachPrimary) {
  const LocalGroup east = start_group("east");
  add_volume("/east", "east");
  const auto desktop = connect_to_root();
  const client::File file = desktop->open("/east/ledger", kCreate).value();
  ASSERT_TRUE(file.lock(kTryLock));
  switch_primary(east);
  switch_primary(root_);
  const auto clerk = connect_to_root();
  EXPECT_EQ(clerk->open("/east/ledger").value().lock(kTryLock).error().code,
            client::ErrorCode::kWouldBlock);
  EXPECT_FALSE(file.is_lost());
}

TEST_F(ClusterTest, LeaseDeadlineIsTheEarliestOfTheGroupsWithLocks) {
  start_group("east");
  add_volume("/east", "east");
  const auto desktop = connect_to_root();
  const client::File idle_file = desktop->open("/east/ledger", kCreate).value();
  ASSERT_TRUE(idle_file.lock(kTryLock));
  const client::File busy_file = desktop->open("/ledger", kCreate).value();
  ASSERT_TRUE(busy_file.lock(kTryLock));
  for (int index = 0; index < 10; ++index) {
    ASSERT_TRUE(busy_file.write(0, std::as_bytes(std::span{"text"})));  // Renews only its lease.
    const auto busy_deadline = busy_file.get_lease_deadline();
    EXPECT_LE(busy_deadline, idle_file.get_lease_deadline());
  }
}

TEST_F(ClusterTest, HostMountOfAnotherGroupShowsTheWholeNamespace) {
  if (!UniqueFd{open("/dev/fuse", O_RDWR | O_CLOEXEC)}) GTEST_SKIP() << "FUSE is unavailable";
  start_group("east");
  add_volume("/east", "east");
  const auto desktop = connect_to_root();
  std::vector<client::File> files;
  for (const char* path : {"/ledger", "/east/ledger"}) {
    ASSERT_TRUE(files.emplace_back(desktop->open(path, kCreate).value()).lock(kTryLock));
  }

  const std::array<ReservedPort, 2> ports;
  const std::string config_path = directory_.get_path("west.toml");
  write_text_file(config_path, fmt::format(R"(name = "west"
      root_group = "root"
      secret_file = "root/group.key"
      etcd.endpoints = ["{}"]
      member = [{{name = "a", address = "{}"}}, {{name = "b", address = "{}"}}])",
                                           launcher_.get_etcd_endpoint(), ports[0].get_address(),
                                           ports[1].get_address()));
  const std::string mountpoint = directory_.get_path("mount");
  std::filesystem::create_directory(mountpoint);
  ChildProcess member{{get_program_path(), "serve", "--data-dir", directory_.get_path("west"),
                       "--listen=127.0.0.1:0", "--log-size-mib=16", "--threads=1", "--group-config",
                       config_path, "--node=a", "--mount", mountpoint}};
  EXPECT_TRUE(wait_until([&] { return access((mountpoint + "/east").c_str(), F_OK) == 0; }))
      << member.get_output();
  for (const char* path : {"/ledger", "/east/ledger"}) {
    const UniqueFd file{open((mountpoint + path).c_str(), O_RDWR | O_CLOEXEC)};
    struct flock lock {
      .l_type = F_WRLCK, .l_len = 1
    };
    EXPECT_EQ(fcntl(file.get(), F_SETLK, &lock) == 0 ? 0 : errno, EAGAIN) << path;
  }
  EXPECT_EQ(rename((mountpoint + "/ledger").c_str(), (mountpoint + "/east/moved").c_str()) == 0
                ? 0
                : errno,
            EXDEV);
  member.send_signal(SIGINT);
  EXPECT_EQ(member.wait_for_exit(), 0);
  run_command({"fusermount3", "-uz", mountpoint});
}

TEST(LocalClusterTest, OneCommandStartsAWorkingNamespace) {
  ClusterProcess cluster;
  {
    const auto client = connect_client(cluster.get_addresses());
    EXPECT_EQ(client->open("/volume0/ledger", kCreate).value().get_node().handle.group_index, 0);
    EXPECT_EQ(client->open("/volume1/ledger", kCreate).value().get_node().handle.group_index, 1);
  }
  EXPECT_EQ(cluster.terminate_process(), 0);
}

}  // namespace
}  // namespace rangefs
