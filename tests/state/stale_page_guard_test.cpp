// The test clients cache like Linux: they flush whole pages after they have returned a delegation.

#include "state/protocol_fixture.h"
#include "storage/schema/tables.h"

namespace rangefs::nfs {
namespace {

class StalePageGuardTest : public ProtocolTest {
 protected:
  /// `holder_` locks the first record of a file of `size` dots, and then `neighbor_` opens it.
  void hand_over_file(size_t size, uint64_t locked_index = 0) {
    held_ = holder_.open_file("ledger");
    contents_.assign(size, '.');
    write_data(holder_, held_, 0, contents_);
    const uint32_t xid = neighbor_.send_open("ledger");
    lock_stateid_ =
        holder_.get_reply(holder_.send_lock(held_, locked_index)).get_result<Stateid>(Op::kLock);
    locked_index_ = locked_index;
    ASSERT_EQ(holder_.return_delegation(held_), Status::kOk);
    held_.delegation.reset();
    shared_ = neighbor_.get_opened_file(xid);
  }

  void restart_and_reclaim() {
    restart_server();
    holder_.establish_session();
    held_ = holder_.get_opened_file(holder_.send_reclaim(held_));
    lock_stateid_ =
        holder_.get_reply(holder_.send_lock(held_, locked_index_, LockType::kWrite, true))
            .get_result<Stateid>(Op::kLock);
    holder_.complete_reclaims();
    neighbor_.establish_session();
    shared_ = neighbor_.get_opened_file(neighbor_.send_reclaim(shared_));
    neighbor_.complete_reclaims();
  }

  static void write_data(TestClient& client, const OpenFile& file, uint64_t offset,
                         std::string_view data) {
    const WriteArgs write{.stateid = file.stateid, .offset = offset, .data = data};
    ASSERT_EQ(client.call_server(PutFhArgs{file.filehandle}, write).status, Status::kOk);
  }

  static std::string read_data(TestClient& client, const OpenFile& file) {
    const Reply reply =
        client.call_server(PutFhArgs{file.filehandle}, ReadArgs{file.stateid, 0, kMaxIoSize});
    return std::string{reply.get_result<ReadResult>(Op::kRead).data};
  }

  /// Writes as the holder's lock owner.
  void write_as_holder(uint64_t offset, std::string_view data) {
    write_data(holder_, {held_.filehandle, lock_stateid_}, offset, data);
  }

  /// Writes back `size` bytes as they were at the return, with the holder's change at offset 0.
  void flush_stale_page(size_t size) { write_as_holder(0, "AAAA" + contents_.substr(4, size - 4)); }

  std::string read_bytes(uint64_t offset, size_t count = 4) {
    return read_data(neighbor_, shared_).substr(offset, count);
  }

  void unlock_as_holder() {
    const LockUArgs unlock{.stateid = lock_stateid_, .length = kRecordSize};
    ASSERT_EQ(holder_.call_server(PutFhArgs{held_.filehandle}, unlock).status, Status::kOk);
  }

  /// Locks one record for a second lock owner of the holder, and returns the lock stateid.
  Stateid lock_as_other_owner(uint64_t record_index, bool is_reclaim = false) {
    const LockArgs lock{
        .type = LockType::kWrite,
        .is_reclaim = is_reclaim,
        .offset = record_index * kRecordSize,
        .length = kRecordSize,
        .locker = {.is_new_owner = true, .stateid = held_.stateid, .owner = {.name = "other"}}};
    const Reply reply = holder_.call_server(PutFhArgs{held_.filehandle}, lock);
    EXPECT_EQ(reply.status, Status::kOk);
    return reply.get_result<Stateid>(Op::kLock);
  }

  static void set_size(TestClient& client, const OpenFile& file, uint64_t size) {
    const Attributes attributes{.mask = {Attr::kSize}, .size = size};
    const std::string values = encode_attribute_values(attributes);
    const SetAttrArgs truncation{file.stateid, {attributes.mask, values}};
    ASSERT_EQ(client.call_server(PutFhArgs{file.filehandle}, truncation).status, Status::kOk);
  }

  static void open_and_truncate(TestClient& client) {
    ASSERT_EQ(client.get_reply(client.send_truncating_open("ledger")).status, Status::kOk);
  }

  void set_extent_limit(size_t extent_count) {
    options.limits.max_guarded_extents = extent_count;
    restart_server();
    for (TestClient* client : {&holder_, &neighbor_}) {
      client->establish_session();
      client->complete_reclaims();
    }
  }

