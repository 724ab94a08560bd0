// The Linux NFS client, in a virtual machine, against the server, the library and the FUSE mount.

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/file.h>

#include "cli/group/local_group.h"
#include "kernel/guest.h"
#include "mount/support/mount_fixture.h"
#include "rangefs/client.h"
#include "support/tcp_proxy.h"
#include "wire/nfs4_acl.h"

namespace rangefs {
namespace {

constexpr int kLockCount = 10;

class KernelClientTest : public MountFixture {
 protected:
  void SetUp() override {
    if (const auto missing = Guest::find_missing_requirement()) {
      GTEST_SKIP() << "this test needs " << *missing;
    }
    MountFixture::SetUp();
  }

  /// An idle Linux client notices a restart only when it renews, after two thirds of the lease.
  void start_guest(int lease_seconds, const std::string& options = "vers=4.2") {
    start_server({.lease_seconds = lease_seconds, .extra_arguments = server_arguments_});
    proxy_.emplace(server_->get_address());
    guest_.emplace();
    guest_->mount_server(proxy_->get_address(), options);
  }

  AgentFile open_in_guest(const std::string& name = "ledger") {
    return open_file(fork_agent(guest_->get_agent()), "/mnt/" + name);
  }

  /// Locks the first kLockCount even records, and expects that no LOCK is sent.
  AgentFile lock_under_delegation(const std::string& name = "ledger") {
    const int previous_count = guest_->get_call_count("LOCK");
    const AgentFile file = open_in_guest(name);
    for (int index = 0; index < kLockCount; ++index) EXPECT_EQ(file.try_lock(2 * index), 0);
    EXPECT_EQ(guest_->get_call_count("LOCK"), previous_count);
    return file;
  }

  /// Expects that `holder` still has exactly the locks of `lock_under_delegation`.
  static void expect_locks_held(const AgentFile& holder, const AgentFile& other) {
    for (int index = 0; index < kLockCount; ++index) {
      EXPECT_EQ(other.wait_for_lock(2 * index + 1), 0);
      EXPECT_EQ(other.try_lock(2 * index), -EAGAIN) << "index=" << index;
    }
    EXPECT_EQ(holder.agent.write_text(holder.descriptor, 0, "held"), 4);
    EXPECT_EQ(holder.unlock_record(0), 0);
    EXPECT_EQ(other.wait_for_lock(0), 0);
    EXPECT_EQ(other.agent.read_text(other.descriptor, 0, 4), "held");
  }

  /// Makes the guest send a request, so that it detects a restart.
  void contact_server() {
    EXPECT_EQ(guest_->get_agent().make_call(SYS_unlinkat,
                                            {AT_FDCWD, fmt::format("/mnt/{}", ++name_count_), 0}),
              -ENOENT);
  }

