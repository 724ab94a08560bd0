// Three clients change two files at once, and the servers lose power at a random time. The files
// must then equal the result of some order of those calls that omits no call that has returned.

#include <fmt/ranges.h>

#include <random>

#include "simulation/scenarios/simulated_cluster.h"

namespace rangefs::simulation {
namespace {

constexpr size_t kSeedCount = 8;
constexpr size_t kRoundCount = 100;
constexpr size_t kClientCount = 3;
constexpr Duration kRecoveryTimeout = 3 * kScenarioLease;
constexpr auto kAttributeName = "user.state";
constexpr std::array kFileNames = {"ledger", "journal"};

struct FileModel {
  std::vector<std::string> records;
  std::optional<std::string> attribute;

  void extend_to_record(size_t index) { records.resize(std::max(records.size(), index + 1)); }
  bool operator==(const FileModel&) const = default;
};
using Model = std::array<FileModel, kFileNames.size()>;

std::string describe_model(const Model& model) {
  std::string text;
  for (const FileModel& file : model) {
    text += fmt::format("{} attribute={}; ", file.records, file.attribute.value_or("none"));
  }
  return text;
}

enum class Kind : uint8_t {
  kWrite,
  kAppend,
  kCopy,
  kTruncate,
  kAllocate,
  kDeallocate,
  kCreateAttribute,
  kRemoveAttribute,
  kCount
};

struct Change {
  Kind kind = Kind::kWrite;
  size_t file_index = 0;
  size_t record_index = 0;
  std::string text;
  /// Stays kPending if the caller was killed first.
  Outcome outcome = Outcome::kPending;
  /// The number of calls that had started when this one was seen to end.
  size_t started_call_count = kClientCount;
};

ScriptedCall start_change(ScriptedClient& client, const Change& change) {
  const std::string name = kFileNames[change.file_index];
  switch (change.kind) {
    case Kind::kWrite:
      return client.write_record(name, change.record_index, change.text);
    case Kind::kAppend:
      return client.append_record(name, change.text);
    case Kind::kCopy:
      return client.copy_record(kFileNames[1 - change.file_index], name, change.record_index);
    case Kind::kTruncate:
      return client.truncate_file(name, change.record_index);
    case Kind::kAllocate:
      return client.allocate_record(name, change.record_index);
    case Kind::kDeallocate:
      return client.deallocate_record(name, change.record_index);
    case Kind::kCreateAttribute:
      return client.change_attribute(name, {kAttributeName, change.text, /*must_exist=*/false});
    default:
      return client.change_attribute(name, {kAttributeName});
  }
}

/// Returns whether `change` succeeds on `model`.
bool apply_change(const Change& change, Model& model) {
  FileModel& file = model[change.file_index];
  const FileModel& source = model[1 - change.file_index];
  const size_t index = change.record_index;
  switch (change.kind) {
    case Kind::kWrite:
      file.extend_to_record(index);
      file.records[index] = change.text;
      return true;
    case Kind::kAppend:
      file.records.push_back(change.text);
      return true;
    case Kind::kCopy:
      if (index >= source.records.size()) return false;
      file.extend_to_record(index);
      file.records[index] = source.records[index];
      return true;
    case Kind::kTruncate:
      file.records.resize(index);
      return true;
    case Kind::kAllocate:
      file.extend_to_record(index);
      return true;
    case Kind::kDeallocate:
      if (index < file.records.size()) file.records[index].clear();
      return true;
    case Kind::kCreateAttribute:
      if (file.attribute) return false;
      file.attribute = change.text;
      return true;
    default:
      return std::exchange(file.attribute, std::nullopt).has_value();
  }
}

/// Whether some order of the `changes` that are not in `used_mask` leads from `model` to `result`.
bool is_explained(const std::vector<Change>& changes, const Model& model, const Model& result,
                  unsigned used_mask = 0) {
  size_t candidate_count = changes.size();
  bool is_complete = true;
  for (size_t index = 0; index < changes.size(); ++index) {
    if ((used_mask >> index & 1) != 0 || changes[index].outcome == Outcome::kPending) continue;
    is_complete = false;
    candidate_count = std::min(candidate_count, changes[index].started_call_count);
  }
  if (is_complete && model == result) return true;
  for (size_t index = 0; index < candidate_count; ++index) {
    if ((used_mask >> index & 1) != 0) continue;
    Model next = model;
    const Outcome expected =
        apply_change(changes[index], next) ? Outcome::kOk : Outcome::kOtherError;
    if (changes[index].outcome != Outcome::kPending && changes[index].outcome != expected) continue;
    if (is_explained(changes, next, result, used_mask | 1U << index)) return true;
  }
  return false;
}

class RandomChangesScenario
    : public SimulatedCluster,
      public testing::WithParamInterface<std::tuple<Deployment, size_t /*seed*/>> {
 protected:
  RandomChangesScenario() : SimulatedCluster(std::get<0>(GetParam())) {}

  size_t draw_index(size_t count) { return random_() % count; }

  static void open_files(ScriptedClient& client) {
    for (const char* name : kFileNames) client.open_file(name).expect_success(kRecoveryTimeout);
  }

  static Model read_files(ScriptedClient& client) {
    Model model;
    for (size_t index = 0; index < model.size(); ++index) {
      const std::string name = kFileNames[index];
      std::vector<std::string>& records = model[index].records;
      records.resize(std::stoul(client.count_records(name).expect_success(kRecoveryTimeout)));
      for (size_t record_index = 0; record_index < records.size(); ++record_index) {
        records[record_index] =
            client.read_record(name, record_index).expect_success(kRecoveryTimeout);
      }
      const ScriptedCall read = client.read_attribute(name, kAttributeName);
      if (read.wait_for(kRecoveryTimeout) != Outcome::kOtherError) {
        model[index].attribute = read.expect_success();
      }
    }
    return model;
  }

  /// A client that survives the power loss repeats its pending call, which must take effect once.
  std::vector<Change> run_round(size_t round_index) {
    std::vector<Change> changes;
    std::vector<ScriptedCall> calls;
    stall_all_disks(20ms + draw_index(60) * 1ms);
    advance_time(20ms);  // A task that was scheduled before the stall still runs.
    for (ScriptedClient* client : clients_) {
      changes.push_back({.kind = static_cast<Kind>(draw_index(fmt::underlying(Kind::kCount))),
                         .file_index = draw_index(4) / 3,
                         .record_index = draw_index(3),
                         .text = fmt::format("{}.{}", round_index, changes.size())});
      calls.push_back(start_change(*client, changes.back()));
      advance_time(draw_index(10'000) * 1us);
      for (size_t index = 0; index < calls.size(); ++index) {
        if (changes[index].outcome != Outcome::kPending) continue;
        changes[index].outcome = calls[index].wait_for({});
        changes[index].started_call_count = calls.size();
      }
    }
    const size_t killed_mask = draw_index(1 << kClientCount);
    for (size_t index = 0; index < kClientCount; ++index) {
      if ((killed_mask >> index & 1) != 0) clients_[index]->kill_process(1s);
    }
    cut_all_power(100ms);
    advance_time(2s);
    for (size_t index = 0; index < kClientCount; ++index) {
      if ((killed_mask >> index & 1) != 0) {
        open_files(*clients_[index]);
      } else {
        changes[index].outcome = calls[index].wait_for(kRecoveryTimeout);
        EXPECT_NE(changes[index].outcome, Outcome::kPending);
      }
    }
    return changes;
  }

  std::array<ScriptedClient*, kClientCount> clients_{&desktop_, &clerk_, &batch_job_};
  std::mt19937_64 random_{std::get<1>(GetParam())};
};

TEST_P(RandomChangesScenario, APowerLossUndoesAndRepeatsNoChange) {
  for (ScriptedClient* client : clients_) open_files(*client);
  Model model;
  for (size_t round_index = 0; round_index < kRoundCount && !HasFailure(); ++round_index) {
    const std::vector<Change> changes = run_round(round_index);
    const Model result = read_files(*clients_[draw_index(kClientCount)]);
    std::string description;
    for (const Change& change : changes) {
      description += fmt::format("kind={} file_index={} record_index={} text={} outcome={}\n",
                                 fmt::underlying(change.kind), change.file_index,
                                 change.record_index, change.text, fmt::underlying(change.outcome));
    }
    ASSERT_TRUE(is_explained(changes, model, result))
        << "before: " << describe_model(model) << "\n"
        << description << "after: " << describe_model(result);
    model = result;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomChangesScenario,
                         testing::Combine(testing::Values(Deployment::kSingleServer,
                                                          Deployment::kGroup),
                                          testing::Range<size_t>(0, kSeedCount)));

}  // namespace
}  // namespace rangefs::simulation
