#include "backup/partial_file.h"

#include <fcntl.h>
#include <sys/file.h>

#include <array>
#include <atomic>
#include <climits>
#include <csignal>

#include "backup/backup_file.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRandomSuffix = "XXXXXX";

std::array<char, PATH_MAX> partial_path;
std::atomic<bool> has_partial_file = false;

void handle_termination(int signal_number) {
  remove_partial_file();
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

/// A complete backup is kept, whatever its name.
bool is_unfinished_backup(const fs::path& path) {
  if (std::error_code error; fs::is_empty(path, error)) return true;
  auto backup = BackupFile::open(path);
  BackupOmissions omissions;
  return backup && !backup->has_complete_end() && !backup->verify_contents(omissions);
}

/// A running backup holds the flock of its file.
void remove_abandoned_files(const fs::path& prefix) {
  std::error_code error;
  const std::string name_prefix = prefix.filename();
  for (fs::directory_iterator entry{fs::absolute(prefix).parent_path(), error}, end;
       !error && entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(name_prefix) ||
        name.size() != name_prefix.size() + kRandomSuffix.size() ||
        !entry->is_regular_file(error)) {
      continue;
    }
    const UniqueFd file{open(entry->path().c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC)};
    if (file && flock(file.get(), LOCK_SH | LOCK_NB) == 0 && is_unfinished_backup(*entry)) {
      unlink(entry->path().c_str());
    }
  }
}

}  // namespace

UniqueFd create_partial_file(const fs::path& path) {
  std::string pattern = path.native() + ".partial-";
  remove_abandoned_files(pattern);
  pattern += kRandomSuffix;
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) {
    if (std::signal(signal_number, handle_termination) == SIG_IGN) {
      std::signal(signal_number, SIG_IGN);
    }
  }
  UniqueFd file{mkostemp(pattern.data(), O_CLOEXEC)};
  if (!file) return file;
  flock(file.get(), LOCK_EX);
  partial_path.at(pattern.copy(partial_path.data(), partial_path.size() - 1)) = '\0';
  has_partial_file = true;
  return file;
}

bool rename_partial_file(const fs::path& path) {
  if (rename(partial_path.data(), path.c_str()) != 0) return false;
  has_partial_file = false;
  return true;
}

void remove_partial_file() {
  if (has_partial_file.exchange(false)) unlink(partial_path.data());
}

}  // namespace rangefs
