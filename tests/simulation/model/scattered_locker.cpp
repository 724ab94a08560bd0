#include "simulation/model/scattered_locker.h"

namespace rangefs::simulation {
namespace {

/// A compound has at most 1,024 operations.
constexpr uint64_t kLockCount = 1200;

}  // namespace

// The applications check the errors of opens and locks, and the BoundsChecker checks these locks.
void ScatteredLocker::open_new_file() {
  const auto handle_result = [this](const client::Result<client::OpenReference>& file) {
    if (file) process_.schedule_step({}, [this, file] { lock_random_bytes(*file); });
  };
  process_.schedule_step({}, [=, this] {
    process_.cores.front()->open(
        {}, {.components = {fmt::format("scattered{}", scheduler_.draw_bits())}},
        {.creation = client::Creation::kCreateIfMissing, .want_delegation = false},
        process_.host.read_clock(), handle_result);
  });
}

void ScatteredLocker::lock_random_bytes(const client::OpenReference& file) {
  for (uint64_t owner_id = 1; owner_id <= kLockCount; ++owner_id) {
    ++process_.status.lock_call_count;
    const client::LockRequest request{.range = {scheduler_.draw_index(1 << 30), 1},
                                      .owner = {.id = owner_id},
                                      .timeout = client::kNoWait};
    process_.cores.front()->lock({}, file, request, process_.host.read_clock(),
                                 [this](const auto&) { --process_.status.lock_call_count; });
  }
  replace_file_if_lost(file);
}

void ScatteredLocker::replace_file_if_lost(const client::OpenReference& file) {
  if (!client::ClientCore::is_lost(*file)) {
    return process_.schedule_step(200ms, [=, this] { replace_file_if_lost(file); });
  }
  process_.cores.front()->close(file, process_.host.read_clock(),
                                [this](const auto&) { open_new_file(); });
}

}  // namespace rangefs::simulation
