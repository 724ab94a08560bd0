// A program whose page cannot be read gets SIGBUS, and a revocation ends every open of the mount.
// So a read-only description continues through a new open, where that cannot give a wrong answer.

#include "mount/handlers/page_read_handler.h"

#include "mount/process/thread_status.h"

namespace rangefs::mount {
namespace {

/// The delay doubles with each attempt, to 16 s in all.
constexpr Duration kFirstRetryDelay = std::chrono::milliseconds{1};
constexpr int kMaxRetryCount = 14;
/// One report can also be lost to a reply that overtakes it.
constexpr int kMaxIgnoredReportCount = 2;
constexpr int kMaxRetryCountDuringResize = 5;
constexpr Duration kFirstExclusionDelay = std::chrono::milliseconds{250};

}  // namespace

/// One READ request into the page cache.
struct PageReadHandler::PageRead {
  std::shared_ptr<Inode> inode;
  uint64_t offset = 0;
  size_t size = 0;
  std::unique_ptr<char[]> buffer = std::make_unique_for_overwrite<char[]>(size);
  /// Whether the read continues through a new open if its own is lost.
  bool may_reopen = false;
  /// The change attribute that the file must then still have. A lost lock may have guarded it.
  std::optional<uint64_t> expected_change;
  client::File file;
  pid_t thread_id = 0;
  InterruptMonitor::Ticket ticket;
  uint64_t pending_id = 0;  ///< In the file's PendingPageReads.
  std::stop_token stop_token;
  std::shared_ptr<void> repetition;
  int retry_count = 0;
  /// Reports of the size that returned while a truncation, fallocate or copy may have been running.
  int ignored_report_count = 0;
  /// A repetition can be excluded only after this long, so that drops cannot starve the read.
  Duration exclusion_delay = kFirstExclusionDelay;
};

void PageReadHandler::read_pages(fuse_req_t request, fuse_ino_t node_id, size_t size, off_t offset,
                                 fuse_file_info* info) {
  Inode& inode = inodes_.get_inode(node_id);
  if (inode.wal_index_memory.is_active()) {
    const std::string data = inode.wal_index_memory.read_bytes(offset, size);
    return static_cast<void>(fuse_reply_buf(request, data.data(), data.size()));
  }
  // The revoked description can be mapped, and its stores would show in every mapping.
  if (inode.read_write_files.has_lost_file())
    return static_cast<void>(fuse_reply_err(request, EIO));
  const OpenHandle& handle = files_.get_handle(info);
  if (!inode.mapped_file) inode.mapped_file = std::make_unique<MappedFile>(scheduler_);
  mapped_inodes_.set_mapped(inode, true);
  coherence_.start_heartbeats(inode.handle.group_index);
  const auto read = std::make_shared<PageRead>(PageRead{
      .inode = inode.shared_from_this(), .offset = static_cast<uint64_t>(offset), .size = size});
  read->may_reopen =
      handle.reader && handle.flock_owner_id == 0 && inode.locks.list_owners(handle).empty();
  if (read->may_reopen) inode.mapped_file->reader = handle.reader;
  if (!handle.is_executable) read->expected_change = handle.file.get_node().attributes.change;
  read->file = handle.file;
  read->thread_id = fuse_req_ctx(request)->pid;
  read->ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill);
  read->stop_token = interrupts_.get_stop_token(read->ticket);
  add_pending_read(*read);
  start_read(read);
}

void PageReadHandler::add_pending_read(PageRead& read) {
  if (read.stop_token.stop_requested()) return;
  const uint64_t page_mask = getpagesize() - 1;
  read.pending_id = read.inode->mapped_file->pending_reads.add_read(
      {read.offset, (read.size + page_mask) & ~page_mask}, read.stop_token);
}

void PageReadHandler::start_read(const std::shared_ptr<PageRead>& read) {
  send_page_read(read, read->file, [=, this](const client::Result<size_t>& read_size) {
    const bool is_lost = !read_size && read_size.error().code == client::ErrorCode::kLockLost;
    is_lost && read->may_reopen ? read_reopened_pages(read) : finish_read(read, read_size);
  });
}

