#pragma once

#include <mutex>
#include <thread>

#include "storage/file_io.h"

namespace rangefs {

/// Checksummed records that are appended to one file. Implements the checkpoint calls of Disk.
/// Thread-safe; the caller excludes other processes.
///
/// The first block holds the size that the file is known to have reached, so that a lost or
/// damaged record is not mistaken for a torn append. Each record starts at a block boundary, and
/// its checksum is seeded with that of the previous one.
class CheckpointFile {
 public:
  /// A new table needs no new version: see schema/tables.h.
  static constexpr uint32_t kVersion = 6;

  explicit CheckpointFile(std::filesystem::path path, bool is_read_only = false)
      : path_(std::move(path)),
        staged_path_(path_.native() + ".new"),
        is_read_only_(is_read_only) {}

  /// The unverified format version in the file's header, or 0 if that is unreadable.
  static uint32_t read_version(const std::filesystem::path& path);

  /// An absent or empty file has no records.
  IoResult<> read_records(Disk::RecordVisitor visitor);
  IoResult<> append_record(std::string_view record);
  IoResult<> replace_records(std::string_view record);
  IoResult<> stage_record(std::string_view record, bool is_first);
  IoResult<> commit_staged_records();
  IoResult<> raise_version();

 private:
  struct Tail {
    uint64_t offset = kBlockSize;
    uint64_t checksum = 0;
  };

  /// Returns the new tail, or an errno value.
  static tl::expected<Tail, int> write_record(int descriptor, Tail tail, std::string_view record);
  /// Durably writes `record` at `tail`, and then the header. Returns the new tail.
  IoResult<Tail> commit_record(Tail tail, std::string_view record) const;
  IoResult<> read_bytes(DataExtent extent, std::string& bytes) const;
  /// Reads the record at `tail`, and returns the next tail; nothing if there is no intact record.
  IoResult<std::optional<Tail>> read_record(Tail tail, uint64_t file_size,
                                            std::string& record) const;
  IoResult<> check_staged_records() const;
  void discard_staged_records();

  const std::filesystem::path path_;
  const std::filesystem::path staged_path_;
  const bool is_read_only_;
  std::mutex mutex_;
  UniqueFd descriptor_;
  Tail tail_;
  bool has_earlier_version_ = false;
  UniqueFd staged_descriptor_;
  Tail staged_tail_;
  std::jthread shrinking_thread_;  ///< Frees a large file that was replaced.
};

}  // namespace rangefs
