#include "backup/store_access.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>
#include <unistd.h>

#include "replication/membership/replica_disk.h"

namespace rangefs {
namespace {

constexpr std::array<std::pair<FileType, mode_t>, 7> kFileTypes = {{
    {FileType::kRegular, S_IFREG},
    {FileType::kDirectory, S_IFDIR},
    {FileType::kBlockDevice, S_IFBLK},
    {FileType::kCharacterDevice, S_IFCHR},
    {FileType::kSymlink, S_IFLNK},
    {FileType::kSocket, S_IFSOCK},
    {FileType::kFifo, S_IFIFO},
}};

}  // namespace

IoResult<OfflineStore> open_offline_store(const std::filesystem::path& data_directory,
                                          bool ignores_log_corruption) {
  const bool is_read_only = (access(data_directory.c_str(), W_OK) != 0 && errno == EROFS) ||
                            has_earlier_format(data_directory);
  const auto disk =
      open_data_directory(data_directory, {.may_create = false, .is_read_only = is_read_only});
  RANGEFS_RETURN_IF_ERROR(disk);
  auto store = LogStore::open(*disk, {.role = StoreRole::kStandby,
                                      .has_threads = false,
                                      .ignores_log_corruption = ignores_log_corruption});
  RANGEFS_RETURN_IF_ERROR(store);
  return OfflineStore{*disk, std::move(*store), is_read_only};
}

std::optional<std::string> describe_staleness(const std::filesystem::path& data_directory) {
  if (check_not_group_member(data_directory)) return std::nullopt;
  return fmt::format(
      "{} belongs to a stopped member of a replica group, so this copy lacks any change that the "
      "group made without it; for the current data, back up a running member",
      data_directory.native());
}

IoResult<> create_empty_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) return make_system_error(error.value(), "create", path.native());
  for (const auto& entry : std::filesystem::directory_iterator{path, error}) {
    if (entry.path().filename() == "lost+found") continue;
    return make_io_error(IoErrorKind::kInvalid, "{} must be empty, but it has {}", path.native(),
                         entry.path().filename().native());
  }
  if (error) return make_system_error(error.value(), "list", path.native());
  return {};
}

IoResult<std::vector<std::string>> split_store_path(std::string_view path) {
  std::vector<std::string> names = absl::StrSplit(std::string{path}, '/', absl::SkipEmpty{});
  std::erase(names, ".");
  for (const std::string& name : names) {
    if (name == ".." || name.size() > NAME_MAX) {
      return make_io_error(IoErrorKind::kInvalid,
                           "the path {} has \"..\" or a name of more than {} bytes", path,
                           NAME_MAX);
    }
  }
  return names;
}

IoResult<std::vector<StoredEntry>> resolve_view_path(const StoreView& view, std::string_view path) {
  const auto names = split_store_path(path);
  RANGEFS_RETURN_IF_ERROR(names);
  std::vector<StoredEntry> components = {{.file_id = kRootFileId}};
  for (const std::string& name : *names) {
    auto listing = view.list_directory(components.back().file_id, 0, SIZE_MAX);
    if (!listing && listing.error() == StoreError::kIo) {
      return make_io_error(IoErrorKind::kCorrupt, "the snapshot or backup is damaged above {}",
                           path);
    }
    const auto entries = std::move(listing).value_or(std::vector<StoredEntry>{});
    const auto entry = std::ranges::find(entries, name, &StoredEntry::name);
    if (entry == entries.end()) {
      return make_io_error(IoErrorKind::kInvalid, "the snapshot or backup has no file {}", path);
    }
    components.push_back(*entry);
  }
  return components;
}

IoResult<> visit_file_data(
    LogStore& store, FileId file_id, std::span<char> buffer,
    absl::FunctionRef<IoResult<>(uint64_t offset, std::string_view data)> visitor) {
  for (uint64_t offset = 0;;) {
    const auto extent = store.find_data_extent(file_id, offset);
    RANGEFS_RETURN_IF_ERROR(extent);
    if (extent->length == 0) return {};
    const uint64_t end_offset = extent->offset + extent->length;
    for (offset = extent->offset; offset < end_offset;) {
      const auto data = buffer.first(std::min<uint64_t>(buffer.size(), end_offset - offset));
      RANGEFS_RETURN_IF_ERROR(store.read_file_blocking(file_id, offset, data));
      RANGEFS_RETURN_IF_ERROR(visitor(offset, {data.data(), data.size()}));
      offset += data.size();
    }
  }
}

template <typename Source>
IoResult<> visit_readable_parts(
    Source& source, FileId file_id, DataExtent extent, std::string& buffer,
    absl::FunctionRef<IoResult<>(DataExtent part, std::string_view data)> visitor) {
  buffer.resize(extent.length);
  if (source.read_file_blocking(file_id, extent.offset, buffer)) return visitor(extent, buffer);
  std::vector<std::pair<DataExtent, bool>> parts;  // With whether each is intact.
  for (size_t start = 0, size = 0; start < buffer.size(); start += size) {
    const uint64_t offset = extent.offset + start;
    size = std::min(buffer.size() - start, kBlockSize - offset % kBlockSize);
    auto read = source.read_file_blocking(file_id, offset, {buffer.data() + start, size});
    if (!read && read.error().kind != IoErrorKind::kCorrupt &&
        read.error().kind != IoErrorKind::kIo) {
      return read;
    }
    if (parts.empty() || parts.back().second != read.has_value()) {
      parts.emplace_back(DataExtent{offset, 0}, read.has_value());
    }
    parts.back().first.length += size;
  }
  for (const auto& [part, is_intact] : parts) {
    RANGEFS_RETURN_IF_ERROR(visitor(
        part, {buffer.data() + (part.offset - extent.offset), is_intact ? part.length : 0}));
  }
  return {};
}

template IoResult<> visit_readable_parts(
    const StoreView&, FileId, DataExtent, std::string&,
    absl::FunctionRef<IoResult<>(DataExtent, std::string_view)>);
template IoResult<> visit_readable_parts(
    LogStore&, FileId, DataExtent, std::string&,
    absl::FunctionRef<IoResult<>(DataExtent, std::string_view)>);

bool is_inside(const std::filesystem::path& path, const std::filesystem::path& directory) {
  const auto resolve = [](const std::filesystem::path& name) {
    return std::filesystem::weakly_canonical(std::filesystem::absolute(name));
  };
  return *resolve(path).lexically_relative(resolve(directory)).begin() != "..";
}

IoResult<> check_outside_data_directory(const std::filesystem::path& path,
                                        const std::filesystem::path& data_directory) {
  if (!is_inside(path, data_directory)) return {};
  return make_io_error(IoErrorKind::kInvalid,
                       "{} is inside the data directory {}; use a directory outside it",
                       path.native(), data_directory.native());
}

FileType get_file_type(mode_t mode) {
  for (const auto& [type, mode_type] : kFileTypes) {
    if (mode_type == (mode & S_IFMT)) return type;
  }
  return FileType::kRegular;
}

mode_t get_mode_type(FileType type) {
  for (const auto& [other_type, mode_type] : kFileTypes) {
    if (other_type == type) return mode_type;
  }
  return S_IFREG;
}

}  // namespace rangefs
