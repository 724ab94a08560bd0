#include "support/tcp_proxy.h"

#include <arpa/inet.h>
#include <poll.h>

#include <algorithm>
#include <deque>
#include <vector>

#include "net/socket.h"
#include "net/stream.h"

namespace rangefs {
namespace {

size_t get_index(Direction direction) { return static_cast<size_t>(direction); }

/// Includes the record mark, which is in network byte order.
size_t get_record_size(uint32_t mark) { return (ntohl(mark) & 0x7fffffff) + sizeof mark; }

}  // namespace

/// Both arrays are indexed by `Direction`.
struct TcpProxy::Link {
  struct Chunk {
    TimePoint arrival_time;
    std::string data;  ///< Empty for the end of the stream.
  };
  struct Queue {
    std::deque<Chunk> chunks;
    [[nodiscard]] bool has_ended() const { return !chunks.empty() && chunks.back().data.empty(); }
  };

  /// Returns the number of calls whose headers end in `bytes`, the client's next ones.
  size_t count_calls(std::string_view bytes) {
    size_t call_count = 0;
    while (true) {
      const size_t skipped_size = std::min(bytes.size(), unread_record_size);
      unread_record_size -= skipped_size;
      bytes.remove_prefix(skipped_size);
      const std::string_view part = bytes.substr(0, kHeaderSize - header.size());
      bytes.remove_prefix(part.size());
      if (header.append(part).size() < kHeaderSize) return call_count;
      std::array<uint32_t, 3> words{};
      std::exchange(header, {}).copy(reinterpret_cast<char*>(words.data()), kHeaderSize);
      unread_record_size = get_record_size(words[0]) - kHeaderSize;
      call_count += words[2] == 0 ? 1 : 0;
    }
  }

  static constexpr size_t kHeaderSize = 12;  ///< The record mark, XID and message type.
  std::array<Stream, 2> sources;
  std::array<Queue, 2> queues;
  std::string header;
  size_t unread_record_size = 0;
  size_t forwarded_byte_count = 0;
};

TcpProxy::TcpProxy(const std::string& server_address, const std::string& listen_address)
    : server_(parse_endpoint(server_address).value()),
      listener_(listen_on(parse_endpoint(listen_address).value()).value()),
      thread_([this](const std::stop_token& stop_token) { run_loop(stop_token); }) {}

TcpProxy::~TcpProxy() = default;

std::string TcpProxy::get_address() const {
  return format_endpoint(get_local_endpoint(listener_.get()));
}

void TcpProxy::set_delay(Direction direction, Duration delay) {
  const std::lock_guard lock(mutex_);
  directions_[get_index(direction)].delay = delay;
}

void TcpProxy::set_rate(size_t bytes_per_second) {
  const std::lock_guard lock(mutex_);
  bytes_per_second_ = bytes_per_second;
}

void TcpProxy::hold_traffic(Direction direction) {
  const std::lock_guard lock(mutex_);
  directions_[get_index(direction)].is_held = true;
}

void TcpProxy::hold_traffic() {
  hold_traffic(Direction::kToServer);
  hold_traffic(Direction::kToClient);
}

void TcpProxy::release_traffic(Direction direction) {
  const std::lock_guard lock(mutex_);
  directions_[get_index(direction)].is_held = false;
}

void TcpProxy::release_traffic() {
  release_traffic(Direction::kToClient);
  release_traffic(Direction::kToServer);
}

bool TcpProxy::reverse_records(Direction direction) {
  const std::lock_guard lock(mutex_);
  std::deque<Link::Chunk>& chunks = links_.front().queues[get_index(direction)].chunks;
  std::string data;
  for (const Link::Chunk& chunk : chunks) data += chunk.data;
  std::deque<Link::Chunk> records;
  size_t offset = 0;
  for (uint32_t mark = 0; offset + sizeof mark <= data.size();) {
    data.copy(reinterpret_cast<char*>(&mark), sizeof mark, offset);
    records.push_front({BootClock::now(), data.substr(offset, get_record_size(mark))});
    offset += get_record_size(mark);
  }
  if (offset != data.size() || records.size() < 2) return false;
  chunks = std::move(records);
  return true;
}

void TcpProxy::cut_connections() {
  const std::lock_guard lock(mutex_);
  links_.clear();
}

void TcpProxy::set_refusing(bool is_refusing) {
  const std::lock_guard lock(mutex_);
  is_refusing_ = is_refusing;
}

size_t TcpProxy::get_buffered_byte_count(Direction direction) const {
  const std::lock_guard lock(mutex_);
  size_t byte_count = 0;
  for (const Link& link : links_) {
    for (const auto& chunk : link.queues[get_index(direction)].chunks) {
      byte_count += chunk.data.size();
    }
  }
  return byte_count;
}

size_t TcpProxy::get_forwarded_byte_count(Direction direction) const {
  const std::lock_guard lock(mutex_);
  return directions_[get_index(direction)].forwarded_byte_count;
}

size_t TcpProxy::count_busy_connections(size_t byte_count) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::count_if(
      links_, [&](const Link& link) { return link.forwarded_byte_count >= byte_count; });
}

