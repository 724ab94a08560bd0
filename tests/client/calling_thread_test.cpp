#include <pthread.h>

#include "client/client_fixture.h"

namespace rangefs::client {
namespace {

using CallingThreadTest = ClientFixture;

TEST_F(CallingThreadTest, CancellationOfAThreadTakesEffectAfterItsCall) {
  const File holder = open_undelegated();
  get_value(holder.lock({get_record(0)}));
  Client& client = connect_client({.use_delegations = false});
  const File file = open_file(client);
  const uint64_t message_count = client.get_message_count();
  std::atomic<bool> is_granted = false;
  std::thread waiter{[&] { is_granted = file.lock({get_record(0)}).has_value(); }};
  EXPECT_TRUE(wait_until([&] { return client.get_message_count() > message_count; }));
  pthread_cancel(waiter.native_handle());
  get_value(holder.unlock(get_record(0)));
  waiter.join();
  EXPECT_TRUE(is_granted);
}

TEST_F(CallingThreadTest, AnActionWithAnInfiniteDelayNeverRuns) {
  Client& client = connect_client();
  std::atomic<bool> has_run = false;
  std::atomic<bool> has_later_action_run = false;
  client.call_after(kWaitForever, [&] { has_run = true; });
  client.call_after(std::chrono::milliseconds{1}, [&] { has_later_action_run = true; });
  EXPECT_TRUE(wait_until([&] { return has_later_action_run.load(); }));
  client.shut_down();
  EXPECT_FALSE(has_run);
}

}  // namespace
}  // namespace rangefs::client
