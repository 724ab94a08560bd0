#include "simulation/model/client_host.h"

#include "simulation/model/messages.h"

namespace rangefs::simulation {

ClientHost::ClientHost(World& world, size_t client_index)
    : world_(world),
      scheduler_(world.scheduler),
      client_index_(client_index),
      host_(scheduler_, fmt::format("c{}", client_index), world.parameters.max_latency) {}

void ClientHost::start_process() {
  handle_start();
  reconnect();
}

void ClientHost::reconnect() {
  if (link_) link_->close(host_);
  link_.reset();
  send_to_server_ = nullptr;
  host_.schedule(scheduler_.draw_skewed_duration(100ms), [this] { connect_to_server(); });
}

void ClientHost::connect_to_server() {
  const ServerAddress& server = world_.servers[server_index_++ % world_.servers.size()];
  const Time block_end =
      std::max(host_.get_block_end(*server.host), server.host->get_block_end(host_));
  if (server.frontend == nullptr || block_end > scheduler_.get_time()) {
    host_.schedule(scheduler_.draw_duration(10ms, 100ms), [this] { connect_to_server(); });
    return;
  }
  scheduler_.trace("{} connects to {}", host_.get_name(), server.host->get_name());
  link_ = Link::create(host_, *server.host);
  link_->set_close_handler(host_, [this] {
    scheduler_.trace("{} is disconnected", host_.get_name());
    reconnect();
    handle_disconnect();
  });
  send_to_server_ = server.frontend->accept_connection(
      link_, host_, client_index_, [this](std::string_view record) { receive_record(record); });
  handle_connect();
}

// Callbacks and replies can pass each other, as they do on separate connections.
void ClientHost::receive_record(std::string_view record) {
  const bool is_callback = summarize_message(record, true).is_call;
  const Duration delay =
      (is_callback ? callback_delay_end_ : reply_delay_end_) - scheduler_.get_time();
  if (delay > Duration{}) {
    host_.schedule(delay, [this, link = link_, bytes = std::string{record}] {
      if (link == link_) receive_record(bytes);
    });
    return;
  }
  check_received_record(record);
  handle_record(record);
}

void ClientHost::check_received_record(std::string_view record) {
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

void ClientHost::transmit_record(std::string_view record) {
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
  if (send_to_server_) send_to_server_(record);
}

void ClientHost::inject_fault(Duration duration) {
  const Time now = scheduler_.get_time();
  fault_end_ = std::max(fault_end_, now + duration + 1s);
  const std::string& name = host_.get_name();
  switch (scheduler_.draw_index(10)) {
    case 0:
      scheduler_.trace("fault: {} is paused for {}", name, duration);
      host_.pause_process(duration);
      break;
    case 1:
      scheduler_.trace("fault: {} is partitioned for {}", name, duration);
      host_.block_output(nullptr, duration);
      host_.block_input(duration);
      break;
    case 2:
      scheduler_.trace("fault: the output of {} is blocked for {}", name, duration);
      host_.block_output(nullptr, duration);
      break;
    case 3:
      scheduler_.trace("fault: the input of {} is blocked for {}", name, duration);
      host_.block_input(duration);
      break;
    case 4:
      scheduler_.trace("fault: {} is killed for {}", name, duration);
      handle_kill();
      world_.oracle.permit_revocation(client_index_, now);
      host_.end_process();
      link_.reset();
      send_to_server_ = nullptr;
      host_.schedule(duration, [this] { start_process(); });
      break;
    case 5:
      scheduler_.trace("fault: callbacks to {} are delayed for {}", name, duration);
      callback_delay_end_ = std::max(callback_delay_end_, now + duration);
      break;
    case 6:
      scheduler_.trace("fault: replies to {} are delayed for {}", name, duration);
      reply_delay_end_ = std::max(reply_delay_end_, now + duration);
      break;
    default:
      // A short block first, so that requests or replies are in flight at the reset.
      const Duration delay = std::min(duration, scheduler_.draw_skewed_duration(500ms));
      const bool blocks_output = scheduler_.draw_percent(50);
      blocks_output ? host_.block_output(nullptr, delay) : host_.block_input(delay);
      scheduler_.schedule(delay - 1ns, [this, blocks_output, duration] {
        if (!link_) return;
        scheduler_.trace("fault: the connection of {} is reset", host_.get_name());
        const auto link = link_;
        blocks_output ? link->reset_with_delayed_output(host_, duration) : link->reset();
      });
  }
}

}  // namespace rangefs::simulation
