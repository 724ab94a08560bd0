#include "replication/driver/log_receiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <thread>

#include "replication/transport/striped_stream.h"
#include "storage/snapshot_format.h"

namespace rangefs {
namespace {

/// Waits for room in the write buffer if necessary. Fails after `timeout`: room may depend on a
/// later commit position, which only a new stream can bring.
IoResult<LogPosition> append_batch(LogStore& store, std::string_view bytes, Duration timeout,
                                   const std::stop_token& stop_token) {
  const TimePoint deadline = BootClock::now() + timeout;
  while (true) {
    IoResult<LogPosition> position = store.append_batch(bytes);
    if (position || position.error().kind != IoErrorKind::kWouldBlock) return position;
    // A full store calls back at once.
    if (store.get_space_usage().available_bytes == 0) {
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
NetResult<std::optional<LogPosition>> receive_log(const LogReceiver& receiver, Hello hello,
                                                  const std::shared_ptr<Channel>& channel,
                                                  bool can_rewind,
                                                  const std::stop_token& stop_token) {
  LogStore& store = *receiver.disk.get_store();
  const Duration timeout = 2 * receiver.timing.lease;
  StripedStream stream(channel);
  const std::stop_callback on_stop(stop_token, [&] { stream.shut_down(); });
  std::jthread connector;
  const LogRequest request{store.get_last_cursor(), can_rewind};
  RANGEFS_RETURN_IF_ERROR(channel->send_value(PeerMessageType::kLogRequest, request, timeout));
  // One sync can cover several batches, and then needs only one acknowledgement.
  const auto acknowledged_position = std::make_shared<std::atomic<LogPosition>>(0);
  LogPosition position = request.cursor.position;
  while (true) {
    const auto message = stream.receive_message(timeout);
    RANGEFS_RETURN_IF_ERROR(message);
    XdrReader reader(message->payload);
    if (message->type == PeerMessageType::kSnapshotRequired) return std::nullopt;
    if (message->type == PeerMessageType::kRewind && reader(position)) return position;
    const auto batch = stream.complete_batch(*message, timeout);
    RANGEFS_RETURN_IF_ERROR(batch);
    if (!connector.joinable()) {
      receiver.disk.set_lacks_snapshot_space(false);
      hello.stream_id = batch->stream_id;
      connector =
          std::jthread(open_further_channels, std::cref(receiver.network), hello, std::ref(stream));
    }
    store.set_replicated_position(batch->commit_position);
    const bool is_keepalive = batch->bytes.empty();
    if (!is_keepalive) {
      const IoResult<LogPosition> appended = append_batch(store, batch->bytes, timeout, stop_token);
      if (!appended) {
        return make_net_error(appended.error().kind == IoErrorKind::kNoSpace ? ENOSPC : EIO,
                              appended.error().message);
      }
      position = *appended;
    }
    store.call_when_durable(position, [=, &store] {
      const LogPosition durable = store.get_local_durable_position();
      if (acknowledged_position->exchange(durable) == durable && !is_keepalive) return;
      // A failure shuts the channel down, which the receiving thread notices.
      static_cast<void>(channel->send_value(PeerMessageType::kAcknowledgement, durable, timeout));
    });
  }
}

NetResult<void> receive_snapshot(const LogReceiver& receiver, const std::string& primary,
                                 Channel& channel, bool needs_full_copy) {
  bool is_primary_reachable = false;
  bool keeps_store = false;
  receiver.coordinator.update_member([&](GroupMember& member, TimePoint now) {
    is_primary_reachable = member.find_reachable_peer(primary, now) != nullptr;
  });
  // The previous call has given the member the current state of the disk.
  receiver.coordinator.update_member(
      [&](GroupMember& member, TimePoint now) { keeps_store = member.must_keep_store(now); });
  // After an interruption, such a copy can still take over.
  const bool keeps_identity = keeps_store && receiver.disk.get_store() != nullptr;
  if (!is_primary_reachable) return make_net_error(EAGAIN, "its heartbeats do not arrive");
  const auto convert_error = [](const IoError& error) {
    return NetError{error.kind == IoErrorKind::kNoSpace ? ENOSPC : EIO, error.message};
  };
  const auto installer =
      receiver.disk.create_installer(needs_full_copy && !keeps_store).map_error(convert_error);
  RANGEFS_RETURN_IF_ERROR(installer);
  if (keeps_store) (*installer)->keep_previous_store();
  RANGEFS_RETURN_IF_ERROR(channel.send_message(PeerMessageType::kSnapshotRequest,
                                               (*installer)->get_manifest(), kTransferTimeout));
  for (bool is_first_chunk = true;; is_first_chunk = false) {
    const auto chunk =
        channel.receive_value<SnapshotMessage>(PeerMessageType::kSnapshotChunk, kTransferTimeout);
    RANGEFS_RETURN_IF_ERROR(chunk);
    if (keeps_identity ? XdrReader{chunk->bytes}.read_value<SnapshotChunk>().is_last
                       : is_first_chunk) {
      RANGEFS_RETURN_IF_ERROR(receiver.disk.discard_identity().map_error(convert_error));
    }
    receiver.coordinator.report_catch_up(receiver.name, &chunk->progress);
    const auto is_complete = (*installer)->install_chunk(chunk->bytes).map_error(convert_error);
    if (!is_complete && is_complete.error().error_number == ENOSPC) {
      receiver.disk.set_lacks_snapshot_space(keeps_store);
    }
    RANGEFS_RETURN_IF_ERROR(is_complete);
    if (*is_complete) {
      receiver.disk.set_lacks_snapshot_space(false);
      spdlog::info("installed a snapshot of {} files and {} MiB", chunk->progress.copied_file_count,
                   chunk->progress.byte_count >> 20);
      return {};
    }
  }
}

/// UINT64_MAX if unknown.
uint64_t get_primary_used_bytes(const LogReceiver& receiver, const std::string& primary) {
  uint64_t used_bytes = UINT64_MAX;
  receiver.coordinator.wait_until({}, {}, [&](const GroupMember& member) {
    const Heartbeat* heartbeat = member.find_reachable_peer(primary, BootClock::now());
    if (heartbeat != nullptr) used_bytes = heartbeat->disk.pool_used_bytes;
    return true;
  });
  return used_bytes;
}

/// A full disk cannot apply the log up to a deletion, but a snapshot skips the deleted data.
bool should_skip_log(const LogReceiver& receiver, const std::string& primary) {
  const DiskState disk = receiver.disk.get_state();
  return get_primary_used_bytes(receiver, primary) <
             std::min(disk.pool_capacity_bytes, disk.pool_used_bytes) &&
         receiver.coordinator.wait_until({}, {}, [&](const GroupMember& member) {
           return member.get_state() && std::ranges::count(member.get_state()->in_sync,
                                                           receiver.name, &Replica::name) == 0;
         });
}

}  // namespace

IoResult<> LogReceiver::follow_primary(const Role& role, const std::stop_token& stop_token) const {
  std::string logged_message;
  bool has_lacked_space = false;
  bool needs_full_copy = false;
  bool skips_log = false;
  uint64_t full_copy_bytes = 0;  // The primary's used bytes at the last full copy.
  // A new primary accepts streams a moment after it is announced.
  constexpr Duration kMinRetryDelay = std::chrono::milliseconds{2};
  Duration retry_delay = kMinRetryDelay;
  while (!stop_token.stop_requested()) {
    const TimePoint start_time = BootClock::now();
    const Hello hello{.sender = {.disk_id = disk.get_state().disk_id},
                      .recipient = role.primary,
                      .epoch = role.epoch};
    const auto channel = network.open_channel(hello);
    NetResult<void> result = channel.map([](const auto&) {});
    if (channel) {
      const std::stop_callback on_stop(stop_token, [&] { (*channel)->shut_down(); });
      coordinator.watch_stream(role.primary, *channel);
      // An empty store has its own store ID, so the log alone cannot make it a copy.
      for (bool can_rewind = true; !skips_log && !disk.get_state().is_empty();) {
        const auto fork = receive_log(*this, hello, *channel, can_rewind, stop_token);
        if (!fork && fork.error().error_number == ENOSPC && should_skip_log(*this, role.primary))
          skips_log = true;
        if (!fork) result = tl::make_unexpected(fork.error());
        if (!fork || !*fork) break;
        const IoResult<bool> is_rewound = disk.rewind_log(**fork);
        RANGEFS_RETURN_IF_ERROR(is_rewound);
        can_rewind = *is_rewound;
      }
      if (result) {
        const bool had_store = disk.get_store() != nullptr;
        result =
            receive_snapshot(*this, role.primary, **channel, std::exchange(needs_full_copy, false));
        // A file can grow before another shrinks. A second failure shows that the disk is too
        // small, until the data has shrunk by a tenth.
        if (!result && result.error().error_number == ENOSPC) {
          const uint64_t used_bytes = get_primary_used_bytes(*this, role.primary);
          needs_full_copy =
              !std::exchange(has_lacked_space, true) || used_bytes < full_copy_bytes / 10 * 9;
          if (needs_full_copy) full_copy_bytes = used_bytes == UINT64_MAX ? 0 : used_bytes;
        }
        if (result) has_lacked_space = false;
        skips_log &= needs_full_copy;
        coordinator.report_catch_up(name, nullptr);
        RANGEFS_RETURN_IF_ERROR(disk.reopen_store());
        // The installer cannot keep a store that it finds damaged.
        if (had_store && disk.get_store() == nullptr &&
            disk.get_state().disk_id == hello.sender.disk_id) {
          RANGEFS_RETURN_IF_ERROR(disk.discard_identity());
        }
      }
      (*channel)->shut_down();
    }
    const bool was_established = BootClock::now() - start_time > timing.lease;
    if (result || was_established) retry_delay = kMinRetryDelay;
    if (result) continue;
    if (channel && was_established) on_stream_end();
    const bool lacks_space = result.error().error_number == ENOSPC;
    if ((lacks_space || retry_delay == timing.standby_timeout) &&
        result.error().message != logged_message) {
      logged_message = result.error().message;
      spdlog::warn("cannot follow the primary {}: {}", role.primary, logged_message);
    }
    // Each such attempt fills the disk again.
    const bool is_too_small = has_lacked_space && !needs_full_copy && lacks_space;
    const Duration delay =
        is_too_small || disk.get_state().lacks_snapshot_space ? 5 * timing.lease : retry_delay;
    coordinator.wait_until(stop_token, delay, [](const GroupMember&) { return false; });
    retry_delay = std::min(2 * retry_delay, timing.standby_timeout);
  }
  return {};
}

}  // namespace rangefs
