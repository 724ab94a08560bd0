#include "replication/membership/store_id_file.h"

#include "replication/membership/json_file.h"
#include "replication/membership/member_record.h"

namespace rangefs {
namespace {

struct StoreIdRecord {
  uint32_t format_version = 1;
  std::string store_id;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StoreIdRecord, format_version, store_id)

}  // namespace

IoResult<StoreIdFile> StoreIdFile::read(const std::filesystem::path& path) {
  StoreIdFile file;
  if (path.empty()) return file;
  auto record = read_json_file<StoreIdRecord>(path);
  RANGEFS_RETURN_IF_ERROR(record);
  file.path_ = path;
  file.store_id_ = std::move(record->store_id);
  return file;
}

IoResult<> StoreIdFile::record_store(const std::filesystem::path& data_directory,
                                     const Store& store) {
  std::string store_id = format_store_id(store);
  if (path_.empty() || store_id == store_id_) return {};
  if (!store_id_.empty()) {
    return make_io_error(
        IoErrorKind::kInvalid, "{}",
        describe_absence(fmt::format("{} has the store {}", data_directory.native(), store_id)));
  }
  RANGEFS_RETURN_IF_ERROR(write_json_file(path_, StoreIdRecord{.store_id = store_id}));
  store_id_ = std::move(store_id);
  return {};
}

std::string StoreIdFile::describe_absence(std::string_view reason) const {
  return fmt::format(
      "this service had the store {}, but {}. Mount its disk or restore a backup. To serve another "
      "store instead, delete {}",
      store_id_, reason, path_.native());
}

IoResult<std::unique_ptr<LogStore>> open_recorded_store(const std::filesystem::path& data_directory,
                                                        const std::filesystem::path& store_id_file,
                                                        const StoreOptions& options) {
  auto file = StoreIdFile::read(store_id_file);
  RANGEFS_RETURN_IF_ERROR(file);
  const bool is_first_start = file->get_store_id().empty();
  const auto disk = open_data_directory(data_directory, {.may_create = is_first_start});
  if (!disk && !is_first_start && disk.error().kind != IoErrorKind::kLocked) {
    return make_io_error(IoErrorKind::kInvalid, "{}", file->describe_absence(disk.error().message));
  }
  RANGEFS_RETURN_IF_ERROR(disk);
  auto store = LogStore::open(*disk, options);
  RANGEFS_RETURN_IF_ERROR(store);
  RANGEFS_RETURN_IF_ERROR(file->record_store(data_directory, **store));
  return store;
}

}  // namespace rangefs
