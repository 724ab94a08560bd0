// Writes the initial records of the desktops' files, before any desktop starts.

#include "load/record.h"
#include "load/worker.h"

namespace rangefs::load {
namespace {

constexpr uint32_t kRecordsPerWrite = 256;

void require_success(const Outcome<void>& result, const std::string& path) {
  if (!result) throw std::runtime_error("cannot populate " + path + ": " + result.error().message);
}

WorkFile populate_file(Worker& worker, uint32_t number, std::span<uint64_t> buffer) {
  const Plan& plan = worker.get_plan();
  const std::string path = plan.get_path(number);
  const uint32_t record_count = plan.get_data_record_count();
  const auto get_words = [&](uint32_t index) {
    return RecordWords{buffer.subspan(index * RecordWords::extent, RecordWords::extent)};
  };
  WorkFile file = worker.create_file(number, false);
  if (const Workload::Files& files = plan.get_workload().files; files.needs_permissions()) {
    require_success(worker.get_ledger().set_permissions(path, files), path);
  }

  // The last record is written last, so an earlier run has completed a file that has it.
  std::ranges::fill(get_words(0), 0);
  require_success(file.handle->read_record(record_count - 1, std::as_writable_bytes(get_words(0))),
                  path);
  if (decode_record({number, record_count - 1, true}, 0, get_words(0)).number ==
      history::kCorruptVersion) {
    require_success(file.handle->set_size(uint64_t{plan.get_workload().files.size_mib} << 20),
                    path);
    for (uint32_t first = 0; first < record_count; first += kRecordsPerWrite) {
      const uint32_t count = std::min(kRecordsPerWrite, record_count - first);
      for (uint32_t index = 0; index < count; ++index) {
        encode_record({number, first + index}, {}, 0, get_words(index));
      }
      require_success(
          file.handle->write_records(first, std::as_bytes(buffer).first(count * kRecordSize)),
          path);
    }
  }
  return file;
}

/// Rewrites a random record of `files` with its initial contents.
void rewrite_record(const Plan& plan, Random& random, const std::vector<WorkFile>& files,
                    RecordWords words) {
  const WorkFile& file = files[random.draw_index(files.size())];
  const uint32_t record = plan.draw_data_record(random);
  encode_record({file.number, record}, {}, 0, words);
  require_success(file.handle->write_records(record, std::as_bytes(words)),
                  plan.get_path(file.number));
}

/// Ages `files`, and then rewrites their records until the controller has taken all snapshots.
void rewrite_records(Worker& worker, std::vector<WorkFile>& files, RecordWords words) {
  const Plan& plan = worker.get_plan();
  const Workload::Server& server = plan.get_workload().server;
  SharedState::Totals& totals = worker.get_shared().get_totals();
  Random random = worker.make_random();
  for (uint64_t count = files.size() * plan.get_workload().files.aging_updates; count > 0;
       --count) {
    rewrite_record(plan, random, files, words);
    ++totals.aging_update_count;
  }
  while (!files.empty()) {
    const uint32_t snapshot = totals.rewrite_count++ / server.updates_per_snapshot;
    if (snapshot >= server.snapshots) return;
    wait_until([&] { return totals.snapshot_count >= snapshot; }, std::chrono::hours{1},
               std::chrono::milliseconds{1});
    rewrite_record(plan, random, files, words);
  }
}

}  // namespace

void run_populator(Worker& worker) {
  const RunContext& context = worker.get_context();
  const Plan& plan = worker.get_plan();
  std::vector<uint64_t> buffer(kRecordsPerWrite * RecordWords::extent);
  std::atomic<uint32_t>& next_file = worker.get_shared().get_totals().next_unpopulated_file;
  std::vector<WorkFile> open_files;
  for (uint32_t file = 0; (file = next_file++) < plan.get_workload().files.count;) {
    if (plan.get_file_part(file, context.part_count) == context.part) {
      WorkFile populated = populate_file(worker, file, buffer);
      if (plan.get_workload().server.snapshots == 0 &&
          plan.get_workload().files.aging_updates == 0) {
        worker.close_file(populated);
      } else {
        open_files.push_back(std::move(populated));
      }
    }
  }
  rewrite_records(worker, open_files, std::span{buffer}.first<RecordWords::extent>());
  for (WorkFile& file : open_files) worker.close_file(file);
}

}  // namespace rangefs::load
