// Appends, and calls whose reply is lost in a restart of the server.

#include <map>

#include "client/client_fixture.h"
#include "support/tcp_proxy.h"

namespace rangefs::client {
namespace {

Result<uint64_t> append_text(const File& file, std::string_view text,
                             Stability stability = Stability::kStable) {
  return file.append(std::as_bytes(std::span{text}), stability);
}

class ExactlyOnceTest : public ClientFixture {
 protected:
  ~ExactlyOnceTest() override { clients_.clear(); }

  /// Runs `call`. Once the server has answered it, runs `interleaved`, restarts the server and
  /// discards the answer.
  template <typename Call>
  auto lose_reply(
      const Call& call, const std::function<void()>& interleaved = [] {}) {
    return restart_during_call(Direction::kToClient, call, interleaved);
  }
  template <typename Call>
  auto restart_during_call(Direction direction, const Call& call,
                           const std::function<void()>& interleaved) {
    // Larger than a lease renewal, so that none is mistaken for the call.
    const size_t min_size = direction == Direction::kToClient ? 90 : 150;
    get_value(caller_.resolve_path("/"));
    proxy_.hold_traffic(direction);
    auto result = std::async(std::launch::async, call);
    EXPECT_TRUE(wait_until([&] { return proxy_.get_buffered_byte_count(direction) > min_size; }));
    interleaved();
    server_.restart();
    proxy_.cut_connections();
    proxy_.release_traffic();
    return result.get();
  }
  static File open_shared(Client& client) {
    return get_value(
        client.open("ledger", {.creation = Creation::kCreateIfMissing, .want_delegation = false}));
  }