size_t TcpProxy::get_call_count() const {
  const std::lock_guard lock(mutex_);
  return call_count_;
}

size_t TcpProxy::get_round_trip_count() const {
  const std::lock_guard lock(mutex_);
  return round_trip_count_;
}

size_t TcpProxy::get_accepted_connection_count() const {
  const std::lock_guard lock(mutex_);
  return accepted_connection_count_;
}

void TcpProxy::run_loop(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::vector<pollfd> entries = {{.fd = listener_.get(), .events = POLLIN}};
    {
      const std::lock_guard lock(mutex_);
      accept_links();
      links_.remove_if(
          [this](Link& link) { return !forward_data(link, 0) || !forward_data(link, 1); });
      for (const Link& link : links_) {
        for (size_t index = 0; index < 2; ++index) {
          if (link.queues[index].has_ended()) continue;
          entries.push_back({.fd = link.sources[index].get_descriptor(), .events = POLLIN});
        }
      }
    }
    // The timeout covers delays, full sockets and changed settings.
    poll(entries.data(), entries.size(), 1);
  }
}

void TcpProxy::accept_links() {
  while (auto client = accept_connection(listener_.get())) {
    if (is_refusing_) continue;
    auto server = connect_to(server_, std::chrono::seconds{5});
    if (!server) continue;
    links_.push_back({.sources = {Stream(std::move(client->socket)), Stream(std::move(*server))}});
    ++accepted_connection_count_;
  }
}

/// Returns false once the end of the stream is due.
bool TcpProxy::forward_data(Link& link, size_t direction_index) {
  Link::Queue& queue = link.queues[direction_index];
  DirectionState& state = directions_[direction_index];
  const TimePoint now = BootClock::now();
  if (!queue.has_ended()) {
    std::array<char, 65536> buffer;
    const auto byte_count = link.sources[direction_index].read_some(buffer);
    if (!byte_count || *byte_count > 0) {
      queue.chunks.push_back({now, std::string(buffer.data(), byte_count.value_or(0))});
      if (direction_index == get_index(Direction::kToServer)) {
        const size_t call_count = link.count_calls(queue.chunks.back().data);
        const size_t replied_byte_count = directions_[1 - direction_index].forwarded_byte_count;
        call_count_ += call_count;
        if (call_count > 0 &&
            std::exchange(replied_byte_count_, replied_byte_count) != replied_byte_count) {
          ++round_trip_count_;
        }
      }
    }
  }
  while (!state.is_held && state.next_send_time <= now && !queue.chunks.empty() &&
         queue.chunks.front().arrival_time + state.delay <= now) {
    std::string& data = queue.chunks.front().data;
    if (data.empty()) return false;
    // A closed destination discards the data; the opposite direction reports the closure.
    const size_t byte_count =
        link.sources[1 - direction_index].write_some(data).value_or(data.size());
    state.forwarded_byte_count += byte_count;
    link.forwarded_byte_count += byte_count;
    if (bytes_per_second_ > 0) {
      state.next_send_time = now + Duration{std::chrono::seconds{byte_count}} / bytes_per_second_;
    }
    if (byte_count < data.size()) {
      data.erase(0, byte_count);
      break;
    }
    queue.chunks.pop_front();
  }
  return true;
}

}  // namespace rangefs
