#include "replication/driver/log_sender.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/periodic_thread.h"
#include "base/scheduling.h"
#include "base/thread_start.h"

namespace rangefs {
namespace {

constexpr std::chrono::microseconds kEpochRecordPollInterval{200};

tl::unexpected<NetError> convert_error(const IoError& error) {
  return make_net_error(EIO, error.message);
}

}  // namespace

LogSender::LogSender(Epoch epoch, ReplicatedLog& store, Coordinator& coordinator,
                     GroupTiming timing)
    : epoch_(epoch), store_(store), coordinator_(coordinator), timing_(timing) {
  local_disk_thread_ = std::jthread(std::bind_front(&LogSender::report_local_disk, this));
  pool_limit_thread_ = start_periodic_thread([this] {
    update_pool_limit();
    return timing_.get_stall_timeout() / 4;
  });
}

// A write that no standby can store would block every later commit, including the deletions.
void LogSender::update_pool_limit() {
  std::optional<uint64_t> limit_bytes;
  coordinator_.wait_until({}, {}, [&](const GroupMember& member) {
    if (!member.get_state()) return true;
    for (const Replica& replica : member.get_state()->in_sync) {
      if (replica.name == member.get_state()->primary) continue;
      const Heartbeat* peer = member.find_reachable_peer(replica.name, PauseAwareClock::now());
      const DiskState disk = peer != nullptr ? peer->disk : DiskState{};
      limit_bytes =
          std::max(limit_bytes.value_or(0), disk.is_pool_stalled ? 0 : disk.pool_capacity_bytes);
    }
    return true;
  });
  store_.set_pool_limit(limit_bytes.value_or(UINT64_MAX));
}

// The member otherwise sees the local disk only when its timers run.
void LogSender::report_local_disk(const std::stop_token& stop_token) {
  while (get_epoch(store_.get_local_durable_position()) < epoch_) {
    if (stop_token.stop_requested()) return;
    std::this_thread::sleep_for(kEpochRecordPollInterval);
  }
  coordinator_.update_member([](GroupMember&, TimePoint) {});
  // This takes the place of a standby's acknowledgements until the first one has joined.
  while (!stop_token.stop_requested()) {
    const LogPosition position = store_.get_last_cursor().position;
    if (!coordinator_.record_local_position(epoch_, position)) return;
    store_.wait_for_batch(position, timing_.get_stall_timeout(), stop_token);
  }
}

void LogSender::close_older_streams() {
  const std::lock_guard lock(mutex_);
  for (Subscriber& subscriber : subscribers_) {
    if (subscriber.protocol_version < kProtocolVersion) close_subscriber(subscriber);
  }
}

void LogSender::close_subscriber(Subscriber& subscriber) {
  subscriber.stop_source.request_stop();
  subscriber.stream.shut_down();
  progress_condition_.notify_all();
}

void LogSender::serve_further_channel(const std::shared_ptr<Channel>& channel, const Hello& hello) {
  const auto find_subscriber = [&] {
    return std::ranges::find(subscribers_, hello.stream_id, &Subscriber::stream_id);
  };
  std::unique_lock lock(mutex_);
  auto subscriber = find_subscriber();
  if (subscriber == subscribers_.end() || subscriber->replica != hello.sender ||
      !subscriber->stream.add_channel(hello.channel_index, channel)) {
    return;
  }
  lock.unlock();
  // The standby sends nothing here, so this waits for the end of the connection.
  for (bool is_open = true; is_open;) {
    const auto message = channel->receive_message(kTransferTimeout);
    is_open = !message && message.error().error_number == ETIMEDOUT;
  }
  lock.lock();
  subscriber = find_subscriber();
  if (subscriber != subscribers_.end()) close_subscriber(*subscriber);
}

void LogSender::serve_standby(const std::shared_ptr<Channel>& channel, const Hello& hello) {
  if (hello.epoch != epoch_) return;
  if (hello.stream_id != 0) return serve_further_channel(channel, hello);
  const std::string& name = hello.sender.name;
  const auto is_same_standby = [&](const Subscriber& other) { return other.replica.name == name; };
  // Heartbeats go to the member's address, so they tell it from a replaced machine of that name.
  if (!coordinator_.wait_until({}, timing_.standby_timeout, [&](const GroupMember& member) {
        const Heartbeat* peer = member.find_reachable_peer(name, PauseAwareClock::now());
        return peer != nullptr && peer->disk.disk_id == hello.sender.disk_id;
      })) {
    return;
  }
  std::unique_lock lock(mutex_);
  // One stream at a time keeps a standby's acknowledgements and failures in order.
  progress_condition_.wait(lock, [&] {
    for (Subscriber& other : subscribers_) {
      if (is_same_standby(other) && !other.stop_source.stop_requested()) close_subscriber(other);
    }
    return std::none_of(subscribers_.begin(), subscribers_.end(), is_same_standby);
  });
  if (is_stopped_) return;
  const auto subscriber =
      subscribers_.emplace(subscribers_.end(), hello, ++last_stream_id_, channel);
  lock.unlock();

  coordinator_.watch_stream(name, channel);
  // A member of an earlier version retries until it is upgraded. `health` reports it.
  const bool may_stream = coordinator_.wait_until({}, {}, [&](const GroupMember& member) {
    return member.may_stream_to(hello.protocol_version);
  });
  if (const auto result = may_stream ? answer_requests(*subscriber) : NetResult<void>{}; !result) {
    spdlog::info("the stream to {} ended: {}", name, result.error().message);
  }
  coordinator_.report_catch_up(name, nullptr);
  coordinator_.update_member(
      [&](GroupMember& member, TimePoint) { member.record_stream_failure(epoch_, name); });
  lock.lock();
  subscribers_.erase(subscriber);
  progress_condition_.notify_all();
}

NetResult<void> LogSender::answer_requests(Subscriber& subscriber) {
  Channel& channel = *subscriber.channel;
  LogStreamSender core(store_, timing_);
  while (true) {
    const auto request = channel.receive_message(kTransferTimeout);
    RANGEFS_RETURN_IF_ERROR(request);
    if (request->type == PeerMessageType::kSnapshotRequest) {
      return send_snapshot(subscriber, request->payload);
    }
    LogRequest log_request;
    if (request->type != PeerMessageType::kLogRequest ||
        !XdrReader(request->payload)(log_request)) {
      return Channel::reject(*request);
    }
    const LogStreamSender::Answer answer = core.answer_request(log_request);
    if (answer.kind == LogStreamSender::Answer::Kind::kStream) return send_log(subscriber, core);
    if (!answer.read_error.empty()) {
      spdlog::warn("cannot send the log to {}: {}", subscriber.replica.name, answer.read_error);
    }
    if (answer.kind == LogStreamSender::Answer::Kind::kRewind) {
      RANGEFS_RETURN_IF_ERROR(channel.send_value(PeerMessageType::kRewind, answer.fork_position,
                                                 timing_.get_stall_timeout()));
      continue;
    }
    coordinator_.update_member([&](GroupMember& member, TimePoint) {
      member.record_stream_failure(epoch_, subscriber.replica.name);
    });
    if (!coordinator_.wait_until({}, timing_.standby_timeout, [&](const GroupMember& member) {
          return member.may_overwrite(subscriber.replica);
        })) {
      return make_net_error(EAGAIN, "it needs a snapshot, but must first leave the in-sync set");
    }
    RANGEFS_RETURN_IF_ERROR(
        channel.send_message(PeerMessageType::kSnapshotRequired, {}, timing_.get_stall_timeout()));
  }
}

NetResult<void> LogSender::send_snapshot(Subscriber& subscriber, std::string_view manifest) {
  const auto reader = store_.create_snapshot(manifest);
  if (!reader) return convert_error(reader.error());
  while (true) {
    const IoResult<std::string> chunk = (*reader)->read_chunk();
    if (!chunk) return convert_error(chunk.error());
    if (chunk->empty()) return {};
    const SnapshotProgress progress = (*reader)->get_progress();
    coordinator_.report_catch_up(subscriber.replica.name, &progress);
    RANGEFS_RETURN_IF_ERROR(subscriber.channel->send_value(
        PeerMessageType::kSnapshotChunk, SnapshotMessage{progress, *chunk}, kTransferTimeout));
  }
}

NetResult<void> LogSender::send_log(Subscriber& subscriber, LogStreamSender& core) {
  request_short_time_slice();  // Every commit waits for this thread, and for the one that it
                               // starts.
  pthread_setname_np(pthread_self(), "log-send");
  const std::jthread receiver = try_start_thread([&] { receive_acknowledgements(subscriber); });
  if (!receiver.joinable()) return make_net_error(EAGAIN, "cannot start a thread");
  const std::stop_token stop_token = subscriber.stop_source.get_token();
  NetResult<void> result;
  while (result) {
    const TimePoint now = BootClock::now();
    auto batch = core.take_batch(coordinator_.get_commit_positions(), now);
    if (stop_token.stop_requested()) {
      result = make_net_error(EIO, "the connection was closed");
    } else if (!batch) {
      result = convert_error(batch.error());
    } else if (*batch) {
      coordinator_.record_sent_batch(core.get_position(), (*batch)->bytes.size());
      (*batch)->stream_id = subscriber.stream_id;
      result = subscriber.stream.send_batch(**batch, now);
    }
    if (!result) break;
    store_.wait_for_batch(core.get_position(), core.get_keepalive_time() - now, stop_token);
    const TimePoint batch_time = core.get_batch_time(subscriber.acknowledged_position);
    if (batch_time > now) std::this_thread::sleep_for(batch_time - BootClock::now());
  }
  subscriber.stream.shut_down();
  return result;
}

void LogSender::receive_acknowledgements(Subscriber& subscriber) {
  pthread_setname_np(pthread_self(), "log-acknowledge");
  while (const auto position = subscriber.channel->receive_value<LogPosition>(
             PeerMessageType::kAcknowledgement, kTransferTimeout)) {
    subscriber.acknowledged_position = *position;
    if (const auto commits =
            coordinator_.record_acknowledgement(epoch_, subscriber.replica, *position)) {
      store_.complete_commits(commits->with_local_disk, commits->without_local_disk);
    }
    const std::lock_guard lock(mutex_);
    progress_condition_.notify_all();
  }
  const std::lock_guard lock(mutex_);
  close_subscriber(subscriber);
}

// Every other log is then a prefix of that standby's.
void LogSender::wait_for_acknowledgement(const std::string& name, Duration timeout) {
  const LogPosition position = store_.get_last_cursor().position;
  std::unique_lock lock(mutex_);
  progress_condition_.wait_for(lock, timeout, [&] {
    return std::ranges::all_of(subscribers_, [&](const Subscriber& entry) {
      return entry.replica.name != name || entry.stop_source.stop_requested() ||
             entry.acknowledged_position >= position;
    });
  });
}

void LogSender::stop() {
  local_disk_thread_ = {};
  pool_limit_thread_ = {};
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  for (Subscriber& subscriber : subscribers_) close_subscriber(subscriber);
  progress_condition_.wait(lock, [&] { return subscribers_.empty(); });
}

}  // namespace rangefs
