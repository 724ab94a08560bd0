#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "failures/wire_client.h"
#include "rangefs/client.h"
#include "support/server_process.h"

namespace rangefs {

inline constexpr uint64_t kRecordSize = 4096;
/// For tests that wait for a lease to expire. Other tests keep the default of 90 s, which exceeds
/// kTestTimeout, so they fail if any step waits for a lease.
inline constexpr int kShortLeaseSeconds = 4;

/// Returns the value, or throws, which fails the test.
template <typename T>
T get_value(client::Result<T> result) {
  if (!result) throw std::runtime_error(client::format_error(result.error()));
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

/// The error code, or nothing on success.
template <typename T>
std::optional<client::ErrorCode> get_error_code(const client::Result<T>& result) {
  return result ? std::nullopt : std::optional{result.error().code};
}

std::unique_ptr<client::Client> connect_client(const std::string& address,
                                               bool use_delegations = true);
/// Creates the file if it is missing.
client::File open_file(client::Client& client, const std::string& name);

client::Range get_record_range(uint64_t record_index);
client::Result<client::Grantor> lock_record(const client::File& file, uint64_t record_index,
                                            client::Timeout timeout = kTestTimeout);
/// A record holds one number, at its start.
client::Result<void> write_record(const client::File& file, uint64_t record_index, uint64_t value,
                                  client::Stability stability = client::Stability::kStable);
uint64_t read_record(const client::File& file, uint64_t record_index);

/// The server's answer to a new client's request for an exclusive lock, without any waiting.
nfs::Status probe_record(const ServerProcess& server, const std::string& name,
                         uint64_t record_index);
/// The same, repeated while the answer is retry-later.
nfs::Status wait_for_lock_answer(const ServerProcess& server, const std::string& name,
                                 uint64_t record_index);

nlohmann::json run_admin_command(const ServerProcess& server, const std::string& name);
/// A counter or gauge of the current server process.
int64_t get_statistic(const ServerProcess& server, const std::string& name);

}  // namespace rangefs
