#include "state/model/file_waits.h"

#include "base/check.h"
#include "wire/name_types.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

/// Linux waits up to 15 s before it retries after NFS4ERR_DELAY.
constexpr Duration kRetryReservation = 20s;
/// This project's client retries or reports again within a second.
constexpr Duration kOwnClientWaitTimeout = 1500ms;
/// Further waits that are not parked are not shown, and each of their retries counts.
constexpr size_t kMaxWaitCount = 4096;
/// Each compound that leaves a file scans the others. Further ones get a retry reply at once.
constexpr size_t kMaxParkedCount = 2048;

void keep_wait(Compound& compound, FileState& file, FileWait wait) {
  ServerState& server = compound.get_server();
  wait.last_time = compound.context->now;
  wait.expiry = server.get_lease_time() +
                (wait.client->is_rangefs_library ? kOwnClientWaitTimeout : kRetryReservation);
  schedule_file_check(server, file, wait.expiry);
  file.waits.push_back(std::move(wait));
}

/// Counts the waits whose clients have given up.
void remove_expired_waits(ServerState& server, FileState& file) {
  std::erase_if(file.waits, [&](const FileWait& wait) {
    if (wait.expiry > server.get_lease_time()) {
      schedule_file_check(server, file, wait.expiry);
      return false;
    }
    if (wait.kind)
      server.observer.record_wait(*wait.kind,
                                  std::max(wait.last_time - wait.start_time, Duration{}));
    return true;
  });
}

void handle_file_timer(EventContext& context, FileState& file) {
  file.timer_deadline = kNever;
  const LeaseTime now = context.server.get_lease_time();
  absl::erase_if(file.reservations,
                 [&](const auto& reservation) { return reservation.second <= now; });
  for (const auto& [client_serial, end] : file.reservations) {
    schedule_file_check(context.server, file, end);
  }
  remove_expired_waits(context.server, file);
  context.server.handlers.check_file(context, file);
}

/// A quarter of a session's slots is kept from the waits that can last a lease, so that the users
/// of one slow file cannot take the slots of a mount's other callers. The library limits its writes
/// to half of the slots, and a quarter of those is kept from all waits.
bool has_slot_for_wait(Compound& compound, WaitCause cause, FileUse use) {
  const bool is_long =
      cause == WaitCause::kGrace || compound.context->now - compound.arrival_time >
                                        compound.get_server().options.park_timeout / 2;
  // A write that extends the file is a use of its metadata.
  const bool is_limited_write = (use == FileUse::kWrite || use == FileUse::kMetadata) &&
                                compound.get_client().is_rangefs_library;
  if (!(is_long || is_limited_write) || compound.park_deadline != kNever) return true;
  const Session& session = *compound.session;
  const std::scoped_lock lock{session.client->mutex};
  const size_t slot_count = session.fore_channel.max_requests / (is_limited_write ? 2 : 1);
  return 4 * session.parked_count < 3 * slot_count;
}

/// Removes the client's report that `owner` waits for `range`, and returns when that wait began.
std::optional<TimePoint> remove_local_wait(const Compound& compound, FileState& file,
                                           std::string_view owner, LockRange range) {
  const auto report = std::ranges::find_if(file.waits, [&](const FileWait& wait) {
    return wait.cause == WaitCause::kLock && wait.client == compound.session->client &&
           wait.range == range && wait.process == owner;
  });
  if (report == file.waits.end()) return std::nullopt;
  const TimePoint start_time = report->start_time;
  file.waits.erase(report);
  return start_time;
}

}  // namespace

void schedule_file_check(ServerState& server, FileState& file, LeaseTime deadline) {
  deadline = std::max(deadline, server.get_lease_time() + kTickInterval);
  if (deadline >= file.timer_deadline) return;
  file.timer_deadline = deadline;
  server.timers.add_timer(deadline, [file_id = file.id, deadline](EventContext& context) {
    const LockedFile checked = context.server.files.lock_file_if_present(file_id);
    if (checked && checked->timer_deadline == deadline) handle_file_timer(context, *checked);
  });
}

Status park_on_file(Compound& compound, FileState& file, Status retry_status, FileUse use,
                    LockRange range, std::span<const uint64_t> blocker_serials) {
  FileWait wait{.client = compound.session->client,
                .uid = compound.caller.uid,
                .process = std::string{get_process_name(compound)},
                .cause = retry_status == Status::kGrace ? WaitCause::kGrace : WaitCause::kRecall,
                .use = use,
                .range = range,
                .start_time = compound.arrival_time,
                .call_start_time = compound.call_start_time};
  if ((compound.name_flags & nfs::kNameNoFileWait) != 0 ||
      file.parked_compounds.size() >= kMaxParkedCount ||
      !has_slot_for_wait(compound, wait.cause, use) || !try_park(compound)) {
    if (file.waits.size() < kMaxWaitCount) {
      wait.kind = std::exchange(compound.wait_kind, std::nullopt);
      keep_wait(compound, file, std::move(wait));
    }
    if (!compound.is_wait_cancelled) {
      reserve_file(compound.get_server(), file, compound.get_client().serial, kRetryReservation);
    }
    return retry_status;
  }
  wait.compound = &compound;
  wait.blocker_serials.assign(blocker_serials.begin(), blocker_serials.end());
  file.waits.push_back(std::move(wait));
  file.parked_compounds.push_back(compound.shared_from_this());
  compound.progress.parked_file_id = file.id;
  return kSuspended;
}

