#include "replication/driver/log_sender.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/periodic_thread.h"

namespace rangefs {
namespace {

/// Each may pin a buffer of the store. Older batches are read from the log.
constexpr size_t kMaxRecentBatchCount = 32;

tl::unexpected<NetError> convert_error(const IoError& error) {
  return make_net_error(EIO, error.message);
}

}  // namespace

LogSender::LogSender(Epoch epoch, ReplicatedLog& store, Coordinator& coordinator,
                     GroupTiming timing)
    : epoch_(epoch), store_(store), coordinator_(coordinator), timing_(timing) {
  store_.set_batch_listener([this](const LogBatch& batch) { publish_batch(batch); });
  single_copy_thread_ = std::jthread(std::bind_front(&LogSender::commit_single_copy, this));
  pool_limit_thread_ = start_periodic_thread([this] {
    update_pool_limit();
    return timing_.lease / 4;
  });
}

// A write that no standby can store would block every later commit, including the deletions.
void LogSender::update_pool_limit() {
  std::optional<uint64_t> limit_bytes;
  coordinator_.wait_until({}, {}, [&](const GroupMember& member) {
    if (!member.get_state()) return true;
    for (const Replica& replica : member.get_state()->in_sync) {
      if (replica.name == member.get_state()->primary) continue;
      const Heartbeat* peer = member.find_reachable_peer(replica.name, BootClock::now());
      limit_bytes = std::max(limit_bytes.value_or(0),
                             peer != nullptr ? peer->disk.pool_capacity_bytes : UINT64_MAX);
    }
    return true;
  });
  store_.set_pool_limit(limit_bytes.value_or(UINT64_MAX));
}

// Takes the place of a standby's acknowledgements until the first one has joined.
void LogSender::commit_single_copy(const std::stop_token& stop_token) {
  LogPosition position = 0;
  while (coordinator_.record_local_position(epoch_, position)) {
    std::unique_lock lock(mutex_);
    if (!batch_condition_.wait(lock, stop_token, [&] { return last_position_ > position; })) return;
    position = last_position_;
  }
}

void LogSender::close_older_streams() {
  const std::lock_guard lock(mutex_);
  for (Subscriber& subscriber : subscribers_) {
    if (subscriber.protocol_version < kProtocolVersion) close_subscriber(subscriber);
  }
}

void LogSender::publish_batch(const LogBatch& batch) {
  coordinator_.record_sent_batch(batch);
  const std::lock_guard lock(mutex_);
  last_position_ = batch.last.position;
  batch_condition_.notify_one();
  for (Subscriber& subscriber : subscribers_) {
    if (subscriber.recent_batches.size() == kMaxRecentBatchCount) {
      subscriber.recent_batches.pop_front();
    }
    subscriber.recent_batches.push_back(batch);
    subscriber.condition.notify_one();
  }
}

void LogSender::close_subscriber(Subscriber& subscriber) {
  subscriber.is_closed = true;
  subscriber.stream.shut_down();
  subscriber.condition.notify_one();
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
  std::unique_lock lock(mutex_);
  // One stream at a time keeps a standby's acknowledgements and failures in order.
  for (Subscriber& other : subscribers_) {
    if (is_same_standby(other)) close_subscriber(other);
  }
  progress_condition_.wait(lock, [&] {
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
    IoResult<LogBatch> batch = store_.read_batch(log_request.cursor);
    if (batch) return send_log(subscriber, std::move(*batch));
    // A snapshot does not need the unreadable part of the log.
    if (batch.error().kind != IoErrorKind::kNotInLog) {
      spdlog::warn("cannot send the log to {}: {}", subscriber.replica.name, batch.error().message);
    }
    const std::optional<LogPosition> fork = store_.find_fork_position(log_request.cursor.position);
    if (fork && log_request.can_rewind) {
      RANGEFS_RETURN_IF_ERROR(channel.send_value(PeerMessageType::kRewind, *fork, timing_.lease));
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
        channel.send_message(PeerMessageType::kSnapshotRequired, {}, timing_.lease));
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

NetResult<void> LogSender::send_log(Subscriber& subscriber, LogBatch batch) {
  const std::jthread receiver([&] { receive_acknowledgements(subscriber); });
  NetResult<void> result;
  while (result) {
    const LogPosition commit_position =
        std::min(coordinator_.get_commit_position(), store_.get_local_durable_position());
    result = subscriber.stream.send_batch({commit_position, batch.bytes, subscriber.stream_id},
                                          BootClock::now());
    if (!result) break;
    IoResult<LogBatch> next = wait_for_batch(subscriber, batch.last);
    if (next) {
      batch = std::move(*next);
    } else {
      result = convert_error(next.error());
    }
  }
  subscriber.stream.shut_down();
  return result;
}

// Returns an empty batch when a keepalive is due.
IoResult<LogBatch> LogSender::wait_for_batch(Subscriber& subscriber, const LogCursor& cursor) {
  std::deque<LogBatch>& recent = subscriber.recent_batches;
  std::unique_lock lock(mutex_);
  const auto has_recent_batch = [&] {
    while (!recent.empty() && recent.front().last.position <= cursor.position) recent.pop_front();
    return !recent.empty();
  };
  if (subscriber.is_caught_up && !subscriber.condition.wait_for(lock, timing_.lease / 4, [&] {
        return subscriber.is_closed || has_recent_batch();
      })) {
    return LogBatch{.previous = cursor, .last = cursor};
  }
  if (subscriber.is_closed) return make_io_error(IoErrorKind::kIo, "the connection was closed");
  subscriber.is_caught_up = has_recent_batch() && recent.front().previous == cursor;
  if (subscriber.is_caught_up) {
    LogBatch batch = std::move(recent.front());
    recent.pop_front();
    return batch;
  }
  lock.unlock();
  IoResult<LogBatch> batch = store_.read_batch(cursor);
  lock.lock();
  subscriber.is_caught_up = batch && batch->bytes.empty();
  return batch;
}

void LogSender::receive_acknowledgements(Subscriber& subscriber) {
  while (const auto position = subscriber.channel->receive_value<LogPosition>(
             PeerMessageType::kAcknowledgement, kTransferTimeout)) {
    coordinator_.record_acknowledgement(epoch_, subscriber.replica, *position);
    const std::lock_guard lock(mutex_);
    subscriber.acknowledged_position = *position;
    progress_condition_.notify_all();
  }
  const std::lock_guard lock(mutex_);
  close_subscriber(subscriber);
}

void LogSender::wait_for_acknowledgements(Duration timeout) {
  std::unique_lock lock(mutex_);
  progress_condition_.wait_for(lock, timeout, [&] {
    return std::all_of(subscribers_.begin(), subscribers_.end(), [&](const Subscriber& entry) {
      return entry.is_closed || entry.acknowledged_position == 0 ||
             entry.acknowledged_position >= last_position_;
    });
  });
}

void LogSender::stop() {
  store_.set_batch_listener({});
  single_copy_thread_ = {};
  pool_limit_thread_ = {};
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  for (Subscriber& subscriber : subscribers_) close_subscriber(subscriber);
  progress_condition_.wait(lock, [&] { return subscribers_.empty(); });
}

}  // namespace rangefs