void PageReadHandler::finish_read(const std::shared_ptr<PageRead>& read,
                                  const client::Result<size_t>& read_size) {
  const bool may_exceed_result =
      read_size && *read_size < read->size &&
      read->inode->kernel_size.may_be_within(read->offset + *read_size + 1, UINT64_MAX);
  may_exceed_result ? confirm_short_read(read, *read_size) : reply_read(read, read_size);
}

// The kernel fills the rest of the pages with zeros. It also lowers its size to the end of the
// data, but not if any attributes have arrived during the read. During a truncation, fallocate or
// copy it takes no size at all, and after their reply those calls wait for the read's pages.
void PageReadHandler::confirm_short_read(const std::shared_ptr<PageRead>& read, size_t read_size) {
  const auto retry = [=, this] {
    if (read->inode->kernel_size.is_resizing() && !read->inode->is_allocation_awaiting_pages) {
      // That call does not wait for the pages yet. Its reply or its end corrects the size.
      read->ignored_report_count = 0;
      read->retry_count = std::min(read->retry_count, kMaxRetryCountDuringResize);
    }
    if (read->retry_count == kMaxRetryCount || read->ignored_report_count >= kMaxIgnoredReportCount)
      return reply_unconfirmed_read(read, read_size);
    // This task can wait for the read's pages, so nothing waits for it.
    scheduler_.submit_task(
        get_size_queue_id(read->inode->node_id, ++last_queue_serial_),
        [=, this] { return services_.kernel_cache.report_size(*read->inode); },
        [=, this](bool /*is_reported*/) {
          if (!read->inode->kernel_size.may_be_resizing()) return;
          client_.call_after({}, [read] { ++read->ignored_report_count; });
        });
    client_.call_after(kFirstRetryDelay * (1 << read->retry_count++),
                       [=, this] { start_read(read); });
  };
  const auto cached_size = std::make_shared<std::optional<uint64_t>>();
  const auto compare_size = [=, this] {
    if (!*cached_size) return reply_unconfirmed_read(read, read_size);
    **cached_size <= read->offset + read_size ? reply_read(read, read_size) : retry();
  };
  scheduler_.submit_task(
      get_size_query_queue_id(read->inode->node_id, ++last_queue_serial_),
      [=, this] {
        *cached_size = services_.kernel_cache.read_cached_size(*read->inode);
        return true;
      },
      [=, this](bool /*has_run*/) { client_.call_after({}, compare_size); });
}

// A larger read is a readahead, which the kernel repeats page by page if it fails. The last page
// with data must not fail for a mapping, which would get SIGBUS. But sendfile would copy its zeros.
void PageReadHandler::reply_unconfirmed_read(const std::shared_ptr<PageRead>& read,
                                             size_t read_size) {
  // A failure then lets the local call end, so a repetition after EINTR finds the current size.
  const bool is_beside_resize = read->ignored_report_count >= kMaxIgnoredReportCount;
  const auto reply = [=, this](bool should_fail) {
    if (!should_fail) return reply_read(read, read_size);
    const auto code =
        is_beside_resize ? client::ErrorCode::kCancelled : client::ErrorCode::kTimedOut;
    reply_read(read, tl::make_unexpected(client::Error{.code = code}));
  };
  const bool is_last_page = read_size > 0 && std::cmp_less_equal(read->size, getpagesize());
  if (!is_last_page || !is_beside_resize) return reply(!is_last_page);
  scheduler_.submit_task(
      get_size_query_queue_id(read->inode->node_id, ++last_queue_serial_),
      [read] { return is_splicing(read->thread_id); },
      [=, this](bool is_copy) { client_.call_after({}, [=] { reply(is_copy); }); });
}

void PageReadHandler::reply_read(const std::shared_ptr<PageRead>& read,
                                 const client::Result<size_t>& read_size) {
  if (read->inode->mapped_file->pending_reads.remove_read(read->pending_id) && read_size) {
    client_.call_after(read->exclusion_delay, [weak_read = std::weak_ptr{read}] {
      if (const auto slow_read = weak_read.lock()) add_pending_read(*slow_read);
    });
    read->exclusion_delay *= 2;
    read->repetition = read->inode->mapped_file->pending_reads.begin_repetition();
    return start_read(read);
  }
  if (!interrupts_.finish_request(read->ticket)) return;
  if (!read_size) return reply_error(read->ticket.request, read_size.error());
  reply_pages(read->ticket.request, *read, *read_size);
}

