// Measures the store without the network. docs/storage.md describes the subcommands.

#include <fcntl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "storage/benchmark/record_load.h"
#include "storage/file_io.h"

namespace rangefs {
namespace {

std::unique_ptr<LogStore> open_store(const BenchmarkSettings& settings) {
  auto store = LogStore::open(settings.directory);
  if (!store) throw std::runtime_error{store.error().message};
  return std::move(*store);
}

void write_blocking(LogStore& store, RecordAddress record, std::string_view data) {
  while (!store.write_file(record.file_id, record.offset, data)) {
    RANGEFS_CHECK(!store.get_statistics().is_out_of_space);
    wait_for_callback([&](auto callback) { store.call_when_writable(callback); });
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
void fill_store(const BenchmarkSettings& settings) {
  const auto store = open_store(settings);
  const uint64_t size = settings.records_per_file * settings.record_spacing * kRecordSize;
  const std::string data(std::min<uint64_t>(size, 1 << 20), 'd');
  for (uint64_t index = 0; index < settings.file_count; ++index) {
    const auto file = store->create_file(kRootFileId, fmt::format("ledger-{:06}.dat", index),
                                         {.metadata = {.size = size}});
    for (uint64_t offset = 0; file && settings.record_spacing == 1 && offset < size;
         offset += data.size()) {
      write_blocking(*store, {file->metadata.file_id, offset}, data);
    }
    if (index < 3000)
      store->put_row({index}, ClientRow{.owner = "a client's identity of typical length"});
    store->put_row({index % 3000, index + 2}, ClientFileRow{});
  }
  create_snapshots(*store, settings);
  RANGEFS_CHECK(store->write_checkpoint());
}

/// Fills the store in a child process, whose memory does not count as the measurement's.
void populate_store(const BenchmarkSettings& settings) {
  const pid_t child = fork();
  if (child == 0) {
    fill_store(settings);
    _exit(0);
  }
  int status = 0;
  RANGEFS_CHECK(child > 0 && waitpid(child, &status, 0) == child && status == 0);
  for (const auto& entry : std::filesystem::recursive_directory_iterator{settings.directory}) {
    if (!settings.starts_cold) break;
    posix_fadvise(open_path(entry, O_RDONLY).value().get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

void measure_updates(const BenchmarkSettings& settings) {
  populate_store(settings);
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
  const uint64_t metadata_size = std::filesystem::file_size(settings.directory / "metadata");
  const TimePoint start_time = BootClock::now();
  const auto store = open_store(settings);
  const size_t client_count = store->list_rows<ClientRow>().size();
  fmt::print("{} files, {} clients, {} MiB of log, {} MiB of metadata: open in {:.1f} ms\n",
             store->get_space_usage().file_count, client_count,
             store->get_statistics().log_used_bytes >> 20, metadata_size >> 20,
             1000 * get_seconds_since(start_time));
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
  app.add_flag("--no-reads", settings.skips_reads, "Write a record without reading it first");
  app.add_flag("--cold", settings.starts_cold, "Evict the store from the page cache first");
  const auto add_command = [&](const char* name, const char* description, auto measure) {
    return app.add_subcommand(name, description)->callback([&, measure] { measure(settings); });
  };
  add_command("device", "Latency and bandwidth of the device", measure_device);
  add_command("updates", "Durable updates of records", measure_updates);
  add_command("reads", "Reads of records that are not cached", measure_cold_reads);
  add_command("restart", "Start-up after a kill under load", measure_restart);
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
