#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/time.h"

/// The load generator. Failures that end a run are thrown as std::runtime_error.
namespace rangefs::load {

inline constexpr uint64_t kRecordSize = 4096;

/// How a process reaches the files.
enum class Interface : uint8_t { kLibrary, kMount, kWire };

enum class Operation : uint8_t {
  kLock,
  kLocalLock,
  kUpdate,
  kOpen,
  kRace,
  kRangeRace,
  kOpenUpdate
};

/// A workload file. docs/load-generator.md describes each key. Times count from the end of set-up.
struct Workload {
  std::string name;
  uint32_t seed = 1;
  Duration duration = std::chrono::seconds{10};
  bool use_delegations = true;
  /// Of each library client.
  uint32_t cache_mib = 256;

  struct Files {
    uint32_t count = 0;
    uint32_t size_mib = 50;
    uint32_t data_kib = 1024;
    /// For each file.
    uint32_t aging_updates = 0;
    double record_skew = 0.8;
    std::vector<std::string> volumes = {""};
    double volume_skew = 0;
    uint32_t owner_uid = 0;
    bool has_acls = false;

    [[nodiscard]] bool needs_permissions() const { return owner_uid != 0 || has_acls; }
  } files;

  struct Desktops {
    uint32_t count = 0;
    Interface interface = Interface::kLibrary;
    uint32_t users_per_file = 1;
    double locks_per_second = 200;
    uint32_t burst = 1;
    uint32_t held_locks = 50;
    double file_skew = 0.5;
    double shared_fraction = 0.2;
    Duration file_session{};
    uint32_t working_set_records = 512;
    double read_fraction = 1;
    double cold_read_fraction = 0.01;
    double update_fraction = 0.02;
    double keep_fraction = 0.02;
    double slow_fraction = 0;
    double paused_fraction = 0;
    /// Every n-th desktop is paused too; 0 for none. With n parts, they are the whole last part.
    uint32_t paused_stride = 0;
    double non_reading_fraction = 0;
    Duration slow_stop = std::chrono::milliseconds{100};
    Duration pause = std::chrono::seconds{3};
    double late_paused_fraction = 0;
    Duration late_pause_delay = std::chrono::milliseconds{1500};
    Duration late_pause = std::chrono::seconds{3};
  } desktops;

  struct Close {
    uint32_t file_count = 0;
    uint32_t clerks = 0;
    uint32_t batch_jobs = 0;
    Interface batch_interface = Interface::kMount;
    Duration start = std::chrono::seconds{3};
    Duration arrival = std::chrono::seconds{1};
    Duration duration = std::chrono::seconds{5};
    double clerk_updates_per_second = 10;
    double batch_updates_per_second = 50;
    double scan_records_per_second = 0;
    double file_skew = 0.8;
    double probe_fraction = 0.05;
    uint32_t threads = 8;
    bool connects_to_all_groups = true;
  } close;

  struct Bystanders {
    uint32_t count = 0;
    double operations_per_second = 50;
  } bystanders;

  struct Throughput {
    uint32_t library_processes = 0;
    uint32_t mount_processes = 0;
    uint32_t wire_processes = 0;
    bool polls_for_replies = false;
    Operation operation = Operation::kLock;
    /// In total. 0 runs closed loop.
    double operations_per_second = 0;
    uint32_t file_count = 1000;
    uint32_t files_per_process = 8;
    double file_skew = 0.8;
    double shared_fraction = 0;
    Duration warmup = std::chrono::seconds{1};

    [[nodiscard]] uint32_t get_process_count() const {
      return library_processes + mount_processes + wire_processes;
    }
    /// So many consecutive processes share their files and their schedule.
    [[nodiscard]] uint32_t get_group_size() const {
      if (operation == Operation::kRangeRace) return 3;
      return operation == Operation::kRace ? 2 : 1;
    }
  } throughput;

  struct Server {
    uint32_t lease_seconds = 90;
    /// 0 is unlimited.
    uint32_t memory_limit_mib = 0;
    uint32_t snapshots = 0;
    uint32_t updates_per_snapshot = 3000;
    bool runs_backup = false;
    std::vector<Duration> kill_times;
    Duration downtime{};
  } server;
};

/// Reads a workload. Each override is KEY=VALUE. `scale` multiplies the file's counts of processes
/// and files, and not those of overrides. An error names the key and its value.
Workload read_workload(const std::filesystem::path& path, const std::vector<std::string>& overrides,
                       double scale);

inline double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration convert_from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace rangefs::load
