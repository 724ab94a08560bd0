#include <list>

#include "client/model/file_state.h"
#include "simulation/model/administrator.h"
#include "simulation/model/appender.h"
#include "simulation/model/application.h"
#include "simulation/model/clients.h"
#include "simulation/model/core_host.h"
#include "simulation/model/mass_closer.h"
#include "simulation/model/messages.h"
#include "simulation/model/scattered_locker.h"

namespace rangefs::simulation {
namespace {

/// As in the driver.
constexpr Duration kShutdownTimeout = 2s;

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

class LibraryClient final : public CoreHost {
 public:
  LibraryClient(World& world, size_t client_index, bool is_auditor)
      : CoreHost(world, client_index),
        role_(is_auditor ? Role::kAuditor : select_role(world.parameters, client_index)) {
    const size_t application_count =
        is_auditor ? 1 : 1 + scheduler_.draw_index(role_ == Role::kRandom ? 3 : 2);
    while (holders_.size() < application_count) {
      const std::string name = fmt::format("{}.{}", host_.get_name(), holders_.size());
      holders_.push_back({world.oracle.add_holder(name, client_index),
                          world.oracle.add_holder(name + "/data", client_index)});
    }
    if (client_index == 0 && world.parameters.has_administrator()) administrator_.emplace(context_);
  }

  [[nodiscard]] std::string describe_pending_work() const override {
    if (context_.cores.empty() || context_.is_shutting_down)
      return host_.get_name() + " is not running";
    std::string description = administrator_ ? administrator_->describe_pending_work() : "";
    if (appender_) description += appender_->describe_pending_work();
    if (mass_closer_ && !mass_closer_->is_finished()) description += "a mass close is pending; ";
    for (const Application& application : applications_) {
      const std::string work = application.describe_pending_work();
      if (!work.empty()) description += work + "; ";
    }
    return description;
  }

 private:
  void handle_event(size_t volume_index, const client::Event& event) override {
    if (event.type == client::EventType::kLocksLost) record_fence(volume_index);
  }

  void record_group_use(uint32_t volume_index) override {
    used_volumes_[token_].push_back(volume_index);
  }

  void record_unbounded_changes() override {
    scheduler_.count_event("unbounded_changes");
    unbounded_tokens_.insert(token_);
  }

  void record_fence(size_t volume_index) {
    const TimePoint deadline =
        context_.shared_state->cores[volume_index]->session.get_lease().get_deadline();
    if (is_resend_refused_) scheduler_.count_event("losses_by_refused_resends");
    world_.oracle.record_fence(client_index_, volume_index, host_.convert_to_true_time(deadline),
                               is_resend_refused_);
  }

  std::optional<client::ProcessExitProof> verify_process_exit(std::string_view name) {
    const auto entry = used_volumes_.lower_bound(std::string{name});
    if (entry == used_volumes_.end() || !entry->first.starts_with(name) || entry->first == token_) {
      return std::nullopt;
    }
    const auto& [token, volume_indexes] = *entry;
    scheduler_.count_event(volume_indexes.size() > 1 ? "death_proofs_in_two_volumes"
                                                     : "death_proofs");
    return client::ProcessExitProof{
        token, volume_indexes.size() > 1 ? volume_indexes : std::vector<uint32_t>{},
        !unbounded_tokens_.contains(token)};
  }

  void shut_down_process(Duration duration) override {
    if (context_.cores.empty() || std::exchange(context_.is_shutting_down, true)) return;
    scheduler_.trace("fault: {} shuts down", host_.get_name());
    extend_fault(kShutdownTimeout + duration);
    for (Application& application : applications_) application.begin_shutdown();
    const auto pending_count = std::make_shared<size_t>(context_.cores.size());
    const Action exit_process = [this, pending_count, duration] {
      const bool is_complete = *pending_count == 0;
      scheduler_.count_event(is_complete ? "shutdowns" : "shutdown_timeouts");
      for (const auto& core : context_.cores) core->abort({.code = client::ErrorCode::kShutDown});
      for (Application& application : applications_) application.finish_shutdown(is_complete);
      kill_process(duration);
    };
    host_.schedule(kShutdownTimeout, exit_process);
    for (const auto& core : context_.cores) {
      core->shut_down(host_.read_clock(), [=, this](const client::Result<void>&) {
        if (--*pending_count == 0) host_.schedule({}, exit_process);
      });
    }
    finish_core_call();
  }

