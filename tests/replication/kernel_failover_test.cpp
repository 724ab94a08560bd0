// The Linux NFS client, in a virtual machine, reaches a group through HAProxy.

#include <gtest/gtest.h>

#include "kernel/guest.h"
#include "replication/ledger_clients.h"
#include "replication/test_group.h"

namespace rangefs {
namespace {

TEST(KernelFailoverTest, KeepsItsLocksWhenThePrimaryIsPausedAndThenKilled) {
  if (const auto missing = Guest::find_missing_requirement()) {
    GTEST_SKIP() << "this test needs " << *missing;
  }
  TestGroup group;
  group.extra_arguments.emplace_back("--delegate-to-all-clients");
  group.start_all();
  Guest guest;
  guest.mount_server(group.start_haproxy(), "vers=4.2");
  Agent& agent = guest.get_agent();
  const int descriptor = agent.open_file("/mnt/ledger", O_RDWR | O_CREAT | O_SYNC);
  ASSERT_GE(descriptor, 0);
  ASSERT_EQ(agent.lock_record(descriptor, F_SETLK, 0), 0);
  ASSERT_EQ(guest.get_call_count("LOCK"), 0);

  // The lock is delegated during the first failover, and held at the server during the second.
  const auto client = connect_client(group.get_nfs_addresses());
  client::File file;
  for (const bool is_paused : {true, false}) {
    const size_t primary = group.wait_until_in_sync();
    is_paused ? group.get_process(primary).pause() : group.kill_member(primary);
    const std::string text = is_paused ? "paused.." : "killed..";
    ASSERT_EQ(agent.write_text(descriptor, 0, text), 8);

    file = open_ledger(*client, "ledger");
    get_value(file.lock({.range = get_record_range(1), .timeout = kTestTimeout}));
    EXPECT_FALSE(file.lock({.range = get_record_range(0), .timeout = client::kNoWait}));
    const uint64_t value = read_counter(file);
    EXPECT_EQ(std::string_view(reinterpret_cast<const char*>(&value), sizeof(value)), text);
    group.kill_member(primary);
    group.start_all();
  }
  ASSERT_EQ(agent.unlock_record(descriptor, 0), 0);
  get_value(file.lock({.range = get_record_range(0), .timeout = kTestTimeout}));
}

}  // namespace
}  // namespace rangefs
