#include "storage/retention/version_eraser.h"

namespace rangefs {
namespace {

constexpr size_t kVersionsPerStep = 1024;
constexpr size_t kMaxBlocksPerStep = 65536;
constexpr size_t kMaxSkippedRetryCount = 120;

/// Visits a few old versions from `next_key` on, and advances that.
template <typename Table, typename Eraser>
void erase_unpinned(const Table& table, const PinnedPositions& pins,
                    std::optional<VersionKey>& next_key, const Eraser& erase) {
  for (size_t count = 0; next_key && count < kVersionsPerStep; ++count) {
    const auto found = table.get_old_keys().upper_bound(*next_key);
    if (found == table.get_old_keys().end()) return next_key.reset();
    const VersionKey key = *found;
    next_key = key;
    if (!pins.needs_version(key, table.get_versions().at(key).start_position)) erase(key);
  }
}

/// The blocks that only `versions[index]` has. Nothing if they are too many for one step, or if a
/// node is unreadable, as one is that has been reused since the versions were listed.
std::optional<std::vector<BlockPointer>> list_unshared_blocks(Disk& disk,
                                                              std::span<const MapVersion> versions,
                                                              size_t index) {
  std::vector<const BlockMap*> other_maps;
  for (size_t distance = 1; distance < versions.size(); ++distance) {
    if (index + distance < versions.size())
      other_maps.push_back(versions[index + distance].value.get());
    if (distance <= index) other_maps.push_back(versions[index - distance].value.get());
  }
  const BlockSource source{disk, ReadMode::kBlocking};
  BlockReferences others{source, std::move(other_maps)};
  std::vector<BlockPointer> blocks;
  const bool is_complete = visit_unshared_blocks(
      source, *versions[index].value,
      [&](const LocatedBlock& block) {
        return blocks.size() > kMaxBlocksPerStep || others.may_contain(block);
      },
      [&](const BlockPointer& pointer) { blocks.push_back(pointer); });
  if (is_complete && others.has_read_all_nodes() && blocks.size() <= kMaxBlocksPerStep)
    return blocks;
  return std::nullopt;
}

}  // namespace

// The comparison may read a node of every other version, so it runs without the mutex.
void VersionEraser::erase_map(std::unique_lock<std::mutex>& lock, VersionKey key) {
  // Other maintenance must not wait for the repair of a history.
  const auto versions =
      state_.archive.load_local_history(key.key.id, &lock).and_then([&](const SharedHistory&) {
        return state_.list_map_versions(lock, key.key.id);
      });
  const RetainedBlocks& retained = state_.files.get_retained_blocks();
  if (!versions || retained.has_records(key.key.id)) return state_.files.shrink_version(key);
  const size_t index = std::ranges::find(*versions, key, &MapVersion::key) - versions->begin();
  lock.unlock();
  const auto blocks = list_unshared_blocks(state_.disk, *versions, index);
  lock.lock();
  const auto is_unchanged = [&](size_t other) {
    return other == versions->size() ||
           state_.find_map_version(lock, key.key.id, (*versions)[other].start_position) ==
               (*versions)[other];
  };
  // No version gains an old block. If the next one has lost any meanwhile, the list lacks those.
  if (blocks && is_unchanged(index + 1) && is_unchanged(index) &&
      !retained.has_records(key.key.id)) {
    return state_.files.erase_version(key, &*blocks);
  }
  state_.files.shrink_version(key);
}

bool VersionEraser::retry_release(std::unique_lock<std::mutex>& lock) {
  std::deque<LocatedBlock>& nodes = state_.files.get_unreleased_nodes();
  if (nodes.empty() || ++skipped_retry_count_ <= failed_retry_count_) return false;
  skipped_retry_count_ = 0;
  const LocatedBlock block = nodes.front();
  // A bad sector can take seconds.
  lock.unlock();
  IndexNode node;
  const auto read =
      BlockSource{state_.disk, ReadMode::kBlocking}.read_block(block.pointer, node.get_bytes());
  lock.lock();
  if (nodes.empty() || nodes.front().pointer != block.pointer) return false;
  nodes.pop_front();
  if (!read) {
    failed_retry_count_ = std::min(failed_retry_count_ + 1, kMaxSkippedRetryCount);
    // A wrong checksum is permanent, so only `check_allocation` can free those blocks.
    if (read.error().kind != IoErrorKind::kCorrupt) nodes.push_back(block);
    return false;
  }
  failed_retry_count_ = 0;
  state_.files.release_subtree(block);
  static_cast<void>(state_.publish_changes());
  return true;
}

bool VersionEraser::erase_versions() {
  std::unique_lock lock{state_.mutex};
  if (const auto& queue = state_.files.get_queued_erasures(); !queue.empty()) {
    erase_map(lock, *queue.begin());
    // After a failure, the next checkpoint or mutation writes the new nodes, or reports the error.
    static_cast<void>(state_.publish_changes());
    return true;
  }
  if (!next_row_key_ && !next_map_key_) {
    if (unpin_count_ == state_.unpin_count && state_.pins.views.empty()) {
      state_.counters.may_have_view_blocks = false;
    }
    if (std::exchange(unpin_count_, state_.unpin_count) == state_.unpin_count)
      return retry_release(lock);
    if (state_.rows.get_old_keys().empty() && state_.files.get_maps().get_old_keys().empty())
      return false;
    next_row_key_ = next_map_key_ = VersionKey{};
  }
  erase_unpinned(state_.rows, state_.pins, next_row_key_,
                 [&](const VersionKey& key) { state_.rows.erase_version(key); });
  erase_unpinned(state_.files.get_maps(), state_.pins, next_map_key_,
                 [&](const VersionKey& key) { state_.files.queue_erasure(key); });
  return true;
}

}  // namespace rangefs
