#include <dlfcn.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <atomic>
#include <list>
#include <set>

#include "rangefs/rangefs.h"
#include "support/server_process.h"

namespace rangefs {
namespace {

using testing::HasSubstr;

constexpr uint32_t kCreateFlags = RANGEFS_OPEN_READ | RANGEFS_OPEN_WRITE | RANGEFS_OPEN_CREATE;
constexpr int64_t kMillisecond = 1'000'000;

using ClientPointer = std::unique_ptr<rangefs_client, decltype(&rangefs_free_client)>;
using FilePointer = std::unique_ptr<rangefs_file, decltype(&rangefs_free_file)>;

TEST(SharedLibraryTest, VersionsTheCxxApiByMinorRelease) {
  const std::string release = rangefs_get_version();
  const std::string version = "RANGEFS_CXX_" + release.substr(0, release.rfind('.'));
  const char* symbol = "_ZN7rangefs6client6Client9shut_downEv";
  EXPECT_NE(dlvsym(RTLD_DEFAULT, symbol, version.c_str()), nullptr);
  EXPECT_EQ(dlvsym(RTLD_DEFAULT, symbol, "RANGEFS_CXX_0.2"), nullptr);
}

class CApiTest : public testing::Test {
 protected:
  ClientPointer connect_client(const rangefs_client_options* options = nullptr) {
    rangefs_client* client = nullptr;
    EXPECT_EQ(rangefs_connect(server_.get_address().c_str(), options, &client), RANGEFS_OK)
        << rangefs_get_error_message();
    return {client, rangefs_free_client};
  }

  static FilePointer open_file(const ClientPointer& client, const char* path = "ledger") {
    rangefs_file* file = nullptr;
    EXPECT_EQ(rangefs_open(client.get(), path, kCreateFlags, 0640, RANGEFS_WAIT_FOREVER, &file),
              RANGEFS_OK)
        << rangefs_get_error_message();
    return {file, rangefs_free_file};
  }

  static rangefs_status lock_record(const FilePointer& file, int64_t timeout_ns,
                                    uint64_t owner = 0) {
    return rangefs_lock(file.get(), owner, 4096, 4096, RANGEFS_EXCLUSIVE, timeout_ns);
  }

