#pragma once

#include <cmath>
#include <string>
#include <vector>

#include "load/workload.h"

namespace rangefs::load {

/// SplitMix64. Unlike the standard distributions, it gives the same values on every machine.
class Random {
 public:
  Random(uint32_t seed, uint32_t stream) : state_(uint64_t{seed} << 32 | stream) {}

  /// In [0, 1).
  double draw_fraction() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return static_cast<double>((value ^ (value >> 31)) >> 11) * 0x1p-53;
  }
  bool draw_flag(double probability) { return draw_fraction() < probability; }
  uint32_t draw_index(uint32_t count) { return static_cast<uint32_t>(draw_fraction() * count); }
  /// The time between two arrivals of a Poisson process.
  Duration draw_interval(double arrivals_per_second) {
    return convert_from_seconds(-std::log1p(-draw_fraction()) / arrivals_per_second);
  }

 private:
  uint64_t state_;
};

/// Indexes below `count`, with a probability approximately proportional to (index + 1)^-skew.
class ZipfDistribution {
 public:
  /// Precondition: `count` > 0, and 0 <= `skew` < 1.
  ZipfDistribution(uint32_t count, double skew)
      : count_(count), exponent_(1 / (1 - skew)), span_(std::pow(count + 1.0, 1 - skew) - 1) {}

  [[nodiscard]] uint32_t get_quantile(double fraction) const {
    return std::min(static_cast<uint32_t>(std::pow(1 + fraction * span_, exponent_)), count_) - 1;
  }
  uint32_t draw_index(Random& random) const { return get_quantile(random.draw_fraction()); }

 private:
  uint32_t count_;
  double exponent_;
  double span_;
};

enum class Role : uint8_t { kDesktop, kClerk, kBystander, kThroughput, kAuditor, kPopulator };

/// How a desktop behaves during the close.
enum class Holder : uint8_t { kResponsive, kSlow, kPaused, kNonReading, kLatePaused };

/// The time for which a desktop answers nothing.
struct Pause {
  Duration start{};
  Duration length{};
};

struct Process {
  Role role = Role::kDesktop;
  /// Within the role. Batch jobs are the clerks from index `close.clerks` on.
  uint32_t index = 0;
  Interface interface = Interface::kLibrary;
};

/// The first conflicting request on a file.
struct Arrival {
  uint32_t file = 0;
  uint32_t clerk = 0;
  Duration time{};
};

/// Who uses which file, and when. It depends only on the workload, so machines that share a run
/// need not communicate. Immutable.
///
/// Desktop d owns the files whose number modulo the desktop count is d. The files of bystanders
/// and throughput processes follow. A desktop's file starts with its populated records, and ends
/// with those of the long-held locks.
class Plan {
 public:
  /// The run's files are created under `directory_name`, in each volume.
  Plan(Workload workload, std::string directory_name);

  [[nodiscard]] const Workload& get_workload() const { return workload_; }
  /// The processes of machine `part`, without auditors and populators.
  [[nodiscard]] std::vector<Process> get_processes(uint32_t part, uint32_t part_count) const;
  /// Parents precede their children.
  [[nodiscard]] std::vector<std::string> get_directories() const;
  [[nodiscard]] std::string get_path(uint32_t file) const;

  /// The files that `desktop` owns, and those of the desktops with which it shares files.
  [[nodiscard]] std::vector<uint32_t> get_desktop_files(uint32_t desktop) const;
  [[nodiscard]] uint32_t get_owner(uint32_t file) const { return file % workload_.desktops.count; }
  /// The machine that runs the users of a desktop's file.
  [[nodiscard]] uint32_t get_file_part(uint32_t file, uint32_t part_count) const {
    return get_owner(file) / workload_.desktops.users_per_file % part_count;
  }
  /// When a desktop's file gets a second user; Duration::max() if it never does.
  [[nodiscard]] Duration get_contention_time(uint32_t file) const {
    return contention_times_[file];
  }
  [[nodiscard]] uint32_t get_bystander_file(uint32_t bystander) const;
  /// `index` is below `throughput.file_count`, or below `files_per_process` times the processes.
  [[nodiscard]] uint32_t get_throughput_file(uint32_t index) const;
  /// The records of `file` that its desktop keeps locked for the whole run.
  [[nodiscard]] uint32_t get_held_lock_count(uint32_t file) const;
  [[nodiscard]] uint32_t get_held_record(uint32_t index) const;
  /// A record of a bystander's or a throughput process's file. These files are sparse.
  [[nodiscard]] uint32_t draw_record(Random& random) const { return records_.draw_index(random); }

  /// The populated records of each desktop's file.
  [[nodiscard]] uint32_t get_data_record_count() const { return data_record_count_; }
  [[nodiscard]] bool is_populated(uint32_t file, uint32_t record) const {
    return file < workload_.files.count && record < data_record_count_;
  }
  /// The populated record with this rank of popularity. Consecutive ranks are not adjacent.
  [[nodiscard]] uint32_t get_data_record(uint32_t rank) const {
    return uint64_t{rank} * data_record_stride_ % data_record_count_;
  }
  [[nodiscard]] uint32_t draw_data_record(Random& random) const {
    return get_data_record(data_record_ranks_.draw_index(random));
  }
  /// How many of the most popular records of each file a desktop with `file_count` files works
  /// in. It leaves at least a quarter of the populated records for cold reads.
  [[nodiscard]] uint32_t get_working_set_size(uint32_t file_count) const;

  /// Of the desktop with this index, or of the owner of the file with this number.
  [[nodiscard]] Holder get_holder(uint32_t desktop_or_file) const {
    return holders_[desktop_or_file % holders_.size()];
  }
  /// When slow, paused and non-reading desktops start to behave so.
  [[nodiscard]] Duration get_fault_start() const;
  /// Has length 0 for a responsive or slow desktop.
  [[nodiscard]] Pause get_pause(Holder holder) const;
  /// One for each contended file, in random order.
  [[nodiscard]] const std::vector<Arrival>& get_arrivals() const { return arrivals_; }

 private:
  [[nodiscard]] uint32_t get_directory_index(uint32_t file) const;
  [[nodiscard]] uint32_t get_total_file_count() const;

  Workload workload_;
  std::string directory_name_;
  uint32_t work_record_count_;
  uint32_t data_record_count_;
  uint32_t data_record_stride_;
  ZipfDistribution data_record_ranks_;
  ZipfDistribution records_;
  ZipfDistribution volumes_;
  std::vector<Holder> holders_;
  std::vector<Arrival> arrivals_;
  std::vector<Duration> contention_times_;
};

}  // namespace rangefs::load
