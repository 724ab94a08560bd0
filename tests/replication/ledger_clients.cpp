#include "replication/ledger_clients.h"

#include <gtest/gtest.h>

#include "support/wait.h"

namespace rangefs {

std::unique_ptr<client::Client> connect_client(const std::vector<std::string>& addresses) {
  return get_value(
      client::Client::connect({.addresses = addresses, .connect_timeout = kTestTimeout}));
}

void wait_for_commit(const std::vector<std::string>& addresses) {
  const auto client = connect_client(addresses);
  get_value(client->set_attributes(get_value(client->resolve_path("/")).handle, {.mode = 01777}));
}

client::File open_ledger(client::Client& client, const std::string& name, bool want_delegation) {
  return get_value(client.open(name, {.creation = client::Creation::kCreateIfMissing,
                                      .want_delegation = want_delegation,
                                      .timeout = kTestTimeout}));
}

uint64_t read_counter(const client::File& file, uint64_t record_index) {
  uint64_t value = 0;
  get_value(file.read(get_record_range(record_index).offset,
                      std::as_writable_bytes(std::span(&value, 1))));
  return value;
}

void write_counter(const client::File& file, uint64_t value, uint64_t record_index) {
  const std::vector<uint64_t> record(4096 / sizeof(value), value);
  get_value(file.write(get_record_range(record_index).offset, std::as_bytes(std::span(record))));
}

CounterWorkload::CounterWorkload(const std::vector<std::string>& addresses)
    : addresses_(addresses), workers_(3) {
  for (Worker& worker : workers_) {
    worker.client = connect_client(addresses);
    worker.file = open_ledger(*worker.client, "counter");
  }
  for (Worker& worker : workers_) {
    worker.result = std::async(std::launch::async, [this, &worker] {
      while (!is_stopping_) {
        get_value(worker.file.lock({.range = get_record_range(0), .timeout = kTestTimeout}));
        write_counter(worker.file, read_counter(worker.file) + 1);
        ++worker.increment_count;
        get_value(worker.file.unlock(get_record_range(0)));
      }
    });
  }
}

CounterWorkload::~CounterWorkload() {
  for (Worker& worker : workers_) worker.client->shut_down();
}

void CounterWorkload::wait_for_increments(uint64_t count) {
  for (Worker& worker : workers_) {
    const uint64_t expected_count = worker.increment_count + count;
    const bool has_progress = wait_until([&] {
      if (worker.result.wait_for(Duration{}) == std::future_status::ready) worker.result.get();
      return worker.increment_count >= expected_count;
    });
    if (!has_progress) throw std::runtime_error("a client makes no progress");
  }
}

void CounterWorkload::stop_and_verify() {
  is_stopping_ = true;
  uint64_t increment_count = 0;
  for (Worker& worker : workers_) {
    worker.result.get();
    increment_count += worker.increment_count;
    EXPECT_EQ(worker.client->get_statistics().lost_lock_count, 0);
  }
  const auto reader = connect_client(addresses_);
  EXPECT_EQ(read_counter(open_ledger(*reader, "counter")), increment_count);
}

}  // namespace rangefs