  std::vector<std::string> server_arguments_{"--delegate-to-all-clients"};
  std::optional<TcpProxy> proxy_;
  std::optional<Guest> guest_;
  int name_count_ = 0;
};

class MinorVersionTest : public KernelClientTest, public ::testing::WithParamInterface<int> {};

TEST_P(MinorVersionTest, HandsOverLocksInBothDirections) {
  start_guest(90, fmt::format("vers=4.{}", GetParam()));
  const AgentFile holder = lock_under_delegation();
  for (int iteration = 0; iteration < 100; ++iteration) {
    ASSERT_EQ(holder.wait_for_lock(100), 0);
    ASSERT_EQ(holder.unlock_record(100), 0);
  }
  EXPECT_EQ(guest_->get_call_count("LOCK") + guest_->get_call_count("LOCKU"), 0);
  MountProcess& mount = start_mount();
  expect_locks_held(holder, open_file(mount.get_path()));
  EXPECT_EQ(guest_->get_call_count("LOCK"), kLockCount);

  const auto library = client::Client::connect({.addresses = {server_->get_address()}}).value();
  const auto file = library->open("library", {.creation = client::Creation::kCreateNew}).value();
  ASSERT_EQ(file.lock({.range = {0, kRecordSize}}), client::Grantor::kLocal);
  const AgentFile waiter = open_in_guest("library");
  EXPECT_EQ(waiter.try_lock(0), -EAGAIN);
  waiter.agent.start_lock(waiter.descriptor, F_SETLKW, 0);
  EXPECT_TRUE(waiter.agent.is_call_pending(std::chrono::milliseconds{1500}));
  ASSERT_TRUE(file.unlock({0, kRecordSize}));
  // Without CB_NOTIFY_LOCK, Linux would ask again after 30 s.
  EXPECT_FALSE(waiter.agent.is_call_pending(std::chrono::seconds{20}));
  EXPECT_EQ(waiter.agent.finish_call(), 0);
  EXPECT_FALSE(file.lock({.range = {0, 1}, .timeout = client::kNoWait}));

  const AgentFile appender = open_in_guest("records");
  ASSERT_EQ(appender.wait_for_lock(0), 0);
  ASSERT_EQ(
      appender.agent.write_text(appender.descriptor, 0, fmt::format("{:{}}", "0", kRecordSize)),
      kRecordSize);
  check_concurrent_appends(appender, open_file(mount.get_path("records")), 100);
}

INSTANTIATE_TEST_SUITE_P(Versions, MinorVersionTest, ::testing::Values(1, 2));

TEST_F(KernelClientTest, SharesAclsAndExtendedAttributesWithTheLibrary) {
  start_guest(90);
  Agent& root = guest_->get_agent();
  const auto library = client::Client::connect({.addresses = {server_->get_address()}}).value();
  const auto read_attribute = [&](const char* name) {
    std::string value(4096, '\0');
    const int64_t size = root.make_call(
        SYS_getxattr, {"/mnt/books/ledger", name, {value.data(), value.size()}, value.size()});
    return size < 0 ? std::to_string(size) : value.substr(0, size);
  };
  const Acl inherited = Acl::parse_text("u::rw,u:1017:rw,g::-,o::-").value();
  std::string aces = encode_xdr(nfs::convert_to_aces({make_mode_acl(0755), inherited}, true));
  ASSERT_EQ(root.make_call(SYS_mkdirat, {AT_FDCWD, "/mnt/books", 0755}), 0);
  ASSERT_EQ(
      root.make_call(SYS_setxattr,
                     {"/mnt/books", "system.nfs4_acl", {aces.data(), aces.size()}, aces.size(), 0}),
      0);
  root.make_call(SYS_umask, {077});
  ASSERT_EQ(root.close_file(root.open_file("/mnt/books/ledger", O_RDWR | O_CREAT | O_EXCL)), 0);
  ASSERT_EQ(root.close_file(root.open_file("/mnt/plain")), 0);
  EXPECT_EQ(library->resolve_path("plain")->attributes.mode, 0600);
  EXPECT_EQ(library->resolve_path("books/ledger")->attributes.access_acl, inherited.format_text());
  EXPECT_EQ(read_attribute("system.nfs4_acl"),
            encode_xdr(nfs::convert_to_aces({inherited}, false)));

  ASSERT_EQ(root.make_call(SYS_setxattr, {"/mnt/books/ledger", "user.reviewer", "kim", 3, 0}), 0);
  const client::Handle handle = library->resolve_path("books/ledger")->handle;
  EXPECT_EQ(library->get_extended_attribute(handle, "user.reviewer"), "kim");
  ASSERT_TRUE(library->change_extended_attribute(handle, {"user.month", "May"}));
  EXPECT_EQ(read_attribute("user.month"), "May");
  ASSERT_EQ(root.make_call(SYS_removexattr, {"/mnt/books/ledger", "user.reviewer"}), 0);
  std::array<char, 100> names{};
  EXPECT_GT(root.make_call(SYS_listxattr, {"/mnt/books/ledger", &names, names.size()}), 0);
  const std::string list{names.data(), names.size()};
  EXPECT_THAT(list, testing::AllOf(testing::HasSubstr("user.month"),
                                   testing::Not(testing::HasSubstr("reviewer"))));

  Agent& clerk = fork_agent(root);
  clerk.set_credentials(1017, 500);
  ASSERT_EQ(clerk.close_file(clerk.open_file("/mnt/books/ledger", O_RDWR)), 0);
  ASSERT_TRUE(library->set_attributes(handle, {.access_acl = "u::rw,u:1018:rw,g::-,o::-"}));
  EXPECT_EQ(clerk.open_file("/mnt/books/ledger", O_RDWR), -EACCES);
}

TEST_F(KernelClientTest, ReclaimsDelegatedAndServerLocks) {
  start_guest(90);
  MountProcess& mount = start_mount();
  const AgentFile delegated = lock_under_delegation("delegated");
  const AgentFile shared = lock_under_delegation("shared");
  const AgentFile other = open_file(mount.get_path("shared"));
  const int previous_count = guest_->get_call_count("LOCK");
  server_->restart();
  contact_server();
  // Linux reclaims only the shared file's locks. The others depend on the restored delegation.
  EXPECT_EQ(guest_->get_call_count("LOCK") - previous_count, kLockCount);
  expect_locks_held(shared, other);
  expect_locks_held(delegated, open_file(mount.get_path("delegated")));
}

TEST_F(KernelClientTest, KeepsLocksWhenTheServerRestartsDuringARecall) {
  start_guest(90);
  MountProcess& mount = start_mount();
  // The guest sends one request per round trip: an OPEN, each LOCK, and DELEGRETURN.
  for (const int transferred_count : {0, 1, kLockCount / 2, kLockCount}) {
    SCOPED_TRACE(fmt::format("transferred_count={}", transferred_count));
    const std::string name = fmt::format("ledger-{}", transferred_count);
    const AgentFile holder = lock_under_delegation(name);
    const int expected_count = guest_->get_call_count("LOCK") + transferred_count;
    proxy_->set_delay(Direction::kToServer, std::chrono::milliseconds{100});
    Agent& opener = start_agent();
    opener.start_call(SYS_openat, {AT_FDCWD, mount.get_path(name), O_RDWR});
    ASSERT_TRUE(wait_until([&] {
      // The guest can take longer than the delay to report its count.
      proxy_->hold_traffic(Direction::kToServer);
      if (proxy_->get_buffered_byte_count(Direction::kToServer) > 0 &&
          guest_->get_call_count("LOCK") >= expected_count) {
        return true;
      }
      proxy_->release_traffic(Direction::kToServer);
      return false;
    }));
    server_->kill();
    proxy_->cut_connections();
    proxy_->release_traffic(Direction::kToServer);
    proxy_->set_delay(Direction::kToServer, {});
    server_->start();
    contact_server();
    expect_locks_held(holder, {opener, static_cast<int>(opener.finish_call())});
  }
}

TEST_F(KernelClientTest, SuccessorKeepsItsLockWhenTheReplyToTheReturnIsLost) {
  start_guest(90);
  const AgentFile holder = lock_under_delegation();
  MountProcess& mount = start_mount();
  proxy_->set_delay(Direction::kToServer, std::chrono::milliseconds{200});
  Agent& opener = start_agent();
  opener.start_call(SYS_openat, {AT_FDCWD, mount.get_path(), O_RDWR});
  ASSERT_TRUE(wait_until([&] { return guest_->get_call_count("LOCK") == kLockCount; }));
  proxy_->hold_traffic(Direction::kToClient);
  const AgentFile successor{opener, static_cast<int>(opener.finish_call())};
  ASSERT_EQ(successor.try_lock(101), 0);
  server_->kill();
  proxy_->cut_connections();
  proxy_->release_traffic();
  proxy_->set_delay(Direction::kToServer, {});
  server_->start();
  contact_server();
  expect_locks_held(holder, successor);
  EXPECT_EQ(holder.try_lock(101), -EAGAIN);
}

/// The guest mounts a root group through the proxy, and reaches the volume /east by a referral.
class KernelClusterTest : public KernelClientTest {
 protected:
  /// Returns the addresses of the root group.
  std::string start_cluster(int lease_seconds) {
    const LocalGroup root = start_group("root", lease_seconds);
    const LocalGroup east = start_group("east", lease_seconds);
    EXPECT_TRUE(wait_until([&] {  // Fails until the group has registered.
      return run_command({get_program_path(), "cluster", "add-volume", "/east", "--group", "east",
                          "--group-config", root.config_path})
                 .exit_code == 0;
    }));
    proxy_.emplace(find_primary(root));
    guest_.emplace();
    // Linux ignores the port of a referral, which is why a group needs a proxy on port 2049.
    east_proxy_.emplace(find_primary(east));
    guest_->forward_nfs_port(east_proxy_->get_address());
    guest_->mount_server(proxy_->get_address(), "vers=4.2");
    return root.get_nfs_addresses();
  }

