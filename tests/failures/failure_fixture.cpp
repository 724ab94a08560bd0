#include "failures/failure_fixture.h"

#include "admin/admin_client.h"

namespace rangefs {

std::unique_ptr<client::Client> connect_client(const std::string& address, bool use_delegations) {
  return get_value(client::Client::connect({.addresses = {address},
                                            .use_delegations = use_delegations,
                                            .connect_timeout = kTestTimeout}));
}

client::File open_file(client::Client& client, const std::string& name) {
  return get_value(
      client.open(name, {.creation = client::Creation::kCreateIfMissing, .timeout = kTestTimeout}));
}

client::Range get_record_range(uint64_t record_index) {
  return {record_index * kRecordSize, kRecordSize};
}

client::Result<client::Grantor> lock_record(const client::File& file, uint64_t record_index,
                                            client::Timeout timeout) {
  return file.lock({.range = get_record_range(record_index), .timeout = timeout});
}

client::Result<void> write_record(const client::File& file, uint64_t record_index, uint64_t value,
                                  client::Stability stability) {
  const std::array<uint64_t, kRecordSize / sizeof value> record{value};
  return file.write(record_index * kRecordSize, std::as_bytes(std::span{record}), stability);
}

uint64_t read_record(const client::File& file, uint64_t record_index) {
  uint64_t value = 0;
  get_value(file.read(record_index * kRecordSize, std::as_writable_bytes(std::span{&value, 1})));
  return value;
}

nfs::Status probe_record(const ServerProcess& server, const std::string& name,
                         uint64_t record_index) {
  return WireClient{server.get_address()}.probe_lock(name, record_index * kRecordSize, kRecordSize);
}

nfs::Status wait_for_lock_answer(const ServerProcess& server, const std::string& name,
                                 uint64_t record_index) {
  WireClient client{server.get_address()};
  nfs::Status status{};
  static_cast<void>(wait_until([&] {
    status = client.probe_lock(name, record_index * kRecordSize, kRecordSize);
    return status != nfs::Status::kDelay && status != nfs::Status::kGrace;
  }));
  return status;
}

nlohmann::json run_admin_command(const ServerProcess& server, const std::string& name) {
  const AdminResult result =
      call_admin_command(std::filesystem::path{server.get_data_directory()}, name);
  if (!result) throw std::runtime_error(result.error());
  return *result;
}

int64_t get_statistic(const ServerProcess& server, const std::string& name) {
  const nlohmann::json status = run_admin_command(server, "status");
  return status.at(status.at("totals").contains(name) ? "totals" : "current").at(name);
}

}  // namespace rangefs
