// Usage: pipelined_record_reads ADDRESS CLIENT_COUNT
// Each client locks and reads 1,000 records of "archive" in one batch, closes the file, and stays
// connected until standard input ends.
#include <rangefs/client.h>

#include <chrono>
#include <cstdio>
#include <semaphore>
#include <string>
#include <vector>

using namespace rangefs::client;

constexpr int kRecordCount = 1000;
constexpr size_t kRecordSize = 30 << 10;

int main(int /*argument_count*/, char** arguments) {
  std::vector<std::unique_ptr<Client>> clients;
  static std::vector<std::byte> buffer(kRecordCount * kRecordSize);
  static std::counting_semaphore<> completions{0};
  for (int client_index = 0; client_index < std::stoi(arguments[2]); ++client_index) {
    auto& client = clients.emplace_back(
        Client::connect({.addresses = {arguments[1]}, .use_delegations = false}).value());
    const File file = client->open("archive", {.access = Access::kRead}).value();
    client->begin_batch();
    for (int index = 0; index < kRecordCount; ++index) {
      const LockRequest request{
          {index * kRecordSize, kRecordSize}, LockType::kShared, {index + 1U}};
      file.lock_and_read_async(request, std::span{buffer}.subspan(index * kRecordSize, kRecordSize),
                               [](const Result<LockedRead>&) { completions.release(); });
    }
    client->end_batch();
    // At the limit, the server delays the requests of new slots.
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds{3};
    int completed_count = 0;
    while (completed_count < kRecordCount && completions.try_acquire_until(deadline)) {
      ++completed_count;
    }
    if (completed_count < kRecordCount) {
      std::printf("client_index=%d completed_count=%d ", client_index, completed_count);
      break;
    }
    static_cast<void>(file.close());
  }
  std::puts("done");
  std::fflush(stdout);
  std::getchar();
  std::_Exit(0);
}
