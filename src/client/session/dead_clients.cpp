// Finds the processes of this host that have died and left state at the server.

#include "client/session/session.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;

/// Refusals over this time, of one parked request or of several polls, suggest a dead holder.
constexpr Duration kMinParkedTime = 500ms;
constexpr Duration kMinCheckInterval = 900ms;

}  // namespace

class Session::DeathCheck final : public Request {
 public:
  explicit DeathCheck(Session& session) : session_(session) {
    priority = Priority::kRecovery;
    is_idempotent = true;
  }
  bool encode(CallBuilder& builder) override {
    builder.add_operations(nfs::ListDisconnectedArgs{});
    return true;
  }
  void handle_reply(Reply& reply) override { session_.release_dead_clients(reply); }
  void handle_failure(const Error& /*error*/) override {}

 private:
  Session& session_;
};

void Session::release_dead_clients(Reply& reply) {
  std::vector<std::string_view> names;
  if (!reply.take_result(names) || names.size() > nfs::ListDisconnectedArgs::kMaxNameCount) return;
  for (const std::string_view name : names) {
    if (auto proof = context_.options.verify_process_exit(name))
      listener_.release_dead_client(std::move(*proof));
  }
}

void Session::check_for_dead_clients(const Request& refused_request) {
  if (!first_refusal_time_) first_refusal_time_ = refused_request.send_time;
  if (context_.now < std::min(*first_refusal_time_, refused_request.send_time) + kMinParkedTime ||
      context_.now < last_death_check_time_ + kMinCheckInterval ||
      !context_.options.verify_process_exit || !has_extensions()) {
    return;
  }
  last_death_check_time_ = context_.now;
  first_refusal_time_.reset();
  submit(std::make_shared<DeathCheck>(*this));
}

}  // namespace rangefs::client