void leave_parked_file(Compound& compound) {
  const FileId file_id = std::exchange(compound.progress.parked_file_id, 0);
  if (const LockedFile file = compound.get_server().files.lock_file_if_present(file_id)) {
    std::erase(file->parked_compounds, compound.shared_from_this());
    std::erase_if(file->waits, [&](const FileWait& wait) { return wait.compound == &compound; });
  }
}

void continue_retried_wait(Compound& compound, FileState& file, FileUse use, LockRange range) {
  if (file.waits.empty() || compound.wait_kind || compound.park_deadline != kNever) return;
  const std::string_view process = get_process_name(compound);
  const auto wait = std::ranges::find_if(file.waits, [&](const FileWait& other) {
    return other.compound == nullptr && other.cause != WaitCause::kLock &&
           other.client == compound.session->client && other.use == use && other.range == range &&
           other.uid == compound.caller.uid && other.process == process;
  });
  if (wait == file.waits.end()) return;
  compound.arrival_time = wait->start_time;
  compound.wait_kind = wait->kind;
  // A client that reports the age tells a retry from a new call for the same range.
  if (!wait->client->has_extensions()) {
    compound.call_start_time = wait->call_start_time;
  }
  file.waits.erase(wait);
}

void end_recall_wait(Compound& compound) {
  if (const auto kind = std::exchange(compound.wait_kind, std::nullopt)) {
    compound.get_server().observer.record_wait(
        *kind, std::max(compound.context->now - compound.arrival_time, Duration{}));
  }
}

TimePoint take_lock_wait_start(const Compound& compound, FileState& file, std::string_view owner,
                               LockRange range) {
  return remove_local_wait(compound, file, owner, range).value_or(compound.arrival_time);
}

void record_local_wait(Compound& compound, FileState& file, const nfs::ReportLocalWaitArgs& args) {
  const LockRange range{args.first_offset, args.last_offset};
  remove_local_wait(compound, file, args.waiting_owner, range);
  if (file.waits.size() >= kMaxWaitCount) return;
  keep_wait(compound, file,
            {.client = compound.session->client,
             .uid = compound.caller.uid,
             .process = std::string{args.waiting_owner},
             .cause = WaitCause::kLock,
             .range = range,
             .start_time = compound.context->now - std::chrono::milliseconds{args.wait_ms},
             .holding_owner = std::string{args.holding_owner}});
}

std::string_view get_process_name(const Compound& compound) {
  const std::string_view name = compound.machine_name;
  return name.substr(std::min(name.find(" pid "), name.size()));
}

void wake_parked_compounds(EventContext& context, FileState& file) {
  if (file.parked_compounds.empty()) return;
  file.contention_time = context.server.get_lease_time();
  for (auto& compound : std::exchange(file.parked_compounds, {})) {
    wake_compound(context, std::move(compound));
  }
  std::erase_if(file.waits, [](const FileWait& wait) { return wait.compound != nullptr; });
}

void wake_unblocked_compounds(EventContext& context, FileState& file) {
  if (file.parked_compounds.empty()) return;
  file.contention_time = context.server.get_lease_time();
  // The parked compounds are in the order of their waits.
  auto compound = file.parked_compounds.begin();
  for (FileWait& wait : file.waits) {
    if (wait.compound == nullptr) continue;
    auto& serials = wait.blocker_serials;
    while (!serials.empty() && !file.delegations.has_recalled_conflict(serials.back(), *wait.client,
                                                                       wait.use, wait.range)) {
      serials.pop_back();
    }
    RANGEFS_CHECK(compound->get() == wait.compound);
    if (serials.empty()) wake_compound(context, std::move(*compound));
    ++compound;
  }
  std::erase(file.parked_compounds, nullptr);
  std::erase_if(file.waits, [](const FileWait& wait) {
    return wait.compound != nullptr && wait.blocker_serials.empty();
  });
}

void reserve_file(ServerState& server, FileState& file, uint64_t client_serial, Duration duration) {
  const LeaseTime end = server.get_lease_time() + duration;
  file.reservations[client_serial] = end;
  schedule_file_check(server, file, end);
}

}  // namespace rangefs
