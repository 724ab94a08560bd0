#include <list>

#include "client/model/shared_state.h"
#include "simulation/model/administrator.h"
#include "simulation/model/appender.h"
#include "simulation/model/application.h"
#include "simulation/model/clients.h"

namespace rangefs::simulation {
namespace {

class SimulatedEffects final : public client::CoreEffects {
 public:
  SimulatedEffects(Scheduler& scheduler, const Host& host, ClientConnection& connection)
      : scheduler_(scheduler), host_(host), connection_(connection) {}

  void send_record(std::span<const std::byte> record) override {
    connection_.transmit_record({reinterpret_cast<const char*>(record.data()), record.size()});
  }

  void drop_connection() override {
    scheduler_.trace("{} drops its connection", host_.get_name());
    connection_.reconnect();
  }

  void report_event(const client::Event& event) override {
    scheduler_.trace("{} reports event {}", host_.get_name(), fmt::underlying(event.type));
  }

 private:
  Scheduler& scheduler_;
  const Host& host_;
  ClientConnection& connection_;
};

Role select_role(const Parameters& parameters, size_t client_index) {
  switch (parameters.sharing) {
    case Sharing::kVisitors:
      return client_index < parameters.ledger_count ? Role::kBusy : Role::kVisitor;
    case Sharing::kReaders:
      return client_index == 0 ? Role::kVisitor : Role::kReader;
    default:
      return Role::kRandom;
  }
}

class LibraryClient final : public ClientHost {
 public:
  LibraryClient(World& world, size_t client_index, bool is_auditor)
      : ClientHost(world, client_index, world.parameters.get_volume_count()),
        role_(is_auditor ? Role::kAuditor : select_role(world.parameters, client_index)) {
    const size_t application_count =
        is_auditor ? 1 : 1 + scheduler_.draw_index(role_ == Role::kRandom ? 3 : 2);
    while (holders_.size() < application_count) {
      const std::string name = fmt::format("{}.{}", host_.get_name(), holders_.size());
      holders_.push_back({world.oracle.add_holder(name, client_index),
                          world.oracle.add_holder(name + "/data", client_index)});
    }
    while (effects_.size() < world.parameters.get_volume_count()) {
      effects_.emplace_back(scheduler_, host_, get_connection(effects_.size()));
    }
    if (client_index == 0 && world.parameters.has_administrator()) administrator_.emplace(context_);
  }

  [[nodiscard]] std::string describe_pending_work() const override {
    if (context_.cores.empty()) return host_.get_name() + " is not running";
    std::string description = administrator_ ? administrator_->describe_pending_work() : "";
    if (appender_) description += appender_->describe_pending_work();
    for (const Application& application : applications_) {
      const std::string work = application.describe_pending_work();
      if (!work.empty()) description += work + "; ";
    }
    return description;
  }

 private:
  void handle_start() override {
    start_cores();
    timer_time_ = Time::max();
    // Two threads of one owner, as in a program that uses the mount.
    if (holders_.size() >= 2 && scheduler_.draw_percent(30)) {
      applications_.emplace_back(context_, holders_[0], ApplicationOptions{role_, 1, {.last = 1}});
      applications_.emplace_back(context_, holders_[1], ApplicationOptions{role_, 1, {.first = 2}});
    }
    for (size_t index = applications_.size(); index < holders_.size(); ++index) {
      // A busy client also visits other ledgers.
      const Role role =
          role_ == Role::kBusy && index > 0 && scheduler_.draw_percent(50) ? Role::kVisitor : role_;
      const uint64_t owner_id = scheduler_.draw_percent(50) ? 0 : index + 1;
      applications_.emplace_back(context_, holders_[index], ApplicationOptions{role, owner_id});
    }
    if (administrator_) administrator_->start_thread();
    if (world_.parameters.features[kAppends]) {
      appender_.emplace(context_, journal_holder_, role_ == Role::kAuditor);
    }
  }

  void start_cores() {
    // A restarted process may or may not be recognizable as the same client.
    if (scheduler_.draw_percent(50)) ++owner_number_;
    client::CoreOptions options{
        .client_owner = fmt::format("{}/{}", host_.get_name(), owner_number_),
        .verifier = scheduler_.draw_bits(),
        .machine_name = host_.get_name(),
        .use_delegations =
            role_ == Role::kAuditor || scheduler_.draw_percent(role_ == Role::kRandom ? 90 : 97)};
    options.shared_state = std::make_shared<client::SharedState>(
        scheduler_.draw_choice<size_t>({12 << 10, 1 << 20, 1 << 20}));
    // The process of a mount has no access of its own to its users' files.
    if (world_.parameters.features[kUsers] && role_ != Role::kAuditor) {
      options.credentials = {.uid = kFirstUserId + kUserCount, .gid = kFirstGroupId + kGroupCount};
    }
    for (SimulatedEffects& effects : effects_) {
      options.group_index = context_.cores.size();
      options.failover_timeout =
          world_.parameters.is_group && options.group_index == 0 ? 1400ms : 0ms;
      context_.cores.push_back(std::make_unique<client::ClientCore>(options, effects));
    }
  }

  void handle_kill() override {
    context_.cores.clear();
    applications_.clear();
    appender_.reset();
  }

  void handle_connect(size_t volume_index) override {
    context_.cores[volume_index]->handle_connect(host_.read_clock());
    finish_core_call();
  }

  void handle_disconnect(size_t volume_index) override {
    context_.cores[volume_index]->handle_disconnect(host_.read_clock());
    finish_core_call();
  }

  void handle_record(size_t volume_index, std::string_view record) override {
    context_.cores[volume_index]->handle_record(std::as_bytes(std::span{record}),
                                                host_.read_clock());
    finish_core_call();
  }

  void finish_core_call() {
    for (Application& application : applications_) application.observe_files();
    TimePoint deadline = TimePoint::max();
    for (const auto& core : context_.cores)
      deadline = std::min(deadline, core->get_next_deadline());
    if (deadline == TimePoint::max()) return;
    const Time time = std::max(host_.convert_to_true_time(deadline), scheduler_.get_time());
    if (time >= timer_time_) return;
    timer_time_ = time;
    host_.schedule(time - scheduler_.get_time() + scheduler_.draw_skewed_duration(2ms),
                   [this, time] {
                     if (time != timer_time_) return;
                     timer_time_ = Time::max();
                     for (const auto& core : context_.cores) core->handle_timer(host_.read_clock());
                     finish_core_call();
                   });
  }

  Role role_;
  size_t owner_number_ = 0;
  std::vector<ApplicationHolders> holders_;
  std::deque<SimulatedEffects> effects_;
  std::list<Application> applications_;
  std::optional<Administrator> administrator_;
  Holder& journal_holder_ = world_.oracle.add_holder(host_.get_name() + "/journal", client_index_);
  std::optional<Appender> appender_;
  ProcessContext context_{world_, host_, fault_end_, {}, [this] { finish_core_call(); }};
  Time timer_time_ = Time::max();
};

}  // namespace

std::unique_ptr<ClientHost> make_library_client(World& world, size_t client_index,
                                                bool is_auditor) {
  return std::make_unique<LibraryClient>(world, client_index, is_auditor);
}

}  // namespace rangefs::simulation
