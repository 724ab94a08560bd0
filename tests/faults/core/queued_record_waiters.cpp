// Usage: queued_record_waiters ADDRESS CLIENT_COUNT WAITER_COUNT mixed|exclusive
// In each client, WAITER_COUNT owners wait for the first record of "control", and each releases it
// as soon as it is granted. With "mixed", every second request is shared.
#include <rangefs/client.h>

#include <cstdio>
#include <cstdlib>
#include <latch>
#include <string>
#include <vector>

using namespace rangefs::client;

int main(int /*argument_count*/, char** arguments) {
  const int client_count = std::stoi(arguments[2]);
  const uint64_t waiter_count = std::stoi(arguments[3]);
  const bool is_mixed = std::string{arguments[4]} == "mixed";
  constexpr Range kRecord{0, 4096};
  std::latch pending_waiters(client_count * waiter_count);
  std::vector<std::unique_ptr<Client>> clients;
  for (int client_index = 0; client_index < client_count; ++client_index) {
    clients.push_back(Client::connect({.addresses = {arguments[1]}}).value());
    const File file = clients.back()->open("control").value();
    for (uint64_t owner_id = 1; owner_id <= waiter_count; ++owner_id) {
      const LockType type =
          is_mixed && owner_id % 2 == 0 ? LockType::kShared : LockType::kExclusive;
      const auto release_lock = [=, &pending_waiters](const Result<Grantor>& grantor) {
        if (!grantor) std::abort();
        file.unlock_async(kRecord, {owner_id}, [&](const auto&) { pending_waiters.count_down(); });
      };
      file.lock_async({kRecord, type, {owner_id}, std::chrono::hours{1}}, release_lock);
    }
  }
  std::puts("queued");
  std::fflush(stdout);
  pending_waiters.wait();
  std::_Exit(0);
}
