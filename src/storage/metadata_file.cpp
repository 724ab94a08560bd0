#include "storage/metadata_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "storage/format.h"

namespace rangefs {
namespace {

/// Address space only: the file grows on demand. Enough for about 100 million files.
constexpr size_t kMapSize = size_t{64} << 30;
constexpr size_t kChecksumSize = sizeof(uint64_t);

MDB_val make_value(std::string_view bytes) {
  return {bytes.size(), const_cast<char*>(bytes.data())};
}

std::string_view view_value(const MDB_val& value) {
  return {static_cast<const char*>(value.mv_data), value.mv_size};
}

uint64_t compute_row_checksum(std::string_view key, std::string_view value) {
  return compute_checksum(value, compute_checksum(key));
}

}  // namespace

IoResult<> MetadataFile::check_status(int status, std::string_view action) const {
  if (status == 0) return {};
  if (status > 0) return make_system_error(status, action, path_.native());
  return make_io_error(status == MDB_MAP_FULL ? IoErrorKind::kNoSpace : IoErrorKind::kCorrupt,
                       "cannot {} {}: {}", action, path_.native(), mdb_strerror(status));
}

IoResult<std::unique_ptr<MetadataFile>> MetadataFile::open(const std::filesystem::path& path) {
  auto file = std::make_unique<MetadataFile>();
  file->path_ = path;
  MDB_env* environment = nullptr;
  RANGEFS_RETURN_IF_ERROR(file->check_status(mdb_env_create(&environment), "open"));
  file->environment_.reset(environment);
  mdb_env_set_mapsize(environment, kMapSize);
  RANGEFS_RETURN_IF_ERROR(file->check_status(
      mdb_env_open(environment, path.c_str(), MDB_NOSUBDIR | MDB_NOLOCK, 0600), "open"));
  int descriptor = -1;
  mdb_env_get_fd(environment, &descriptor);
  fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  const auto transaction = file->begin_transaction(MDB_RDONLY);
  RANGEFS_RETURN_IF_ERROR(transaction);
  RANGEFS_RETURN_IF_ERROR(
      file->check_status(mdb_dbi_open(transaction->get(), nullptr, 0, &file->database_), "open"));
  return file;
}

IoResult<MetadataFile::Transaction> MetadataFile::begin_transaction(unsigned flags) {
  MDB_txn* transaction = nullptr;
  RANGEFS_RETURN_IF_ERROR(
      check_status(mdb_txn_begin(environment_.get(), nullptr, flags, &transaction), "read"));
  return Transaction{transaction, mdb_txn_abort};
}

IoResult<> MetadataFile::scan_rows(Disk::RowVisitor visitor) {
  const std::lock_guard lock{mutex_};
  const auto transaction = begin_transaction(MDB_RDONLY);
  RANGEFS_RETURN_IF_ERROR(transaction);
  MDB_cursor* cursor = nullptr;
  RANGEFS_RETURN_IF_ERROR(
      check_status(mdb_cursor_open(transaction->get(), database_, &cursor), "read"));
  const absl::Cleanup close_cursor = [&] { mdb_cursor_close(cursor); };
  MDB_val raw_key{};
  MDB_val raw_value{};
  int status = 0;
  size_t row_count = 0;
  for (; (status = mdb_cursor_get(cursor, &raw_key, &raw_value, MDB_NEXT)) == 0; ++row_count) {
    MetadataKey key;
    XdrReader reader{view_value(raw_value)};
    const auto checksum = reader.read_value<uint64_t>();
    if (!decode_value(view_value(raw_key), key) ||
        checksum != compute_row_checksum(view_value(raw_key), reader.get_remaining())) {
      return make_io_error(IoErrorKind::kCorrupt, "row {} of {} has a wrong checksum", row_count,
                           path_.native());
    }
    RANGEFS_RETURN_IF_ERROR(visitor(key, reader.get_remaining()));
  }
  if (status != MDB_NOTFOUND) return check_status(status, "read");
  MDB_stat statistics{};
  mdb_stat(transaction->get(), database_, &statistics);
  if (row_count != statistics.ms_entries) {
    return make_io_error(IoErrorKind::kCorrupt, "only {} of the {} rows of {} are readable",
                         row_count, statistics.ms_entries, path_.native());
  }
  return {};
}

IoResult<> MetadataFile::erase_rows(MDB_cursor* cursor, const MetadataKey& key) {
  const std::string encoded_key = encode_value(key);
  while (true) {
    MDB_val raw_key = make_value(encoded_key);
    MDB_val raw_value{};
    const int status = mdb_cursor_get(cursor, &raw_key, &raw_value, MDB_SET_RANGE);
    if (status == MDB_NOTFOUND) return {};
    RANGEFS_RETURN_IF_ERROR(check_status(status, "read"));
    if (!key.covers(XdrReader{view_value(raw_key)}.read_value<MetadataKey>())) return {};
    RANGEFS_RETURN_IF_ERROR(check_status(mdb_cursor_del(cursor, 0), "write"));
  }
}

IoResult<> MetadataFile::commit_delta(const MetadataDelta& delta) {
  const std::lock_guard lock{mutex_};
  auto transaction = begin_transaction(0);
  RANGEFS_RETURN_IF_ERROR(transaction);
  if (delta.erases_all_rows) {
    RANGEFS_RETURN_IF_ERROR(check_status(mdb_drop(transaction->get(), database_, 0), "write"));
  }
  MDB_cursor* cursor = nullptr;  // A write transaction closes its cursors.
  RANGEFS_RETURN_IF_ERROR(
      check_status(mdb_cursor_open(transaction->get(), database_, &cursor), "write"));
  for (const MetadataKey& key : delta.erased_keys) RANGEFS_RETURN_IF_ERROR(erase_rows(cursor, key));
  XdrWriter encoded_key;
  for (const auto& [key, value] : delta.rows) {
    encoded_key.truncate(0);
    encoded_key(key);
    MDB_val raw_key = make_value(encoded_key.get_bytes());
    MDB_val raw_value{kChecksumSize + value.size(), nullptr};
    RANGEFS_RETURN_IF_ERROR(
        check_status(mdb_cursor_put(cursor, &raw_key, &raw_value, MDB_RESERVE), "write"));
    auto* output = static_cast<unsigned char*>(raw_value.mv_data);
    boost::endian::store_big_u64(output, compute_row_checksum(encoded_key.get_bytes(), value));
    std::copy(value.begin(), value.end(), output + kChecksumSize);
  }
  return check_status(mdb_txn_commit(transaction->release()), "write");
}

}  // namespace rangefs
