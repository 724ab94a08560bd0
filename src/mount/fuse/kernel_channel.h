#pragma once

#include <fuse_lowlevel.h>

#include <atomic>

#include "mount/fuse/offload_queue.h"
#include "mount/fuse/reply_writer.h"
#include "mount/fuse/request_reader.h"

struct fuse_in_header;
struct fuse_init_out;

namespace rangefs::mount {

/// Sees every request before its handler does, and every reply. Thread-safe.
class RequestFilter {
 public:
  virtual ~RequestFilter() = default;
  /// The request's arguments follow `header`. False makes it fail with EIO.
  [[nodiscard]] virtual bool admit_request(const fuse_in_header& header) = 0;
  /// `result` is null if the reply has no body. Returns 0, or an errno that replaces the reply.
  [[nodiscard]] virtual int finish_request(uint64_t unique_id, const void* result) = 0;
};

/// Takes over libfuse's writes to /dev/fuse, to pass them to a ReplyWriter and to set flags that
/// libfuse 3.14 cannot. It accepts FUSE_CAP_PARALLEL_DIROPS, for example, but never sends it.
/// libfuse gives its I/O hooks no context of their own, so a process can have only one instance.
class KernelChannel {
 public:
  /// Construct after mounting and before the first request; destroy after the last reply.
  KernelChannel(fuse_session* session, RequestFilter& filter, bool allows_shared_mappings);
  ~KernelChannel();

  ReplyWriter& get_reply_writer() { return writer_; }
  RequestReader& get_request_reader() { return reader_; }
  OffloadQueue& get_offload_queue() { return offload_queue_; }

  /// Runs `task` on a helper thread if one is awake, and otherwise at once. Request loop only.
  static void offload_task(OffloadQueue::Task task);

  /// Replies to OPEN, or to CREATE if `entry` is not null. Unless `is_cached`, the file bypasses
  /// the page cache, which locking would neither flush nor invalidate, and writes within its size
  /// do not exclude each other. A cached file can be mapped shared on every kernel and mount.
  /// Unless `keeps_pages`, the kernel drops the file's cached pages.
  static void reply_open(fuse_req_t request, uint64_t file_handle, const fuse_entry_param* entry,
                         bool is_cached, bool keeps_pages);
  /// Discards the kernel's copy of a file's attributes. Waits for no request.
  static void invalidate_attributes(fuse_ino_t node_id);
  /// For an unanswered LOOKUP of the directory `node_id`: whether a later `invalidate_attributes`
  /// would void the attributes of its reply, however late the caller takes them. That needs an
  /// inode in the kernel, which can have evicted it without a FORGET yet. Request loop only.
  [[nodiscard]] static bool can_invalidate_lookup(fuse_ino_t node_id);
  /// See `KernelCache::invalidate_range`.
  static bool invalidate_range(fuse_ino_t node_id, off_t offset, off_t size);
  /// Into the page cache. The kernel raises its size to include that byte.
  static bool store_byte(fuse_ino_t node_id, off_t offset, std::byte byte);

 private:
  /// For the helpers. Returns false if there was no work.
  bool assist_loop();
  ssize_t refuse_request(uint64_t unique_id, int error_number);
  void add_capabilities(fuse_init_out& init) const;
  static ssize_t read_request(int descriptor, void* buffer, size_t size, void* user_data);
  static ssize_t write_reply(int descriptor, iovec* parts, int part_count, void* user_data);

  fuse_session* session_;
  const bool allows_shared_mappings_;
  uint32_t kernel_minor_version_ = 0;  ///< Used only by the thread that handles INIT.
  std::atomic<bool> has_sent_init_reply_ = false;
  RequestFilter& filter_;
  RequestReader reader_;
  OffloadQueue offload_queue_;
  ReplyWriter writer_;  ///< Last, because its helpers use the others.
};

}  // namespace rangefs::mount
