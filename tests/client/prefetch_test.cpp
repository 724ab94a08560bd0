// The windows of a scan, and the record that comes with a lock.

#include <fmt/core.h>

#include "client/client_fixture.h"
#include "support/tcp_proxy.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kRecordCount = 1024;

std::string make_label(uint64_t index) { return fmt::format("{:04}", index); }

/// `ledger_` is a desktop's, and `scanned_` is the same file in another client.
class PrefetchTest : public ClientFixture {
 protected:
  explicit PrefetchTest(ServerProcessOptions options = {}) : ClientFixture(std::move(options)) {
    write_records(ledger_, kRecordCount);
    lock_and_unlock(ledger_, 0);
    scanned_ = open_file(scanner_);
  }

  static void write_records(const File& file, uint64_t count) {
    std::string contents;
    for (uint64_t index = 0; index < count; ++index) {
      contents += fmt::format("{:{}}", make_label(index), kRecordSize);
    }
    get_value(write_text(file, 0, contents));
  }
  static void lock_and_unlock(const File& file, uint64_t index) {
    get_value(file.lock(make_try_lock(get_record(index))));
    get_value(file.unlock(get_record(index)));
  }
  static std::string scan_record(const File& file, uint64_t index, LockOwner owner = {}) {
    get_value(file.lock({get_record(index), LockType::kShared, owner}));
    std::string label = read_text(file, index * kRecordSize, kRecordSize).substr(0, 4);
    get_value(file.unlock(get_record(index), owner));
    return label;
  }
  void scan_records(uint64_t first_index, uint64_t end_index) {
    for (uint64_t index = first_index; index < end_index; ++index) {
      ASSERT_EQ(scan_record(scanned_, index), make_label(index));
    }
  }
  [[nodiscard]] uint64_t get_message_count() const {
    return scanner_.get_statistics().message_count;
  }

  Client& desktop_ = connect_client();
  Client& scanner_ = connect_client();
  File ledger_ = open_file(desktop_);
  File scanned_;
};

TEST_F(PrefetchTest, ScanOfADesktopsFileTakesFewRoundTrips) {
  const uint64_t message_count = get_message_count();
  for (uint64_t index = 0; index < kRecordCount; index += 16) {
    scan_records(index, index + 16);
    lock_and_unlock(ledger_, index * 37 % kRecordCount);
  }
  EXPECT_LT(get_message_count() - message_count, kRecordCount / 4);
}

TEST_F(PrefetchTest, TwoOwnersScanWithAWindowEach) {
  constexpr uint64_t kHalfCount = kRecordCount / 2;
  const uint64_t message_count = get_message_count();
  for (uint64_t index = 0; index < kHalfCount; ++index) {
    ASSERT_EQ(scan_record(scanned_, index, {1}), make_label(index));
    ASSERT_EQ(scan_record(scanned_, kHalfCount + index, {2}), make_label(kHalfCount + index));
  }
  EXPECT_LT(get_message_count() - message_count, kRecordCount / 4);
}

TEST_F(PrefetchTest, RecordsBehindAndFarAheadOfAScanNeedNoRecall) {
  scan_records(0, 400);
  for (uint64_t index = 0; index < 200; index += 7) {
    lock_and_unlock(ledger_, index);
    lock_and_unlock(ledger_, 600 + index);
  }
  EXPECT_EQ(scanner_.get_statistics().range_recall_count, 0);
}

TEST_F(PrefetchTest, ScanReadsWhatWasWrittenIntoItsWindow) {
  scan_records(0, 4);
  get_value(ledger_.lock(make_try_lock(get_record(5))));
  get_value(write_text(ledger_, 5 * kRecordSize, "lock"));
  get_value(ledger_.unlock(get_record(5)));
  get_value(write_text(ledger_, 4 * kRecordSize, "none"));
  EXPECT_EQ(scan_record(scanned_, 4), "none");
  EXPECT_EQ(scan_record(scanned_, 5), "lock");
}

