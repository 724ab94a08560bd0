#pragma once

#include "storage/log_store.h"

namespace rangefs {

/// A service records the ID of its store outside the data directory. A start without the data disk
/// would otherwise initialize the empty mount point, and take writes that the disk's return hides.
/// Not thread-safe.
class StoreIdFile {
 public:
  /// With an empty `path`, nothing is recorded and every store is accepted.
  static IoResult<StoreIdFile> read(const std::filesystem::path& path);

  /// Empty if none is recorded.
  [[nodiscard]] const std::string& get_store_id() const { return store_id_; }
  /// Fails if another store than that of `data_directory` is recorded. If none is, durably records
  /// it.
  IoResult<> record_store(const std::filesystem::path& data_directory, const Store& store);
  /// Says that the recorded store is absent because of `reason`, and what the operator can do.
  [[nodiscard]] std::string describe_absence(std::string_view reason) const;

 private:
  std::filesystem::path path_;
  std::string store_id_;
};

/// Opens the store of a single server. If `store_id_file` exists, fails unless `data_directory` has
/// the store that it names. Otherwise initializes an empty directory and, unless `store_id_file` is
/// empty, durably writes that file.
IoResult<std::unique_ptr<LogStore>> open_recorded_store(const std::filesystem::path& data_directory,
                                                        const std::filesystem::path& store_id_file,
                                                        const StoreOptions& options);

}  // namespace rangefs
