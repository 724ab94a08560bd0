// The functions of the C API that act on a client and on names.

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <array>

#include "c_api/call_support.h"
#include "client/driver/driver.h"

using namespace rangefs::c_api;
using namespace rangefs::client;

namespace {

std::string copy_optional_text(const char* text) { return text != nullptr ? text : ""; }

/// Members that the caller's version lacks are 0. Members that this version lacks must be 0,
/// because ignoring one could drop a security setting.
rangefs_client_options copy_from_caller(const rangefs_client_options* options) {
  rangefs_client_options copy{};
  if (options == nullptr) return copy;
  require_argument(options->struct_size >= sizeof(size_t), "options->struct_size is not set");
  const size_t known_size = std::min(sizeof copy, options->struct_size);
  const auto* bytes = reinterpret_cast<const char*>(options);
  require_argument(std::all_of(bytes + known_size, bytes + options->struct_size,
                               [](char byte) { return byte == 0; }),
                   "options sets a member that this version of the library does not have");
  std::memcpy(&copy, options, known_size);
  return copy;
}

rangefs_event convert_event_type(EventType type) {
  switch (type) {
    case EventType::kDisconnected:
      return RANGEFS_EVENT_DISCONNECTED;
    case EventType::kRecovered:
      return RANGEFS_EVENT_RECOVERED;
    case EventType::kLeaseExpired:
      return RANGEFS_EVENT_LEASE_EXPIRED;
    case EventType::kLeaseRestored:
      return RANGEFS_EVENT_LEASE_RESTORED;
    case EventType::kLocksLost:
      break;
  }
  return RANGEFS_EVENT_LOCKS_LOST;
}

ClientOptions convert_options(const char* addresses, const rangefs_client_options& options) {
  require_argument((options.flags & ~uint64_t{RANGEFS_CLIENT_NO_DELEGATIONS}) == 0,
                   "options->flags has an unknown bit");
  ClientOptions converted;
  for (const auto address : absl::StrSplit(addresses, ',', absl::SkipWhitespace())) {
    converted.addresses.emplace_back(absl::StripAsciiWhitespace(address));
  }
  converted.use_delegations = (options.flags & RANGEFS_CLIENT_NO_DELEGATIONS) == 0;
  converted.name = copy_optional_text(options.name);
  if (options.cache_size != 0) converted.cache_size = options.cache_size;
  if (options.connect_timeout_ns != 0) {
    converted.connect_timeout = convert_timeout(options.connect_timeout_ns);
  }
  if (options.tls_ca_file != nullptr) {
    converted.tls = {options.tls_ca_file, copy_optional_text(options.tls_certificate_file),
                     copy_optional_text(options.tls_key_file),
                     copy_optional_text(options.tls_server_name)};
  } else {
    require_argument(options.tls_certificate_file == nullptr && options.tls_key_file == nullptr &&
                         options.tls_server_name == nullptr,
                     "the other TLS options need tls_ca_file");
  }
  if (options.on_event != nullptr) {
    converted.on_event = [options](const Event& event) {
      options.on_event(options.event_context, convert_event_type(event.type));
    };
  }
  return converted;
}

uint32_t get_type_bits(FileType type) {
  // Indexed by FileType, which starts at 1.
  static constexpr std::array<uint32_t, 8> kTypeBits{0,       S_IFREG, S_IFDIR,  S_IFBLK,
                                                     S_IFCHR, S_IFLNK, S_IFSOCK, S_IFIFO};
  return kTypeBits.at(static_cast<size_t>(type));
}

Result<std::vector<std::string>> list_entry_names(Client& client, const Handle& directory) {
  std::vector<std::string> names;
  for (uint64_t cookie = 0;;) {
    auto page = client.read_directory(directory, cookie);
    if (!page) return tl::make_unexpected(page.error());
    for (auto& entry : page->entries) {
      names.push_back(std::move(entry.name));
      cookie = entry.cookie;
    }
    if (page->is_last) return names;
  }
}

}  // namespace

