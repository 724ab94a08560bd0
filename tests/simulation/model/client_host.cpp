#include "simulation/model/client_host.h"

namespace rangefs::simulation {

ClientHost::ClientHost(World& world, size_t client_index, size_t volume_count)
    : world_(world),
      scheduler_(world.scheduler),
      client_index_(client_index),
      host_(scheduler_, fmt::format("c{}", client_index), world.parameters.max_latency) {
  for (size_t index = 0; index < volume_count; ++index) {
    connections_.emplace_back(
        world, host_, client_index, index,
        ClientConnection::Handlers{
            [this, index] { handle_connect(index); }, [this, index] { handle_disconnect(index); },
            [this, index](std::string_view record) { handle_record(index, record); }});
  }
}

void ClientHost::start_process() {
  handle_start();
  for (ClientConnection& connection : connections_) connection.reconnect();
}

void ClientHost::kill_process(Duration duration) {
  const Time now = scheduler_.get_time();
  extend_fault(duration);
  scheduler_.trace("fault: {} is killed for {}", host_.get_name(), duration);
  handle_kill();
  host_.end_process();
  for (size_t index = 0; index < connections_.size(); ++index) {
    world_.oracle.permit_revocation(client_index_, index, now);
    connections_[index].erase_link();
  }
  host_.schedule(duration, [this] { start_process(); });
}

void ClientHost::extend_fault(Duration duration) {
  status_.fault_end = std::max(status_.fault_end, scheduler_.get_time() + duration + 1s);
}

void ClientHost::delay_output(size_t volume_index, Duration duration) {
  extend_fault(duration);
  scheduler_.trace("fault: the output of {} to volume {} is blocked for {}", host_.get_name(),
                   volume_index, duration);
  connections_[volume_index].block_output(duration);
}

void ClientHost::block_volume(size_t volume_index, Duration duration) {
  extend_fault(duration);
  scheduler_.trace("fault: {} is cut off from volume {} for {}", host_.get_name(), volume_index,
                   duration);
  connections_[volume_index].block_servers(duration);
}

void ClientHost::reset_connection(size_t volume_index) {
  extend_fault({});
  connections_[volume_index].reset_link(std::nullopt);
}

void ClientHost::end_process_after(Duration delay) {
  host_.schedule(delay, [this] {
    const Duration downtime = scheduler_.draw_skewed_duration(500ms);
    scheduler_.draw_percent(50) ? kill_process(downtime) : shut_down_process(downtime);
  });
}

void ClientHost::inject_fault(Duration duration) {
  extend_fault(duration);
  const std::string& name = host_.get_name();
  const size_t volume_index = scheduler_.draw_index(connections_.size());
  ClientConnection& connection = connections_[volume_index];
  switch (scheduler_.draw_index(10 + connections_.size())) {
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
      scheduler_.draw_percent(60) ? kill_process(duration) : shut_down_process(duration);
      break;
    case 5:
      scheduler_.trace("fault: callbacks to {} are delayed for {}", name, duration);
      connection.delay_callbacks(duration);
      break;
    case 6:
      scheduler_.trace("fault: replies to {} are delayed for {}", name, duration);
      connection.delay_replies(duration);
      break;
    case 7:
      scheduler_.trace("fault: the callback replies of {} are delayed for {}", name, duration);
      connection.delay_callback_replies(duration);
      break;
    case 11:
      block_volume(volume_index, duration);
      break;
    default:
      // A short block first, so that requests or replies are in flight at the reset.
      const Duration delay = std::min(duration, scheduler_.draw_skewed_duration(500ms));
      const bool blocks_output = scheduler_.draw_percent(50);
      blocks_output ? host_.block_output(nullptr, delay) : host_.block_input(delay);
      scheduler_.schedule(delay - 1ns, [&connection, blocks_output, duration] {
        connection.reset_link(blocks_output ? std::optional{duration} : std::nullopt);
      });
  }
}

}  // namespace rangefs::simulation
