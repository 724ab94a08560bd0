#pragma once

#include <list>
#include <mutex>

#include "base/time.h"
#include "rangefs/client.h"

namespace rangefs::mount {

/// Answers the lookups of a program that examines the entries of a directory that it has listed,
/// as `ls -l` does. The first such lookup leases that entry and the following ones in one request.
/// See journal/design/state/entry-leases.md. Thread-safe.
class ListedEntryCache {
 public:
  explicit ListedEntryCache(client::Client& client) : client_(client) {}

  /// Identifies a directory by its replica group and file ID.
  using DirectoryKey = std::pair<uint32_t, uint64_t>;

  /// Keeps only the order of the names: no lease covers the attributes in `page`.
  void record_page(DirectoryKey directory, const client::DirectoryPage& page);
  /// Calls `callback` with the file that `name` has at some time during this call, or with nothing
  /// if that takes an ordinary lookup. Does not check the search permission of `caller`.
  void look_up_entry(DirectoryKey directory, const client::Handle& handle, const std::string& name,
                     const client::Caller& caller,
                     std::function<void(std::optional<client::Node>)> callback);
  /// Finds only the file of a directory's latest lookup. Sends no request.
  [[nodiscard]] std::optional<client::Attributes> find_attributes(const client::Handle& file);
  /// For `ClientOptions::on_directory_recall`. Also voids the result of a pending request.
  void drop_directory(DirectoryKey directory);

 private:
  struct Listing;

  /// Requires `mutex_`. Returns null if there is none.
  std::shared_ptr<Listing> find_listing(DirectoryKey directory, TimePoint now);

  client::Client& client_;
  std::mutex mutex_;  // The library calls `drop_directory` under its own, so this one comes last.
  std::list<std::shared_ptr<Listing>> listings_;  // The most recently used one is first.
};

}  // namespace rangefs::mount