rangefs_status rangefs_connect(const char* addresses, const rangefs_client_options* options,
                               rangefs_client** client) {
  const ProcessBound this_process;
  return run_call(&this_process, [&] {
    require_argument(addresses != nullptr && client != nullptr, "addresses or client is NULL");
    *client = nullptr;
    auto connected = Client::connect(convert_options(addresses, copy_from_caller(options)));
    if (connected) *client = new rangefs_client{{}, std::move(*connected)};
    return report_result(connected);
  });
}

void rangefs_shut_down(rangefs_client* client) {
  if (is_usable(client)) client->client->shut_down();
}

void rangefs_set_interrupt_check(int (*check)()) { Driver::set_interrupt_check(check); }

void rangefs_free_client(rangefs_client* client) {
  rangefs_shut_down(client);
  if (is_usable(client)) delete client;
}

rangefs_status rangefs_prepare_for_suspend(rangefs_client* client, int64_t timeout_ns) {
  return run_call(client, [&] {
    return report_result(client->client->prepare_for_suspend(convert_timeout(timeout_ns)));
  });
}

rangefs_status rangefs_resume(rangefs_client* client) {
  return run_call(client, [&] {
    client->client->resume();
    return RANGEFS_OK;
  });
}

rangefs_status rangefs_get_statistics(rangefs_client* client, rangefs_statistics* statistics) {
  return run_call(client, [&] {
    const Statistics counts = client->client->get_statistics();
    return copy_to_caller<rangefs_statistics>({.local_lock_count = counts.local_lock_count,
                                               .server_lock_count = counts.server_lock_count,
                                               .message_count = counts.message_count,
                                               .handoff_count = counts.handoff_count,
                                               .reconnect_count = counts.reconnect_count,
                                               .lost_lock_count = counts.lost_lock_count,
                                               .cached_read_count = counts.cached_read_count},
                                              statistics);
  });
}

rangefs_status rangefs_get_attributes(rangefs_client* client, const char* path,
                                      rangefs_attributes* attributes) {
  return run_call(client, [&] {
    const auto node = client->client->resolve_path(convert_path(path));
    if (!node) return report_error(node.error());
    const Attributes& found = node->attributes;
    constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
    constexpr int64_t kMaxSeconds = INT64_MAX / kNanosecondsPerSecond - 1;
    const int64_t seconds = std::clamp(found.modify_time.tv_sec, -kMaxSeconds, kMaxSeconds);
    return copy_to_caller<rangefs_attributes>(
        {.size = found.size,
         .modify_time_ns = seconds * kNanosecondsPerSecond + found.modify_time.tv_nsec,
         .mode = get_type_bits(found.type) | found.mode,
         .link_count = found.link_count,
         .uid = found.uid,
         .gid = found.gid},
        attributes);
  });
}

rangefs_status rangefs_make_directory(rangefs_client* client, const char* path, uint32_t mode) {
  return run_call(client, [&] {
    return report_result(client->client->create_path(
        convert_path(path), {.type = FileType::kDirectory, .mode = convert_mode(mode)}));
  });
}

rangefs_status rangefs_remove(rangefs_client* client, const char* path) {
  return run_call(client,
                  [&] { return report_result(client->client->remove_path(convert_path(path))); });
}

rangefs_status rangefs_rename(rangefs_client* client, const char* source_path,
                              const char* target_path) {
  return run_call(client, [&] {
    return report_result(
        client->client->rename_path(convert_path(source_path), convert_path(target_path)));
  });
}

rangefs_status rangefs_list_directory(rangefs_client* client, const char* path, char*** names) {
  return run_call(client, [&] {
    require_argument(names != nullptr, "names is NULL");
    *names = nullptr;
    const auto entry_names = call_on_path(*client->client, path, list_entry_names);
    if (entry_names) *names = pack_names(*entry_names);
    return report_result(entry_names);
  });
}

void rangefs_free_names(char** names) { operator delete(names); }
