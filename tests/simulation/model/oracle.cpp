#include "simulation/model/oracle.h"

#include <algorithm>
#include <utility>

namespace rangefs::simulation {
namespace {

bool are_conflicting(Mode first, Mode second) {
  return std::min(first, second) != Mode::kUnlocked && std::max(first, second) == Mode::kExclusive;
}

}  // namespace

Oracle::Oracle(Scheduler& scheduler, size_t client_count, size_t file_count)
    : scheduler_(scheduler), files_(file_count), revocation_times_(client_count, Time::min()) {}

Holder& Oracle::add_holder(std::string name, size_t client_index) {
  return holders_.emplace_back(Holder{.name = std::move(name), .client_index = client_index});
}

void Oracle::record_open(Holder& holder, size_t file_index) {
  record_release(holder, {}, Mode::kUnlocked);
  holder.file_index = file_index;
  holder.open_id = ++last_open_id_;
  holder.deadline = {};
  holder.successor.clear();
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
  if (revocation_times_[holder.client_index] < holder.deadline) {
    scheduler_.report_violation("retention: {} lost file {} without a full lease of silence",
                                holder.name, holder.file_index);
  }
  record_release(holder, {}, Mode::kUnlocked);
  holder.deadline = {};
}

PendingWrite Oracle::begin_write(const Holder& holder, size_t record_index, bool is_truncation) {
  ++last_write_id_;
  const PendingWrite write{.record_index = record_index,
                           .id = last_write_id_,
                           .value = is_truncation ? 0 : last_write_id_,
                           .start_time = scheduler_.get_time(),
                           .must_fail = !holder.successor.empty()};
  if (write.must_fail) {
    scheduler_.count_event("writes_after_revocation");
    return write;
  }
  Record& record = files_[holder.file_index][record_index];
  record.possible_values.insert(write.value);
  if (record.unstable_write) record.unstable_write->previous_values.insert(write.value);
  // An owner past its deadline may already have been revoked, unknown to the oracle.
  record.pending_write = is_valid(holder) ? std::optional{write} : std::nullopt;
  return write;
}

void Oracle::record_write_success(const Holder& holder, const PendingWrite& write, bool is_stable) {
  if (write.must_fail || (is_stable && unapplied_write_ids_.contains(write.id))) {
    scheduler_.report_violation(
        "fencing: {} wrote value {} to record {} of file {} after another owner held it",
        holder.name, write.value, write.record_index, holder.file_index);
  }
  Record& record = files_[holder.file_index][write.record_index];
  // After a late acknowledgement, a successor may already have overwritten the value.
  const bool is_latest = record.pending_write && record.pending_write->id == write.id;
  if (!is_latest && !holder.successor.empty()) return;
  record.pending_write.reset();
  std::set<uint64_t> previous_values = std::exchange(record.possible_values, {write.value});
  if (is_stable) {
    record.unstable_write.reset();
    return;
  }
  Time start_time = write.start_time;
  if (record.unstable_write) {
    previous_values.merge(record.unstable_write->previous_values);
    start_time = record.unstable_write->start_time;
  }
  record.unstable_write = {holder.client_index, holder.open_id, start_time, scheduler_.get_time(),
                           std::move(previous_values)};
}

void Oracle::record_commit(const Holder& holder, Time start_time) {
  for (Record& record : files_[holder.file_index]) {
    const auto& write = record.unstable_write;
    if (write && write->client_index == holder.client_index && write->end_time < start_time &&
        (write->open_id == holder.open_id || !may_be_lost(*write))) {
      record.unstable_write.reset();
    }
  }
}

bool Oracle::may_be_lost(const UnstableWrite& write) const {
  return server_start_time_ >= write.start_time &&
         revocation_times_[write.client_index] >= write.start_time;
}

void Oracle::record_read(const Holder& holder, size_t record_index, uint64_t value) {
  if (!is_valid(holder)) return;
  scheduler_.count_event("checked_reads");
  Record& record = files_[holder.file_index][record_index];
  const auto& write = record.unstable_write;
  if (!record.possible_values.contains(value) &&
      !(write && may_be_lost(*write) && write->previous_values.contains(value))) {
    scheduler_.report_violation("data: {} read {} from record {} of file {}; expected one of {}",
                                holder.name, value, record_index, holder.file_index,
                                fmt::join(record.possible_values, ", "));
  }
  const auto pending_write = std::exchange(record.pending_write, std::nullopt);
  if (pending_write && pending_write->value != value)
    unapplied_write_ids_.insert(pending_write->id);
  record.possible_values = {value};
  // Another client has locked the record, so no later crash may undo the write.
  if (write && write->client_index != holder.client_index) record.unstable_write.reset();
}

void Oracle::permit_revocation(size_t client_index, Time time) {
  revocation_times_[client_index] = std::max(revocation_times_[client_index], time);
}

void Oracle::record_server_start() { server_start_time_ = scheduler_.get_time(); }

}  // namespace rangefs::simulation
