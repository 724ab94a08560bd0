#include "simulation/model/oracle.h"

#include <algorithm>
#include <utility>

namespace rangefs::simulation {
namespace {

bool are_conflicting(Mode first, Mode second) {
  return std::min(first, second) != Mode::kUnlocked && std::max(first, second) == Mode::kExclusive;
}

}  // namespace

Oracle::Oracle(Scheduler& scheduler, const Parameters& parameters)
    : scheduler_(scheduler),
      parameters_(parameters),
      files_(parameters.files.size()),
      volumes_(parameters.get_volume_count(),
               {.revocation_times = std::vector(parameters.get_client_count(), Time::min())}),
      fence_times_(parameters.get_client_count(), Time::min()) {}

Holder& Oracle::add_holder(std::string name, size_t client_index) {
  return holders_.emplace_back(Holder{.name = std::move(name), .client_index = client_index});
}

void Oracle::record_open(Holder& holder, size_t file_index) {
  record_close(holder);
  holder.file_index = file_index;
  holder.open_id = ++last_open_id_;
}

void Oracle::record_close(Holder& holder) {
  record_release(holder, {}, Mode::kUnlocked);
  holder.deadline = {};
  holder.successor.clear();
}

bool Oracle::is_shared(const Holder& holder) const {
  return std::ranges::any_of(holders_, [&](const Holder& other) {
    return other.client_index != holder.client_index && other.file_index == holder.file_index &&
           is_valid(other);
  });
}

bool Oracle::is_valid(const Holder& holder) const {
  return scheduler_.get_time() < holder.deadline;
}

void Oracle::record_deadline(Holder& holder, Time deadline) {
  const bool was_valid = is_valid(holder);
  holder.deadline = std::max(holder.deadline, deadline);
  if (!was_valid) check_exclusion(holder);
}

void Oracle::record_grant(Holder& holder, RecordRange range, Mode mode) {
  std::fill(&holder.modes[range.first], &holder.modes[range.last] + 1, mode);
  check_exclusion(holder);
}

void Oracle::record_release(Holder& holder, RecordRange range, Mode mode) {
  ++holder.release_count;
  for (size_t index = range.first; index <= range.last; ++index) {
    holder.modes[index] = std::min(holder.modes[index], mode);
  }
}

// Holds begin only with a grant or a restored deadline, so checking there covers every step.
void Oracle::check_exclusion(Holder& holder) {
  if (!is_valid(holder)) return;
  if (!holder.successor.empty()) {
    scheduler_.report_violation("fencing: {} has valid state in file {} after {} held its lock",
                                holder.name, holder.file_index, holder.successor);
  }
  for (Holder& other : holders_) {
    if (&other == &holder || other.file_index != holder.file_index) continue;
    for (size_t index = 0; index < kRecordCount; ++index) {
      if (!are_conflicting(holder.modes[index], other.modes[index])) continue;
      if (is_valid(other)) {
        scheduler_.report_violation("exclusion: {} and {} both hold record {} of file {}",
                                    holder.name, other.name, index, holder.file_index);
      }
      if (other.successor.empty()) scheduler_.count_event("superseded_holders");
      other.successor = holder.name;
    }
  }
  fence_previous_writes(holder);
}

void Oracle::fence_previous_writes(const Holder& holder) {
  const size_t data_file_index = parameters_.files[holder.file_index].data_file_index;
  const size_t volume_index = parameters_.files[data_file_index].volume_index;
  const Volume& volume = volumes_[volume_index];
  auto& records = files_[data_file_index];
  for (size_t index = 0; index < kRecordCount; ++index) {
    if (holder.modes[index] == Mode::kUnlocked) continue;
    for (Write& write : records[index].get_writes()) {
      if (write.guard_open_id == 0 || write.guard_open_id == holder.open_id) continue;
      write.end_step = std::min(write.end_step, advance_step());
      // The lock has passed to another client, so no later crash may undo the write.
      if (write.client_index != holder.client_index && write.acknowledgement_step < step_ &&
          !write.is_stable() && !may_be_lost(write, volume, step_)) {
        write.mark_stable(step_);
        on_uncommitted_handoff(write.client_index, volume_index);
      }
    }
  }
}

const Holder* Oracle::find_conflict(const Holder& holder, RecordRange range, Mode mode) const {
  for (const Holder& other : holders_) {
    if (&other == &holder || other.file_index != holder.file_index || !is_valid(other)) continue;
    for (size_t index = range.first; index <= range.last; ++index) {
      if (are_conflicting(mode, other.modes[index])) return &other;
    }
  }
  return nullptr;
}

void Oracle::record_loss(Holder& holder) {
  scheduler_.count_event("state_losses");
  if (get_volume(holder).revocation_times[holder.client_index] < holder.deadline &&
      fence_times_[holder.client_index] != scheduler_.get_time()) {
    scheduler_.report_violation("retention: {} lost file {} without a full lease of silence",
                                holder.name, holder.file_index);
  }
  record_close(holder);
}

Write& Oracle::begin_write(RecordAccess access, bool is_truncation) {
  const auto& [file, guard, record_index] = access;
  const bool is_fenced = guard.modes[record_index] == Mode::kExclusive;
  const bool must_fail = !guard.successor.empty();
  if (must_fail) scheduler_.count_event("writes_after_revocation");
  return files_[file.file_index][record_index].add_write(
      {.value = is_truncation ? 0 : ++last_value_,
       .client_index = file.client_index,
       .open_id = file.open_id,
       .guard_open_id = is_fenced ? guard.open_id : 0,
       .start_time = scheduler_.get_time(),
       .start_step = advance_step(),
       .must_fail = must_fail});
}

void Oracle::end_write(RecordAccess access, Write& write, WriteOutcome outcome) {
  if (outcome == WriteOutcome::kAbandoned) return;
  write.end_step = std::min(write.end_step, advance_step());
  write.must_fail = write.must_fail || outcome == WriteOutcome::kNotApplied;
  if (outcome == WriteOutcome::kRefused || outcome == WriteOutcome::kNotApplied) return;
  write.acknowledgement_step = step_;
  if (outcome == WriteOutcome::kStable) write.mark_stable(step_);
  if (write.must_fail || (write.is_stable() && write.is_missed)) {
    scheduler_.report_violation(
        "fencing: {} wrote value {} to record {} of file {} after another owner held it",
        access.guard.name, write.value, access.record_index, access.file.file_index);
  }
  files_[access.file.file_index][access.record_index].record_content(
      write, write.start_step, advance_step(), get_volume(access.file).start_count);
}

void Oracle::record_commit(const Holder& holder, Step start_step) {
  const auto mark_writes = [&](std::deque<Write>& writes) {
    for (Write& write : writes) {
      if (write.client_index == holder.client_index && write.acknowledgement_step < start_step &&
          (write.open_id == holder.open_id || !may_be_lost(write, get_volume(holder), step_))) {
        write.mark_stable(advance_step());
      }
    }
  };
  if (parameters_.features[kAppends] && holder.file_index == parameters_.get_journal_index()) {
    return mark_writes(appends_);
  }
  for (RecordHistory& record : files_[holder.file_index]) mark_writes(record.get_writes());
}

void Oracle::record_read(RecordAccess access, Step start_step, uint64_t value) {
  const auto& [file, guard, record_index] = access;
  scheduler_.count_event("checked_reads");
  const Volume& volume = get_volume(file);
  RecordHistory& record = files_[file.file_index][record_index];
  std::vector<Write*> candidates = record.find_visible_writes(
      start_step, [&](const Write& write) { return may_be_lost(write, volume, start_step); });
  std::vector<uint64_t> expected_values;
  expected_values.reserve(candidates.size());
  for (const Write* write : candidates) expected_values.push_back(write->value);
  std::erase_if(candidates, [value](const Write* write) { return write->value != value; });
  if (candidates.empty()) {
    return scheduler_.report_violation(
        "data: {} read {} from record {} of file {}; expected one of {}", guard.name, value,
        record_index, file.file_index, fmt::join(expected_values, ", "));
  }
  // Only truncations share a value. The one that can end last implies least about other writes.
  Write& write = **std::ranges::max_element(candidates, {}, &Write::end_step);
  if (write.read_step == kUnboundedStep && candidates.size() == 1) {
    write.read_step = advance_step();
    // The reply to a read that spans a restart may come from the previous instance.
    write.read_start_count = volume.start_count - (volume.start_step > start_step ? 1 : 0);
  }
  // The write has survived until its lock passed to another client.
  if (write.guard_open_id != 0 && write.client_index != file.client_index && is_valid(guard) &&
      guard.modes[record_index] != Mode::kUnlocked && candidates.size() == 1) {
    write.mark_stable(advance_step());
  }
  record.record_content(write, start_step, advance_step(), volume.start_count);
}

Write& Oracle::begin_append(const Holder& holder) {
  return appends_.emplace_back(Write{.value = appends_.size() + 1,
                                     .client_index = holder.client_index,
                                     .open_id = holder.open_id,
                                     .start_time = scheduler_.get_time()});
}

void Oracle::end_append(Write& write, uint64_t offset, bool is_stable) {
  scheduler_.count_event("appends");
  write.append_offset = offset;
  write.acknowledgement_step = advance_step();
  if (is_stable) write.mark_stable(step_);
}

void Oracle::record_journal_read(const Holder& holder, Step start_step,
                                 std::span<const uint64_t> values) {
  std::vector<bool> is_present(appends_.size() + 1);
  for (size_t index = 0; index < values.size(); ++index) {
    const uint64_t value = values[index];
    if (value == 0 || value > appends_.size() || is_present[value]) {
      return scheduler_.report_violation("data: {} read the unknown or repeated value {} at {}",
                                         holder.name, value, index * sizeof value);
    }
    is_present[value] = true;
  }
  for (const Write& write : appends_) {
    const size_t index = write.append_offset / sizeof write.value;
    if (write.acknowledgement_step > start_step ||
        (index < values.size() && values[index] == write.value) ||
        (!is_present[write.value] && may_be_lost(write, get_volume(holder), start_step))) {
      continue;
    }
    scheduler_.report_violation("data: {} did not read the appended value {} at {}", holder.name,
                                write.value, write.append_offset);
  }
}

const Oracle::Volume& Oracle::get_volume(const Holder& holder) const {
  return volumes_[parameters_.files[holder.file_index].volume_index];
}

bool Oracle::may_be_lost(const Write& write, const Volume& volume, Step step) const {
  return write.stable_step > step && volume.start_time >= write.start_time &&
         (write.acknowledgement_step > step ||
          std::max(volume.revocation_times[write.client_index], fence_times_[write.client_index]) >=
              write.start_time);
}

void Oracle::permit_revocation(size_t client_index, size_t volume_index, Time time) {
  Time& revocation_time = volumes_[volume_index].revocation_times[client_index];
  revocation_time = std::max(revocation_time, time);
}

void Oracle::record_fence(size_t client_index, size_t volume_index, Time deadline,
                          bool is_resend_refused) {
  if (is_resend_refused || volumes_[volume_index].revocation_times[client_index] >= deadline) {
    fence_times_[client_index] = scheduler_.get_time();
  }
}

void Oracle::record_server_start(size_t volume_index) {
  volumes_[volume_index].start_time = scheduler_.get_time();
  ++volumes_[volume_index].start_count;
  volumes_[volume_index].start_step = advance_step();
}

}  // namespace rangefs::simulation
