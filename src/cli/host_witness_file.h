#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "state/model/host_witness.h"

namespace rangefs {

/// Keeps a HostWitness in shared memory, where no store into it can wait for a disk. A record in
/// the data directory names that memory and the boot, so that a successor notices if it is missing.
class HostWitnessFile {
 public:
  /// Returns null if there is no record, unless `accepts_entries`. If the memory or its record
  /// cannot be written, the witness accepts no entry. The data directory must be locked.
  static std::unique_ptr<HostWitnessFile> open_file(const std::filesystem::path& data_directory,
                                                    bool accepts_entries);
  ~HostWitnessFile();
  HostWitnessFile(const HostWitnessFile&) = delete;
  HostWitnessFile& operator=(const HostWitnessFile&) = delete;

  [[nodiscard]] HostWitness& get_witness() { return *witness_; }
  /// Call when the server has stopped.
  void remove_if_unused(LogPosition durable_position);

 private:
  struct Contents {
    uint64_t instance_id = 0;  ///< As in the record. Each server draws a new one.
    HostWitness::Memory memory;
  };

  HostWitnessFile(const std::filesystem::path& data_directory, bool accepts_entries);

  const std::filesystem::path record_path_;
  const std::string memory_name_;
  Contents* const shared_contents_;  ///< Null if it cannot be mapped.
  Contents private_contents_;
  std::optional<HostWitness> witness_;
};

}  // namespace rangefs