TEST_F(PrefetchTest, LockInTheWindowDelaysOnlyItsOwnRecord) {
  get_value(ledger_.lock({get_record(8)}));
  scan_records(0, 8);
  EXPECT_EQ(get_error_code(scanned_.lock(make_try_lock(get_record(8), LockType::kShared))),
            ErrorCode::kWouldBlock);
  get_value(write_text(ledger_, 8 * kRecordSize, "late"));
  get_value(ledger_.unlock(get_record(8)));
  EXPECT_EQ(scan_record(scanned_, 8), "late");
}

TEST_F(PrefetchTest, LockThatAScanKeepsBehindItselfStaysHeld) {
  scan_records(0, 4);
  get_value(scanned_.lock({get_record(4), LockType::kShared}));
  scan_records(5, 300);
  EXPECT_EQ(get_error_code(ledger_.lock(make_try_lock(get_record(4)))), ErrorCode::kWouldBlock);
}

TEST_F(PrefetchTest, ScanGrantsNothingInTheBytesThatItIsReturning) {
  TcpProxy proxy(server_.get_address());
  const File file = open_file(connect_client({.addresses = {proxy.get_address()}}));
  for (uint64_t index = 0; index <= 16; ++index) scan_record(file, index);
  proxy.hold_traffic(Direction::kToClient);
  file.lock_async({get_record(17), LockType::kShared}, nullptr);
  ASSERT_TRUE(wait_until([&] { return proxy.get_buffered_byte_count(Direction::kToClient) > 0; }));
  get_value(ledger_.lock({get_record(5)}));
  PendingResult<Grantor> result;
  file.lock_async(make_try_lock(get_record(5), LockType::kShared, 2), result.make_callback());
  proxy.release_traffic();
  EXPECT_EQ(get_error_code(result.wait_for_result()), ErrorCode::kWouldBlock);
}

TEST_F(PrefetchTest, WindowKeepsNoDataThatTheScannersOwnWriteHasOvertaken) {
  TcpProxy proxy(server_.get_address());
  const File file = open_file(connect_client({.addresses = {proxy.get_address()}}));
  for (uint64_t index = 0; index <= 16; ++index) scan_record(file, index);
  proxy.hold_traffic(Direction::kToClient);
  PendingResult<Grantor> lock;
  file.lock_async({get_record(17), LockType::kShared}, lock.make_callback());
  ASSERT_TRUE(wait_until([&] { return proxy.get_buffered_byte_count(Direction::kToClient) > 0; }));
  PendingResult<void> write;
  file.write_async(18 * kRecordSize, std::as_bytes(std::span{"mine", 4}), Stability::kStable,
                   write.make_callback());
  ASSERT_TRUE(wait_until([&] { return proxy.reverse_records(Direction::kToClient); }));
  proxy.release_traffic();
  get_value(write.wait_for_result());
  get_value(lock.wait_for_result());
  EXPECT_EQ(scan_record(file, 18), "mine");
}

TEST_F(PrefetchTest, WritesAreStableBeforeAScanReturnsItsWindow) {
  const File report = open_file(scanner_, "report");
  scan_records(0, 4);
  get_value(write_text(report, 0, "sum", Stability::kUnstable));
  scan_records(4, 18);
  lock_and_unlock(ledger_, 3);
  PendingResult<void> result;
  server_.pause();
  report.commit_async(result.make_callback());
  EXPECT_TRUE(wait_until([&] { return result.is_ready(); }));
  server_.resume();
}

TEST_F(PrefetchTest, BusyClientGetsExclusiveRangesAfterItsScan) {
  const File written = open_undelegated("other");
  write_records(written, 100);
  const File file = open_file(scanner_, "other");
  for (uint64_t index = 0; index < 4; ++index) scan_record(file, index);
  EXPECT_TRUE(wait_until([&] {
    const Grantor grantor = get_value(file.lock({get_record(50)}));
    get_value(file.unlock(get_record(50)));
    return grantor == Grantor::kLocal;
  }));
}

