#include "simulation/model/client_connection.h"

#include "simulation/model/messages.h"

namespace rangefs::simulation {

ClientConnection::ClientConnection(World& world, Host& host, size_t client_index,
                                   size_t volume_index, Handlers handlers)
    : scheduler_(world.scheduler),
      host_(host),
      client_index_(client_index),
      late_call_percent_(world.parameters.late_call_percent),
      handlers_(std::move(handlers)) {
  if (client_index == 0 && world.parameters.features[kLateCallbackReplies]) {
    const Duration lease = world.parameters.lease;
    callback_latency_ = scheduler_.draw_duration(lease * 35 / 100, lease * 60 / 100);
  }
  for (const ServerAddress& server : world.servers) {
    if (server.volume_index == volume_index) servers_.push_back(&server);
  }
}

void ClientConnection::erase_link() {
  link_.reset();
  send_to_server_ = nullptr;
}

void ClientConnection::reconnect() {
  if (link_) link_->close(host_);
  erase_link();
  host_.schedule(scheduler_.draw_skewed_duration(100ms), [this] { connect_to_server(); });
}

void ClientConnection::connect_to_server() {
  const ServerAddress& server = *servers_[server_index_++ % servers_.size()];
  const Time block_end =
      std::max(host_.get_block_end(*server.host), server.host->get_block_end(host_));
  if (server.frontend == nullptr || block_end > scheduler_.get_time()) {
    host_.schedule(scheduler_.draw_duration(10ms, 100ms), [this] { connect_to_server(); });
    return;
  }
  scheduler_.trace("{} connects to {}", host_.get_name(), server.host->get_name());
  is_server_new_ = server.frontend->get_start_time() > server_start_time_;
  if (is_server_new_) server_start_time_ = server.frontend->get_start_time();
  link_ = Link::create(host_, *server.host);
  link_->set_close_handler(host_, [this] {
    scheduler_.trace("{} is disconnected", host_.get_name());
    reconnect();
    handlers_.handle_disconnect();
  });
  send_to_server_ = server.frontend->accept_connection(
      link_, host_, client_index_,
      [this](std::string_view record) { receive_record(record, callback_latency_); });
  handlers_.handle_connect();
}

// Callbacks and replies can pass each other, as they do on separate connections.
void ClientConnection::receive_record(std::string_view record, Duration callback_latency) {
  const bool is_callback = summarize_message(record, true).is_call;
  const Duration delay =
      is_callback ? std::max(callback_latency, callback_delay_end_ - scheduler_.get_time())
                  : reply_delay_end_ - scheduler_.get_time();
  if (delay > Duration{}) {
    host_.schedule(delay, [this, link = link_, bytes = std::string{record}] {
      if (link == link_) receive_record(bytes, {});
    });
    return;
  }
  check_received_record(record);
  handlers_.handle_record(record);
}

void ClientConnection::check_received_record(std::string_view record) {
  const MessageSummary summary = summarize_message(record, true);
  scheduler_.trace("    {} receives xid {:x}", host_.get_name(), summary.xid);
  if (!summary.is_call) {
    received_replies_ += record;
    for (const std::string& state : rejected_states_) {
      if (record.find(state) == std::string_view::npos) continue;
      scheduler_.report_violation("recall: {} rejected a recall while its grant was in flight",
                                  host_.get_name());
    }
    return;
  }
  early_recalls_.erase(summary.xid);
  if (received_replies_.rfind(summary.recalled_state) != std::string::npos) return;
  scheduler_.count_event("recalls_before_grant");
  early_recalls_[summary.xid] = summary.recalled_state;
  if (summary.referring_calls.empty()) rejected_states_.insert(summary.recalled_state);
}

void ClientConnection::transmit_record(std::string_view record) {
  record.remove_prefix(kRecordMarkerSize);
  if (!early_recalls_.empty()) {
    const MessageSummary summary = summarize_message(record, false);
    const auto recall = early_recalls_.find(summary.xid);
    if (!summary.is_call && recall != early_recalls_.end() &&
        (summary.status == nfs::Status::kBadHandle || summary.status == nfs::Status::kBadStateid) &&
        received_replies_.rfind(recall->second) == std::string::npos) {
      rejected_states_.insert(recall->second);
    }
  }
  if (!send_to_server_) return;
  // Later messages can overtake this one, as they do on a server with several threads.
  const bool is_call = summarize_message(record, false).is_call;
  Duration delay =
      is_call ? Duration{} : std::max(answer_delay_end_ - scheduler_.get_time(), Duration{});
  // An overtaken reply costs a second callback, for which a slow client has no time in one lease.
  const size_t late_reply_percent = callback_latency_ == Duration{} ? 10 : 0;
  if (scheduler_.draw_percent(is_call ? late_call_percent_ : late_reply_percent)) {
    delay += scheduler_.draw_skewed_duration(kMaxMessageDelay);
  }
  if (delay == Duration{}) return send_to_server_(record);
  host_.schedule(delay, [this, link = link_, bytes = std::string{record}] {
    if (link == link_) send_to_server_(bytes);
  });
}

void ClientConnection::delay_callbacks(Duration duration) {
  callback_delay_end_ = std::max(callback_delay_end_, scheduler_.get_time() + duration);
}

void ClientConnection::delay_callback_replies(Duration duration) {
  answer_delay_end_ = std::max(answer_delay_end_, scheduler_.get_time() + duration);
}

void ClientConnection::delay_replies(Duration duration) {
  reply_delay_end_ = std::max(reply_delay_end_, scheduler_.get_time() + duration);
}

void ClientConnection::block_output(Duration duration) {
  for (const ServerAddress* server : servers_) host_.block_output(server->host, duration);
}

void ClientConnection::block_servers(Duration duration) {
  block_output(duration);
  for (const ServerAddress* server : servers_) server->host->block_output(&host_, duration);
}

void ClientConnection::reset_link(std::optional<Duration> output_delay) {
  if (!link_) return;
  scheduler_.trace("fault: the connection of {} is reset", host_.get_name());
  const auto link = link_;
  output_delay ? link->reset_with_delayed_output(host_, *output_delay) : link->reset();
}

}  // namespace rangefs::simulation
