#pragma once

#include <gmock/gmock.h>

#include <mutex>
#include <semaphore>
#include <set>

#include "net/socket.h"
#include "net/stream.h"
#include "server/transport.h"
#include "support/files.h"
#include "support/wait.h"
#include "wire/rpc.h"

namespace rangefs {

inline TimePoint get_deadline() { return BootClock::now() + kTestTimeout; }

inline std::string make_record(std::string_view body, bool is_last_fragment = true) {
  return encode_xdr(static_cast<uint32_t>(body.size() | (is_last_fragment ? 1U << 31 : 0))) +
         std::string(body);
}

inline NetResult<std::string> read_record(Stream& stream) {
  std::string bytes(kRecordMarkerSize, '\0');
  return stream.read_exactly(bytes, get_deadline())
      .and_then([&] {
        bytes.resize(XdrReader(bytes).read_value<uint32_t>() & ~(1U << 31));
        return stream.read_exactly(bytes, get_deadline());
      })
      .map([&] { return bytes; });
}

/// Sends `body` as a record and returns the reply, or the message of the error.
inline std::string exchange_record(Stream& stream, std::string_view body) {
  const auto reply = stream.write_all(make_record(body), get_deadline()).and_then([&] {
    return read_record(stream);
  });
  return reply ? *reply : "error: " + reply.error().message;
}

/// Discards input until the stream ends. Returns false on a timeout.
inline bool wait_for_close(Stream& stream) {
  std::string buffer(1 << 16, '\0');
  while (true) {
    const auto byte_count = stream.read_some(buffer, get_deadline());
    if (!byte_count) return byte_count.error().error_number != ETIMEDOUT;
  }
}

/// Runs a transport whose handler echoes each record, apart from these commands:
/// "large" is answered with 1 MiB, "identity" with the peer identity, "subscribe" selects the
/// connection to which "publish..." records are forwarded, "close" closes the connection,
/// and "block" stops the event loop until `unblocked_` is
/// released.
class TransportFixture : public testing::Test, public RecordHandler {
 protected:
  static constexpr size_t kLargeReplySize = 1 << 20;

  TransportFixture() {
    options_.listen_endpoints = {{.host = "127.0.0.1"}, {.unix_path = directory_.get_path("nfs")}};
    options_.thread_count = 2;
  }
  void TearDown() override {
    if (!transport_) return;
    transport_->stop();
    EXPECT_THAT(connections_, testing::IsEmpty()) << "handle_disconnect was not called";
    EXPECT_EQ(get_statistics().connections, 0);
    EXPECT_EQ(get_statistics().buffered_bytes, 0);
  }

  void start_transport() { transport_ = Transport::start(options_, *this).value(); }
  Stream connect_client(size_t endpoint_index = 0) {
    return Stream(connect_to(transport_->get_endpoints()[endpoint_index], kTestTimeout).value());
  }
  const TransportStatistics& get_statistics() { return transport_->get_statistics(); }
  std::shared_ptr<Connection> get_subscriber() {
    const std::lock_guard lock(mutex_);
    return subscriber_;
  }

  void handle_record(const std::shared_ptr<Connection>& connection, std::string_view record,
                     TimePoint) override {
    ++record_count_;
    {
      const std::lock_guard lock(mutex_);
      connections_.insert(connection);
      if (record == "subscribe") subscriber_ = connection;
    }
    if (record == "block") unblocked_.acquire();
    if (record == "close") connection->close_connection();
    if (record.starts_with("publish")) get_subscriber()->send_record(make_record(record));
    connection->send_record(record == "large"      ? make_record(std::string(kLargeReplySize, 'x'))
                            : record == "identity" ? make_record(connection->peer_identity)
                                                   : make_record(record));
  }
  void handle_disconnect(const std::shared_ptr<Connection>& connection) override {
    const std::lock_guard lock(mutex_);
    connections_.erase(connection);
  }
  void advance_time(TimePoint) override { ++tick_count_; }
  void record_delayed_request(Connection&) override { ++delayed_request_count_; }

  TemporaryDirectory directory_;
  TransportOptions options_;
  std::unique_ptr<Transport> transport_;
  std::atomic<size_t> record_count_ = 0;
  std::atomic<size_t> tick_count_ = 0;
  std::atomic<size_t> delayed_request_count_ = 0;
  std::counting_semaphore<> unblocked_{0};

 private:
  std::mutex mutex_;
  std::set<std::shared_ptr<Connection>> connections_;
  std::shared_ptr<Connection> subscriber_;
};

}  // namespace rangefs
