#include "simulation/model/core_host.h"

#include "client/model/file_state.h"

namespace rangefs::simulation {

void CoreHost::Effects::send_record(std::span<const std::byte> record) {
  client_.get_connection(volume_index_)
      .transmit_record({reinterpret_cast<const char*>(record.data()), record.size()});
}

void CoreHost::Effects::drop_connection() {
  client_.scheduler_.trace("{} drops its connection", client_.host_.get_name());
  client_.get_connection(volume_index_).reconnect();
}

void CoreHost::Effects::report_event(const client::Event& event) {
  client_.scheduler_.trace("{} reports event {}", client_.host_.get_name(),
                           fmt::underlying(event.type));
  client_.handle_event(volume_index_, event);
}

void CoreHost::Effects::record_group_use(const std::string& /*server_scope*/) {
  client_.record_group_use(volume_index_);
}

CoreHost::CoreHost(World& world, size_t client_index)
    : ClientHost(world, client_index, world.parameters.get_volume_count()) {
  while (effects_.size() < world.parameters.get_volume_count()) {
    effects_.emplace_back(*this, effects_.size());
  }
}

void CoreHost::create_cores(client::CoreOptions options, const std::string& token) {
  context_.shared_state = options.shared_state;
  timer_time_ = Time::max();
  const std::string process_name = world_.parameters.is_on_server_host(client_index_)
                                       ? fmt::format(" on server pid {}", client_index_)
                                       : "";
  for (Effects& effects : effects_) {
    options.group_index = context_.cores.size();
    options.client_owner = fmt::format("{}{} {}{}", host_.get_name(), process_name, token,
                                       options.group_index == 0 ? "" : ".1");
    options.failover_timeout =
        world_.parameters.is_group && options.group_index == 0 ? 1400ms : 0ms;
    context_.cores.push_back(std::make_unique<client::ClientCore>(options, effects));
  }
}

void CoreHost::destroy_cores() {
  context_.cores.clear();
  context_.shared_state.reset();
  status_.lock_call_count = 0;
}

void CoreHost::handle_connect(size_t volume_index) {
  // The other clients stand for those that get no notice, and use only standard operations.
  if (client_index_ % 2 == 0 && get_connection(volume_index).is_server_new()) {
    context_.cores[volume_index]->execute(
        host_.read_clock(), [](client::CoreState& core) { core.session.expect_new_primary(); });
  }
  context_.cores[volume_index]->handle_connect(host_.read_clock());
  finish_core_call();
}

void CoreHost::handle_disconnect(size_t volume_index) {
  context_.cores[volume_index]->handle_disconnect(host_.read_clock());
  finish_core_call();
}

void CoreHost::handle_record(size_t volume_index, std::string_view record) {
  context_.cores[volume_index]->handle_record(std::as_bytes(std::span{record}), host_.read_clock());
  finish_core_call();
}

void CoreHost::finish_core_call() {
  TimePoint deadline = TimePoint::max();
  for (const auto& core : context_.cores) deadline = std::min(deadline, core->get_next_deadline());
  if (deadline == TimePoint::max()) return;
  const Time time = std::max(host_.convert_to_true_time(deadline), scheduler_.get_time());
  if (time >= timer_time_) return;
  timer_time_ = time;
  host_.schedule(time - scheduler_.get_time() + scheduler_.draw_skewed_duration(2ms), [this, time] {
    if (time != timer_time_) return;
    timer_time_ = Time::max();
    for (const auto& core : context_.cores) core->handle_timer(host_.read_clock());
    finish_core_call();
  });
}

}  // namespace rangefs::simulation
