// The protocol core's time per request, without sockets. Requests go to random files, so the large
// size measures cache misses.

#include <benchmark/benchmark.h>

#include <deque>
#include <random>

#include "base/check.h"
#include "state/nfs_server.h"
#include "storage/support/memory_disk.h"
#include "wire/compound_builder.h"

namespace rangefs::nfs {
namespace {

constexpr int kFilesPerClient = 13;
constexpr uint64_t kHeldLockCount = 4;

struct LastReplyConnection : Connection {
  void send_record(std::string_view record) override { reply = record; }
  void close_connection() override {}
  std::string reply;
};

struct BenchmarkClient {
  std::shared_ptr<LastReplyConnection> connection = std::make_shared<LastReplyConnection>();
  SequenceArgs sequence;
};

struct BenchmarkFile {
  std::array<uint8_t, 28> filehandle{};
  Stateid lock_stateid;
};

class CoreFixture {
 public:
  explicit CoreFixture(int client_count) : clients_(client_count) {
    start_server();
    for (BenchmarkClient& client : clients_) establish_session(client);
    for (int index = 0; index < client_count * kFilesPerClient; ++index) open_file(index);
  }

  void start_server() {
    const auto fill_random = [this](std::span<uint8_t> bytes) {
      for (uint8_t& byte : bytes) byte = random_();
    };
    server_.emplace(*store_,
                    NfsServerOptions{.grant_delegations = false, .fill_random = fill_random},
                    TimePoint{});
  }
  void stop_server() { server_.reset(); }

  void lock_and_unlock_random_file() {
    const size_t index = random_() % files_.size();
    const BenchmarkFile& file = files_[index];
    const PutFhArgs put_file{view_bytes(file.filehandle)};
    call_server(get_client(index), put_file,
                LockArgs{.type = LockType::kBlockingWrite,
                         .length = 1,
                         .locker = {.stateid = file.lock_stateid}});
    call_server(get_client(index), put_file, LockUArgs{.stateid = file.lock_stateid, .length = 1});
  }

  void read_and_write_random_file() {
    const size_t index = random_() % files_.size();
    const BenchmarkFile& file = files_[index];
    call_server(get_client(index), PutFhArgs{view_bytes(file.filehandle)},
                ReadArgs{file.lock_stateid, 2, 1},
                WriteArgs{.stateid = file.lock_stateid, .offset = 2, .data = "x"});
  }

  void open_and_close_random_file() {
    const size_t index = random_() % files_.size();
    call_server(get_client(index + 1), PutFhArgs{view_bytes(files_[index].filehandle)},
                OpenArgs{.share_access = kShareBoth, .owner = {.name = "second"}},
                CloseArgs{.stateid = kCurrentStateid});
  }

  /// Returns the stateid of a new owner without locks, on the first file.
  Stateid add_lock_owner() {
    const std::string name = std::to_string(random_());
    const std::string_view results =
        call_server(get_client(0), PutFhArgs{view_bytes(files_[0].filehandle)},
                    OpenArgs{.share_access = kShareBoth},
                    LockArgs{.length = 1, .locker = {true, kCurrentStateid, {.name = name}}},
                    LockUArgs{.stateid = kCurrentStateid, .length = 1});
    return XdrReader{results.substr(results.size() - 16)}.read_value<Stateid>();
  }

  void free_stateid(const Stateid& stateid) {
    call_server(get_client(0), FreeStateidArgs{stateid});
  }

 private:
  BenchmarkClient& get_client(size_t file_index) { return clients_[file_index % clients_.size()]; }

  /// Returns a reader at the first result.
  XdrReader send_request(BenchmarkClient& client, const auto&... args) {
    builder_.begin_call(1, {});
    builder_.add_operations(args...);
    client.connection->reply.clear();
    server_->handle_record(client.connection, builder_.finish_call().substr(kRecordMarkerSize), {});
    if (client.connection->reply.empty()) store_->run_pending_tasks();
    XdrReader reader{std::string_view{client.connection->reply}.substr(kRecordMarkerSize)};
    reader.read_value<MessagePrefix>();
    reader.read_value<ReplyHeader>();
    RANGEFS_CHECK(reader.read_value<CompoundReplyHeader>().status == Status::kOk &&
                  reader.is_valid());
    reader.read_value<ResultHeader>();
    return reader;
  }

