#include "simulation/scenarios/scripted_client.h"

#include <gtest/gtest.h>

#include "client/core/copy_request.h"
#include "client/core/namespace_requests.h"
#include "client/core/sparse_requests.h"
#include "client/core/xattr_requests.h"

namespace rangefs::simulation {
namespace {

client::Range get_record_range(uint64_t index) {
  return {index * kScenarioRecordSize, kScenarioRecordSize};
}

Outcome convert_error(const client::Error& error) {
  switch (error.code) {
    case client::ErrorCode::kWouldBlock:
      return Outcome::kWouldBlock;
    case client::ErrorCode::kRetryLater:
      return Outcome::kRetryLater;
    case client::ErrorCode::kLockLost:
      return Outcome::kLockLost;
    default:
      return Outcome::kOtherError;
  }
}

void copy_text(std::string_view text, std::span<std::byte> buffer) {
  std::ranges::copy(std::as_bytes(std::span{text}), buffer.begin());
}

}  // namespace

std::ostream& operator<<(std::ostream& stream, Outcome outcome) {
  constexpr std::array kNames = {"kPending",    "kOk",       "kWouldBlock",
                                 "kRetryLater", "kLockLost", "kOtherError"};
  return stream << kNames[fmt::underlying(outcome)];
}

Outcome ScriptedCall::wait_for(Duration timeout) const {
  scheduler_.schedule(timeout, [] {});
  scheduler_.run_until(scheduler_.get_time() + timeout,
                       [&] { return state_->outcome != Outcome::kPending; });
  return state_->outcome;
}

std::string ScriptedCall::expect_success(Duration timeout) const {
  EXPECT_EQ(wait_for(timeout), Outcome::kOk) << fmt::format("at {}", scheduler_.get_time());
  return state_->buffer.substr(0, state_->buffer.find('\0'));
}

template <typename T, typename Start>
ScriptedCall ScriptedClient::start_call(const std::string& name, std::string_view text, Start start,
                                        std::function<void(const client::Result<T>&)> on_result) {
  const auto state = std::make_shared<ScriptedCall::State>();
  state->buffer = text;
  state->buffer.resize(kScenarioRecordSize);
  context_.shared_state->is_caller_blocked = true;
  start(*context_.cores.at(name.starts_with("volume1_") ? 1 : 0),
        std::as_writable_bytes(std::span{state->buffer}),
        [state, on_result](const client::Result<T>& result) {
          state->outcome = result ? Outcome::kOk : convert_error(result.error());
          if (on_result) on_result(result);
        });
  context_.shared_state->is_caller_blocked = false;
  finish_core_call();
  return {scheduler_, state};
}

ScriptedCall ScriptedClient::open_file(const std::string& name, client::Access access) {
  const client::Creation creation = access == client::Access::kRead
                                        ? client::Creation::kOpenExisting
                                        : client::Creation::kCreateIfMissing;
  return start_call<client::OpenReference>(
      name, "",
      [&](auto& core, auto /*buffer*/, auto callback) {
        core.open({}, {.components = {name}},
                  {.access = access, .creation = creation, .mode = 0644}, host_.read_clock(),
                  callback);
      },
      [this, name](const auto& result) {
        if (result) files_[name] = *result;
      });
}

ScriptedCall ScriptedClient::close_file(const std::string& name) {
  return start_call<void>(name, "", [&](auto& core, auto /*buffer*/, auto callback) {
    core.close(files_.at(name), host_.read_clock(), callback);
  });
}

ScriptedCall ScriptedClient::lock_record(const std::string& name, uint64_t index,
                                         client::Timeout timeout) {
  ++status_.lock_call_count;
  return start_call<client::Grantor>(
      name, "",
      [&](auto& core, auto /*buffer*/, auto callback) {
        core.lock({}, files_.at(name), {.range = get_record_range(index), .timeout = timeout},
                  host_.read_clock(), callback);
      },
      [this](const auto& /*result*/) { --status_.lock_call_count; });
}

ScriptedCall ScriptedClient::unlock_record(const std::string& name, uint64_t index) {
  return start_call<void>(name, "", [&](auto& core, auto /*buffer*/, auto callback) {
    core.unlock(files_.at(name), get_record_range(index), {}, host_.read_clock(), callback);
  });
}

ScriptedCall ScriptedClient::read_record(const std::string& name, uint64_t index) {
  return start_call<size_t>(name, "", [&](auto& core, auto buffer, auto callback) {
    core.read(files_.at(name), get_record_range(index).offset, buffer, host_.read_clock(),
              callback);
  });
}

ScriptedCall ScriptedClient::write_record(const std::string& name, uint64_t index,
                                          std::string_view text, client::Stability stability) {
  return start_call<void>(name, text, [&](auto& core, auto buffer, auto callback) {
    core.write(files_.at(name), get_record_range(index).offset, buffer, stability,
               host_.read_clock(), callback);
  });
}

ScriptedCall ScriptedClient::append_record(const std::string& name, std::string_view text) {
  return start_call<uint64_t>(name, text, [&](auto& core, auto buffer, auto callback) {
    core.append(files_.at(name), buffer, client::Stability::kStable, host_.read_clock(), callback);
  });
}

ScriptedCall ScriptedClient::copy_record(const std::string& source_name, const std::string& name,
                                         uint64_t index) {
  const client::CopySource source{files_.at(source_name), get_record_range(index)};
  return start_call<uint64_t>(name, "", [&](auto& core, auto /*buffer*/, auto callback) {
    core.execute(host_.read_clock(), [&](client::CoreState& state) {
      client::copy_range(state, files_.at(name), source, source.range.offset, nullptr, callback);
    });
  });
}

ScriptedCall ScriptedClient::truncate_file(const std::string& name, uint64_t record_count) {
  const client::AttributeChanges changes{.size = record_count * kScenarioRecordSize};
  return start_call<client::Attributes>(name, "", [&](auto& core, auto /*buffer*/, auto callback) {
    core.execute(host_.read_clock(), [&](client::CoreState& state) {
      client::set_attributes(state, files_.at(name), changes, callback);
    });
  });
}

ScriptedCall ScriptedClient::count_records(const std::string& name) {
  return start_call<client::Attributes>(name, "", [&](auto& core, auto buffer, auto callback) {
    core.execute(host_.read_clock(), [&](client::CoreState& state) {
      client::get_attributes(
          state, files_.at(name), [=](client::Result<client::Attributes> result) {
            if (result) copy_text(std::to_string(result->size / kScenarioRecordSize), buffer);
            callback(result);
          });
    });
  });
}

ScriptedCall ScriptedClient::change_attribute(const std::string& name,
                                              const client::ExtendedAttributeChange& change) {
  return start_call<void>(name, "", [&](auto& core, auto /*buffer*/, auto callback) {
    core.execute(host_.read_clock(), [&](client::CoreState& state) {
      client::change_extended_attribute(state, files_.at(name)->node.handle, change, {}, callback);
    });
  });
}

ScriptedCall ScriptedClient::read_attribute(const std::string& name, std::string_view attribute) {
  return start_call<std::string>(name, "", [&](auto& core, auto buffer, auto callback) {
    core.execute(host_.read_clock(), [&](client::CoreState& state) {
      client::get_extended_attribute(state, files_.at(name)->node.handle, attribute, {},
                                     [=](const client::Result<std::string>& result) {
                                       if (result) copy_text(*result, buffer);
                                       callback(result);
                                     });
    });
  });
}

ScriptedCall ScriptedClient::allocate_record(const std::string& name, uint64_t index) {
  return start_call<void>(name, "", [&](auto& core, auto /*buffer*/, auto callback) {
    core.execute(host_.read_clock(), [&](client::CoreState& state) {
      client::allocate_range(state, files_.at(name), get_record_range(index), nullptr, callback);
    });
  });
}

ScriptedCall ScriptedClient::deallocate_record(const std::string& name, uint64_t index) {
  return start_call<void>(name, "", [&](auto& core, auto /*buffer*/, auto callback) {
    core.execute(host_.read_clock(), [&](client::CoreState& state) {
      client::deallocate_range(state, files_.at(name), get_record_range(index), nullptr, callback);
    });
  });
}

void ScriptedClient::open_and_lock(const std::string& name, uint64_t index) {
  open_file(name).expect_success();
  lock_record(name, index).expect_success();
}

bool ScriptedClient::is_delegated(const std::string& name) const {
  return client::ClientCore::is_delegated(*files_.at(name));
}

void ScriptedClient::partition_host(Duration duration) {
  delay_input(duration);
  host_.block_output(nullptr, duration);
}

void ScriptedClient::delay_input(Duration duration) {
  extend_fault(duration);
  host_.block_input(duration);
}

void ScriptedClient::pause_process(Duration duration) {
  extend_fault(duration);
  host_.pause_process(duration);
}

void ScriptedClient::enable_death_proofs() {
  proves_deaths_ = true;
  kill_process({});
}

void ScriptedClient::handle_start() {
  client::CoreOptions options{.verifier = scheduler_.draw_bits(),
                              .machine_name = host_.get_name(),
                              .use_delegations = uses_delegations_,
                              .shared_state = std::make_shared<client::SharedState>(1 << 20)};
  if (proves_deaths_) {
    options.process_secret = scheduler_.draw_bits() | 1;
    options.verify_process_exit = [proof = own_proof_](std::string_view name) {
      return proof.token.starts_with(name) ? std::optional{proof} : std::nullopt;
    };
  }
  own_proof_ = {fmt::format("{0:016x}{0:016x}", scheduler_.draw_bits()), {0, 1}, true};
  create_cores(std::move(options), own_proof_.token);
}

void ScriptedClient::handle_kill() {
  destroy_cores();
  files_.clear();
}

}  // namespace rangefs::simulation
