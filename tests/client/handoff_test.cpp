// Counts the requests of a handoff, of later visits and of the return to the whole file.

#include "client/client_fixture.h"

namespace rangefs::client {
namespace {

constexpr uint64_t kRecordCount = 16;
constexpr uint64_t kHeldRecordIndex = 100;

/// `desktop_` is working in the delegated `ledger_`, and holds one lock.
class HandoffTest : public ClientFixture {
 protected:
  HandoffTest()
      : ClientFixture({.extra_arguments = {"--min-delegation-holdoff-ms", "50",
                                           "--max-delegation-holdoff-ms", "50"}}) {
    get_value(write_text(ledger_, 0, std::string(kRecordCount * kRecordSize, '.')));
    get_value(ledger_.lock({get_record(kHeldRecordIndex)}));
    for (int index = 0; index < 64; ++index) read_record(ledger_, 0);
  }

  /// Locks, reads and unlocks. Returns the record's first bytes.
  static std::string read_record(const File& file, uint64_t index) {
    std::string record(kRecordSize, '?');
    get_value(file.lock_and_read({get_record(index)}, std::as_writable_bytes(std::span{record})));
    get_value(file.unlock(get_record(index)));
    return record.substr(0, 4);
  }
  static void write_and_unlock(const File& file, uint64_t index, std::string_view text) {
    get_value(file.write_and_unlock(get_record(index), std::as_bytes(std::span{text})));
  }
  /// The requests that `client` sends during `action`, which starts with a fresh lease.
  static uint64_t count_requests(Client& client, const std::function<void()>& action) {
    get_value(client.resolve_path("/"));
    const uint64_t previous_count = client.get_statistics().message_count;
    action();
    return client.get_statistics().message_count - previous_count;
  }
  uint64_t count_callbacks() {
    const Statistics statistics = desktop_.get_statistics();
    return statistics.recall_count + statistics.range_recall_count;
  }

