#pragma once

#include "mount/process/posix_names.h"
#include "posix/platform/file_server.h"

namespace rangefs::mount {

/// The FileServer over the client library.
class LibraryFileServer final : public FileServer {
 public:
  explicit LibraryFileServer(client::Client& client) : client_(client) {}

  bool is_lost(const client::File& file) override { return file.is_lost(); }
  bool is_delegated(const client::File& file) override { return file.is_delegated(); }
  TimePoint get_lease_deadline(const client::File& file) override {
    return TimePoint{file.get_lease_deadline()};
  }
  std::optional<uint64_t> get_change_notice_count(const client::File& file) override {
    return file.get_change_notice_count();
  }
  std::optional<uint64_t> get_change_lease_serial(const client::File& file) override {
    return file.get_change_lease_serial();
  }
  void watch_data(const client::File& file, client::Callback<void> callback) override {
    file.watch_data_async(std::move(callback));
  }
  void read_data(const client::File& file, uint64_t offset, std::span<std::byte> buffer,
                 client::Callback<size_t> callback) override {
    file.read_async(offset, buffer, std::move(callback));
  }
  void unlock_all(const client::File& file, client::LockOwner owner) override {
    file.unlock_all_async(owner, [](const client::Result<void>& /*result*/) {});
  }
  void get_attributes(const client::Handle& file,
                      client::Callback<client::Attributes> callback) override {
    client_.get_attributes_async(file, {}, std::move(callback));
  }
  void list_changed_files(uint32_t group_index, client::Timeout timeout,
                          client::Callback<client::ChangedFiles> callback) override {
    client_.list_changed_files_async(group_index, timeout, std::move(callback));
  }
  void acknowledge_changes(uint32_t group_index, uint64_t serial) override {
    client_.acknowledge_changes(group_index, serial);
  }

 private:
  client::Client& client_;
};

}  // namespace rangefs::mount
