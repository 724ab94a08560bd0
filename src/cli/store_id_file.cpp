#include "cli/store_id_file.h"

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

IoResult<std::unique_ptr<LogStore>> open_recorded_store(const std::filesystem::path& data_directory,
                                                        const std::filesystem::path& store_id_file,
                                                        const StoreOptions& options) {
  if (store_id_file.empty()) return LogStore::open(data_directory, options);
  const auto record = read_json_file<StoreIdRecord>(store_id_file);
  RANGEFS_RETURN_IF_ERROR(record);
  const auto make_refusal = [&](const std::string& reason) {
    return make_io_error(IoErrorKind::kInvalid,
                         "this service had the store {}, but {}. Mount its disk or restore a "
                         "backup. To serve another store instead, delete {}",
                         record->store_id, reason, store_id_file.native());
  };
  const bool is_first_start = record->store_id.empty();
  const auto disk = open_data_directory(data_directory, {.may_create = is_first_start});
  if (!disk && !is_first_start && disk.error().kind != IoErrorKind::kLocked) {
    return make_refusal(disk.error().message);
  }
  RANGEFS_RETURN_IF_ERROR(disk);
  auto store = LogStore::open(*disk, options);
  RANGEFS_RETURN_IF_ERROR(store);
  const std::string store_id = format_store_id(**store);
  if (is_first_start) {
    RANGEFS_RETURN_IF_ERROR(write_json_file(store_id_file, StoreIdRecord{.store_id = store_id}));
  } else if (store_id != record->store_id) {
    return make_refusal(fmt::format("{} has the store {}", data_directory.native(), store_id));
  }
  return store;
}

}  // namespace rangefs
