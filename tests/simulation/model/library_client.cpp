#include <list>

#include "simulation/model/application.h"
#include "simulation/model/clients.h"

namespace rangefs::simulation {
namespace {

class LibraryClient final : public ClientHost, private client::CoreEffects {
 public:
  LibraryClient(World& world, size_t client_index, bool is_auditor)
      : ClientHost(world, client_index), is_auditor_(is_auditor) {
    const size_t application_count = is_auditor ? 1 : 1 + scheduler_.draw_index(3);
    while (holders_.size() < application_count) {
      holders_.push_back(&world.oracle.add_holder(
          fmt::format("{}.{}", host_.get_name(), holders_.size()), client_index));
    }
  }

  [[nodiscard]] std::string describe_pending_work() const override {
    if (!core_) return host_.get_name() + " is not running";
    std::string description;
    for (const Application& application : applications_) {
      const std::string work = application.describe_pending_work();
      if (!work.empty()) description += work + "; ";
    }
    return description;
  }

 private:
  void handle_start() override {
    // A restarted process may or may not be recognizable as the same client.
    if (scheduler_.draw_percent(50)) ++owner_number_;
    const client::CoreOptions options{
        .client_owner = fmt::format("{}/{}", host_.get_name(), owner_number_),
        .verifier = scheduler_.draw_bits(),
        .machine_name = host_.get_name(),
        .use_delegations = is_auditor_ || scheduler_.draw_percent(90),
        .failover_timeout = world_.parameters.is_group ? 1400ms : 0ms};
    core_ = std::make_unique<client::ClientCore>(options, static_cast<CoreEffects&>(*this));
    context_.emplace(
        ProcessContext{world_, host_, fault_end_, *core_, [this] { finish_core_call(); }});
    timer_time_ = Time::max();
    // Two threads of one owner, as in a program that uses the mount.
    if (holders_.size() >= 2 && scheduler_.draw_percent(30)) {
      applications_.emplace_back(*context_, *holders_[0], 1, RecordRange{.last = 1}, false);
      applications_.emplace_back(*context_, *holders_[1], 1, RecordRange{.first = 2}, false);
    }
    for (size_t index = applications_.size(); index < holders_.size(); ++index) {
      const uint64_t owner_id = scheduler_.draw_percent(50) ? 0 : index + 1;
      applications_.emplace_back(*context_, *holders_[index], owner_id, RecordRange{}, is_auditor_);
    }
  }

  void handle_kill() override {
    core_.reset();
    applications_.clear();
  }

  void handle_connect() override {
    core_->handle_connect(host_.read_clock());
    finish_core_call();
  }

  void handle_disconnect() override {
    core_->handle_disconnect(host_.read_clock());
    finish_core_call();
  }

  void handle_record(std::string_view record) override {
    core_->handle_record(std::as_bytes(std::span{record}), host_.read_clock());
    finish_core_call();
  }

  void finish_core_call() {
    for (Application& application : applications_) application.observe_file();
    const TimePoint deadline = core_->get_next_deadline();
    if (deadline == TimePoint::max()) return;
    const Time time = std::max(host_.convert_to_true_time(deadline), scheduler_.get_time());
    if (time >= timer_time_) return;
    timer_time_ = time;
    host_.schedule(time - scheduler_.get_time() + scheduler_.draw_skewed_duration(2ms),
                   [this, time] {
                     if (time != timer_time_) return;
                     timer_time_ = Time::max();
                     core_->handle_timer(host_.read_clock());
                     finish_core_call();
                   });
  }

  void send_record(std::span<const std::byte> record) override {
    transmit_record({reinterpret_cast<const char*>(record.data()), record.size()});
  }

  void drop_connection() override {
    scheduler_.trace("{} drops its connection", host_.get_name());
    reconnect();
  }

  void report_event(const client::Event& event) override {
    scheduler_.trace("{} reports event {}", host_.get_name(), fmt::underlying(event.type));
  }

  bool is_auditor_;
  size_t owner_number_ = 0;
  std::vector<Holder*> holders_;
  std::optional<ProcessContext> context_;
  std::list<Application> applications_;
  std::unique_ptr<client::ClientCore> core_;
  Time timer_time_ = Time::max();
};

}  // namespace

std::unique_ptr<ClientHost> make_library_client(World& world, size_t client_index,
                                                bool is_auditor) {
  return std::make_unique<LibraryClient>(world, client_index, is_auditor);
}

}  // namespace rangefs::simulation
