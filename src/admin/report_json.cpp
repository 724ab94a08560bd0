#include "admin/report_json.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <openssl/sha.h>

#include "admin/text_format.h"
#include "wire/extensions.h"

namespace rangefs {
namespace {

const char* get_state_name(const ClientReport& client) {
  if (client.is_fenced) return "fenced";
  if (client.is_lease_expired) return "expired";
  if (client.is_reclaiming) return "reclaiming";
  return "active";
}

/// Drops the random numbers that make an owner unguessable. With the whole owner, EXCHANGE_ID would
/// return the client ID, or end the client's state.
std::string remove_secrets(std::string_view owner) {
  constexpr ptrdiff_t kMinSecretSize = 16;
  std::string text;
  // With nfs4_unique_id, the kernel's owner is "Linux NFSv4.MINOR UNIQUE_ID/HOSTNAME".
  if (owner.starts_with("Linux NFSv4.") && owner.find('/') != std::string_view::npos) {
    text = owner.substr(0, std::string_view{"Linux NFSv4.1 "}.size());
    owner.remove_prefix(owner.rfind('/'));
  }
  for (const auto* start = owner.begin(); start != owner.end();) {
    const auto* end = std::find_if_not(start, owner.end(), absl::ascii_isxdigit);
    if (end == start) ++end;
    if (end - start < kMinSecretSize) text.append(start, end);
    start = end;
  }
  absl::StripTrailingAsciiWhitespace(&text);
  return text;
}

}  // namespace

std::string format_client_id(uint64_t client_id) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(&client_id), sizeof client_id, digest.data());
  return fmt::format("{:02x}", fmt::join(digest.begin(), digest.begin() + 8, ""));
}

AdminJson append_client_columns(AdminJson row, const ClientName& client) {
  // The object is a vector whose growth copies its members.
  row.get_ref<AdminJson::object_t&>().reserve(row.size() + 4);
  row["host"] = make_printable(client.host);
  row["address"] = client.address;
  row["client_id"] =
      client.client_id == 0 ? AdminJson{} : AdminJson(format_client_id(client.client_id));
  row["client_owner"] = make_printable(remove_secrets(client.owner));
  return row;
}

AdminJson describe_client(const ClientReport& client) {
  return append_client_columns(
      {{"state", get_state_name(client)},
       {"silent_seconds", to_seconds(client.silence)},
       {"software", make_printable(client.implementation)},
       {"files", client.file_count},
       {"locks", client.lock_count},
       {"delegations", client.delegation_count},
       {"backchannel", client.has_backchannel},
       {"callbacks", client.busy_callback_slot_count + client.queued_callback_count}},
      client.name);
}

AdminJson append_range_columns(AdminJson row, LockRange range) {
  row["offset"] = range.first;
  row["length"] =
      range.last == LockRange::kLastOffset ? AdminJson{} : AdminJson(range.get_length());
  return row;
}

Duration get_duration_argument(const AdminJson& arguments, const char* name) {
  constexpr double kSecondsPerYear = 365 * 86'400;
  const double seconds = std::clamp(arguments.at(name).get<double>(), 0.0, kSecondsPerYear);
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>{seconds});
}

}  // namespace rangefs
