#pragma once

#include <condition_variable>
#include <list>
#include <mutex>

#include "replication/core/log_stream_sender.h"
#include "replication/driver/coordinator.h"
#include "replication/transport/striped_stream.h"

namespace rangefs {

/// The primary's end of the log streams of one epoch. Thread-safe.
///
/// Each standby has a thread that sends and one that reads acknowledgements, so none delays
/// another, and none waits for the primary's disk. LogStreamSender decides what they send.
class LogSender {
 public:
  /// `store` must stay valid until `stop` returns.
  LogSender(Epoch epoch, ReplicatedLog& store, Coordinator& coordinator, GroupTiming timing);

  /// Serves one connection until it fails, or until the same standby connects again.
  void serve_standby(const std::shared_ptr<Channel>& channel, const Hello& hello);
  /// Ends the streams to members of earlier protocol versions. Precondition: the member
  /// `may_serve`.
  void close_older_streams();
  /// Waits until standby `name` has acknowledged the whole log, or its stream has ended.
  void wait_for_acknowledgement(const std::string& name, Duration timeout);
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
    std::stop_source stop_source;
    std::atomic<LogPosition> acknowledged_position = 0;
  };

  void report_local_disk(const std::stop_token& stop_token);
  void update_pool_limit();
  void serve_further_channel(const std::shared_ptr<Channel>& channel, const Hello& hello);
  void close_subscriber(Subscriber& subscriber);
  NetResult<void> answer_requests(Subscriber& subscriber);
  NetResult<void> send_snapshot(Subscriber& subscriber, std::string_view manifest);
  NetResult<void> send_log(Subscriber& subscriber, LogStreamSender& core);
  void receive_acknowledgements(Subscriber& subscriber);

  const Epoch epoch_;
  ReplicatedLog& store_;
  Coordinator& coordinator_;
  const GroupTiming timing_;
  std::mutex mutex_;
  std::condition_variable progress_condition_;
  std::list<Subscriber> subscribers_;
  uint64_t last_stream_id_ = 0;
  bool is_stopped_ = false;
  std::jthread local_disk_thread_;
  std::jthread pool_limit_thread_;
};

}  // namespace rangefs