  std::optional<TcpProxy> east_proxy_;

 private:
  LocalGroup start_group(const std::string& name, int lease_seconds) {
    LocalGroup group = launcher_.start_group(
        {.directory = directory_.get_path(name),
         .name = name,
         .root_group = "root",
         .member_count = 2,
         .serve_arguments = {"--threads=1", "--log-size-mib=16", "--no-root-squash",
                             fmt::format("--lease-seconds={}", lease_seconds)},
         // The proxies do not follow a failover, which a stall of the host could cause.
         .primary_lease = std::chrono::seconds{4}});
    EXPECT_TRUE(wait_until([&] { return group.is_ready(); }));
    return group;
  }

  static std::string find_primary(const LocalGroup& group) {
    return group.members[is_nfs_server_responding(group.members[0].nfs_address) ? 0 : 1]
        .nfs_address;
  }

  TemporaryDirectory directory_;
  LocalLauncher launcher_{get_program_path(), directory_.get_path()};
};

TEST_F(KernelClusterTest, LostLockFencesTheClientInAnotherGroup) {
  MountProcess& mount = start_mount(start_cluster(6));
  const AgentFile guard = open_in_guest("guard");
  const AgentFile ledger = open_file(guard.agent, "/mnt/east/ledger", O_RDWR | O_CREAT | O_DIRECT);
  ASSERT_EQ(guard.try_lock(0), 0);
  ASSERT_EQ(ledger.agent.write_text(ledger.descriptor, 0, "old"), 3);
  proxy_->hold_traffic();
  ASSERT_EQ(open_file(mount.get_path("guard")).wait_for_lock(0), 0);
  EXPECT_EQ(ledger.agent.write_text(ledger.descriptor, 0, "bad"), -EIO);
  EXPECT_EQ(read_text_file(mount.get_path("east/ledger")), "old");
}

TEST_F(KernelClusterTest, GuardPassesOnOnlyAfterAKilledWriteInAnotherGroup) {
  MountProcess& mount = start_mount(start_cluster(90));
  const AgentFile guard = open_in_guest("guard");
  Agent& writer = guard.agent;
  const AgentFile ledger = open_file(writer, "/mnt/east/ledger", O_RDWR | O_CREAT | O_DIRECT);
  const int64_t writer_id = writer.make_call(SYS_getpid);
  ASSERT_EQ(guard.try_lock(0), 0);
  const AgentFile successor = open_file(mount.get_path("guard"));
  east_proxy_->hold_traffic();
  writer.start_call(SYS_pwrite64, {ledger.descriptor, "old", 3, 0});
  ASSERT_TRUE(
      wait_until([&] { return east_proxy_->get_buffered_byte_count(Direction::kToServer) > 0; }));
  ASSERT_EQ(guest_->get_agent().make_call(SYS_kill, {writer_id, SIGKILL}), 0);
  successor.agent.start_lock(successor.descriptor, F_SETLKW, 0);
  EXPECT_TRUE(successor.agent.is_call_pending(std::chrono::seconds{3}));
  east_proxy_->release_traffic();
  ASSERT_EQ(successor.agent.finish_call(), 0);
  EXPECT_EQ(read_text_file(mount.get_path("east/ledger")), "old");
}

TEST_F(KernelClusterTest, FollowsAReferralLikeTheMount) {
  const std::string root_addresses = start_cluster(90);
  const AgentFile holder = open_in_guest("east/ledger");
  for (int index = 0; index < kLockCount; ++index) ASSERT_EQ(holder.try_lock(2 * index), 0);

  MountProcess& mount = start_mount(root_addresses);
  expect_locks_held(holder, open_file(mount.get_path("east/ledger")));
  EXPECT_EQ(run_command({"sh", "-c", "cd $0 && find . -type f", mount.get_mountpoint()}).output,
            "./east/ledger\n");
  EXPECT_EQ(start_agent().make_call(SYS_renameat2, {AT_FDCWD, mount.get_path("east/ledger"),
                                                    AT_FDCWD, mount.get_path(), 0}),
            -EXDEV);
  EXPECT_FALSE(std::filesystem::equivalent(mount.get_mountpoint(), mount.get_path("east")));
}

TEST_F(KernelClientTest, FailsWritesAfterRevocation) {
  start_guest(6);
  MountProcess& mount = start_mount();
  const std::array names{"delegated", "shared"};
  const std::array holders{lock_under_delegation(names[0]), lock_under_delegation(names[1])};
  open_file(mount.get_path("shared"));
  proxy_->hold_traffic();
  for (const char* name : names) {
    const AgentFile successor = open_file(mount.get_path(name));
    ASSERT_EQ(successor.wait_for_lock(0), 0);
    ASSERT_EQ(successor.agent.write_text(successor.descriptor, 0, "new"), 3);
  }
  // Linux checks no lease deadline, so it accepts this write into its page cache.
  ASSERT_EQ(holders[0].agent.write_text(holders[0].descriptor, 0, std::string(kRecordSize, 'x')),
            kRecordSize);
  proxy_->release_traffic();
  for (const auto& [agent, descriptor] : holders) {
    const int64_t result = agent.write_text(descriptor, 0, "stale");
    // Once Linux has given up the open, it refuses a new buffered write with EBADF.
    EXPECT_THAT(result < 0 ? result : agent.make_call(SYS_fsync, {descriptor}),
                testing::AnyOf(-EIO, -EBADF));
  }
  for (const char* name : names) EXPECT_EQ(read_text_file(mount.get_path(name)), "new");
}

class KernelDefaultsTest : public KernelClientTest {
 protected:
  KernelDefaultsTest() { server_arguments_.clear(); }

