#include "admin/revoke_command.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <thread>

#include "admin/durable_changes.h"
#include "admin/report_json.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

tl::expected<ClientReport, std::string> find_client(const NfsServer& server,
                                                    const std::string& text) {
  uint64_t number = 0;
  if (!absl::SimpleHexAtoi(text, &number)) {
    return tl::make_unexpected(fmt::format(
        "client_id={} is not a hexadecimal number; `rangefs admin clients` lists the IDs", text));
  }
  const std::string shown_id = fmt::format("{:016x}", number);
  for (ClientReport& client : server.list_clients()) {
    if (format_client_id(client.name.client_id) == shown_id) return std::move(client);
  }
  return tl::make_unexpected(fmt::format("no client has client_id={}", text));
}

/// Waits for the release without holding the server between polls.
AdminResult revoke_process(const ServerSlot& slot, const AdminRequest& request,
                           const ClientName& client) {
  const auto process_id = request.arguments.at("pid").get<uint32_t>();
  const TimePoint deadline =
      BootClock::now() + get_duration_argument(request.arguments, "wait_seconds");
  auto attached = slot.wait_for_serving_server();
  if (!attached) return tl::make_unexpected(kNotServingMessage);
  const size_t owner_count = attached->server.count_process_owners(client.client_id, process_id);
  if (process_id == 0 || process_id > INT32_MAX) {
    return tl::make_unexpected(fmt::format("pid={} is not a process ID", process_id));
  }
  if (!attached->server.revoke_process(client.client_id, process_id)) {
    return tl::make_unexpected(
        "this client is not a mount of version 0.2 or later: omit --pid to revoke all its locks");
  }
  if (const auto stored = wait_until_durable(slot, std::move(attached)); !stored) {
    return tl::make_unexpected(stored.error());
  }
  attached = slot.get_server();
  if (!attached) return tl::make_unexpected(kNotServingMessage);
  bool is_released = false;
  for (TimePoint next_report_time = BootClock::now() + 1s;;) {
    is_released = !attached->server.is_revocation_unconfirmed(client.client_id, process_id) &&
                  attached->server.count_process_owners(client.client_id, process_id) == 0;
    if (is_released || BootClock::now() >= deadline) break;
    attached.reset();
    std::this_thread::sleep_for(50ms);
    if (BootClock::now() >= next_report_time) {
      next_report_time += 1s;
      if (!request.report_progress("waiting for the mount")) break;
    }
    attached = slot.get_server();
    if (!attached) return tl::make_unexpected(kNotServingMessage);
  }
  const char* note = "the mount has stopped serving the process and has released its locks";
  if (is_released && owner_count == 0) {
    note =
        "the process has no lock at the server; the mount was told to end any that it granted "
        "itself";
  } else if (!is_released) {
    note =
        "the mount has not released the locks yet; unless it does within one lease, it is revoked "
        "as a whole";
  }
  return append_client_columns({{"ok", is_released}, {"note", note}, {"pid", process_id}}, client);
}

}  // namespace

AdminResult revoke_locks(const ServerSlot& slot, const AdminRequest& request) {
  auto attached = slot.wait_for_serving_server();
  if (!attached) return tl::make_unexpected(kNotServingMessage);
  const auto client =
      find_client(attached->server, request.arguments.at("client_id").get<std::string>());
  if (!client) return tl::make_unexpected(client.error());
  if (request.arguments.contains("pid")) {
    attached.reset();
    return revoke_process(slot, request, client->name);
  }
  if (!attached->server.revoke_client(client->name.client_id)) {
    return tl::make_unexpected("the client has gone");
  }
  if (const auto stored = wait_until_durable(slot, std::move(attached)); !stored) {
    return tl::make_unexpected(stored.error());
  }
  return append_client_columns(
      {{"note",
        "the client's requests are refused; its locks are released when it acknowledges "
        "the loss or when its lease expires"},
       {"locks", client->lock_count},
       {"delegations", client->delegation_count}},
      client->name);
}

}  // namespace rangefs
