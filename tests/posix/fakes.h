#pragma once

// Deterministic replacements for the clock, the threads, the server, the kernel and /proc.

#include <deque>
#include <map>
#include <set>

#include "posix/coherence/cache_coherence.h"
#include "posix/fencing/fence_publisher.h"

namespace rangefs::posix::test {

/// Runs timers and tasks in simulated time. The tasks of a blocked queue wait.
class FakeScheduler final : public Scheduler {
 public:
  [[nodiscard]] TimePoint get_time() const override { return now_; }
  void call_after(Duration delay, std::function<void()> action) override {
    timers_.emplace(now_ + delay, std::move(action));
  }
  void submit_task(QueueId queue_id, std::function<bool()> task,
                   std::function<void(bool)> callback) override {
    tasks_.emplace_back(
        queue_id, [task = std::move(task), callback = std::move(callback)] { callback(task()); });
  }

  void advance_time(Duration duration = {}) {
    const TimePoint end_time = now_ + duration;
    while (run_next_task() || run_next_timer(end_time)) {
    }
    now_ = end_time;
  }

  [[nodiscard]] size_t get_task_count() const { return tasks_.size(); }

  std::set<QueueId> blocked_queue_ids;

 private:
  bool run_next_task() {
    const auto entry = std::ranges::find_if(
        tasks_, [this](const auto& task) { return !blocked_queue_ids.contains(task.first); });
    if (entry == tasks_.end()) return false;
    const std::function<void()> task = std::move(entry->second);
    tasks_.erase(entry);
    task();
    return true;
  }

  bool run_next_timer(TimePoint end_time) {
    if (timers_.empty() || timers_.begin()->first > end_time) return false;
    const auto timer = timers_.extract(timers_.begin());
    now_ = timer.key();
    timer.mapped()();
    return true;
  }

  TimePoint now_{std::chrono::hours{1}};
  std::multimap<TimePoint, std::function<void()>> timers_;
  std::deque<std::pair<QueueId, std::function<void()>>> tasks_;
};

/// The replica groups, with one list of changes and one change lease. No file is delegated.
class FakeFileServer final : public FileServer {
 public:
  explicit FakeFileServer(Scheduler& scheduler) : scheduler_(scheduler) {}

  /// Another client's write, which leaves the file with `size`.
  void change_file(const Inode& inode, uint64_t size) {
    sizes[inode.node_id] = size;
    ++versions[inode.node_id];
    changed_files_.push_back({inode.handle, size});
    ++notice_count_;
  }

  bool is_lost(const client::File& /*file*/) override {
    ++loss_query_count;
    return has_revoked_client;
  }
  bool is_delegated(const client::File& /*file*/) override { return false; }
  TimePoint get_lease_deadline(const client::File& /*file*/) override { return TimePoint::max(); }
  std::optional<uint64_t> get_change_notice_count(const client::File& /*file*/) override {
    return notice_count_;
  }
  std::optional<uint64_t> get_change_lease_serial(const client::File& /*file*/) override {
    if (is_past_lease_deadline) return std::nullopt;
    return notice_count_ + recall_count;
  }
  void watch_data(const client::File& /*file*/, client::Callback<void> callback) override {
    if (is_reachable) scheduler_.call_after(kRoundTripTime, [=] { callback({}); });
  }
  void read_data(const client::File& /*file*/, uint64_t /*offset*/, std::span<std::byte> /*buffer*/,
                 client::Callback<size_t> callback) override {
    callback(0);
  }
  void unlock_all(const client::File& /*file*/, client::LockOwner owner) override {
    unlocked_owner_ids.push_back(owner.id);
  }
  void get_attributes(const client::Handle& /*file*/,
                      client::Callback<client::Attributes> callback) override {
    callback(tl::make_unexpected(client::Error{.code = client::ErrorCode::kBadFile}));
  }
  void list_changed_files(uint32_t /*group_index*/, client::Timeout timeout,
                          client::Callback<client::ChangedFiles> callback) override {
    ++list_count;
    if (!is_reachable) {
      if (timeout == client::kWaitForever) return pending_lists.push_back(std::move(callback));
      return scheduler_.call_after(timeout, [=] {
        callback(tl::make_unexpected(client::Error{.code = client::ErrorCode::kTimedOut}));
      });
    }
    const client::ChangedFiles result{.files = std::exchange(changed_files_, {}),
                                      .has_waiting_writer = has_waiting_writer,
                                      .serial = notice_count_};
    scheduler_.call_after(kRoundTripTime, [=] { callback(result); });
  }
  void acknowledge_changes(uint32_t /*group_index*/, uint64_t serial) override {
    acknowledged_serial = serial;
  }

  static constexpr Duration kRoundTripTime = std::chrono::milliseconds{1};
  std::map<NodeId, uint64_t> sizes;
  std::map<NodeId, uint64_t> versions;
  bool is_reachable = true;
  /// Those without a timeout that were sent while the server was unreachable.
  std::vector<client::Callback<client::ChangedFiles>> pending_lists;
  bool is_past_lease_deadline = false;
  uint64_t recall_count = 0;
  bool has_revoked_client = false;
  bool has_waiting_writer = false;
  size_t list_count = 0;
  size_t loss_query_count = 0;
  uint64_t acknowledged_serial = 0;
  std::vector<uint64_t> unlocked_owner_ids;