  void handle_start() override {
    start_cores();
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
    if (world_.parameters.features[kMassCloses]) mass_closer_.emplace(context_);
    if (world_.parameters.has_scattered_locks && client_index_ == 0) {
      scattered_locker_.emplace(context_);
    }
    if (world_.parameters.features[kAppends]) {
      appender_.emplace(context_, journal_holder_, role_ == Role::kAuditor);
    }
  }

  void start_cores() {
    // A restarted process may be recognizable as the same client, as in standard NFS. Each server
    // then releases its locks by itself, so the library, which has several, never does that.
    if (token_.empty() || world_.parameters.get_volume_count() > 1 || scheduler_.draw_percent(50)) {
      token_ = fmt::format("{0:016x}{0:016x}", scheduler_.draw_bits());
    }
    used_volumes_[token_].clear();
    client::CoreOptions options{
        .verifier = scheduler_.draw_bits(),
        .machine_name = host_.get_name(),
        .use_delegations =
            role_ == Role::kAuditor || scheduler_.draw_percent(role_ == Role::kRandom ? 90 : 97)};
    if (world_.parameters.features[kDeathProofs]) {
      options.process_secret = scheduler_.draw_bits() | 1;
      options.verify_process_exit = [this](std::string_view name) {
        return verify_process_exit(name);
      };
    }
    options.shared_state = std::make_shared<client::SharedState>(
        scheduler_.draw_choice<size_t>({12 << 10, 1 << 20, 1 << 20}));
    // The process of a mount has no access of its own to its users' files.
    if (world_.parameters.features[kUsers] && role_ != Role::kAuditor) {
      options.credentials = {.uid = kFirstUserId + kUserCount, .gid = kFirstGroupId + kGroupCount};
    }
    create_cores(std::move(options), token_);
  }

  void handle_kill() override {
    destroy_cores();
    applications_.clear();
    appender_.reset();
    mass_closer_.reset();
    scattered_locker_.reset();
    context_.is_shutting_down = false;
  }

  void handle_record(size_t volume_index, std::string_view record) override {
    is_resend_refused_ = !context_.cores[volume_index]->is_ready() &&
                         summarize_message(record, true).status == nfs::Status::kRoFs;
    CoreHost::handle_record(volume_index, record);
    is_resend_refused_ = false;
  }

  void finish_core_call() override {
    for (Application& application : applications_) application.observe_files();
    CoreHost::finish_core_call();
  }

  Role role_;
  std::string token_;  // The instance token of the latest process.
  /// By instance token: what the instance file of that process would list.
  std::map<std::string, std::vector<uint32_t>> used_volumes_;
  std::set<std::string> unbounded_tokens_;
  bool is_resend_refused_ = false;  // By the reply that a core is handling.
  std::vector<ApplicationHolders> holders_;
  std::list<Application> applications_;
  std::optional<Administrator> administrator_;
  Holder& journal_holder_ = world_.oracle.add_holder(host_.get_name() + "/journal", client_index_);
  std::optional<Appender> appender_;
  std::optional<MassCloser> mass_closer_;
  std::optional<ScatteredLocker> scattered_locker_;
};

}  // namespace

std::unique_ptr<ClientHost> make_library_client(World& world, size_t client_index,
                                                bool is_auditor) {
  return std::make_unique<LibraryClient>(world, client_index, is_auditor);
}

}  // namespace rangefs::simulation