void PageReadHandler::send_page_read(const std::shared_ptr<PageRead>& read,
                                     const client::File& file,
                                     const client::Callback<size_t>& callback) {
  const uint64_t generation = read->inode->watch_generation;
  const auto send = [=](const client::Result<void>& watched) {
    if (!watched) return callback(tl::make_unexpected(watched.error()));
    read->inode->watched_generation = generation;
    file.read_async(read->offset, std::as_writable_bytes(std::span{read->buffer.get(), read->size}),
                    callback);
  };
  read->inode->watched_generation == generation ? send({}) : file.watch_data_async(send);
}

void PageReadHandler::read_reopened_pages(const std::shared_ptr<PageRead>& read) {
  const auto check_change = [=, this](const client::Result<size_t>& read_size) {
    if (!read_size && read_size.error().code == client::ErrorCode::kLockLost)
      return read_reopened_pages(read);
    if (!read_size || !read->expected_change) return finish_read(read, read_size);
    client_.get_attributes_async(
        read->inode->handle, {}, [=, this](const client::Result<client::Attributes>& attributes) {
          if (attributes && attributes->change == read->expected_change)
            return finish_read(read, read_size);
          finish_read(read,
                      tl::make_unexpected(client::Error{.code = client::ErrorCode::kLockLost}));
        });
  };
  reopen_file(read->inode, [=, this](const client::Result<client::File>& file) {
    file ? send_page_read(read, *file, check_change)
         : finish_read(read, tl::make_unexpected(file.error()));
  });
}

void PageReadHandler::reopen_file(const std::shared_ptr<Inode>& inode,
                                  const client::Callback<client::File>& callback) {
  const MappedFile& mapped = *inode->mapped_file;
  if (!mapped.reader)
    return callback(tl::make_unexpected(client::Error{.code = client::ErrorCode::kBadFile}));
  if (mapped.reopened_file && !mapped.reopened_file->is_lost())
    return callback(*mapped.reopened_file);
  const auto finish = [=, this](const client::Result<client::File>& file) {
    if (!file && file.error().code == client::ErrorCode::kLockLost)
      return reopen_file(inode, callback);
    if (file && inode->mapped_file->reader) inode->mapped_file->reopened_file = *file;
    ++inode->watch_generation;  // The watch has ended with the lost opens.
    callback(file);
  };
  client_.open_handle_async(
      inode->handle,
      {.access = client::Access::kRead, .want_delegation = false, .caller = mapped.reader}, finish);
}

void PageReadHandler::handle_lost_file(const client::Event& event) {
  for (const std::shared_ptr<Inode>& inode : mapped_inodes_.find_inodes(event.file)) {
    invalidator_.drop_pages(*inode, nullptr);  // The server no longer reports their changes.
    // The server deletes a removed file that nobody has open. A later page read reports a failure.
    client_.call_after(
        {}, [=, this] { reopen_file(inode, [](const client::Result<client::File>& /*file*/) {}); });
  }
}

void PageReadHandler::reply_pages(fuse_req_t request, const PageRead& read, size_t read_size) {
  Inode& inode = *read.inode;
  // The kernel takes a short read for the end of the file.
  const uint64_t end_offset = read.offset + read_size;
  if (read_size < read.size) inode.kernel_size.record_short_read(end_offset);
  // A change of the size from before the watch has caused no notification.
  if (const uint64_t kernel_size = inode.kernel_size.get_latest();
      (read_size > 0 && end_offset > kernel_size) ||
      (read_size < read.size && end_offset < kernel_size)) {
    coherence_.start_refresh(inode);
  }
  // Only a read-write descriptor can be mapped for writing, and mmap drops the cached pages.
  if (!inode.read_write_files.is_empty() &&
      inode.mapped_file->record_pages(read.offset, read.size, {read.buffer.get(), read_size},
                                      inode.kernel_size.get_unstable_bytes())) {
    invalidator_.drop_oldest_pages(inode, nullptr);
  }
  fuse_reply_buf(request, read.buffer.get(), read_size);
}

}  // namespace rangefs::mount
