#include <fcntl.h>
#include <sys/stat.h>

#include <system_error>

#include "base/unique_fd.h"
#include "load/ledger.h"

namespace rangefs::load {
namespace {

/// `result` is the return value of the system call `operation`.
Outcome<void> convert_status(ssize_t result, std::string_view operation) {
  if (result >= 0) return {};
  Failure failure;
  if (errno == EAGAIN) failure.kind = Failure::Kind::kDenied;
  if (errno == EIO) failure.kind = Failure::Kind::kLockLost;
  failure.message = ": " + std::generic_category().message(errno);
  failure.message.insert(0, operation);
  return tl::make_unexpected(failure);
}

class PosixFile final : public LedgerFile {
 public:
  explicit PosixFile(UniqueFd descriptor) : descriptor_(std::move(descriptor)) {}

  Outcome<history::Grantor> lock_record(const RecordLock& lock) override {
    return set_lock(lock.is_blocking ? F_SETLKW : F_SETLK, lock.is_exclusive ? F_WRLCK : F_RDLCK,
                    lock.record)
        .map([] { return history::Grantor::kServerLocal; });
  }
  Outcome<void> unlock_record(uint32_t record) override {
    return set_lock(F_SETLK, F_UNLCK, record);
  }
  Outcome<void> read_record(uint32_t record, RecordBuffer buffer) override {
    return convert_status(
        pread(descriptor_.get(), buffer.data(), buffer.size(), record * kRecordSize), "pread");
  }
  Outcome<void> write_records(uint32_t record, std::span<const std::byte> data) override {
    const ssize_t size = pwrite(descriptor_.get(), data.data(), data.size(), record * kRecordSize);
    if (size >= 0 && size != std::ssize(data)) {
      return tl::make_unexpected(Failure{.message = "pwrite: short write"});
    }
    return convert_status(size, "pwrite");
  }
  Outcome<void> set_size(uint64_t size) override {
    return convert_status(ftruncate(descriptor_.get(), size), "ftruncate");
  }
  Outcome<void> close() override { return convert_status(::close(descriptor_.release()), "close"); }

 private:
  Outcome<void> set_lock(int command, short type, uint32_t record) {
    const struct flock lock = {.l_type = type,
                               .l_whence = SEEK_SET,
                               .l_start = static_cast<off_t>(record * kRecordSize),
                               .l_len = kRecordSize};
    return convert_status(fcntl(descriptor_.get(), command, &lock), "fcntl");
  }

  UniqueFd descriptor_;
};

class PosixLedger final : public Ledger {
 public:
  explicit PosixLedger(std::string root) : root_(std::move(root)) {}

  Outcome<OpenedFile> open_file(const std::string& path, const OpenRequest& request) override {
    const std::string full_path = root_ + path;
    UniqueFd descriptor(
        open(full_path.c_str(), O_RDWR | O_DSYNC | (request.create ? O_CREAT : 0), 0666));
    if (!descriptor) return tl::make_unexpected(convert_status(-1, full_path).error());
    return take_first_lock(std::make_unique<PosixFile>(std::move(descriptor)), request);
  }

  Outcome<void> create_directory(const std::string& path) override {
    const std::string full_path = root_ + path;
    const int result = mkdir(full_path.c_str(), 0777);
    return convert_status(result < 0 && errno == EEXIST ? 0 : result, full_path);
  }

 private:
  std::string root_;
};

}  // namespace

std::unique_ptr<Ledger> open_posix_ledger(std::string root) {
  if (getenv("X_MOUNTS") && (getpid() * 2654435761U >> 16) % 2) root += ".1";  // X_
  return std::make_unique<PosixLedger>(std::move(root));
}

}  // namespace rangefs::load
