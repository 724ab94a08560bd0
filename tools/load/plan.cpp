#include "load/plan.h"

#include <fmt/format.h>

#include <array>
#include <numeric>

namespace rangefs::load {
namespace {

constexpr uint32_t kFilesPerDirectory = 2000;

uint32_t divide_rounding_up(uint32_t dividend, uint32_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

uint32_t get_work_record_count(const Workload& workload) {
  const uint32_t record_count = workload.files.size_mib * ((1 << 20) / kRecordSize);
  if (workload.desktops.count == 0) return record_count;
  return record_count - 2 * divide_rounding_up(workload.desktops.held_locks,
                                               workload.files.count / workload.desktops.count);
}

/// Coprime with `count`, and near its golden section, so that its multiples spread evenly.
uint32_t choose_stride(uint32_t count) {
  auto stride = static_cast<uint32_t>(count * 0.382);
  while (std::gcd(stride, count) != 1) ++stride;
  return stride;
}

std::vector<uint32_t> make_permutation(uint32_t count, Random& random) {
  std::vector<uint32_t> values(count);
  std::iota(values.begin(), values.end(), 0);
  for (uint32_t size = count; size > 1; --size) {
    std::swap(values[size - 1], values[random.draw_index(size)]);
  }
  return values;
}

}  // namespace

Plan::Plan(Workload workload, std::string directory_name)
    : workload_(std::move(workload)),
      directory_name_(std::move(directory_name)),
      work_record_count_(get_work_record_count(workload_)),
      data_record_count_(
          std::min<uint32_t>(workload_.files.data_kib / (kRecordSize / 1024), work_record_count_)),
      data_record_stride_(choose_stride(data_record_count_)),
      data_record_ranks_(data_record_count_, workload_.files.record_skew),
      records_(work_record_count_, workload_.files.record_skew),
      volumes_(workload_.files.volumes.size(), workload_.files.volume_skew),
      holders_(workload_.desktops.count),
      contention_times_(workload_.files.count,
                        workload_.desktops.users_per_file > 1 ? Duration{} : Duration::max()) {
  Random random(workload_.seed, 0);
  const auto& desktops = workload_.desktops;
  std::vector<uint32_t> unassigned = make_permutation(desktops.count, random);
  for (const auto& [holder, fraction] : {std::pair{Holder::kPaused, desktops.paused_fraction},
                                         {Holder::kSlow, desktops.slow_fraction},
                                         {Holder::kNonReading, desktops.non_reading_fraction},
                                         {Holder::kLatePaused, desktops.late_paused_fraction}}) {
    const auto count = static_cast<uint32_t>(std::ceil(fraction * desktops.count));
    for (uint32_t index = 0; index < count && !unassigned.empty(); ++index) {
      holders_[unassigned.back()] = holder;
      unassigned.pop_back();
    }
  }
  for (uint32_t count = desktops.paused_stride; count > 0 && count <= desktops.count;
       count += desktops.paused_stride) {
    holders_[count - 1] = Holder::kPaused;
  }

  const auto& close = workload_.close;
  const std::vector<uint32_t> files = make_permutation(workload_.files.count, random);
  for (uint32_t index = 0; index < close.file_count; ++index) {
    const double delay_seconds = random.draw_fraction() * convert_to_seconds(close.arrival);
    arrivals_.push_back({files[index], index % (close.clerks + close.batch_jobs),
                         close.start + convert_from_seconds(delay_seconds)});
    Duration& contention_time = contention_times_[files[index]];
    contention_time = std::min(contention_time, arrivals_.back().time);
  }
}

std::vector<Process> Plan::get_processes(uint32_t part, uint32_t part_count) const {
  std::vector<Process> processes;
  std::array<uint32_t, 4> next_indexes{};
  const auto add_processes = [&](Role role, uint32_t count, Interface interface) {
    uint32_t& index = next_indexes[static_cast<int>(role)];
    const bool skips_last_part =
        role != Role::kDesktop && part_count > 1 && workload_.desktops.paused_stride == part_count;
    for (const uint32_t end = index + count; index < end; ++index) {
      uint32_t group_size = role == Role::kDesktop ? workload_.desktops.users_per_file : 1;
      // The processes of a race need one clock.
      if (role == Role::kThroughput) group_size = workload_.throughput.get_group_size();
      if (index / group_size % (part_count - (skips_last_part ? 1 : 0)) == part) {
        processes.push_back({role, index, interface});
      }
    }
  };
  add_processes(Role::kDesktop, workload_.desktops.count, workload_.desktops.interface);
  add_processes(Role::kClerk, workload_.close.clerks, Interface::kLibrary);
  add_processes(Role::kClerk, workload_.close.batch_jobs, workload_.close.batch_interface);
  add_processes(Role::kBystander, workload_.bystanders.count, Interface::kLibrary);
  add_processes(Role::kThroughput, workload_.throughput.library_processes, Interface::kLibrary);
  add_processes(Role::kThroughput, workload_.throughput.mount_processes, Interface::kMount);
  add_processes(Role::kThroughput, workload_.throughput.wire_processes, Interface::kWire);
  return processes;
}

std::vector<std::string> Plan::get_directories() const {
  std::vector<std::string> directories;
  for (const std::string& volume : workload_.files.volumes) {
    directories.push_back(fmt::format("{}/{}", volume, directory_name_));
    for (uint32_t index = 0; index <= get_directory_index(get_total_file_count()); ++index) {
      directories.push_back(fmt::format("{}/{}/{}", volume, directory_name_, index));
    }
  }
  return directories;
}

std::string Plan::get_path(uint32_t file) const {
  // All files of a desktop are in one volume. Multiples of the golden ratio spread evenly.
  const uint32_t key = file < workload_.files.count ? file % workload_.desktops.count : file;
  const uint32_t volume = volumes_.get_quantile(std::fmod(key * 0.6180339887498949, 1.0));
  return fmt::format("{}/{}/{}/{}.ledger", workload_.files.volumes[volume], directory_name_,
                     get_directory_index(file), file);
}

std::vector<uint32_t> Plan::get_desktop_files(uint32_t desktop) const {
  std::vector<uint32_t> files;
  const auto& desktops = workload_.desktops;
  const uint32_t first_user = desktop - desktop % desktops.users_per_file;
  const uint32_t user_count = std::min(desktops.users_per_file, desktops.count - first_user);
  for (uint32_t first = first_user; first < workload_.files.count; first += desktops.count) {
    for (uint32_t file = first; file < std::min(first + user_count, workload_.files.count);
         ++file) {
      files.push_back(file);
    }
  }
  return files;
}

uint32_t Plan::get_working_set_size(uint32_t file_count) const {
  return std::min(divide_rounding_up(workload_.desktops.working_set_records, file_count),
                  data_record_count_ - divide_rounding_up(data_record_count_, 4));
}

uint32_t Plan::get_bystander_file(uint32_t bystander) const {
  return workload_.files.count + bystander;
}

uint32_t Plan::get_throughput_file(uint32_t index) const {
  return get_bystander_file(workload_.bystanders.count) + index;
}

uint32_t Plan::get_directory_index(uint32_t file) const {
  return file / (kFilesPerDirectory * workload_.files.volumes.size());
}

uint32_t Plan::get_total_file_count() const {
  const auto& load = workload_.throughput;
  return get_throughput_file(
      std::max(load.file_count, load.get_process_count() * load.files_per_process));
}

uint32_t Plan::get_held_lock_count(uint32_t file) const {
  const auto& desktops = workload_.desktops;
  const uint32_t file_count =
      divide_rounding_up(workload_.files.count - file % desktops.count, desktops.count);
  return desktops.held_locks / file_count +
         (file / desktops.count < desktops.held_locks % file_count ? 1 : 0);
}

// Every second record, because adjacent locks of one owner would merge.
uint32_t Plan::get_held_record(uint32_t index) const { return work_record_count_ + 2 * index + 1; }

Duration Plan::get_fault_start() const {
  return std::max(workload_.close.start - std::chrono::milliseconds{50}, Duration{});
}

Pause Plan::get_pause(Holder holder) const {
  const auto& desktops = workload_.desktops;
  if (holder == Holder::kResponsive || holder == Holder::kSlow) return {};
  if (holder != Holder::kLatePaused) return {get_fault_start(), desktops.pause};
  return {workload_.close.start + desktops.late_pause_delay, desktops.late_pause};
}

}  // namespace rangefs::load
