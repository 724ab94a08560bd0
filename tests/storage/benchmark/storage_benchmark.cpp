// Measures the store without the network. docs/storage.md describes the subcommands.

#include <fcntl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "heap/heap_reserve.h"
#include "storage/benchmark/aged_state.h"
#include "storage/benchmark/device_pattern.h"
#include "storage/benchmark/folded_disk.h"
#include "storage/benchmark/record_load.h"
#include "storage/checkpoint/recovery.h"
#include "storage/file_io.h"
#include "storage/state_memory.h"

namespace rangefs {
namespace {

template <typename T>
T unwrap(IoResult<T> result) {
  if (!result) throw std::runtime_error{result.error().message};
  return std::move(*result);
}

std::unique_ptr<LogStore> open_store(const BenchmarkSettings& settings) {
  StoreOptions options;
  if (settings.modeled_file_count > 0) {
    options.recent_entry_budget =
        options.recent_entry_budget * (settings.file_count + 1) / settings.modeled_file_count;
  }
  return unwrap(LogStore::open(settings.directory, options));
}

/// As `rangefs serve` does.
std::jthread prepare_heap(const BenchmarkSettings& settings) {
  map_huge_heap(estimate_state_memory(settings.directory));
  return start_heap_reserve_thread();
}

void run_in_child(const std::function<void()>& run) {
  std::fflush(stdout);
  const pid_t child = fork();
  if (child == 0) {
    run();
    std::fflush(stdout);
    _exit(0);
  }
  int status = 0;
  RANGEFS_CHECK(child > 0 && waitpid(child, &status, 0) == child && status == 0);
}

void write_blocking(LogStore& store, RecordAddress record, std::string_view data) {
  WriteTicket ticket = kNoWriteTicket;
  while (!store.write_file(record.file_id, record.offset, data, nullptr, nullptr, ticket)) {
    RANGEFS_CHECK(!store.get_statistics().is_out_of_space);
    wait_for_callback([&](auto callback) { store.queue_write(ticket, data.size(), callback); });
  }
}

/// Adds snapshots, each after `updates_per_snapshot` updates, until there are `snapshot_count`.
/// Without snapshots, makes those updates once.
void create_snapshots(LogStore& store, const BenchmarkSettings& settings) {
  const std::string data(settings.record_size, 's');
  for (size_t index = store.list_named_snapshots().size();
       index < std::max<size_t>(settings.snapshot_count, 1); ++index) {
    for (uint64_t count = 0; count < settings.updates_per_snapshot; ++count) {
      write_blocking(store, draw_record(settings), data);
    }
    if (settings.snapshot_count > 0)
      RANGEFS_CHECK(store.create_named_snapshot(std::to_string(index)));
  }
}

/// Creates the files unless they exist. They are dense if `record_spacing` is 1, and otherwise
/// holes.
void fill_store(const BenchmarkSettings& settings, bool writes_data = true) {
  const auto store = open_store(settings);
  const bool is_new = store->get_space_usage().file_count == 1;
  const uint64_t size = settings.records_per_file * settings.record_spacing * kRecordSize;
  const std::string data(std::min<uint64_t>(size, 1 << 20), 'd');
  for (uint64_t index = 0; index < settings.file_count; ++index) {
    const auto file = store->create_file(kRootFileId, fmt::format("ledger-{:06}.dat", index),
                                         {.metadata = {.size = size}});
    // Otherwise each update would count as filling a hole, and rewrite a row of allocated blocks.
    if (!writes_data) RANGEFS_CHECK(store->allocate_range(file->metadata.file_id, {0, size}));
    for (uint64_t offset = 0; writes_data && file && settings.record_spacing == 1 && offset < size;
         offset += data.size()) {
      write_blocking(*store, {file->metadata.file_id, offset}, data);
    }
    if (index < 3000)
      store->put_row({index}, ClientRow{.owner = "a client's identity of typical length"});
    store->put_row({index % 3000, index + 2}, ClientFileRow{});
  }
  for (uint64_t count = 0; is_new && count < settings.aging_update_count; ++count) {
    write_blocking(*store, draw_record(settings), data.substr(0, settings.record_size));
  }
  create_snapshots(*store, settings);
  RANGEFS_CHECK(store->write_checkpoint());
}

void evict_store(const BenchmarkSettings& settings) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator{settings.directory}) {
    posix_fadvise(open_path(entry, O_RDONLY).value().get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

/// Fills the store in a child process, whose memory does not count as the measurement's.
void populate_store(const BenchmarkSettings& settings) {
  run_in_child([&] { fill_store(settings); });
  if (settings.starts_cold) evict_store(settings);
}

void measure_updates(const BenchmarkSettings& settings) {
  populate_store(settings);
  const std::jthread heap_reserve_thread = prepare_heap(settings);
  const TimePoint start_time = BootClock::now();
  const auto store = open_store(settings);
  fmt::print("{} MiB of metadata and no log: open in {:.1f} ms\n",
             std::filesystem::file_size(settings.directory / "metadata") >> 20,
             1000 * get_seconds_since(start_time));
  RecordLoad{*store, settings}.run_load();
}

void measure_cold_reads(BenchmarkSettings settings) {
  settings.starts_cold = true;
  settings.skips_reads = false;
  populate_store(settings);
  RecordLoad{*open_store(settings), settings, false}.run_load();
}

std::unique_ptr<LogStore> measure_start(const BenchmarkSettings& settings,
                                        const std::function<std::unique_ptr<LogStore>()>& open) {
  if (settings.starts_cold) evict_store(settings);
  const std::jthread heap_reserve_thread = prepare_heap(settings);
  const uint64_t metadata_size = std::filesystem::file_size(settings.directory / "metadata");
  const TimePoint start_time = BootClock::now();
  auto store = open();
  const size_t client_count = store->list_rows<ClientRow>().size();
  fmt::print(
      "{} files, {} clients, {} MiB of log, {} MiB of metadata: open in {:.1f} ms, {} MiB of "
      "memory\n",
      store->get_space_usage().file_count, client_count,
      store->get_statistics().log_used_bytes >> 20, metadata_size >> 20,
      1000 * get_seconds_since(start_time), get_memory_mib("RssAnon:"));
  return store;
}

/// Kills a process in the middle of `measure_updates`, and times the next start.
void measure_restart(const BenchmarkSettings& settings) {
  populate_store(settings);
  const pid_t child = fork();
  RANGEFS_CHECK(child >= 0);
  if (child == 0) {
    BenchmarkSettings child_settings = settings;
    child_settings.seconds += 10;
    RecordLoad{*open_store(settings), child_settings}.run_load();
    _exit(0);
  }
  std::this_thread::sleep_for(Seconds{settings.seconds});
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  measure_start(settings, [&] { return open_store(settings); });
}

/// Updates and a restart with the whole index, free-space map and checkpoints of an aged store that
/// no local disk could hold. See FoldedDisk for what differs.
void measure_model(BenchmarkSettings settings) {
  if (std::filesystem::exists(settings.directory)) {
    throw std::runtime_error{fmt::format("directory={} exists", settings.directory.native())};
  }
  settings.skips_reads = true;
  const StoreOptions options{.scrub_bytes_per_second = 0};
  run_in_child([&] {
    fill_store(settings, false);
    const uint64_t leaf_count = settings.records_per_file / IndexNode::kChildCount + 1;
    const uint64_t start_memory_mib = get_memory_mib("RssAnon:");
    const auto disk = std::make_shared<FoldedDisk>(
        unwrap(open_data_directory(settings.directory)),
        settings.file_count * (leaf_count + leaf_count / IndexNode::kChildCount + 1) + 65536);
    const uint64_t node_memory_mib = get_memory_mib("RssAnon:") - start_memory_mib;
    map_huge_heap(size_t{1} << 30);  // The store will reuse the memory of the builder.
    const std::string data(kMaxBatchBytes, 'd');
    for (uint64_t offset = 0; offset < FoldedDisk::kFoldedSize; offset += data.size()) {
      RANGEFS_CHECK(disk->write_blocks(offset, data));
    }
    disk->set_writes_device(false);
    {
      const auto state = unwrap(load_applied_state(*disk, options));
      AgedStateBuilder{*state, settings}.build_state();
      state->request_full_record();
      RANGEFS_CHECK(state->write_checkpoint());
    }
    disk->set_writes_device(true);
    RANGEFS_CHECK(disk->sync_blocks());
    disk->reset_call_times();
    const std::jthread heap_reserve_thread = prepare_heap(settings);
    RecordLoad{*unwrap(LogStore::open(disk, options)), settings}.run_load(node_memory_mib);
    disk->print_call_times();
  });
  run_in_child([&] {
    // Without its destructor, since the background work cannot read the index.
    std::ignore =
        measure_start(settings, [&] {
          return unwrap(LogStore::open(
              std::make_shared<FoldedDisk>(unwrap(open_data_directory(settings.directory)), 0),
              options));
        }).release();
  });
  std::filesystem::remove_all(settings.directory);
}

/// Sequential direct writes, each followed by fdatasync: the limits of a log.
void measure_device_syncs(int descriptor, uint64_t file_size) {
  const auto buffer = allocate_aligned_buffer(kMaxBatchBytes);
  std::fill_n(buffer.get(), kMaxBatchBytes, 'd');
  // The first pass allocates the blocks.
  for (const size_t size : {2 << 20, 2 << 20, 256 << 10, 64 << 10, 4 << 10}) {
    const bool is_first_pass = lseek(descriptor, 0, SEEK_END) == 0;
    Latencies syncs;
    const TimePoint start_time = BootClock::now();
    size_t offset = 0;
    for (; offset < file_size && (is_first_pass || get_seconds_since(start_time) < 1);
         offset += size) {
      const TimePoint write_time = BootClock::now();
      RANGEFS_CHECK(write_fully(descriptor, offset, {buffer.get(), size}));
      RANGEFS_CHECK(fdatasync(descriptor) == 0);
      syncs.add_sample(write_time);
    }
    fmt::print("{:>4} KiB {} and sync: {:>4.0f} MiB/s, {}\n", size >> 10,
               is_first_pass ? "append" : "overwrite",
               (offset >> 10) / 1024.0 / get_seconds_since(start_time), syncs.format_quantiles());
  }
}

/// Random direct reads or writes of one record, from 64 threads.
void measure_device_records(int descriptor, uint64_t file_size, bool writes) {
  constexpr double kSeconds = 2;
  const TimePoint end_time = get_end_time(kSeconds);
  Latencies requests;
  std::vector<std::jthread> threads(64);
  for (std::jthread& thread : threads) {
    thread = std::jthread{[&] {
      absl::InsecureBitGen random;
      const auto buffer = allocate_aligned_buffer(kRecordSize);
      std::fill_n(buffer.get(), kRecordSize, 'd');
      for (TimePoint time; (time = BootClock::now()) < end_time; requests.add_sample(time)) {
        const off_t offset =
            absl::Uniform<uint64_t>(random, 0, file_size / kRecordSize) * kRecordSize;
        RANGEFS_CHECK((writes ? pwrite(descriptor, buffer.get(), kRecordSize, offset)
                              : pread(descriptor, buffer.get(), kRecordSize, offset)) > 0);
      }
    }};
  }
  threads.clear();
  fmt::print("random 4 KiB {}: {:.0f}/s, {}\n", writes ? "writes" : "reads",
             requests.get_count() / kSeconds, requests.format_quantiles());
}

void measure_device(const BenchmarkSettings& settings) {
  constexpr uint64_t kFileSize = uint64_t{2} << 30;
  std::filesystem::create_directories(settings.directory);
  const UniqueFd file = open_path(settings.directory, O_RDWR | O_TMPFILE | O_DIRECT).value();
  measure_device_syncs(file.get(), kFileSize);
  for (const bool writes : {false, true}) measure_device_records(file.get(), kFileSize, writes);
}

void measure_pattern(const BenchmarkSettings& settings) {
  if (settings.update_rate <= 0) throw std::runtime_error{"pattern needs a positive --rate"};
  DevicePattern{settings}.run_load();
}

int run_benchmark(int argc, char** argv) {
  CLI::App app{"Measures the rangefs store"};
  app.require_subcommand(1)->fallthrough()->option_defaults()->always_capture_default();
  BenchmarkSettings settings;
  app.add_option("--directory", settings.directory, "A data directory for the benchmark alone")
      ->required();
  app.add_option("--files", settings.file_count)->check(CLI::PositiveNumber);
  app.add_option("--records", settings.records_per_file, "Used 4 KiB records per file");
  app.add_option("--spacing", settings.record_spacing, "Above 1, files are sparse");
  app.add_flag("--uniform", settings.is_uniform, "Choose files without a skew");
  app.add_option("--clients", settings.client_count, "Concurrent requests in a closed loop");
  app.add_option("--rate", settings.update_rate, "Requests per second in an open loop");
  app.add_option("--probe-rate", settings.probe_rate, "Recovery records per second");
  app.add_option("--seconds", settings.seconds);
  app.add_option("--record-size", settings.record_size)->check(CLI::Range(size_t{1}, kRecordSize));
  app.add_option("--snapshots", settings.snapshot_count, "Named snapshots to take first");
  app.add_option("--snapshot-updates", settings.updates_per_snapshot,
                 "Updates before each snapshot");
  app.add_option("--aging-updates", settings.aging_update_count, "Updates of a new store");
  app.add_option("--modeled-files", settings.modeled_file_count,
                 "Give each file the share of memory that it has among this many");
  app.add_flag("--no-reads", settings.skips_reads, "Write a record without reading it first");
  app.add_flag("--cold", settings.starts_cold, "Evict the store from the page cache first");
  const auto add_command = [&](const char* name, const char* description, auto measure) {
    return app.add_subcommand(name, description)->callback([&, measure] { measure(settings); });
  };
  add_command("device", "Latency and bandwidth of the device", measure_device);
  add_command("pattern", "The writes and syncs of updates, without the store", measure_pattern);
  add_command("updates", "Durable updates of records", measure_updates);
  add_command("reads", "Reads of records that are not cached", measure_cold_reads);
  add_command("restart", "Start-up after a kill under load", measure_restart);
  add_command("model", "Updates and a start with the index of a store of any size", measure_model);
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace rangefs

int main(int argc, char** argv) {
  try {
    return rangefs::run_benchmark(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