  /// Returns the encoded results.
  std::string_view call_server(BenchmarkClient& client, const auto&... args) {
    ++client.sequence.sequence_id;
    return send_request(client, client.sequence, args...).get_remaining();
  }

  void establish_session(BenchmarkClient& client) {
    const std::string owner = std::to_string(random_());
    const auto exchange =
        send_request(client, ExchangeIdArgs{.owner = owner}).read_value<ExchangeIdResult>();
    const ChannelAttributes channel{0, 4096, 4096, 4096, 16, 16};
    client.sequence.session_id =
        send_request(client, CreateSessionArgs{exchange.client_id, exchange.sequence_id, 0, channel,
                                               channel})
            .read_value<CreateSessionResult>()
            .session_id;
    call_server(client, ReclaimCompleteArgs{});
  }

  void open_file(size_t index) {
    BenchmarkFile& file = files_.emplace_back();
    const std::string name = std::to_string(index);
    const OpenArgs open{.share_access = kShareBoth,
                        .create = CreateHow{},
                        .claim = {.type = ClaimType::kName, .name = name}};
    const LockArgs first_lock{
        .offset = 2,
        .length = 1,
        .locker = {true, kCurrentStateid, {.name = "pid=12345 owner=0123456789abcdef"}}};
    const std::string_view results =
        call_server(get_client(index), PutRootFhArgs{}, open, first_lock, GetFhArgs{});
    ResultHeader header;
    uint32_t filehandle_size = 0;
    XdrReader{results.substr(results.size() - 56)}(file.lock_stateid, header, filehandle_size,
                                                   file.filehandle);
    file.lock_stateid.seqid = 0;
    for (uint64_t lock_index = 2; lock_index <= kHeldLockCount; ++lock_index) {
      call_server(
          get_client(index), PutFhArgs{view_bytes(file.filehandle)},
          LockArgs{
              .offset = 2 * lock_index, .length = 1, .locker = {.stateid = file.lock_stateid}});
    }
  }

  std::mt19937_64 random_{1};
  std::unique_ptr<LogStore> store_ =
      LogStore::open(std::make_shared<MemoryDisk>(), make_stepped_options()).value();
  std::optional<NfsServer> server_;
  CompoundBuilder builder_;
  std::vector<BenchmarkClient> clients_;
  std::vector<BenchmarkFile> files_;
};

void measure_lock_pair(benchmark::State& state) {
  CoreFixture fixture{static_cast<int>(state.range(0))};
  while (state.KeepRunning()) fixture.lock_and_unlock_random_file();
}
BENCHMARK(measure_lock_pair)->Arg(1)->Arg(3000)->Iterations(1'000'000);

/// Includes the store's work for a durable write, on a disk in memory.
void measure_read_and_write(benchmark::State& state) {
  CoreFixture fixture{static_cast<int>(state.range(0))};
  while (state.KeepRunning()) fixture.read_and_write_random_file();
}
BENCHMARK(measure_read_and_write)->Arg(1)->Iterations(10'000);

void measure_open_and_close(benchmark::State& state) {
  CoreFixture fixture{static_cast<int>(state.range(0))};
  while (state.KeepRunning()) fixture.open_and_close_random_file();
}
BENCHMARK(measure_open_and_close)->Arg(2)->Arg(3000)->Iterations(100'000);

/// Loads the recovery records, as a new primary does before its first reply.
void measure_start(benchmark::State& state) {
  CoreFixture fixture{static_cast<int>(state.range(0))};
  while (state.KeepRunning()) {
    state.PauseTiming();
    fixture.stop_server();
    state.ResumeTiming();
    fixture.start_server();
  }
}
BENCHMARK(measure_start)->Arg(3000)->Iterations(50)->Unit(benchmark::kMillisecond);

/// Replaces the oldest of a file's lock owners.
void measure_owner_replacement(benchmark::State& state) {
  CoreFixture fixture{1};
  std::deque<Stateid> stateids(state.range(0));
  for (Stateid& stateid : stateids) stateid = fixture.add_lock_owner();
  while (state.KeepRunning()) {
    fixture.free_stateid(stateids.front());
    stateids.pop_front();
    stateids.push_back(fixture.add_lock_owner());
  }
}
BENCHMARK(measure_owner_replacement)->Arg(10)->Arg(80'000)->Arg(900'000)->Iterations(500);

}  // namespace
}  // namespace rangefs::nfs
