#include <absl/cleanup/cleanup.h>

#include <semaphore>

#include "storage/store_fixture.h"

namespace rangefs {
namespace {

TEST(ThrottlingTest, AdmitsWritesAsWritebackProgresses) {
  constexpr uint64_t kLogSize = 8 << 20;
  const std::string record(16 << 10, 'r');
  const auto disk = std::make_shared<MemoryDisk>();
  std::counting_semaphore<> permits{0};
  bool is_first_pass = true;
  disk->write_back_hook = [&](Disk::ProgressCallback on_progress) {
    if (!std::exchange(is_first_pass, false)) return;
    for (const double completed_fraction : {0.25, 0.5, 0.75}) {
      permits.acquire();
      on_progress(completed_fraction);
    }
    permits.acquire();
  };
  const auto store = unwrap(LogStore::open(disk, {.log_bytes = kLogSize}));
  const absl::Cleanup finish_writeback = [&] { permits.release(4); };
  const FileId file_id = create_file(*store, "ledger");

  for (int step = 0; step < 3; ++step) {
    while (store->write_file(file_id, 0, record)) wait_until_durable(*store);
    const uint64_t used_size = store->get_statistics().log_used_bytes;
    EXPECT_GE(used_size, kLogSize / 2);
    EXPECT_LT(used_size, kLogSize / 4 * 3);
    wait_for_callback([&](auto callback) {
      store->call_when_writable(callback);
      permits.release();
    });
    EXPECT_TRUE(store->write_file(file_id, 0, record));
  }
  EXPECT_EQ(store->get_statistics().checkpoint_count, 0);
}

}  // namespace
}  // namespace rangefs
