// Usage: failed_allocations ADDRESS
// Repeats a series of calls, and fails one allocation in each repetition: the first, then the
// second, until none is left. Prints the numbers of repetitions, of halted clients and of
// asynchronous calls whose callback did not run exactly once.

#include <array>
#include <atomic>
#include <new>

#include "program_support.h"

using namespace rangefs::client;

namespace {

std::atomic<int64_t> remaining_allocation_count = -1;

struct CallCounts {
  std::atomic<int> started_count = 0;
  std::atomic<int> finished_count = 0;
};

/// Returns false if a call has failed.
bool make_calls(Client& client, const std::string& path, CallCounts& counts) {
  const Result<File> file = client.open(path, {.creation = Creation::kCreateIfMissing});
  if (!file) return false;
  static std::array<std::byte, 4096> record{};
  bool is_ok = file->lock({{0, 100}}) && file->unlock({10, 10}) && file->lock({{200, 100}});
  file->write_async(8192, record, Stability::kUnstable,
                    [&counts](const Result<void>& /*result*/) { ++counts.finished_count; });
  ++counts.started_count;
  std::array<std::byte, 100> buffer{};
  is_ok = file->write(0, record) && file->read(0, buffer) && is_ok;
  return file->write_and_unlock({0, 100}, buffer) && file->close() && is_ok;
}

}  // namespace

void* operator new(size_t size) {
  void* memory = remaining_allocation_count-- == 0 ? nullptr : std::malloc(size);
  if (memory == nullptr) throw std::bad_alloc{};
  return memory;
}
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, size_t /*size*/) noexcept { std::free(memory); }

int main(int /*argument_count*/, char** arguments) {
  int repetition_count = 0;
  int halted_count = 0;
  int miscounted_count = 0;
  for (bool has_failed_allocation = true; has_failed_allocation; ++repetition_count) {
    CallCounts counts;
    const std::string path = "ledger" + std::to_string(repetition_count);
    const auto client = require_value(Client::connect({.addresses = {arguments[1]}}));
    remaining_allocation_count = repetition_count;
    bool is_ok = true;
    try {
      is_ok = make_calls(*client, path, counts);
    } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): a clean failure.
    }
    has_failed_allocation = remaining_allocation_count.exchange(-1) < 0;
    const Result<Node> root = client->resolve_path("/");
    if (root ? !is_ok : root.error().code != ErrorCode::kShutDown) return 1;
    halted_count += root ? 0 : 1;
    client->shut_down();
    miscounted_count += counts.started_count == counts.finished_count ? 0 : 1;
  }
  std::printf("%d %d %d\n", repetition_count, halted_count, miscounted_count);
}