  TcpProxy proxy_{server_.get_address()};
  Client& caller_ = connect_client({.addresses = {proxy_.get_address()}});
  Client& other_ = connect_client();
  Handle root_ = get_value(caller_.resolve_path("/")).handle;
  Handle other_root_ = get_value(other_.resolve_path("/")).handle;
};

TEST_F(ExactlyOnceTest, KeepsEveryLineOfConcurrentAppendersAcrossRestarts) {
  constexpr size_t kLineCount = 250;
  constexpr size_t kLineSize = 8;
  const std::vector files{open_file(caller_), open_file(other_)};
  std::vector<std::future<std::map<uint64_t, std::string>>> appenders;
  for (size_t thread_index = 0; thread_index < 4; ++thread_index) {
    appenders.push_back(std::async(std::launch::async, [&, thread_index] {
      std::map<uint64_t, std::string> lines;
      for (size_t index = 0; index < kLineCount; ++index) {
        const std::string line = std::to_string(1'000'000 * (thread_index + 1) + index) + '\n';
        lines[get_value(append_text(files[thread_index % 2], line, Stability::kUnstable))] = line;
      }
      return lines;
    }));
  }
  for (const size_t line_count : {100, 400}) {
    EXPECT_TRUE(wait_until(
        [&] { return get_value(files[1].get_attributes()).size >= line_count * kLineSize; }));
    server_.restart();
  }
  std::string expected(appenders.size() * kLineCount * kLineSize, '?');
  for (auto& appender : appenders) {
    for (const auto& [offset, line] : appender.get()) expected.replace(offset, kLineSize, line);
  }
  EXPECT_EQ(read_text(files[0], 0, 2 * expected.size()), expected);
  EXPECT_EQ(expected.find('?'), std::string::npos);
}

TEST_F(ExactlyOnceTest, AppendsOnceWhetherTheCallOrItsReplyIsLost) {
  const File file = open_shared(caller_);
  const File other_file = open_shared(other_);
  const auto append_other = [&] { get_value(append_text(other_file, "b")); };
  EXPECT_EQ(get_value(lose_reply([&] { return append_text(file, "a"); }, append_other)), 0);
  EXPECT_EQ(get_value(restart_during_call(
                Direction::kToServer, [&] { return append_text(file, "c"); }, append_other)),
            3);
  EXPECT_EQ(read_text(other_file, 0, 9), "abbc");
}

TEST_F(ExactlyOnceTest, KeepsUnstableAppendsUnderADelegation) {
  const File file = open_file(caller_);
  get_value(append_text(file, "a", Stability::kUnstable));
  get_value(lose_reply([&] { return append_text(file, "b", Stability::kUnstable); }));
  EXPECT_EQ(get_value(append_text(open_file(other_), "c")), 2);
  EXPECT_EQ(read_text(file, 0, 9), "abc");
}

TEST_F(ExactlyOnceTest, RefusesAnAppendThatCannotBeAtomic) {
  const File file = open_file(caller_);
  EXPECT_EQ(get_result_errno(append_text(file, std::string((1 << 20) + 1, 'x'))), EMSGSIZE);
  EXPECT_EQ(get_value(append_text(file, std::string(1 << 20, 'x'))), 0);
  EXPECT_EQ(get_value(append_text(file, "")), 1 << 20);
}

TEST_F(ExactlyOnceTest, DoesNotRepeatAWriteOrTruncationOverALaterWrite) {
  const File file = open_shared(caller_);
  const File other_file = open_shared(other_);
  const auto write_other = [&] { get_value(write_text(other_file, 0, "250")); };
  EXPECT_TRUE(lose_reply([&] { return write_text(file, 0, "100"); }, write_other));
  EXPECT_EQ(read_text(file, 0, 9), "250");
  EXPECT_TRUE(lose_reply([&] { return file.set_size(0); }, write_other));
  EXPECT_EQ(read_text(file, 0, 9), "250");
}

TEST_F(ExactlyOnceTest, DoesNotRepeatACopyOrResendAnEarlierWriteOverIt) {
  const File source = open_file(caller_, "source");
  get_value(write_text(source, 0, "100"));
  const auto copy_source = [&](const File& destination) {
    PendingResult<uint64_t> count;
    destination.copy_async(source, {0, 3}, 0, nullptr, count.make_callback());
    return count.wait_for_result();
  };
  const File file = open_shared(caller_);
  const File other_file = open_shared(other_);
  const auto write_other = [&] { get_value(write_text(other_file, 0, "2")); };
  EXPECT_EQ(get_value(lose_reply([&] { return copy_source(file); }, write_other)), 3);
  EXPECT_EQ(read_text(file, 0, 9), "200");

  const File delegated = open_file(caller_, "delegated");
  get_value(write_text(delegated, 0, "old", Stability::kUnstable));
  get_value(copy_source(delegated));
  server_.restart();
  get_value(delegated.commit());
  EXPECT_EQ(read_text(open_file(other_, "delegated"), 0, 9), "100");
  EXPECT_EQ(get_result_errno(copy_source(other_file)), EXDEV);
}

TEST_F(ExactlyOnceTest, RepeatsAWriteThatAResendReplaces) {
  const File file = open_file(caller_);
  get_value(write_text(file, 0, "old", Stability::kUnstable));
  EXPECT_TRUE(lose_reply([&] { return write_text(file, 0, "new"); }));
  EXPECT_EQ(read_text(open_file(other_), 0, 9), "new");
}

TEST_F(ExactlyOnceTest, ReportsTheTrueResultOfEachNamespaceCall) {
  const Node directory = get_value(lose_reply([&] { return caller_.create_node(root_, "a", {}); }));
  EXPECT_EQ(directory.handle, get_value(caller_.resolve_path("a")).handle);
  EXPECT_EQ(directory.attributes.type, FileType::kDirectory);
  EXPECT_TRUE(lose_reply([&] { return caller_.rename(root_, "a", root_, "b"); }));

  const Handle file = open_shared(caller_).get_node().handle;
  const Node link = get_value(lose_reply([&] { return caller_.create_link(file, root_, "c"); }));
  EXPECT_EQ(link.attributes.link_count, 2);

  const auto create_again = [&] { get_value(other_.create_node(other_root_, "b", {})); };
  EXPECT_TRUE(lose_reply([&] { return caller_.remove(root_, "b"); }, create_again));
  EXPECT_TRUE(caller_.resolve_path("b"));
  EXPECT_EQ(get_result_errno(lose_reply([&] { return caller_.remove(root_, "missing"); })), ENOENT);

  const auto remove_again = [&] { get_value(other_.remove(other_root_, "d")); };
  EXPECT_TRUE(lose_reply([&] { return caller_.create_node(root_, "d", {}); }, remove_again));
  EXPECT_FALSE(caller_.resolve_path("d"));
}

TEST_F(ExactlyOnceTest, OpensTheReadOnlyFileThatItCreatedAfterARename) {
  for (const Creation creation : {Creation::kCreateNew, Creation::kCreateIfMissing}) {
    const OpenOptions options{.creation = creation,
                              .mode = 0444,
                              .want_delegation = false,
                              .caller = Credentials{1234, 1234}};
    const File file = get_value(
        lose_reply([&] { return caller_.open("new", options); },
                   [&] { get_value(other_.rename(other_root_, "new", other_root_, "moved")); }));
    EXPECT_EQ(file.get_node().handle, get_value(caller_.resolve_path("moved")).handle);
    EXPECT_FALSE(caller_.resolve_path("new"));
  }
}

}  // namespace
}  // namespace rangefs::client
