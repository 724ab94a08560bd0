#pragma once

#include "storage/store_fixture.h"

namespace rangefs {

/// A store without threads that starts as a standby.
struct Node {
  explicit Node(uint64_t seed) : options(make_stepped_options(seed)) {
    options.role = StoreRole::kStandby;
    open_store();
  }
  void open_store() {
    store.reset();
    store = unwrap(LogStore::open(disk, options));
  }

  std::shared_ptr<MemoryDisk> disk = std::make_shared<MemoryDisk>();
  StoreOptions options;
  std::unique_ptr<LogStore> store;
};

/// Installs a snapshot, calling `between_chunks` before each chunk. Returns the bytes sent.
inline uint64_t copy_snapshot(Node& source, Node& target,
                              const std::function<void()>& between_chunks = {}) {
  target.store.reset();
  const auto installer = unwrap(SnapshotInstaller::create(target.disk, target.options));
  const auto reader = unwrap(source.store->create_snapshot(installer->get_manifest()));
  for (bool is_complete = false; !is_complete;) {
    if (between_chunks) between_chunks();
    is_complete = unwrap(installer->install_chunk(unwrap(reader->read_chunk())));
  }
  EXPECT_EQ(unwrap(reader->read_chunk()), "");
  target.disk->crash(1);
  target.open_store();
  return reader->get_progress().byte_count;
}

inline void copy_batches(Node& source, Node& target) {
  while (true) {
    const LogBatch batch = unwrap(source.store->read_batch(target.store->get_last_cursor()));
    if (batch.bytes.empty()) return;
    EXPECT_EQ(unwrap(target.store->append_batch(batch.bytes)), batch.last.position);
    target.store->run_pending_tasks();
  }
}

inline void catch_up(Node& source, Node& target) {
  source.store->run_pending_tasks();
  copy_batches(source, target);
}

}  // namespace rangefs
