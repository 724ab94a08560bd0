#include "backup/quota_manifest.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <map>

#include "backup/store_access.h"
#include "storage/file_io.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;
using enum QuotaTarget::Kind;

constexpr off_t kMaxManifestSize = 64 << 20;

std::string format_limit(std::optional<uint64_t> limit) {
  return limit ? std::to_string(*limit) : "none";
}

bool parse_limit(const std::string& text, std::optional<uint64_t>& limit) {
  return text == "none" || absl::SimpleAtoi(text, &limit.emplace());
}

/// Ends with a separator.
std::string get_directory_path(const Store& store, FileId directory_id) {
  const std::vector<std::string> paths = store.list_paths(directory_id, 1);
  return directory_id == kRootFileId || paths.empty() ? "/" : paths.front() + "/";
}

/// Empty if there is none. A file that another user could have written must set no quota.
IoResult<std::string> read_manifest(const fs::path& path) {
  const UniqueFd file{open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC)};
  struct stat status {};
  if (!file && errno == ENOENT) return "";
  if (!file || fstat(file.get(), &status) != 0) {
    return make_system_error(errno, "open", path.native());
  }
  if (!S_ISREG(status.st_mode) || (status.st_uid != 0 && status.st_uid != geteuid()) ||
      (status.st_mode & (S_IWGRP | S_IWOTH)) != 0 || status.st_size > kMaxManifestSize) {
    return make_io_error(IoErrorKind::kInvalid,
                         "{} is left out: it must be a regular file of at most {} bytes that only "
                         "root or the importing user can write",
                         path.native(), kMaxManifestSize);
  }
  std::string text(status.st_size, '\0');
  RANGEFS_RETURN_IF_ERROR(read_exactly(file.get(), 0, text, ReadMode::kBlocking, path));
  return text;
}

/// The ID of a tree that does not exist is 0.
std::optional<Quota> parse_line(const Store& store, FileId directory_id, absl::string_view line) {
  const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 3));
  Quota quota;
  if (fields.size() != 4 || !parse_limit(fields[1], quota.limits.max_bytes) ||
      !parse_limit(fields[2], quota.limits.max_files)) {
    return std::nullopt;
  }
  if (uint32_t uid = 0; fields[0] == "user" && absl::SimpleAtoi(fields[3], &uid)) {
    quota.target = {kUser, uid};
    return quota;
  }
  std::string path;
  if (fields[0] != "tree" || !absl::CUnescape(fields[3], &path)) return std::nullopt;
  const auto names = split_store_path(path);
  if (!names) return std::nullopt;
  quota.target = {kTree, directory_id};
  for (const std::string& name : *names) {
    quota.target.id = store.lookup_name(quota.target.id, name).value_or(0);
  }
  return quota;
}

}  // namespace

IoResult<> export_quotas(const Store& store, FileId directory_id,
                         const fs::path& output_directory) {
  const std::string prefix = get_directory_path(store, directory_id);
  std::string text;
  for (const Quota& quota : store.list_quotas()) {
    const std::string limits =
        format_limit(quota.limits.max_bytes) + " " + format_limit(quota.limits.max_files);
    if (quota.target.kind == kUser) {
      if (directory_id == kRootFileId) text += fmt::format("user {} {}\n", limits, quota.target.id);
    } else if (const auto path = get_directory_path(store, quota.target.id);
               path.starts_with(prefix)) {
      text += fmt::format("tree {} ./{}\n", limits, absl::CEscape(path.substr(prefix.size())));
    }
  }
  if (text.empty()) return {};
  const fs::path path = output_directory / kQuotaManifestName;
  const UniqueFd file{open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)};
  if (!file) return make_system_error(errno, "create", path.native());
  const auto written = write_fully(file.get(), 0, text);
  if (!written) return make_system_error(written.error(), "write", path.native());
  return {};
}

void import_quotas(Store& store, FileId directory_id, const fs::path& source_directory,
                   bool overwrites_limits, TransferReport& report) {
  const fs::path path = source_directory / kQuotaManifestName;
  const auto text = read_manifest(path);
  if (!text) return report.add_problem(text.error().message);
  std::map<QuotaTarget, QuotaLimits> stored_limits;
  for (const Quota& quota : store.list_quotas()) stored_limits[quota.target] = quota.limits;
  size_t line_number = 0;
  for (const absl::string_view line : absl::StrSplit(*text, '\n')) {
    ++line_number;
    if (line.empty()) continue;
    const auto add_problem = [&](std::string_view reason) {
      report.add_problem(
          fmt::format("{}:{}: the quota is left out: {}", path.native(), line_number, reason));
    };
    const std::optional<Quota> quota = parse_line(store, directory_id, line);
    if (!quota) {
      add_problem("the line is malformed");
    } else if (const auto stored = stored_limits.find(quota->target);
               !overwrites_limits && stored != stored_limits.end() &&
               stored->second != quota->limits) {
      add_problem("the store has other limits; --overwrite replaces them");
    } else if (const auto position = store.set_quota(quota->target, quota->limits); !position) {
      add_problem(position.error() == StoreError::kTooManyLinks
                      ? "the store has too many quotas"
                      : "the store has no such directory");
    }
  }
}

}  // namespace rangefs
