#include "simulation/model/appender.h"

namespace rangefs::simulation {
namespace {

using client::Result;

constexpr size_t kMaxEntryCount = 4096;

}  // namespace

Appender::Appender(ProcessContext& process, Holder& holder, bool is_auditor)
    : process_(process),
      scheduler_(process.world.scheduler),
      oracle_(process.world.oracle),
      holder_(holder),
      file_index_(process.world.parameters.get_journal_index()),
      core_(process.get_core(file_index_)),
      is_auditor_(is_auditor),
      is_audit_pending_(is_auditor),
      max_closed_time_(is_auditor ? 1ms : scheduler_.draw_choice<Duration>({100ms, 2s, 10s})) {
  schedule_step();
}

std::string Appender::describe_pending_work() const {
  return is_finished_ ? "" : holder_.name + " is still running; ";
}

void Appender::schedule_step() {
  const Duration delay =
      file_ ? scheduler_.draw_skewed_duration(1s) : scheduler_.draw_duration({}, max_closed_time_);
  process_.schedule_step(delay, [this] { run_step(); });
}

void Appender::run_step() {
  const bool is_stopping = process_.world.is_stopping && !is_audit_pending_;
  if (!file_) {
    is_finished_ = is_stopping;
    if (!is_finished_) open_journal();
  } else if (is_stopping || client::ClientCore::is_lost(*file_) || scheduler_.draw_percent(8)) {
    close_journal();
  } else {
    is_auditor_ || scheduler_.draw_percent(30) ? read_journal() : append_value();
  }
}

template <typename T>
client::Callback<T> Appender::begin_call(const char* name,
                                         std::function<void(const Result<T>&)> handler) {
  scheduler_.trace("{} calls {}", holder_.name, name);
  return [this, name, handler, start_time = scheduler_.get_time()](const Result<T>& result) {
    const std::string outcome = result ? "success" : client::format_error(result.error());
    scheduler_.trace("{} returns from {}: {}", holder_.name, name, outcome);
    if (process_.is_shutting_down) return;
    // Without an open file, the administrator's changes can cause any error.
    if (!result && !process_.is_expected_error(result.error(), start_time) &&
        (file_ || !process_.world.parameters.has_administrator())) {
      scheduler_.report_violation("error: {} failed in {}: {}", holder_.name, name, outcome);
    }
    handler(result);
    schedule_step();
  };
}

void Appender::open_journal() {
  oracle_.record_open(holder_, file_index_);
  client::OpenOptions options;
  if (!process_.world.parameters.has_administrator()) {
    options.creation = client::Creation::kCreateIfMissing;
    options.mode = 0644;
  }
  core_.open({}, {.components = {make_file_name(file_index_)}}, options, process_.host.read_clock(),
             begin_call<client::OpenReference>("open", [this](const auto& result) {
               if (result) file_ = *result;
             }));
}

void Appender::close_journal() {
  const client::OpenReference file = std::exchange(file_, nullptr);
  core_.close(file, process_.host.read_clock(),
              begin_call<void>("close", [this, step = oracle_.advance_step()](const auto& result) {
                if (result) oracle_.record_commit(holder_, step);
              }));
}

void Appender::append_value() {
  Write& write = oracle_.begin_append(holder_);
  const bool is_stable = scheduler_.draw_percent(process_.world.parameters.stable_write_percent);
  buffer_ = {write.value};
  const auto handle_result = [this, &write, is_stable](const Result<uint64_t>& offset) {
    if (!offset) return;
    scheduler_.trace("{} appended value {} at {}, stable {}", holder_.name, write.value, *offset,
                     is_stable);
    oracle_.end_append(write, *offset, is_stable);
  };
  core_.append(file_, std::as_bytes(std::span{buffer_}),
               is_stable ? client::Stability::kStable : client::Stability::kUnstable,
               process_.host.read_clock(), begin_call<uint64_t>("append", handle_result));
}

void Appender::read_journal() {
  buffer_.resize(kMaxEntryCount);
  const auto handle_result = [this, step = oracle_.advance_step()](const Result<size_t>& size) {
    if (!size) return;
    is_audit_pending_ = false;
    oracle_.record_journal_read(holder_, step, std::span{buffer_}.first(*size / sizeof(uint64_t)));
  };
  core_.read(file_, 0, std::as_writable_bytes(std::span{buffer_}), process_.host.read_clock(),
             begin_call<size_t>("read", handle_result));
}

}  // namespace rangefs::simulation
