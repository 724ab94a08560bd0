// The cache and read-ahead, against a real server.

#include <cstring>

#include "client/client_fixture.h"

namespace rangefs::client {
namespace {

class CachingTest : public ClientFixture {
 protected:
  /// Each record starts with its index. The file is closed, so nothing of it is cached.
  static void create_ledger(Client& client, uint64_t record_count, const char* path = "ledger") {
    std::string data(record_count * kRecordSize, '.');
    for (uint64_t index = 0; index < record_count; ++index) {
      std::memcpy(&data[index * kRecordSize], &index, sizeof index);
    }
    const File file = open_file(client, path);
    get_value(write_text(file, 0, data));
    get_value(file.close());
  }

  static uint64_t read_index(const File& file, uint64_t index, size_t size = kRecordSize) {
    get_value(file.lock({get_record(index)}));
    const std::string record = read_text(file, index * kRecordSize, size);
    get_value(file.unlock(get_record(index)));
    uint64_t value = UINT64_MAX;
    record.copy(reinterpret_cast<char*>(&value), sizeof value);
    return value;
  }

  /// Reads the records at `first_index`, `first_index + stride` and so on, and counts the requests.
  static uint64_t read_records(Client& client, const File& file, uint64_t first_index,
                               int64_t stride, uint64_t count, size_t size = kRecordSize) {
    const uint64_t message_count = client.get_statistics().message_count;
    for (uint64_t index = first_index; count > 0; index += stride, --count) {
      EXPECT_EQ(read_index(file, index, size), index);
    }
    return client.get_statistics().message_count - message_count;
  }

  /// Allows for lease renewals on a slow machine.
  static constexpr uint64_t kRenewalCount = 3;
};

TEST_F(CachingTest, ScansALedgerInFewRequestsAndThenInNone) {
  constexpr uint64_t kRecordCount = 4000;
  Client& client = connect_client();
  create_ledger(client, kRecordCount);
  const File file = open_file(client);
  EXPECT_LT(read_records(client, file, 0, 1, kRecordCount), kRecordCount / 40);
  EXPECT_LE(read_records(client, file, kRecordCount - 1, -1, kRecordCount), kRenewalCount);
  EXPECT_LE(read_records(client, file, 0, 1, kRecordCount), kRenewalCount);
}

TEST_F(CachingTest, ReadsAheadOfAScanOfHeadersInASmallCache) {
  Client& client = connect_client({.cache_size = 1 << 20});
  create_ledger(client, 2000);
  EXPECT_LT(read_records(client, open_file(client), 0, 1, 2000, 16), 100);
}

TEST_F(CachingTest, ReadsNothingAheadOfRandomAccess) {
  Client& client = connect_client();
  create_ledger(client, 300);
  const File file = open_file(client);
  read_records(client, file, 0, 3, 100);
  EXPECT_GE(read_records(client, file, 1, 3, 100), 100);
}

TEST_F(CachingTest, HoldsNoMoreThanItsSize) {
  for (const uint64_t block_count : {0, 50}) {
    Client& client = connect_client({.cache_size = block_count * kRecordSize});
    const std::string path = std::to_string(block_count);
    create_ledger(client, 100, path.c_str());
    const File file = open_file(client, path);
    read_records(client, file, 99, -1, 100);
    read_records(client, file, 49, -1, 100 / 2);
    EXPECT_EQ(client.get_statistics().cached_read_count, block_count);
    EXPECT_GE(read_records(client, file, 99, -1, 50), 50);
  }
}

TEST_F(CachingTest, KeepsWrittenRecordsAndTheNeighborsOfASmallRead) {
  Client& client = connect_client();
  create_ledger(client, 4);
  const File file = open_file(client);
  EXPECT_EQ(read_text(file, kRecordSize + 100, 3), "...");
  get_value(write_text(file, kRecordSize + 201, "new"));
  get_value(write_text(file, 3 * kRecordSize, "record", Stability::kUnstable));
  EXPECT_EQ(read_text(file, kRecordSize + 200, 5), ".new.");
  EXPECT_EQ(read_text(file, 3 * kRecordSize, 6), "record");
  EXPECT_EQ(client.get_statistics().cached_read_count, 2);
}

TEST_F(CachingTest, FollowsItsOwnSizeChanges) {
  const File file = open_file(connect_client());
  get_value(write_text(file, 0, "abcdef"));
  EXPECT_EQ(read_text(file, 0, 100), "abcdef");
  get_value(file.set_size(2));
  EXPECT_EQ(read_text(file, 0, 100), "ab");
  get_value(file.set_size(4));
  EXPECT_EQ(read_text(file, 0, 100), std::string("ab\0\0", 4));
  EXPECT_EQ(get_value(file.append(std::as_bytes(std::span{"z", 1}))), 4);
  EXPECT_EQ(read_text(file, 0, 100), std::string("ab\0\0z", 5));
  get_value(write_text(file, 0, std::string(100'000, 'x')));
  EXPECT_EQ(read_text(file, 0, 5), "xxxxx");
}

TEST_F(CachingTest, SeesAnotherClientsWriteToBytesThatWereReadAhead) {
  Client& client = connect_client();
  create_ledger(client, 200);
  const File file = open_file(client);
  read_records(client, file, 0, 1, 100);
  get_value(write_text(open_undelegated(), 101 * kRecordSize, std::string(8, '\0')));
  EXPECT_EQ(read_index(file, 100), 100);
  EXPECT_EQ(read_index(file, 101), 0);
}

}  // namespace
}  // namespace rangefs::client
