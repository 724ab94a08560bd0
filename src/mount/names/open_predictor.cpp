#include "mount/names/open_predictor.h"

#include <fcntl.h>

namespace rangefs::mount {
namespace {

/// An open adds 1. The penalty is larger, so that `stat` before each `open` predicts nothing.
constexpr int kMissPenalty = 2;
constexpr int kMaxConfidence = 4;
constexpr size_t kMaxEntryCount = 65'536;
/// A prepared file that no OPEN takes is closed after one or two of these.
constexpr std::chrono::milliseconds kCleanupInterval{500};

}  // namespace

client::Access get_access(int flags) {
  if ((flags & O_ACCMODE) == O_WRONLY) return client::Access::kWrite;
  const bool is_read_only = (flags & (O_ACCMODE | O_TRUNC)) == O_RDONLY;
  return is_read_only ? client::Access::kRead : client::Access::kReadWrite;
}

void OpenPredictor::History::record_open(client::Access open_access) {
  if (std::exchange(access, open_access) != open_access && confidence != 0) return record_miss();
  confidence = std::min(confidence + 1, kMaxConfidence);
}

void OpenPredictor::History::record_miss() {
  confidence = std::max(confidence - kMissPenalty, -kMaxConfidence);
}

OpenPredictor::History& OpenPredictor::get_history(Thread thread) {
  if (history_by_process_id_.size() >= kMaxEntryCount) history_by_process_id_.clear();
  return history_by_process_id_[thread.process_id];
}

std::optional<client::Access> OpenPredictor::predict_open(Thread thread) {
  if (lookup_by_thread_id_.erase(thread.thread_id) > 0) record_miss(thread);
  const History& history = has_history(thread) ? get_history(thread) : first_lookup_history_;
  // All threads outside the mount's PID namespace have the ID 0.
  if (thread.thread_id == 0 || history.confidence <= 0) return std::nullopt;
  return history.access;
}

void OpenPredictor::record_lookup(Thread thread, std::optional<PreparedOpen> prepared) {
  lookup_by_thread_id_[thread.thread_id] = {thread.process_id, std::move(prepared)};
  schedule_cleanup();
}

client::Handle& OpenPredictor::get_last_file(uint64_t parent, std::string_view name) {
  if (file_by_name_hash_.size() >= kMaxEntryCount) file_by_name_hash_.clear();
  return file_by_name_hash_[absl::HashOf(parent, name)];
}

const OpenPredictor::PreparedOpen* OpenPredictor::find_prepared_open(Thread thread) const {
  const auto lookup = lookup_by_thread_id_.find(thread.thread_id);
  if (lookup == lookup_by_thread_id_.end() || !lookup->second.prepared) return nullptr;
  return &*lookup->second.prepared;
}

void OpenPredictor::record_miss(Thread thread) {
  if (!has_history(thread)) first_lookup_history_.record_miss();
  get_history(thread).record_miss();
}

std::optional<OpenPredictor::PreparedOpen> OpenPredictor::take_open(Thread thread,
                                                                    client::Access access) {
  auto lookup = lookup_by_thread_id_.extract(thread.thread_id);
  if (!lookup) return std::nullopt;
  if (!has_history(thread)) first_lookup_history_.record_open(access);
  get_history(thread).record_open(access);
  return std::move(lookup.mapped().prepared);
}

void OpenPredictor::expect_open(Thread thread, client::Access access) {
  lookup_by_thread_id_.erase(thread.thread_id);
  History& history = get_history(thread);
  history = {std::max(history.confidence, 1), access};
}

void OpenPredictor::expect_retry(Thread thread) { get_history(thread).confidence = kMaxConfidence; }

void OpenPredictor::schedule_cleanup() {
  if (lookup_by_thread_id_.empty() || std::exchange(is_cleanup_scheduled_, true)) return;
  client_.call_after(kCleanupInterval, [this] {
    is_cleanup_scheduled_ = false;
    absl::erase_if(lookup_by_thread_id_, [this](auto& entry) {
      if (!std::exchange(entry.second.is_old, true)) return false;
      record_miss({entry.second.process_id, entry.first});
      return true;
    });
    schedule_cleanup();
  });
}

}  // namespace rangefs::mount
