#include "client/driver/event_loop.h"

#include <sys/eventfd.h>

#include <thread>

#include "client/client_fixture.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

class EventLoopTest : public ClientFixture {
 protected:
  EventLoopTest() : ClientFixture({.lease_seconds = 4}) { loop_.attach_thread(); }
  ~EventLoopTest() override { loop_.detach_thread(); }

  void start_lookup() {
    client_.lookup_async({}, "ledger", {}, [this](const Result<Node>& node) {
      EXPECT_TRUE(node);
      callback_thread_ = std::this_thread::get_id();
    });
  }
  void run_until_callback() {
    loop_.flush_calls();
    while (callback_thread_.load() == std::thread::id{}) loop_.handle_events(/*may_block=*/true);
    EXPECT_EQ(callback_thread_.exchange({}), std::this_thread::get_id());
  }

  Client& client_ = connect_client();
  File file_ = open_file(client_);
  UniqueFd descriptor_{eventfd(0, EFD_CLOEXEC)};
  EventLoop loop_{client_, descriptor_.get()};
  std::atomic<std::thread::id> callback_thread_;
};

TEST_F(EventLoopTest, ReportsTheDescriptor) {
  EXPECT_FALSE(loop_.handle_events(/*may_block=*/false).is_descriptor_readable);
  eventfd_write(descriptor_.get(), 1);
  EXPECT_TRUE(loop_.handle_events(/*may_block=*/true).is_descriptor_readable);
}

TEST_F(EventLoopTest, RunsTheCallbackOfAReplyThatAnotherThreadReceived) {
  std::jthread{[&] {
    start_lookup();
    get_value(client_.resolve_path("ledger"));
  }}.join();
  run_until_callback();
}

TEST_F(EventLoopTest, ContinuesOnANewConnection) {
  server_.restart();
  start_lookup();
  run_until_callback();
}

TEST_F(EventLoopTest, LeaseIsRenewedWhileTheThreadIsBlocked) {
  const auto deadline = file_.get_lease_deadline();
  EXPECT_TRUE(wait_until([&] { return file_.get_lease_deadline() > deadline + 2s; }));
}

TEST_F(EventLoopTest, BackgroundThreadTakesOverTheCallsOfADetachedThread) {
  start_lookup();
  loop_.detach_thread();
  EXPECT_TRUE(wait_until([&] { return callback_thread_.load() != std::thread::id{}; }));
}

TEST_F(EventLoopTest, PollRepliesRunsTheCallback) {
  start_lookup();
  EXPECT_TRUE(wait_until([&] { return !client_.poll_replies(); }));
  run_until_callback();
}

}  // namespace
}  // namespace rangefs::client