  bool has_guest_locks() { return !guest_->read_file("/proc/locks").empty(); }
  bool has_kernel_client() {
    return guest_->read_file("/proc/fs/nfsfs/servers").find("\nv4") != std::string::npos;
  }
};

TEST_F(KernelDefaultsTest, ClientThatIsCutOffGrantsNoLock) {
  start_guest(6);
  MountProcess& mount = start_mount();
  const AgentFile writer = open_in_guest();
  ASSERT_EQ(writer.try_lock(0), 0);
  ASSERT_EQ(writer.agent.write_text(writer.descriptor, 0, "old"), 3);
  ASSERT_EQ(writer.unlock_record(0), 0);
  const AgentFile reader = open_file(fork_agent(guest_->get_agent()), "/mnt/ledger", O_RDONLY);
  ASSERT_EQ(reader.agent.read_text(reader.descriptor), "old");
  EXPECT_EQ(guest_->get_call_count("LOCK"), 1);

  proxy_->hold_traffic();
  std::this_thread::sleep_for(std::chrono::seconds{7});
  const AgentFile successor = open_file(mount.get_path());
  ASSERT_EQ(successor.wait_for_lock(0), 0);
  ASSERT_EQ(successor.agent.write_text(successor.descriptor, 0, "new"), 3);
  writer.agent.start_lock(writer.descriptor, F_SETLK, 0);
  reader.agent.start_lock(reader.descriptor, F_SETLK, 0, F_RDLCK);
  EXPECT_TRUE(writer.agent.is_call_pending(std::chrono::seconds{1}));
  EXPECT_TRUE(reader.agent.is_call_pending());
  proxy_->release_traffic();
  EXPECT_EQ(writer.agent.finish_call(), -EAGAIN);
  EXPECT_EQ(reader.agent.finish_call(), -EAGAIN);
  ASSERT_EQ(successor.unlock_record(0), 0);
  ASSERT_EQ(reader.try_lock(0, F_RDLCK), 0);
  EXPECT_EQ(reader.agent.read_text(reader.descriptor), "new");
}

TEST_F(KernelDefaultsTest, RevokedClientNeitherResendsItsWritesNorReclaimsItsLock) {
  start_guest(6);
  MountProcess& mount = start_mount();
  const AgentFile holder = open_in_guest();
  const AgentFile journal = open_file(holder.agent, "/mnt/journal");
  ASSERT_EQ(holder.try_lock(0), 0);
  ASSERT_EQ(journal.agent.write_text(journal.descriptor, 0, "stale"), 5);
  proxy_->hold_traffic();
  const AgentFile successor = open_file(mount.get_path());
  ASSERT_EQ(successor.wait_for_lock(0), 0);
  const AgentFile new_journal = open_file(mount.get_path("journal"));
  ASSERT_EQ(new_journal.agent.write_text(new_journal.descriptor, 0, "fresh"), 5);
  ASSERT_EQ(successor.unlock_record(0), 0);

  proxy_->release_traffic();
  contact_server();
  journal.agent.make_call(SYS_fsync, {journal.descriptor});
  EXPECT_EQ(new_journal.agent.read_text(new_journal.descriptor), "fresh");
  const AgentFile reopened = open_file(fork_agent(guest_->get_agent()), "/mnt/journal", O_RDONLY);
  EXPECT_EQ(reopened.agent.read_text(reopened.descriptor), "fresh");

  server_->restart();
  contact_server();
  EXPECT_EQ(guest_->get_call_count("LOCK"), 1);
  EXPECT_EQ(successor.wait_for_lock(0), 0);
}

TEST_F(KernelDefaultsTest, RevokedClientChangesNothingUntilItRemounts) {
  start_guest(6);
  MountProcess& mount = start_mount();
  write_text_file(mount.get_path(), "first");
  const AgentFile guard = open_in_guest("guard");
  Agent& holder = guard.agent;
  ASSERT_EQ(guard.try_lock(0), 0);
  const AgentFile draft = open_file(holder, "/mnt/draft");
  ASSERT_EQ(holder.write_text(draft.descriptor, 0, "stale"), 5);
  ASSERT_EQ(holder.close_file(draft.descriptor), 0);
  proxy_->hold_traffic();
  holder.start_call(SYS_rename, {"/mnt/draft", "/mnt/ledger"});
  ASSERT_EQ(open_file(mount.get_path("guard")).wait_for_lock(0), 0);
  write_text_file(mount.get_path(), "fresh");

  proxy_->release_traffic();
  EXPECT_EQ(holder.finish_call(), -EIO);
  EXPECT_EQ(holder.make_call(SYS_truncate, {"/mnt/ledger", 0}), -EIO);
  EXPECT_EQ(holder.open_file("/mnt/ledger", O_RDWR), -EIO);
  EXPECT_EQ(read_text_file(mount.get_path()), "fresh");

  holder.close_file(guard.descriptor);
  ASSERT_TRUE(wait_until([&] { return holder.make_call(SYS_umount2, {"/mnt", 0}) == 0; }));
  ASSERT_TRUE(wait_until([&] { return !has_kernel_client(); }));
  guest_->mount_server(proxy_->get_address(), "vers=4.2");
  EXPECT_EQ(holder.make_call(SYS_rename, {"/mnt/draft", "/mnt/ledger"}), 0);
}

TEST_F(KernelDefaultsTest, WriteWaitSendsAWriteBeforeTheUnlockOfItsGuard) {
  start_guest(90, "vers=4.2,write=wait");
  MountProcess& mount = start_mount();
  const AgentFile guard = open_in_guest("guard");
  const AgentFile ledger = open_file(guard.agent, "/mnt/ledger");
  ASSERT_EQ(guard.try_lock(0), 0);
  ASSERT_EQ(ledger.agent.write_text(ledger.descriptor, 0, "old"), 3);
  ASSERT_EQ(guard.unlock_record(0), 0);
  ASSERT_EQ(open_file(mount.get_path("guard")).wait_for_lock(0), 0);
  EXPECT_EQ(read_text_file(mount.get_path()), "old");
  write_text_file(mount.get_path(), "new");
  ASSERT_EQ(ledger.agent.close_file(ledger.descriptor), 0);
  EXPECT_EQ(read_text_file(mount.get_path()), "new");
}

enum class KillTime : bool { kDuringRestart, kAfterReclaim };

void PrintTo(KillTime time, std::ostream* output) {
  *output << (time == KillTime::kDuringRestart ? "DuringRestart" : "AfterReclaim");
}

class KilledWriterTest : public KernelDefaultsTest,
                         public ::testing::WithParamInterface<KillTime> {};

// The write waits for the reclaim of a stopped mount.
TEST_P(KilledWriterTest, GuardPassesOnOnlyAfterThePendingDirectWrite) {
  start_guest(90);
  const AgentFile guard = open_in_guest("guard");
  Agent& writer = guard.agent;
  const AgentFile ledger = open_file(writer, "/mnt/ledger", O_RDWR | O_CREAT | O_DIRECT);
  const bool is_during_restart = GetParam() == KillTime::kDuringRestart;
  const AgentFile successor =
      is_during_restart ? open_file(start_mount().get_path("guard")) : open_in_guest("guard");
  const int64_t writer_id = writer.make_call(SYS_getpid);
  ASSERT_EQ(guard.try_lock(0), 0);
  MountProcess& mount = start_mount();
  const AgentFile observer = open_file(mount.get_path());
  mount.get_process().pause();

  const auto start_write = [&] {
    writer.start_call(SYS_pwrite64, {ledger.descriptor, "old", 3, 0});
  };
  const auto kill_writer = [&] {
    EXPECT_EQ(guest_->get_agent().make_call(SYS_kill, {writer_id, SIGKILL}), 0);
    // Linux removes the lock from its own table before it sends the LOCKU.
    EXPECT_TRUE(wait_until([&] { return !has_guest_locks(); }));
  };
  if (is_during_restart) {
    // The mount's reclaim bounds would shrink 100 ms after its open, and the write would not wait.
    server_->get_process().pause();
    proxy_->hold_traffic();
    start_write();
    EXPECT_TRUE(
        wait_until([&] { return proxy_->get_buffered_byte_count(Direction::kToServer) > 0; }));
    kill_writer();
    server_->restart();
    proxy_->cut_connections();
    // The write then returns so late that only its attempt on the previous session announces it.
    proxy_->set_delay(Direction::kToServer, std::chrono::milliseconds{500});
    proxy_->release_traffic();
  } else {
    server_->restart();
    contact_server();
    start_write();
    EXPECT_TRUE(wait_until([&] { return guest_->get_call_count("WRITE") > 0; }));
    kill_writer();
  }
  contact_server();
  successor.agent.start_lock(successor.descriptor, F_SETLKW, 0);
  EXPECT_TRUE(successor.agent.is_call_pending(std::chrono::seconds{3}));
  mount.get_process().resume();
  ASSERT_EQ(successor.agent.finish_call(), 0);
  EXPECT_EQ(observer.agent.read_text(observer.descriptor), "old");
}

INSTANTIATE_TEST_SUITE_P(KillTimes, KilledWriterTest,
                         ::testing::Values(KillTime::kDuringRestart, KillTime::kAfterReclaim));

// The write begins during the recovery, so it has no slot until after RECLAIM_COMPLETE.
TEST_F(KernelDefaultsTest, GuardPassesOnOnlyAfterAWriteThatWaitedForTheReclaims) {
  start_guest(90);
  const AgentFile guard = open_in_guest("guard");
  Agent& writer = guard.agent;
  const AgentFile ledger = open_file(writer, "/mnt/ledger", O_RDWR | O_CREAT | O_DIRECT);
  const int64_t writer_id = writer.make_call(SYS_getpid);
  ASSERT_EQ(guard.try_lock(0), 0);
  server_->restart();
  proxy_->set_delay(Direction::kToServer, std::chrono::milliseconds{700});
  fork_agent(guest_->get_agent()).start_call(SYS_unlinkat, {AT_FDCWD, "/mnt/absent", 0});
  ASSERT_TRUE(wait_until([&] {
    return run_command({get_program_path(), "admin", "--data-dir", server_->get_data_directory(),
                        "--json", "clients"})
               .output.find("Linux NFS") != std::string::npos;
  }));
  proxy_->hold_traffic();
  writer.start_call(SYS_pwrite64, {ledger.descriptor, "old", 3, 0});
  ASSERT_TRUE(writer.is_call_pending(std::chrono::milliseconds{500}));
  ASSERT_EQ(guest_->get_agent().make_call(SYS_kill, {writer_id, SIGKILL}), 0);
  ASSERT_TRUE(wait_until([&] { return !has_guest_locks(); }));
  proxy_->release_traffic();
  MountProcess& mount = start_mount();
  const AgentFile observer = open_file(mount.get_path());
  ASSERT_EQ(open_file(mount.get_path("guard")).wait_for_lock(0), 0);
  EXPECT_EQ(observer.agent.read_text(observer.descriptor), "old");
}

TEST_F(KernelDefaultsTest, LocksOutlastAModeChangeAndARestart) {
  start_guest(90);
  const std::string path = start_mount().get_path();
  const AgentFile other = open_file(path);
  std::filesystem::permissions(path, std::filesystem::perms{0666});
  Agent& user = fork_agent(guest_->get_agent());
  user.set_credentials(1000, 1000);
  const AgentFile holder = open_file(user, "/mnt/ledger", O_RDWR);
  for (int index = 0; index < kLockCount; ++index) ASSERT_EQ(holder.try_lock(2 * index), 0);
  std::filesystem::permissions(path, std::filesystem::perms{0400});
  server_->restart();
  contact_server();
  expect_locks_held(holder, other);
}

TEST_F(KernelDefaultsTest, AllocatesPunchesAndSeeks) {
  constexpr off_t kSize = 1 << 20;
  start_guest(90);
  const auto [agent, descriptor] = open_in_guest();
  ASSERT_EQ(agent.make_call(SYS_fallocate, {descriptor, 0, 0, kSize}), 0);
  EXPECT_EQ(agent.get_file_size(descriptor), kSize);
  ASSERT_EQ(agent.write_text(descriptor, 0, std::string(3 * kRecordSize, 'x')), 3 * kRecordSize);
  ASSERT_EQ(agent.make_call(SYS_fallocate, {descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                            0, kRecordSize}),
            0);
  EXPECT_EQ(agent.read_text(descriptor, kRecordSize - 1, 2), std::string("\0x", 2));
  EXPECT_EQ(agent.make_call(SYS_lseek, {descriptor, 0, SEEK_DATA}), kRecordSize);
  EXPECT_EQ(agent.make_call(SYS_lseek, {descriptor, kRecordSize, SEEK_HOLE}), 3 * kRecordSize);
  EXPECT_EQ(agent.make_call(SYS_lseek, {descriptor, 3 * kRecordSize, SEEK_DATA}), -ENXIO);
}

TEST_F(KernelDefaultsTest, AFullQuotaFailsTheSyncOfNewBlocksOnly) {
  start_guest(90);
  const auto [agent, descriptor] = open_in_guest();
  ASSERT_EQ(agent.write_text(descriptor, 0, "first"), 5);
  ASSERT_EQ(agent.make_call(SYS_fsync, {descriptor}), 0);
  ASSERT_EQ(run_command({get_program_path(), "admin", "--data-dir", server_->get_data_directory(),
                         "set-quota", "/", "--bytes", "4K", "--files", "2"})
                .exit_code,
            0);
  EXPECT_EQ(agent.make_call(SYS_mkdirat, {AT_FDCWD, "/mnt/directory", 0700}), -EDQUOT);
  EXPECT_EQ(agent.make_call(SYS_fallocate, {descriptor, 0, 0, 1 << 20}), -EDQUOT);
  ASSERT_EQ(agent.write_text(descriptor, 0, "again"), 5);
  EXPECT_EQ(agent.make_call(SYS_fsync, {descriptor}), 0);
  ASSERT_EQ(agent.write_text(descriptor, 1 << 20, "excess"), 6);
  EXPECT_EQ(agent.make_call(SYS_fsync, {descriptor}), -EDQUOT);
}

TEST_F(KernelDefaultsTest, CopiesWithinTheServer) {
  constexpr int64_t kSize = 3 << 20;
  start_guest(90);
  const auto [agent, source] = open_in_guest("source");
  ASSERT_EQ(agent.write_text(source, kSize - 4, "last"), 4);
  const int destination = agent.open_file("/mnt/copy");
  for (int64_t total = 0; total < kSize;) {
    const int64_t count =
        agent.make_call(SYS_copy_file_range, {source, 0, destination, 0, kSize, 0});
    ASSERT_GT(count, 0);
    total += count;
  }
  EXPECT_EQ(guest_->get_call_count("COPY"), 3);
  EXPECT_EQ(guest_->get_call_count("WRITE"), 1);
  EXPECT_EQ(agent.read_text(destination, kSize - 5, 9), std::string("\0last", 5));
}

TEST_F(KernelDefaultsTest, ReadsAndLocksASnapshotsFileAcrossARestart) {
  start_guest(6);
  const auto [agent, descriptor] = open_in_guest();
  ASSERT_EQ(agent.write_text(descriptor, 0, "old"), 3);
  ASSERT_EQ(agent.make_call(SYS_fsync, {descriptor}), 0);
  ASSERT_EQ(run_command({get_program_path(), "admin", "--data-dir", server_->get_data_directory(),
                         "create-snapshot", "sunday"})
                .exit_code,
            0);
  ASSERT_EQ(agent.write_text(descriptor, 0, "new"), 3);
  ASSERT_EQ(agent.make_call(SYS_fsync, {descriptor}), 0);
  const std::string path = "/mnt/.snapshot/sunday/ledger";
  EXPECT_EQ(agent.make_call(SYS_openat, {AT_FDCWD, path, O_RDWR}), -EROFS);
  const int old_descriptor =
      static_cast<int>(agent.make_call(SYS_openat, {AT_FDCWD, path, O_RDONLY}));
  ASSERT_GE(old_descriptor, 0);
  EXPECT_EQ(agent.make_call(SYS_flock, {old_descriptor, LOCK_SH}), 0);
  server_->restart();
  EXPECT_EQ(agent.read_text(old_descriptor, 0, 3), "old");
  const int copy = agent.open_file("/mnt/copy");
  EXPECT_EQ(agent.make_call(SYS_copy_file_range, {old_descriptor, 0, copy, 0, 3, 0}), 3);
  EXPECT_EQ(agent.read_text(copy, 0, 3), "old");
  EXPECT_EQ(agent.make_call(SYS_flock, {old_descriptor, LOCK_UN}), 0);
  EXPECT_EQ(agent.make_call(SYS_close, {old_descriptor}), 0);
  EXPECT_EQ(agent.write_text(descriptor, 0, "end"), 3);
  EXPECT_EQ(agent.make_call(SYS_fsync, {descriptor}), 0);
}

TEST_F(KernelClientTest, FlushPastTheGuardsLimitFailsAndKeepsTheAdjacentRecord) {
  constexpr int kExtentLimit = 262'144;
  start_guest(90);
  const AgentFile holder = open_in_guest();
  ASSERT_EQ(holder.agent.write_text(holder.descriptor, 0, "........"), 8);
  ASSERT_EQ(holder.agent.make_call(SYS_fsync, {holder.descriptor}), 0);
  ASSERT_EQ(holder.try_lock(100'000), 0);
  ASSERT_EQ(holder.agent.write_text(holder.descriptor, 0, "AAAA"), 4);

  const auto library = client::Client::connect({.addresses = {server_->get_address()}}).value();
  const auto other = library->open("ledger").value();
  const auto record = std::as_bytes(std::span{std::string_view{"BBBB"}});
  std::atomic<int> written_count = 0;
  for (int index = 0; index < kExtentLimit; ++index) {
    other.write_async((1 << 20) + 4 * index, record, client::Stability::kStable,
                      [&](const auto& result) { written_count += result ? 1 : 0; });
  }
  ASSERT_TRUE(wait_until([&] { return written_count == kExtentLimit; }));
  ASSERT_TRUE(other.write(4, record));
  const int64_t result = holder.agent.make_call(SYS_fsync, {holder.descriptor});
  // On a slow machine Linux may have flushed by itself before the limit was reached.
  std::string contents(8, '?');
  ASSERT_TRUE(other.read(0, std::as_writable_bytes(std::span{contents})));
  EXPECT_EQ(contents, result == -EIO ? "....BBBB" : "AAAABBBB");
}

TEST_F(KernelClientTest, WiresharkDecodesAllTraffic) {
  if (run_command({"sh", "-c", "command -v tshark"}).exit_code != 0)
    GTEST_SKIP() << "this test needs tshark";
  const TemporaryDirectory directory;
  const std::string capture_path = directory.get_path("nfs.pcapng");
  start_server({.extra_arguments = server_arguments_});
  const std::string port = std::to_string(server_->get_port());
  ChildProcess capture({"dumpcap", "-q", "-i", "lo", "-f", "tcp port " + port, "-w", capture_path});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(capture_path); }))
      << capture.get_output();
  guest_.emplace();
  guest_->mount_server(server_->get_address(), "vers=4.2");
  MountProcess& mount = start_mount();
  const AgentFile delegated = open_file(mount.get_path("delegated"));
  ASSERT_EQ(delegated.try_lock(0), 0);
  const AgentFile holder = lock_under_delegation();
  EXPECT_EQ(open_in_guest("delegated").try_lock(0), -EAGAIN);
  server_->restart();
  contact_server();
  expect_locks_held(holder, open_file(mount.get_path()));
  std::filesystem::create_symlink("ledger", mount.get_path("link"));
  std::filesystem::rename(mount.get_path("link"), mount.get_path("renamed"));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(mount.get_mountpoint()), {}), 3);

  const auto list_packets = [&](const std::string& filter) {
    return run_command({"sh", "-c", "tshark -r $0 -d tcp.port==$1,rpc -Y \"$2\" 2>/dev/null",
                        capture_path, port, filter})
        .output;
  };
  EXPECT_TRUE(
      wait_until([&] { return !list_packets("nfs.opcode == 26 && rpc.msgtyp == 1").empty(); }));
  EXPECT_THAT(list_packets("nfs.cb.operation == 4"), ::testing::HasSubstr("CB_RECALL"));
  EXPECT_EQ(list_packets("_ws.malformed"), "");
}