  ServerProcess server_;
  ClientPointer client_ = connect_client();
  FilePointer file_ = open_file(client_);
};

TEST_F(CApiTest, AppendsAndUpdatesARecordWithTheCombinedCalls) {
  uint64_t offset = 0;
  ASSERT_EQ(rangefs_append(file_.get(), "head", 4, 0, nullptr), RANGEFS_OK);
  ASSERT_EQ(rangefs_append(file_.get(), "100", 3, RANGEFS_WRITE_UNSTABLE, &offset), RANGEFS_OK);
  EXPECT_EQ(offset, 4);
  std::string record(8, '.');
  size_t read_size = 0;
  const auto lock_and_read = [&](uint64_t owner) {
    return rangefs_lock_and_read(file_.get(), owner, 4, 8, RANGEFS_EXCLUSIVE, RANGEFS_NO_WAIT,
                                 record.data(), record.size(), &read_size);
  };
  ASSERT_EQ(lock_and_read(1), RANGEFS_OK);
  EXPECT_EQ(record.substr(0, read_size), "100");
  EXPECT_EQ(lock_and_read(2), RANGEFS_WOULD_BLOCK);
  ASSERT_EQ(rangefs_write_and_unlock(file_.get(), 1, 4, 8, "2500", 4, 0), RANGEFS_OK);
  ASSERT_EQ(lock_and_read(2), RANGEFS_OK);
  EXPECT_EQ(record.substr(0, read_size), "2500");
}

TEST_F(CApiTest, OpensLocksAndReadsInOneCall) {
  ASSERT_EQ(rangefs_append(file_.get(), "head100", 7, 0, nullptr), RANGEFS_OK);
  const ClientPointer other = connect_client();
  std::string record(8, '.');
  size_t read_size = 0;
  rangefs_file* file = nullptr;
  const auto open_and_lock = [&](const ClientPointer& client) {
    return rangefs_open_and_lock(client.get(), "ledger", kCreateFlags, 0, 1, 4, 8,
                                 RANGEFS_EXCLUSIVE, RANGEFS_NO_WAIT, record.data(), record.size(),
                                 &read_size, &file);
  };
  ASSERT_EQ(open_and_lock(other), RANGEFS_OK);
  const FilePointer locked{file, rangefs_free_file};
  EXPECT_EQ(record.substr(0, read_size), "100");
  EXPECT_EQ(open_and_lock(client_), RANGEFS_WOULD_BLOCK);
  EXPECT_EQ(file, nullptr);
}

TEST_F(CApiTest, LocalLockExcludesOtherOwnersAndClients) {
  ASSERT_EQ(lock_record(file_, RANGEFS_NO_WAIT), RANGEFS_OK);
  EXPECT_EQ(rangefs_is_delegated(file_.get()), 1);
  EXPECT_EQ(lock_record(file_, RANGEFS_NO_WAIT, 7), RANGEFS_WOULD_BLOCK);

  const auto other_client = connect_client();
  const auto other_file = open_file(other_client);
  EXPECT_EQ(lock_record(other_file, RANGEFS_NO_WAIT), RANGEFS_WOULD_BLOCK);
  EXPECT_EQ(rangefs_get_errno(), EAGAIN);
  EXPECT_EQ(lock_record(other_file, 20 * kMillisecond), RANGEFS_TIMED_OUT);
  rangefs_conflict conflict{.struct_size = sizeof conflict};
  ASSERT_EQ(rangefs_test_lock(other_file.get(), 0, 0, RANGEFS_TO_END, RANGEFS_SHARED, &conflict),
            RANGEFS_OK);
  EXPECT_EQ(conflict.type, RANGEFS_EXCLUSIVE);
  EXPECT_EQ(conflict.offset, 4096);
  EXPECT_EQ(conflict.process_id, getpid());

  ASSERT_EQ(rangefs_write(file_.get(), 4096, "debit", 5, RANGEFS_WRITE_UNSTABLE), RANGEFS_OK);
  ASSERT_EQ(rangefs_unlock(file_.get(), 0, 4096, 4096), RANGEFS_OK);
  ASSERT_EQ(lock_record(other_file, RANGEFS_WAIT_FOREVER), RANGEFS_OK);
  std::array<char, 16> buffer{};
  size_t read_size = 0;
  ASSERT_EQ(rangefs_read(other_file.get(), 4096, buffer.data(), buffer.size(), &read_size),
            RANGEFS_OK);
  EXPECT_EQ(std::string(buffer.data(), read_size), "debit");
}

TEST_F(CApiTest, PendingLockCanBeCancelledOrGranted) {
  ASSERT_EQ(lock_record(file_, RANGEFS_NO_WAIT), RANGEFS_OK);
  std::array<rangefs_request*, 2> requests{};
  for (size_t index = 0; index < requests.size(); ++index) {
    ASSERT_EQ(rangefs_begin_lock(file_.get(), index + 1, 4096, 1, RANGEFS_EXCLUSIVE,
                                 RANGEFS_WAIT_FOREVER, &requests[index]),
              RANGEFS_PENDING);
  }
  EXPECT_EQ(rangefs_wait_for_request(requests[0], kMillisecond), RANGEFS_PENDING);
  rangefs_cancel_request(requests[0]);
  EXPECT_EQ(rangefs_finish_request(requests[0]), RANGEFS_CANCELLED);
  ASSERT_EQ(rangefs_unlock_all(file_.get(), 0), RANGEFS_OK);
  EXPECT_EQ(rangefs_wait_for_request(requests[1], INT64_MAX), RANGEFS_OK);
  EXPECT_EQ(rangefs_finish_request(requests[1]), RANGEFS_OK);
  EXPECT_EQ(lock_record(file_, RANGEFS_NO_WAIT), RANGEFS_WOULD_BLOCK);
}

TEST_F(CApiTest, CreatesListsRenamesAndRemovesNames) {
  ASSERT_EQ(rangefs_make_directory(client_.get(), "/2027/", 0750), RANGEFS_OK);
  ASSERT_EQ(rangefs_set_size(file_.get(), 12345), RANGEFS_OK);
  ASSERT_EQ(rangefs_rename(client_.get(), "ledger", "2027/january"), RANGEFS_OK);
  rangefs_attributes attributes{.struct_size = sizeof attributes};
  ASSERT_EQ(rangefs_get_attributes(client_.get(), "2027/january", &attributes), RANGEFS_OK);
  EXPECT_EQ(attributes.size, 12345);
  EXPECT_EQ(attributes.mode, S_IFREG | 0640);

  char** names = nullptr;
  ASSERT_EQ(rangefs_list_directory(client_.get(), "2027", &names), RANGEFS_OK);
  EXPECT_STREQ(names[0], "january");
  EXPECT_EQ(names[1], nullptr);
  rangefs_free_names(names);
  EXPECT_EQ(rangefs_remove(client_.get(), "2027"), RANGEFS_SYSTEM_ERROR);
  EXPECT_EQ(rangefs_get_errno(), ENOTEMPTY);
  EXPECT_EQ(rangefs_remove(client_.get(), "2027/january"), RANGEFS_OK);
  EXPECT_EQ(rangefs_remove(client_.get(), "2027"), RANGEFS_OK);
}

TEST_F(CApiTest, RejectsInvalidArguments) {
  const auto expect_invalid = [](rangefs_status status, const char* expected_message) {
    EXPECT_EQ(status, RANGEFS_SYSTEM_ERROR) << expected_message;
    EXPECT_EQ(rangefs_get_errno(), EINVAL) << expected_message;
    EXPECT_THAT(rangefs_get_error_message(), HasSubstr(expected_message));
  };
  rangefs_file* file = nullptr;
  rangefs_client* client = nullptr;
  rangefs_statistics unsized{};
  const rangefs_client_options no_ca{.struct_size = sizeof no_ca, .tls_key_file = "key.pem"};
  expect_invalid(rangefs_commit(nullptr), "NULL");
  expect_invalid(rangefs_open(client_.get(), "a", 0, 0, 0, &file), "RANGEFS_OPEN_READ");
  expect_invalid(rangefs_open(client_.get(), "a", 1025, 0, 0, &file), "unknown bit");
  expect_invalid(rangefs_lock(file_.get(), 0, 0, 0, RANGEFS_SHARED, 0), "length");
  expect_invalid(rangefs_remove(client_.get(), "/"), "root");
  expect_invalid(rangefs_get_statistics(client_.get(), &unsized), "struct_size");
  expect_invalid(rangefs_connect(server_.get_address().c_str(), &no_ca, &client), "tls_ca_file");
}

TEST_F(CApiTest, AcceptsStructuresOfOlderAndNewerVersions) {
  ASSERT_EQ(lock_record(file_, RANGEFS_NO_WAIT), RANGEFS_OK);
  rangefs_statistics older{.struct_size = offsetof(rangefs_statistics, message_count),
                           .message_count = UINT64_MAX};
  ASSERT_EQ(rangefs_get_statistics(client_.get(), &older), RANGEFS_OK);
  EXPECT_EQ(older.local_lock_count, 1);
  EXPECT_EQ(older.message_count, UINT64_MAX);

  struct {
    rangefs_client_options options;
    uint64_t added_member;
  } newer{{.struct_size = sizeof newer, .flags = RANGEFS_CLIENT_NO_DELEGATIONS}, 0};
  const auto client = connect_client(&newer.options);
  EXPECT_EQ(rangefs_is_delegated(open_file(client, "undelegated").get()), 0);
  newer.added_member = 1;
  rangefs_client* refused = nullptr;
  EXPECT_EQ(rangefs_connect(server_.get_address().c_str(), &newer.options, &refused),
            RANGEFS_SYSTEM_ERROR);
}

TEST_F(CApiTest, FileOutlivesItsClient) {
  client_.reset();
  EXPECT_EQ(lock_record(file_, RANGEFS_NO_WAIT), RANGEFS_SHUT_DOWN);
}

TEST_F(CApiTest, KeepsLocksAcrossACleanRestartAndReportsTheEvents) {
  std::atomic<int> recovery_count = 0;
  const rangefs_client_options options{.struct_size = sizeof options,
                                       .on_event =
                                           [](void* context, rangefs_event event) {
                                             if (event == RANGEFS_EVENT_RECOVERED)
                                               ++*static_cast<std::atomic<int>*>(context);
                                           },
                                       .event_context = &recovery_count};
  const auto holder = connect_client(&options);
  const auto held = open_file(holder, "held");
  ASSERT_EQ(lock_record(held, RANGEFS_NO_WAIT), RANGEFS_OK);
  ASSERT_EQ(server_.terminate(), 0);
  server_.start();
  ASSERT_TRUE(wait_until([&] { return recovery_count > 0; }));
  EXPECT_EQ(lock_record(open_file(client_, "held"), RANGEFS_NO_WAIT), RANGEFS_WOULD_BLOCK);
  EXPECT_EQ(rangefs_is_lost(held.get()), 0);
}

TEST_F(CApiTest, ConcurrentExamplesLoseNoUpdate) {
  std::list<ChildProcess> processes;
  std::set<std::string> expected_balances;
  for (int index = 1; index <= 12; ++index) {
    processes.emplace_back(
        std::vector<std::string>{get_program_path(index % 2 == 0 ? "ledger_c" : "ledger_cpp"),
                                 server_.get_address(), "accounts", "3", "-5"});
    expected_balances.insert(std::to_string(-5 * index) + "\n");
  }
  std::set<std::string> balances;
  for (auto& process : processes) {
    EXPECT_EQ(process.wait_for_exit(), 0);
    balances.insert(process.get_output());
  }
  EXPECT_EQ(balances, expected_balances);
}

}  // namespace
}  // namespace rangefs