  size_t count_records() {
    return store->list_rows<ClientRow>().size() + store->list_rows<StalePageRow>().size();
  }

  TestClient& holder_ = add_client("Linux NFSv4.1 holder");
  TestClient& neighbor_ = add_client("neighbor");
  OpenFile held_;
  OpenFile shared_;
  Stateid lock_stateid_;
  uint64_t locked_index_ = 0;
  std::string contents_;
};

TEST_F(StalePageGuardTest, PagesInsideALargeLockGetNoExtentsPastTheLimit) {
  constexpr uint64_t kLargestPageSize = 64 << 10;
  set_extent_limit(1);
  held_ = holder_.open_file("ledger");
  const uint32_t xid = neighbor_.send_open("ledger");
  const LockArgs lock{.type = LockType::kWrite,
                      .length = 100 * kLargestPageSize + 4,
                      .locker = {true, {0, held_.stateid.other}, {.name = "process"}}};
  ASSERT_EQ(holder_.call_server(PutFhArgs{held_.filehandle}, lock).status, Status::kOk);
  ASSERT_EQ(holder_.return_delegation(held_), Status::kOk);
  shared_ = neighbor_.get_opened_file(xid);
  write_data(neighbor_, shared_, 0, "BBBB");
  const size_t record_count = count_records();
  for (uint64_t index = 1; index < 100; ++index) {
    write_data(neighbor_, shared_, index * kLargestPageSize, "BBBB");
  }
  EXPECT_EQ(count_records(), record_count);
  // The page in which the lock ends is still guarded.
  write_data(neighbor_, shared_, 100 * kLargestPageSize + 4, "BBBB");
  EXPECT_EQ(count_records(), record_count + 1);
}

TEST_F(StalePageGuardTest, PagesInsideASharedLockAreUntrackedPastTheLimit) {
  constexpr uint64_t kLargestPageSize = 64 << 10;
  set_extent_limit(1);
  held_ = holder_.open_file("ledger");
  const uint32_t xid = neighbor_.send_open("ledger");
  const LockArgs lock{.type = LockType::kRead,
                      .length = 100 * kLargestPageSize,
                      .locker = {true, {0, held_.stateid.other}, {.name = "process"}}};
  ASSERT_EQ(holder_.call_server(PutFhArgs{held_.filehandle}, lock).status, Status::kOk);
  ASSERT_EQ(holder_.return_delegation(held_), Status::kOk);
  shared_ = neighbor_.get_opened_file(xid);
  write_data(neighbor_, shared_, 0, "BBBB");
  const size_t record_count = count_records();
  for (uint64_t index = 1; index < 100; ++index) {
    write_data(neighbor_, shared_, index * kLargestPageSize, "BBBB");
  }
  EXPECT_EQ(count_records(), record_count);
  const std::string page(kRecordSize, '\0');
  const WriteArgs flush{.stateid = held_.stateid, .offset = kLargestPageSize, .data = page};
  EXPECT_EQ(holder_.call_server(PutFhArgs{held_.filehandle}, flush).status, Status::kIo);
  EXPECT_EQ(read_bytes(kLargestPageSize), "BBBB");
}

class PageSizeTest : public StalePageGuardTest, public testing::WithParamInterface<size_t> {};

TEST_P(PageSizeTest, FlushKeepsAnAlignedRecordInTheSamePage) {
  hand_over_file(GetParam());
  const std::string record(kRecordSize, 'B');
  write_data(neighbor_, shared_, GetParam() - kRecordSize, record);
  flush_stale_page(GetParam());
  EXPECT_EQ(read_bytes(0), "AAAA");
  EXPECT_EQ(read_bytes(GetParam() - kRecordSize, kRecordSize), record);
}

TEST_P(PageSizeTest, FlushKeepsTheRecordAcrossRestarts) {
  hand_over_file(GetParam() - 100);
  restart_and_reclaim();
  write_data(neighbor_, shared_, GetParam() - 102, "BBBB");  // Extends the file.
  restart_and_reclaim();
  restart_and_reclaim();
  flush_stale_page(GetParam());
  EXPECT_EQ(read_bytes(0), "AAAA");
  EXPECT_EQ(read_bytes(GetParam() - 104, 100), "..BBBB");
}

INSTANTIATE_TEST_SUITE_P(LargePages, PageSizeTest, testing::Values(16 << 10, 64 << 10));

// Linux sends an unstable write again after a restart, or when the page is dirtied before COMMIT.
TEST_F(StalePageGuardTest, RepeatedFlushKeepsTheRecord) {
  hand_over_file(4 * kRecordSize);
  write_data(neighbor_, shared_, kRecordSize, "BBBB");
  flush_stale_page(4 * kRecordSize);
  restart_and_reclaim();
  flush_stale_page(4 * kRecordSize);
  EXPECT_EQ(read_bytes(kRecordSize), "BBBB");
}

TEST_F(StalePageGuardTest, CoversRecordsThatDistantLocksStandFor) {
  hand_over_file(8, /*locked_index=*/1 << 20);
  write_data(neighbor_, shared_, 4, "BBBB");
  flush_stale_page(8);
  EXPECT_EQ(read_bytes(0, 8), "AAAABBBB");
}

TEST_F(StalePageGuardTest, FlushDoesNotUndoATruncation) {
  hand_over_file(4 * kRecordSize);
  set_size(neighbor_, shared_, kRecordSize + 10);
  flush_stale_page(4 * kRecordSize);
  EXPECT_EQ(read_data(neighbor_, shared_), "AAAA" + contents_.substr(4, kRecordSize + 6));
}

TEST_F(StalePageGuardTest, FlushKeepsARecordThatFollowedATruncatingOpen) {
  hand_over_file(4 * kRecordSize);
  open_and_truncate(neighbor_);
  write_data(neighbor_, shared_, kRecordSize, "BBBB");
  flush_stale_page(4 * kRecordSize);
  EXPECT_EQ(read_bytes(kRecordSize), "BBBB");
}

// As `cp backup ledger` does on the holder's host. A skipped extent would be left as a hole.
TEST_F(StalePageGuardTest, HolderRestoresThePreviousContentsAfterItsOwnTruncation) {
  hand_over_file(4 * kRecordSize);
  for (const bool is_open : {false, true}) {
    write_data(neighbor_, shared_, kRecordSize + 4, "BBBB");
    is_open ? open_and_truncate(holder_) : set_size(holder_, held_, 0);
    write_data(holder_, held_, 0, contents_);
    ASSERT_EQ(read_bytes(kRecordSize + 4), "....") << "is_open=" << is_open;
  }
}

// After a restart, the server no longer knows which lock owners had flushed.
TEST_F(StalePageGuardTest, StoresBytesThatTheirWriterHasLockedExclusively) {
  hand_over_file(4 * kRecordSize);
  write_data(neighbor_, shared_, kRecordSize + 4, "BBBB");
  lock_as_other_owner(1);
  restart_server();
  holder_.establish_session();
  held_ = holder_.get_opened_file(holder_.send_reclaim(held_));
  ASSERT_EQ(holder_.lock_record(held_, 0, LockType::kWrite, true), Status::kOk);
  const Stateid other_stateid = lock_as_other_owner(1, /*is_reclaim=*/true);
  holder_.complete_reclaims();
  write_data(holder_, {held_.filehandle, other_stateid}, kRecordSize,
             std::string(kRecordSize, '.'));
  neighbor_.establish_session();  // An unlocked read waits for the file's grace period.
  neighbor_.complete_reclaims();
  EXPECT_EQ(read_data(holder_, held_).substr(kRecordSize + 4, 4), "....");
}

// Under a delegation, the server would see neither the locks nor the owners of writes.
TEST_F(StalePageGuardTest, FileIsDelegatedAgainOnlyAfterTheGuardHasEnded) {
  hand_over_file(4 * kRecordSize);
  write_data(neighbor_, shared_, kRecordSize, "BBBB");
  restart_server();
  holder_.establish_session();
  held_ = holder_.get_opened_file(holder_.send_reclaim(held_));  // Without the lock.
  holder_.complete_reclaims();
  advance_time(3 * kLease, {&holder_});
  EXPECT_FALSE(holder_.open_file("ledger").delegation);
  holder_.unlock_record(held_, 0);
  EXPECT_TRUE(holder_.open_file("ledger").delegation);
}

TEST_F(StalePageGuardTest, StoresWritesThatAreNotStalePages) {
  hand_over_file(8 * kRecordSize);
  const std::string dots(kRecordSize, '.');
  const std::string record(kRecordSize, 'B');
  write_data(neighbor_, shared_, kRecordSize, record + record + record);

  write_as_holder(kRecordSize, dots);
  EXPECT_EQ(read_bytes(kRecordSize), "....") << "no page size extends a write to this range";
  write_as_holder(0, dots + dots + std::string(kRecordSize, 'A') + dots);
  EXPECT_EQ(read_bytes(2 * kRecordSize), "AAAA") << "differs from the previous contents";
  EXPECT_EQ(read_bytes(3 * kRecordSize), "BBBB");
  read_data(holder_, held_);
  flush_stale_page(4 * kRecordSize);
  EXPECT_EQ(read_bytes(3 * kRecordSize), "....") << "the holder has read the newer contents";
}

TEST_F(StalePageGuardTest, EndsWhenEachLockOwnerHasFlushed) {
  hand_over_file(4 * kRecordSize);
  write_data(neighbor_, shared_, kRecordSize, "BBBB");
  lock_as_other_owner(9);
  flush_stale_page(4 * kRecordSize);
  EXPECT_EQ(read_bytes(kRecordSize), "BBBB");

  unlock_as_holder();
  EXPECT_EQ(count_records(), 2);
  restart_and_reclaim();
  flush_stale_page(4 * kRecordSize);
  EXPECT_EQ(read_bytes(kRecordSize), "....");
}

TEST_F(StalePageGuardTest, SurvivesTheReclaimOfTheReturnedDelegation) {
  hand_over_file(4 * kRecordSize);
  write_data(neighbor_, shared_, kRecordSize, "BBBB");
  held_.delegation.emplace();  // The reply to DELEGRETURN was lost.
  restart_and_reclaim();
  ASSERT_EQ(holder_.lock_record(held_, 0), Status::kOk);
  ASSERT_EQ(holder_.return_delegation(held_), Status::kOk);
  lock_stateid_.seqid = 0;
  flush_stale_page(4 * kRecordSize);
  EXPECT_EQ(read_bytes(kRecordSize), "BBBB");
}

TEST_F(StalePageGuardTest, PastTheLimitStillTracksPagesWithALock) {
  set_extent_limit(1);
  hand_over_file(4 * kRecordSize);
  const size_t previous_count = count_records();
  for (uint64_t index = 1; index < 10; ++index) write_data(neighbor_, shared_, index << 20, "BBBB");
  EXPECT_EQ(count_records(), previous_count + 2);  // One extent, and the untracked span.
  write_data(neighbor_, shared_, kRecordSize, "BBBB");
  flush_stale_page(4 * kRecordSize);
  EXPECT_EQ(read_bytes(kRecordSize), "BBBB");
}

TEST_F(StalePageGuardTest, PastTheLimitRefusesTheFlushOfAnUntrackedPage) {
  set_extent_limit(1);
  hand_over_file(kRecordSize, 1000);
  write_data(neighbor_, shared_, 1 << 17, "CCCC");
  write_data(neighbor_, shared_, 4, "BBBB");
  const auto flush_page = [&] {
    const std::string page = "AAAA" + contents_.substr(4);
    const WriteArgs write{.stateid = {0, lock_stateid_.other}, .data = page};
    return holder_.call_server(PutFhArgs{held_.filehandle}, write).status;
  };
  EXPECT_EQ(flush_page(), Status::kIo);
  restart_and_reclaim();
  EXPECT_EQ(flush_page(), Status::kIo);
  write_as_holder(0, "AAAA");
  EXPECT_EQ(read_bytes(0, 8), "AAAABBBB");
  unlock_as_holder();
  EXPECT_EQ(flush_page(), Status::kOk);
}

TEST_F(StalePageGuardTest, LargeGuardIsErasedInStepsAndNeverRestoredInPart) {
  constexpr size_t kExtentCount = 3000;
  hand_over_file(kRecordSize);
  for (size_t index = 1; index <= kExtentCount; ++index) {
    write_data(neighbor_, shared_, 4 * index, "BBBB");
  }
  unlock_as_holder();
  EXPECT_GT(count_records(), kExtentCount / 2);
  advance_time(NfsServer::kTickInterval);
  EXPECT_LT(count_records(), kExtentCount / 2);
  EXPECT_GT(count_records(), 2);
  restart_and_reclaim();
  EXPECT_EQ(count_records(), 2);
}

TEST_F(StalePageGuardTest, RecordsAreErasedWhenTheHolderMissesTheGracePeriod) {
  hand_over_file(4 * kRecordSize);
  write_data(neighbor_, shared_, kRecordSize, "BBBB");
  restart_server();
  EXPECT_GT(count_records(), 2);
  advance_time(2 * kLease);
  EXPECT_EQ(count_records(), 0);
}

}  // namespace
}  // namespace rangefs::nfs
