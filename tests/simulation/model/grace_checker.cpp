#include "simulation/model/grace_checker.h"

#include "storage/schema/tables.h"

namespace rangefs::simulation {
namespace {

/// Longer than the server may keep bounds that nothing needs.
constexpr Duration kStepDuration = 1200ms;
constexpr size_t kSettledStepCount = 2;

bool is_client(const ClientName& name, size_t client_index) {
  return name.address == std::to_string(client_index);
}

}  // namespace

GraceChecker::GraceChecker(World& world, size_t volume_index, const NfsServer& server,
                           const Store& store)
    : world_(world),
      volume_index_(volume_index),
      server_(server),
      store_(store),
      silences_(world.parameters.library_client_count) {}

void GraceChecker::record_activity(size_t client_index, Time now) {
  if (client_index >= silences_.size()) return;
  silences_[client_index] = {.step_time = now + kStepDuration};
  get_holdings(client_index).reset();
}

void GraceChecker::advance_time(Time now) {
  for (size_t index = 0; index < silences_.size(); ++index) {
    Silence& silence = silences_[index];
    if (!silence.step_time) continue;
    if (silence.step_count == kSettledStepCount) {
      if (store_.get_durable_position() < silence.position) continue;
      get_holdings(index) = std::move(silence.holdings);
      silence = {};
    } else if (now >= *silence.step_time) {
      silence.step_time = now + kStepDuration;
      silence.step_count = has_pending_work(index) ? 0 : silence.step_count + 1;
      if (silence.step_count < kSettledStepCount) continue;
      silence.holdings = list_holdings(index);
      silence.position = store_.get_last_position();
    }
  }
}

void GraceChecker::check_lock_request(size_t client_index, TimePoint now) {
  if (std::ranges::none_of(world_.holdings, [](const auto& entry) { return !!entry.second; }))
    return;
  const std::vector<ClientName> missing_clients = server_.get_grace_report().missing_clients;
  ClientHoldings blocked;
  for (const ClientName& name : missing_clients) {
    const auto& holdings = get_holdings(name.address.empty() ? SIZE_MAX : std::stoul(name.address));
    if (!holdings) return;
    blocked.insert(blocked.end(), holdings->begin(), holdings->end());
  }
  if (missing_clients.empty()) return;
  world_.scheduler.count_event("locks_beside_absent_clients");
  for (const CurrentWait& wait : server_.list_waits(now)) {
    // A change of the size or the attributes has an unbounded range too, and waits for any opener.
    if (wait.cause != WaitCause::kGrace || wait.duration != Duration{} ||
        !is_client(wait.waiter.client, client_index) || wait.range.last == LockRange::kLastOffset) {
      continue;
    }
    // After the loss of its witness, any missing visitor may hold any byte of a file.
    if (store_.find_row<ReservedFileRow>({wait.file_id})) continue;
    if (std::ranges::none_of(blocked, [&](const auto& holding) {
          return holding.first == wait.file_id && holding.second.overlaps(wait.range);
        })) {
      world_.scheduler.report_violation(
          "wait: c{} waits for bytes {}-{} of file ID {}, which no missing client may hold",
          client_index, wait.range.first, wait.range.last, wait.file_id);
    }
  }
}

bool GraceChecker::has_pending_work(size_t client_index) const {
  const GraceReport grace = server_.get_grace_report();
  return (grace.is_active && world_.parameters.has_server_wide_grace) ||
         std::ranges::any_of(grace.missing_clients,
                             [&](const auto& name) { return is_client(name, client_index); }) ||
         std::ranges::any_of(server_.list_waits(TimePoint::max()), [&](const CurrentWait& wait) {
           return is_client(wait.waiter.client, client_index);
         });
}

ClientHoldings GraceChecker::list_holdings(size_t client_index) const {
  ClientHoldings holdings;
  for (const DelegationReport& delegation : server_.list_delegations(/*only_recalled=*/false)) {
    if (is_client(delegation.client, client_index))
      holdings.emplace_back(delegation.file_id, LockRange{});
  }
  for (const FileActivity& activity : server_.list_file_activity()) {
    const FileReport file = server_.describe_file(activity.file_id);
    for (const auto* locks : {&file.locks, &file.lock_waiters}) {
      for (const LockReport& lock : *locks) {
        if (is_client(lock.client, client_index))
          holdings.emplace_back(activity.file_id, lock.range);
      }
    }
  }
  return holdings;
}

std::optional<ClientHoldings>& GraceChecker::get_holdings(size_t client_index) const {
  return world_.holdings[{volume_index_, client_index}];
}

}  // namespace rangefs::simulation
