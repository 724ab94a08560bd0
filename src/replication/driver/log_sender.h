#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>

#include "replication/driver/coordinator.h"
#include "replication/transport/striped_stream.h"

namespace rangefs {

/// The primary's end of the log streams of one epoch. Thread-safe.
///
/// A standby that keeps up gets each batch from memory while the primary writes it to its own disk.
/// One that falls behind reads the log, and one that is beyond the log gets a snapshot.
class LogSender {
 public:
  /// Becomes the batch listener of `store`, which must stay valid until `stop` returns.
  LogSender(Epoch epoch, ReplicatedLog& store, Coordinator& coordinator, GroupTiming timing);

  /// Serves one connection until it fails, or until the same standby connects again.
  void serve_standby(const std::shared_ptr<Channel>& channel, const Hello& hello);
  /// Ends the streams to members of earlier protocol versions. Precondition: the member
  /// `may_serve`.
  void close_older_streams();
  /// Waits until each standby that keeps up has acknowledged every batch so far.
  void wait_for_acknowledgements(Duration timeout);
  /// Ends all streams, and refuses new ones.
  void stop();

 private:
  struct Subscriber {
    Subscriber(const Hello& hello, uint64_t id, std::shared_ptr<Channel> first_channel)
        : replica(hello.sender),
          protocol_version(hello.protocol_version),
          stream_id(id),
          channel(std::move(first_channel)) {}

    Replica replica;
    uint32_t protocol_version;
    uint64_t stream_id;
    std::shared_ptr<Channel> channel;
    StripedStream stream{channel};
    std::deque<LogBatch> recent_batches;
    std::condition_variable condition;
    bool is_caught_up = false;
    bool is_closed = false;
    LogPosition acknowledged_position = 0;
  };

  void publish_batch(const LogBatch& batch);
  void commit_single_copy(const std::stop_token& stop_token);
  void update_pool_limit();
  void serve_further_channel(const std::shared_ptr<Channel>& channel, const Hello& hello);
  void close_subscriber(Subscriber& subscriber);
  NetResult<void> answer_requests(Subscriber& subscriber);
  NetResult<void> send_snapshot(Subscriber& subscriber, std::string_view manifest);
  NetResult<void> send_log(Subscriber& subscriber, LogBatch batch);
  IoResult<LogBatch> wait_for_batch(Subscriber& subscriber, const LogCursor& cursor);
  void receive_acknowledgements(Subscriber& subscriber);

  const Epoch epoch_;
  ReplicatedLog& store_;
  Coordinator& coordinator_;
  const GroupTiming timing_;
  std::mutex mutex_;
  std::condition_variable progress_condition_;
  std::list<Subscriber> subscribers_;
  uint64_t last_stream_id_ = 0;
  LogPosition last_position_ = 0;
  bool is_stopped_ = false;
  std::condition_variable_any batch_condition_;
  std::jthread single_copy_thread_;
  std::jthread pool_limit_thread_;
};

}  // namespace rangefs