enum class RestartPoint { kNever, kBeforeNeighborWrites, kAfterNeighborWrites };

void PrintTo(RestartPoint point, std::ostream* output) {
  *output << std::array{"Never", "BeforeNeighborWrites", "AfterNeighborWrites"}.at(
      static_cast<size_t>(point));
}

class DirtyPageTest : public KernelClientTest,
                      public ::testing::WithParamInterface<RestartPoint> {};

// Under a delegation Linux extends a write to its whole page, and it does not flush on a recall.
TEST_P(DirtyPageTest, DoesNotOverwriteAdjacentRecord) {
  start_guest(90);
  const auto restart_at = [&](RestartPoint point) {
    if (GetParam() != point) return;
    server_->restart();
    contact_server();
  };
  const auto lock_bytes = [](const AgentFile& file, short type, off_t offset) {
    struct flock lock {
      .l_type = type, .l_start = offset, .l_len = 4
    };
    return file.agent.make_call(SYS_fcntl, {file.descriptor, F_SETLKW, &lock});
  };
  const AgentFile holder = open_in_guest();
  ASSERT_EQ(holder.agent.write_text(holder.descriptor, 0, "........"), 8);
  ASSERT_EQ(lock_bytes(holder, F_WRLCK, 0), 0);
  ASSERT_EQ(holder.agent.read_text(holder.descriptor), "........");
  ASSERT_EQ(holder.agent.write_text(holder.descriptor, 0, "AAAA"), 4);
  const AgentFile other = open_file(start_mount().get_path());
  restart_at(RestartPoint::kBeforeNeighborWrites);
  ASSERT_EQ(lock_bytes(other, F_WRLCK, 4), 0);
  ASSERT_EQ(other.agent.write_text(other.descriptor, 4, "BBBB"), 4);
  ASSERT_EQ(lock_bytes(other, F_UNLCK, 4), 0);
  restart_at(RestartPoint::kAfterNeighborWrites);
  ASSERT_EQ(lock_bytes(holder, F_UNLCK, 0), 0);
  EXPECT_EQ(other.agent.read_text(other.descriptor), "AAAABBBB");
}

INSTANTIATE_TEST_SUITE_P(Restarts, DirtyPageTest,
                         ::testing::Values(RestartPoint::kNever,
                                           RestartPoint::kBeforeNeighborWrites,
                                           RestartPoint::kAfterNeighborWrites));

}  // namespace
}  // namespace rangefs