 private:
  Scheduler& scheduler_;
  uint64_t notice_count_ = 0;
  std::vector<client::ChangedFiles::Entry> changed_files_;
};

class FakeKernelCache final : public KernelCache {
 public:
  explicit FakeKernelCache(FakeFileServer& server) : server_(server) {}

  bool invalidate_range(NodeId node_id, off_t offset, off_t size) override {
    invalidated_ranges.emplace_back(offset, size);
    page_versions.erase(node_id);
    return true;
  }
  bool write_back_pages(const Inode& /*inode*/) override { return true; }
  bool refresh_size(Inode& inode, pid_t /*opener_id*/, bool* /*is_deferred*/) override {
    return inode.kernel_size.refresh_sizes([&] {
      if (is_detached) return false;
      inode.kernel_size.record_report(sizes[inode.node_id] = server_.sizes[inode.node_id]);
      return true;
    });
  }
  std::optional<uint64_t> read_cached_size(const Inode& inode) override {
    return sizes[inode.node_id];
  }
  bool report_size(const Inode& inode) override {
    sizes[inode.node_id] = server_.sizes[inode.node_id];
    return true;
  }
  bool raise_size(NodeId node_id, uint64_t size, std::byte /*last_byte*/) override {
    sizes[node_id] = std::max(sizes[node_id], size);
    return true;
  }
  bool wait_for_inode_lock(const Inode& /*inode*/, const LockedAction& /*action*/) override {
    return !is_detached;
  }

  std::map<NodeId, uint64_t> sizes;
  /// For each file with cached pages, its version at the server when they were read.
  std::map<NodeId, uint64_t> page_versions;
  std::vector<std::pair<off_t, off_t>> invalidated_ranges;
  bool is_detached = false;

 private:
  FakeFileServer& server_;
};

/// Each process has one thread, with the same ID.
class FakeProcessInspector final : public ProcessInspector {
 public:
  static constexpr pid_t kOwnId = 1;

  pid_t get_process_id(pid_t thread_id, bool /*is_exact*/) override { return thread_id; }
  bool is_own_thread(pid_t thread_id) override { return thread_id == kOwnId; }
  bool has_thread_exited(pid_t thread_id) override { return exited_ids.contains(thread_id); }
  std::unique_ptr<ProcessWatch> watch_process(pid_t process_id) override {
    return std::make_unique<Watch>(*this, process_id);
  }
  TimePoint read_start_time(pid_t /*thread_id*/) override { return {}; }
  SystemCall read_system_call(pid_t thread_id) override { return calls[thread_id]; }
  bool is_requesting_posix_lock(pid_t thread_id) override {
    return posix_locker_ids.contains(thread_id);
  }
  std::set<ino_t> find_used_files(pid_t thread_id, const std::set<ino_t>& inode_numbers) override {
    ++scan_count;
    std::set<ino_t> used_numbers = inode_numbers;
    std::erase_if(used_numbers,
                  [&](ino_t number) { return !open_files[thread_id].contains(number); });
    return used_numbers;
  }

  size_t scan_count = 0;
  std::set<pid_t> exited_ids;
  std::set<pid_t> posix_locker_ids;
  std::map<pid_t, SystemCall> calls;
  std::map<pid_t, std::set<ino_t>> open_files;

 private:
  struct Watch final : ProcessWatch {
    Watch(FakeProcessInspector& inspector, pid_t watched_id)
        : processes(inspector), process_id(watched_id) {}
    [[nodiscard]] bool has_exited() const override {
      return processes.has_thread_exited(process_id);
    }
    [[nodiscard]] bool has_thread(pid_t thread_id) const override {
      return thread_id == process_id;
    }

    FakeProcessInspector& processes;
    pid_t process_id;
  };
};

struct FakeFencePublisher final : FencePublisher {
  bool has_predecessor_with_locker() override { return has_predecessor; }
  bool write_has_locker(bool value) override {
    if (is_writable) has_locker = value;
    return is_writable;
  }
  void report_fence(bool /*is_fenced*/, const std::set<ino_t>& inode_numbers) override {
    reported_inode_numbers = inode_numbers;
  }

  bool has_predecessor = false;
  bool is_writable = true;
  bool has_locker = false;
  std::set<ino_t> reported_inode_numbers;
};

/// The components below the fence and CacheCoherence, for a mount with `shared_mappings`.
struct FakeMount {
  /// Its node ID and its inode number are both `node_id`.
  static std::shared_ptr<Inode> make_inode(NodeId node_id) {
    auto inode = std::make_shared<Inode>();
    inode->node_id = inode->inode_number = node_id;
    inode->handle.bytes = std::to_string(node_id);
    return inode;
  }

  FakeScheduler scheduler;
  FakeFileServer server{scheduler};
  FakeKernelCache kernel{server};
  FakeProcessInspector processes;
  MappedInodeList mapped_inodes;
  PageInvalidator invalidator{scheduler, kernel};
  StoreFence store_fence{scheduler, mapped_inodes, invalidator, /*allows_shared_mappings=*/true};
};

}  // namespace rangefs::posix::test