  Client& desktop_ = connect_client();
  Client& clerk_ = connect_client();
  File ledger_ = open_file(desktop_);
};

TEST_F(HandoffTest, AHandoffWithItsUpdateIsSixMessages) {
  std::string record(kRecordSize, '?');
  size_t byte_count = 0;
  File visited;
  const auto update = [&] {
    read_record(ledger_, 0);
    visited = get_value(clerk_.open(
        "ledger",
        {.first_lock = LockRequest{get_record(1)},
         .first_read = FirstRead{std::as_writable_bytes(std::span{record}), &byte_count}}));
    write_and_unlock(visited, 1, "new!");
  };
  EXPECT_EQ(count_requests(desktop_, [&] { EXPECT_EQ(count_requests(clerk_, update), 2); }), 0);
  EXPECT_EQ(count_callbacks(), 1);
  EXPECT_EQ(record.substr(0, byte_count), std::string(kRecordSize, '.'));
}

TEST_F(HandoffTest, AnOpenCarriesItsLockUnlessItsPathIsOpen) {
  const auto open_with_lock = [&](uint64_t index) {
    return get_value(clerk_.open("ledger", {.first_lock = LockRequest{get_record(index)}}));
  };
  // A lock under a redundant open would have to be released and requested again.
  for (int round = 0; round < 2; ++round) {
    File first;
    EXPECT_EQ(count_requests(clerk_, [&] { first = open_with_lock(1); }), 1);
    const uint64_t previous_count = clerk_.get_statistics().lock_message_count;
    const File second = open_with_lock(2);
    EXPECT_EQ(clerk_.get_statistics().lock_message_count - previous_count, 1);
    get_value(second.close());
    get_value(first.close());
  }
}

// A read that is too large for the reply, and one in a file that the client has open already.
TEST_F(HandoffTest, AFirstReadThatCannotGoWithTheOpenFollowsIt) {
  for (Client* client : {&clerk_, &desktop_}) {
    std::string data(kRecordCount * kRecordSize, '?');
    size_t byte_count = 0;
    OpenOptions options{.first_read =
                            FirstRead{std::as_writable_bytes(std::span{data}), &byte_count}};
    EXPECT_EQ(get_result_errno(client->open("ledger", options)), EINVAL);
    options.first_lock = LockRequest{get_record(1)};
    get_value(get_value(client->open("ledger", options)).close());
    EXPECT_EQ(data.substr(0, byte_count), std::string((kRecordCount - 1) * kRecordSize, '.'));
  }
}

TEST_F(HandoffTest, AnOpenAndALockCostTheHolderOneCallbackAndNoRequest) {
  const File visited = open_file(clerk_);
  EXPECT_TRUE(ledger_.is_delegated());
  const auto visit = [&] {
    read_record(ledger_, 0);
    get_value(visited.lock({get_record(1)}));
    EXPECT_FALSE(ledger_.is_delegated());
    EXPECT_FALSE(visited.lock(make_try_lock(get_record(kHeldRecordIndex))));
    EXPECT_EQ(read_record(ledger_, 2), "....");
  };
  EXPECT_EQ(count_requests(desktop_, visit), 0);
  EXPECT_EQ(count_callbacks(), 1);
  EXPECT_FALSE(ledger_.lock(make_try_lock(get_record(1))));
}

TEST_F(HandoffTest, AVisitedRecordComesBackWithItsDataInOneRequest) {
  const File visited = open_file(clerk_);
  for (const uint64_t index : {3, 7}) {
    read_record(ledger_, 0);
    get_value(visited.lock({get_record(index)}));
    write_and_unlock(visited, index, "new!");
    EXPECT_EQ(count_requests(desktop_, [&] { EXPECT_EQ(read_record(ledger_, index), "new!"); }), 1);
  }
  EXPECT_EQ(count_callbacks(), 2);
}

TEST_F(HandoffTest, VisitedRecordsComeBackWithAWriteOrReadOfAnotherFile) {
  const File other = open_file(desktop_, "other");
  get_value(write_text(other, kRecordCount * kRecordSize, "end"));
  const File visited = open_undelegated();
  for (const bool is_write : {true, false}) {
    const std::string text = is_write ? "one!" : "two!";
    for (const uint64_t index : {3, 7}) {
      read_record(ledger_, 0);
      get_value(visited.lock({get_record(index)}));
      write_and_unlock(visited, index, text);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds{25});
    const auto continue_work = [&] {
      is_write ? get_value(write_text(other, 0, "text"))
               : static_cast<void>(read_text(other, 9 * kRecordSize, 4));
      for (const uint64_t index : {3, 7}) EXPECT_EQ(read_record(ledger_, index), text);
    };
    EXPECT_EQ(count_requests(desktop_, continue_work), 1) << "is_write=" << is_write;
  }
}

TEST_F(HandoffTest, ClosesAndUpgradesOfManyFilesShareRequests) {
  constexpr size_t kFileCount = 64;
  std::vector<File> held_files;
  std::vector<File> visited_files;
  const auto use_files = [&] {
    for (const File& file : held_files) read_record(file, 0);
    return std::ranges::all_of(held_files, &File::is_delegated);
  };
  for (size_t index = 0; index < kFileCount; ++index) {
    const File& file = held_files.emplace_back(open_file(desktop_, std::to_string(index)));
    get_value(write_text(file, 0, std::string(kRecordSize, '.')));
    for (int count = 0; count < 8; ++count) use_files();
    get_value(visited_files.emplace_back(open_file(clerk_, std::to_string(index)))
                  .test_lock({get_record(1)}));
  }
  const auto close_files = [&] {
    for (const File& file : visited_files) get_value(file.close());
    ASSERT_TRUE(wait_until(use_files));
  };
  uint64_t close_count = 0;
  EXPECT_LT(count_requests(desktop_, [&] { close_count = count_requests(clerk_, close_files); }),
            kFileCount / 2);
  EXPECT_LT(close_count, kFileCount / 2);
}

TEST_F(HandoffTest, ACloseAmongManyReleasesItsLocksBeforeItReturns) {
  std::vector<std::pair<File, File>> files;
  Client& visitor = connect_client({.use_delegations = false});
  for (size_t index = 0; index < 8; ++index) {
    const File file = open_file(visitor, std::to_string(index));
    get_value(file.lock({get_record(0)}));
    files.emplace_back(file, open_file(clerk_, std::to_string(index)));
  }
  for (const auto& [locked, other] : files) {
    get_value(locked.close());
    EXPECT_FALSE(get_value(other.test_lock({get_record(0)})));
  }
}

TEST_F(HandoffTest, TheFormerHolderSeesAnAppend) {
  EXPECT_EQ(get_value(ledger_.get_attributes()).size, kRecordCount * kRecordSize);
  get_value(write_text(open_file(clerk_), (kRecordCount + 1) * kRecordSize, "end"));
  EXPECT_EQ(get_value(ledger_.get_attributes()).size, (kRecordCount + 1) * kRecordSize + 3);
  EXPECT_EQ(read_record(ledger_, kRecordCount), std::string(4, '\0'));
}

TEST_F(HandoffTest, ManyLocksAreTransferredOnlyOnce) {
  constexpr uint64_t kLockCount = 1000;
  for (uint64_t index = 0; index < kLockCount; ++index) {
    get_value(ledger_.lock({get_record(kHeldRecordIndex + 2 * index)}));
  }
  const File visited = get_value(clerk_.open("ledger", {.first_lock = LockRequest{get_record(1)}}));
  read_record(ledger_, 0);
  EXPECT_EQ(desktop_.get_statistics().range_grant_count, 1);
  for (uint64_t index = 2; index < 64; ++index) get_value(visited.lock({get_record(index)}));
  get_value(visited.close());
  ASSERT_TRUE(wait_until([&] {
    read_record(ledger_, 0);
    return ledger_.is_delegated();
  }));
  EXPECT_EQ(desktop_.get_statistics().transferred_lock_count, kLockCount);
  EXPECT_FALSE(open_file(clerk_).lock(make_try_lock(get_record(kHeldRecordIndex))));
}

TEST_F(HandoffTest, AnUpgradeTakesThePushedLocksBack) {
  get_value(get_value(clerk_.open("ledger", {.first_lock = LockRequest{get_record(1)}})).close());
  ASSERT_TRUE(wait_until([&] {
    read_record(ledger_, 0);
    return ledger_.is_delegated();
  }));
  get_value(ledger_.unlock(get_record(kHeldRecordIndex)));
  EXPECT_TRUE(open_file(clerk_).lock(make_try_lock(get_record(kHeldRecordIndex))));
}

TEST_F(HandoffTest, AWritableOpenThatOnlyReadsGetsToUseItsCache) {
  const File visited = open_file(clerk_);
  EXPECT_TRUE(wait_until([&] {
    read_text(visited, 0, 4);
    return clerk_.get_statistics().cached_read_count > 0;
  }));
}

using AlternatingClientsTest = ClientFixture;

TEST_F(AlternatingClientsTest, EachTurnIsLocalSoonAfterAHandoff) {
  const std::array clients{&connect_client(), &connect_client()};
  const File first = open_file(*clients[0]);
  get_value(open_and_recall().close());
  get_value(first.close());
  for (size_t turn = 0; turn < 10; ++turn) {
    const File file = open_file(*clients.at(turn % 2));
    EXPECT_EQ(get_value(file.lock({get_record(0)})), Grantor::kLocal) << "turn=" << turn;
    get_value(file.close());
  }
}

}  // namespace
}  // namespace rangefs::client