TEST_F(PrefetchTest, FirstLockOfASmallFileTakesAWindow) {
  const File written = open_undelegated("small");
  write_records(written, 8);
  const File file = get_value(scanner_.open("small", {.access = Access::kRead}));
  EXPECT_EQ(get_value(file.lock({get_record(0), LockType::kShared})), Grantor::kLocal);
}

TEST_F(PrefetchTest, ServerLockBringsItsRecord) {
  Client& client = connect_client({.use_delegations = false});
  const File file = open_file(client);
  const uint64_t message_count = client.get_statistics().message_count;
  for (uint64_t index = 0; index < 100; ++index)
    ASSERT_EQ(scan_record(file, index), make_label(index));
  EXPECT_LT(client.get_statistics().message_count - message_count, 250);
}

TEST_F(PrefetchTest, RecordOfALockShowsEveryLaterWrite) {
  const File file = open_undelegated();
  for (const File* writer : {&file, &std::as_const(ledger_)}) {
    const uint64_t index = writer == &file ? 3 : 7;
    get_value(file.lock({get_record(index)}));
    get_value(write_text(*writer, index * kRecordSize, "held"));
    EXPECT_EQ(read_text(file, index * kRecordSize, 4), "held");
  }
  lock_and_unlock(file, 9);
  get_value(write_text(ledger_, 9 * kRecordSize, "free"));
  EXPECT_EQ(read_text(file, 9 * kRecordSize, 4), "free");
}

TEST_F(PrefetchTest, RecordOfALockIsNotUsedAfterALocalUnlock) {
  const File written = open_undelegated("other");
  write_records(written, 100);
  const File file = open_file(scanner_, "other");
  const auto read_until_grant = [&](uint64_t index) {
    const uint64_t grant_count = scanner_.get_statistics().range_grant_count;
    return wait_until([&] {
      for (int count = 0; count < 32; ++count) read_text(file, index * kRecordSize, 4);
      return scanner_.get_statistics().range_grant_count > grant_count;
    });
  };
  const Range hole{50 * kRecordSize, 2 * kRecordSize};
  get_value(written.lock({hole}));
  ASSERT_TRUE(read_until_grant(0));
  const uint64_t message_count = scanner_.get_statistics().lock_message_count;
  PendingResult<Grantor> grantor;
  file.lock_async({get_record(50), LockType::kShared}, grantor.make_callback());
  ASSERT_TRUE(
      wait_until([&] { return scanner_.get_statistics().lock_message_count > message_count; }));
  get_value(written.unlock(hole));
  ASSERT_EQ(get_value(grantor.wait_for_result()), Grantor::kServer);
  // This grant takes the lock out of the server.
  ASSERT_TRUE(read_until_grant(51));
  get_value(file.unlock(get_record(50)));
  get_value(write_text(written, 50 * kRecordSize, "free"));
  EXPECT_EQ(read_text(file, 50 * kRecordSize, 4), "free");
}

class ShortLeasePrefetchTest : public PrefetchTest {
 protected:
  ShortLeasePrefetchTest() : PrefetchTest({.lease_seconds = 2}) {}
};

TEST_F(ShortLeasePrefetchTest, WindowRevokesNoSilentClient) {
  TcpProxy proxy(server_.get_address());
  const File silent =
      open_file(connect_client({.addresses = {proxy.get_address()}, .use_delegations = false}));
  get_value(silent.lock({get_record(8)}));
  proxy.hold_traffic();
  std::this_thread::sleep_for(3s);
  scan_records(0, 8);
  proxy.release_traffic();
  EXPECT_EQ(get_result_errno(write_text(silent, 8 * kRecordSize, "kept")), 0);
}

}  // namespace
}  // namespace rangefs::client
