#include "replication/driver/log_receiver.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <thread>

#include "base/scheduling.h"
#include "base/thread_start.h"
#include "replication/core/log_conflict.h"
#include "replication/core/log_stream_receiver.h"
#include "replication/transport/striped_stream.h"

namespace rangefs {
namespace {

NetError convert_error(const IoError& error) {
  return {error.kind == IoErrorKind::kNoSpace ? ENOSPC : EIO, error.message};
}

/// Decides whether a standby logs batches that its block pool has no space for. One that commits
/// need does, once the primary has had time to refuse writes, so that locks and removals continue.
class PoolStallPolicy {
 public:
  explicit PoolStallPolicy(const LogReceiver& receiver) : receiver_(receiver) {}

  bool may_log_batch(const LogStore& store) {
    if (!store.get_pool_space().is_stalled) {
      stall_time_.reset();
      return false;
    }
    const TimePoint now = BootClock::now();
    stall_time_ = stall_time_.value_or(now);
    return now - *stall_time_ >= receiver_.timing.get_stall_timeout() &&
           receiver_.coordinator.wait_until(
               {}, {}, [&](const GroupMember& member) { return member.is_indispensable(now); });
  }

 private:
  const LogReceiver& receiver_;
  std::optional<TimePoint> stall_time_;
};

/// Waits for room in the write buffer if necessary. Fails after `timeout`: room may depend on a
/// later commit position, which only a new stream can bring.
IoResult<LogPosition> append_batch(LogStreamReceiver& core, LogStore& store,
                                   PoolStallPolicy& stall_policy, const StreamBatch& batch,
                                   Duration timeout, const std::stop_token& stop_token) {
  const TimePoint deadline = BootClock::now() + timeout;
  while (true) {
    IoResult<LogPosition> position = core.receive_batch(batch, stall_policy.may_log_batch(store));
    if (position || position.error().kind != IoErrorKind::kWouldBlock) return position;
    // A full store calls back at once.
    if (store.get_statistics().is_out_of_space) {
      if (stop_token.stop_requested()) return position;
      if (BootClock::now() >= deadline) return make_system_error(ENOSPC, "append to", "the log");
      std::this_thread::sleep_for(std::chrono::milliseconds{1});
    }
    auto writable = std::make_shared<std::promise<void>>();
    const std::future<void> future = writable->get_future();
    store.call_when_writable([writable = std::move(writable)] { writable->set_value(); });
    if (future.wait_for(timeout) == std::future_status::timeout) return position;
  }
}

/// After a failure, `stream` continues with the channels that it has.
void open_further_channels(const std::stop_token& stop_token, const PeerNetwork& network,
                           Hello hello, StripedStream& stream) {
  while (!stop_token.stop_requested() && ++hello.channel_index < StripedStream::kChannelCount) {
    const auto channel = network.open_channel(hello);
    if (!channel || !stream.add_channel(hello.channel_index, *channel)) return;
  }
}

/// `channel` was opened with `hello`. Returns the position to rewind to, or nothing if a snapshot
/// is required.
NetResult<std::optional<LogPosition>> receive_log(const LogReceiver& receiver,
                                                  LogStreamReceiver& core, Hello hello,
                                                  const std::shared_ptr<Channel>& channel,
                                                  const LogRequest& request,
                                                  const std::stop_token& stop_token) {
  LogStore& store = *receiver.disk.get_store();
  const Duration timeout = 2 * receiver.timing.get_stall_timeout();
  StripedStream stream(channel);
  const std::stop_callback on_stop(stop_token, [&] { stream.shut_down(); });
  std::jthread connector;
  PoolStallPolicy stall_policy(receiver);
  RANGEFS_RETURN_IF_ERROR(channel->send_value(PeerMessageType::kLogRequest, request, timeout));
  // One sync can cover several batches, and then needs only one acknowledgement.
  const auto acknowledged_position = std::make_shared<std::atomic<LogPosition>>(0);
  while (true) {
    const auto message = stream.receive_message(timeout);
    RANGEFS_RETURN_IF_ERROR(message);
    XdrReader reader(message->payload);
    if (message->type == PeerMessageType::kSnapshotRequired) return std::nullopt;
    if (LogPosition fork = 0; message->type == PeerMessageType::kRewind && reader(fork))
      return fork;
    const auto batch = stream.complete_batch(*message, timeout);
    RANGEFS_RETURN_IF_ERROR(batch);
    if (!connector.joinable()) {
      hello.stream_id = batch->stream_id;
      connector = try_start_thread(open_further_channels, std::cref(receiver.network), hello,
                                   std::ref(stream));
    }
    const auto position = append_batch(core, store, stall_policy, *batch, timeout, stop_token)
                              .map_error(convert_error);
    RANGEFS_RETURN_IF_ERROR(position);
    receiver.coordinator.record_received_commit(batch->commit_position);
    store.call_when_durable(*position, [=, &store, is_keepalive = batch->bytes.empty()] {
      const LogPosition durable = store.get_local_durable_position();
      if (acknowledged_position->exchange(durable) == durable && !is_keepalive) return;
      // A failure shuts the channel down, which the receiving thread notices.
      static_cast<void>(channel->send_value(PeerMessageType::kAcknowledgement, durable, timeout));
    });
  }
}

/// Fails, and makes the member stay out, if the answer of the primary of `role` could discard
/// committed entries.
NetResult<void> check_log_conflict(const LogReceiver& receiver, const Role& role,
                                   const std::stop_token& stop_token,
                                   std::optional<LogPosition> fork_position) {
  const auto channel =
      receiver.network.open_channel({.recipient = role.primary, .epoch = kRepairEpoch});
  RANGEFS_RETURN_IF_ERROR(channel);
  const std::stop_callback on_stop(stop_token, [&] { (*channel)->shut_down(); });
  const Duration timeout = 2 * receiver.timing.get_stall_timeout();
  RANGEFS_RETURN_IF_ERROR((*channel)->send_message(PeerMessageType::kEpochIdsRequest, {}, timeout));
  const auto primary_ids =
      (*channel)->receive_value<std::vector<EpochId>>(PeerMessageType::kRepairData, timeout);
  RANGEFS_RETURN_IF_ERROR(primary_ids);
  const LogStore& store = *receiver.disk.get_store();
  const std::vector<EpochId> own_ids = store.list_epoch_ids();
  bool has_conflict = false;
  receiver.coordinator.update_member([&](GroupMember& member, TimePoint) {
    has_conflict = has_log_conflict({own_ids, store.get_last_position(),
                                     member.get_progress().committed_position, *primary_ids,
                                     role.epoch, fork_position});
    if (has_conflict) member.record_conflicting_log();
  });
  if (has_conflict) return make_net_error(EIO, "it lacks entries that may be committed");
  return {};
}

NetResult<void> receive_snapshot(const LogReceiver& receiver, LogStreamReceiver& core,
                                 const std::string& primary, Channel& channel) {
  bool is_primary_reachable = false;
  bool keeps_store = false;
  receiver.coordinator.update_member([&](GroupMember& member, TimePoint now) {
    is_primary_reachable = member.find_reachable_peer(primary, now) != nullptr;
  });
  // The previous call has given the member the current state of the disk.
  receiver.coordinator.update_member(
      [&](GroupMember& member, TimePoint now) { keeps_store = member.must_keep_store(now); });
  if (!is_primary_reachable) return make_net_error(EAGAIN, "its heartbeats do not arrive");
  const auto manifest = core.begin_snapshot(keeps_store).map_error(convert_error);
  RANGEFS_RETURN_IF_ERROR(manifest);
  RANGEFS_RETURN_IF_ERROR(
      channel.send_message(PeerMessageType::kSnapshotRequest, *manifest, kTransferTimeout));
  while (true) {
    const auto chunk =
        channel.receive_value<SnapshotMessage>(PeerMessageType::kSnapshotChunk, kTransferTimeout);
    RANGEFS_RETURN_IF_ERROR(chunk);
    receiver.coordinator.report_catch_up(receiver.name, &chunk->progress);
    const auto is_complete = core.receive_snapshot_chunk(chunk->bytes).map_error(convert_error);
    RANGEFS_RETURN_IF_ERROR(is_complete);
    if (*is_complete) {
      spdlog::info("installed a snapshot of {} files and {} MiB", chunk->progress.copied_file_count,
                   chunk->progress.byte_count >> 20);
      return {};
    }
  }
}

}  // namespace

// A thread of its own, because the threads of a primary would inherit its time slice.
IoResult<> LogReceiver::follow_primary(const Role& role, const std::stop_token& stop_token) const {
  return start_or_defer_task([&] {
           request_short_time_slice();  // Every commit waits for this thread.
           pthread_setname_np(pthread_self(), "log-receive");
           return receive_streams(role, stop_token);
         })
      .get();
}

IoResult<> LogReceiver::receive_streams(const Role& role, const std::stop_token& stop_token) const {
  std::string logged_message;
  LogStreamReceiver core(disk);
  // A new primary accepts streams a moment after it is announced.
  constexpr Duration kMinRetryDelay = std::chrono::milliseconds{2};
  Duration retry_delay = kMinRetryDelay;
  while (!stop_token.stop_requested()) {
    // A replaced machine that boots under this name gets no heartbeats, and must not end the stream
    // of its replacement.
    if (!coordinator.wait_until(
            stop_token, timing.get_stall_timeout(), [&](const GroupMember& member) {
              return member.find_reachable_peer(role.primary, PauseAwareClock::now()) != nullptr;
            })) {
      continue;
    }
    const TimePoint start_time = BootClock::now();
    const Hello hello{.sender = {.disk_id = disk.get_state().disk_id},
                      .recipient = role.primary,
                      .epoch = role.epoch};
    const auto channel = network.open_channel(hello);
    NetResult<void> result = channel.map([](const auto&) {});
    if (channel) {
      const std::stop_callback on_stop(stop_token, [&] { (*channel)->shut_down(); });
      coordinator.watch_stream(role.primary, *channel);
      while (const std::optional<LogRequest> request = core.make_request()) {
        const auto fork = receive_log(*this, core, hello, *channel, *request, stop_token);
        result =
            fork.and_then(std::bind_front(check_log_conflict, std::cref(*this), role, stop_token));
        if (!result || !*fork) break;
        RANGEFS_RETURN_IF_ERROR(core.receive_rewind(**fork));
      }
      if (result) {
        result = receive_snapshot(*this, core, role.primary, **channel);
        uint64_t primary_used_bytes = 0;
        coordinator.update_member([&](GroupMember& member, TimePoint now) {
          primary_used_bytes = member.get_primary_used_bytes(now);
        });
        coordinator.report_catch_up(name, nullptr);
        RANGEFS_RETURN_IF_ERROR(core.end_snapshot(primary_used_bytes));
      } else if (result.error().error_number == ENOSPC) {
        coordinator.update_member(
            [&](GroupMember& member, TimePoint now) { core.record_full_disk(member, now); });
      }
      (*channel)->shut_down();
    }
    const bool was_established = BootClock::now() - start_time > timing.get_stall_timeout();
    if (result || was_established) retry_delay = kMinRetryDelay;
    if (result) continue;
    const bool lacks_space = result.error().error_number == ENOSPC;
    if ((lacks_space || retry_delay == timing.standby_timeout) &&
        result.error().message != logged_message) {
      logged_message = result.error().message;
      spdlog::warn("cannot follow the primary {}: {}", role.primary, logged_message);
    }
    const bool is_too_small = core.is_disk_too_small() && lacks_space;
    const Duration delay = is_too_small || disk.get_state().lacks_snapshot_space
                               ? 5 * timing.get_stall_timeout()
                               : retry_delay;
    coordinator.wait_until(stop_token, delay, [](const GroupMember&) { return false; });
    retry_delay = std::min(2 * retry_delay, timing.standby_timeout);
  }
  return {};
}

}  // namespace rangefs
