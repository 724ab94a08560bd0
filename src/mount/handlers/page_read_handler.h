#pragma once

#include "mount/handlers/mount_services.h"

namespace rangefs::mount {

/// Fills the kernel's page cache, which only mappings and sendfile use.
class PageReadHandler {
 public:
  explicit PageReadHandler(MountServices& services) : services_(services) {}

  /// For a kLocksLost event of the client.
  void handle_lost_file(const client::Event& event);

  void read_pages(fuse_req_t request, fuse_ino_t node_id, size_t size, off_t offset,
                  fuse_file_info* info);

 private:
  struct PageRead;
  static void add_pending_read(PageRead& read);
  void start_read(const std::shared_ptr<PageRead>& read);
  void finish_read(const std::shared_ptr<PageRead>& read, const client::Result<size_t>& read_size);
  /// Repeats the read until the kernel's size does not exceed the end of its data.
  void confirm_short_read(const std::shared_ptr<PageRead>& read, size_t read_size);
  /// For a short read whose end the kernel does not take as its size.
  void reply_unconfirmed_read(const std::shared_ptr<PageRead>& read, size_t read_size);
  /// Repeats the read instead if a drop of the file's pages has excluded it.
  void reply_read(const std::shared_ptr<PageRead>& read, const client::Result<size_t>& read_size);
  /// First makes sure that the server reports changes of the file.
  static void send_page_read(const std::shared_ptr<PageRead>& read, const client::File& file,
                             const client::Callback<size_t>& callback);
  void read_reopened_pages(const std::shared_ptr<PageRead>& read);
  /// Passes `MappedFile::reopened_file` to `callback`, after opening it if necessary.
  void reopen_file(const std::shared_ptr<Inode>& inode,
                   const client::Callback<client::File>& callback);
  void reply_pages(fuse_req_t request, const PageRead& read, size_t read_size);

  MountServices& services_;
  client::Client& client_ = services_.client;
  Scheduler& scheduler_ = services_.scheduler;
  InodeTable& inodes_ = services_.inodes;
  MappedInodeList& mapped_inodes_ = services_.mapped_inodes;
  HandleTable<OpenHandle>& files_ = services_.files;
  PageInvalidator& invalidator_ = services_.invalidator;
  CacheCoherence& coherence_ = services_.coherence;
  InterruptMonitor& interrupts_ = services_.interrupts;

  std::atomic<uint64_t> last_queue_serial_ = 0;
};

}  // namespace rangefs::mount
