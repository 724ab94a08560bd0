// Adds AMOUNT to the balance of ACCOUNT in a ledger file, and prints the new balance.
// Each account is a 4096-byte record that starts with a little-endian 64-bit balance.
//
//   c++ -std=c++20 ledger.cpp $(pkg-config --cflags --libs rangefs) -o ledger

#include <endian.h>
#include <rangefs/client.h>

#include <iostream>
#include <sstream>

using namespace rangefs::client;

namespace {

constexpr uint64_t kRecordSize = 4096;

Result<int64_t> post_amount(const File& ledger, uint32_t account, int64_t amount) {
  const Range record{account * kRecordSize, kRecordSize};
  const auto locked = ledger.lock({.range = record, .timeout = std::chrono::minutes{2}});
  if (!locked) return tl::make_unexpected(locked.error());

  uint64_t stored = 0;  // Stays 0 past the end of the file.
  const auto bytes = std::as_writable_bytes(std::span{&stored, 1});
  const auto written = ledger.read(record.offset, bytes).and_then([&](size_t /*read_size*/) {
    stored = htole64(le64toh(stored) + amount);
    return ledger.write(record.offset, bytes);
  });
  const auto unlocked = ledger.unlock(record);
  return (written ? unlocked : written).map([&] { return static_cast<int64_t>(le64toh(stored)); });
}

template <typename Number>
bool parse_number(const char* text, Number& number) {
  std::istringstream input{text};
  return input >> number && input.eof();
}

}  // namespace

int main(int argc, char** argv) {
  uint32_t account = 0;
  int64_t amount = 0;
  if (argc != 5 || !parse_number(argv[3], account) || !parse_number(argv[4], amount)) {
    std::cerr << "usage: " << argv[0] << " HOST:PORT PATH ACCOUNT AMOUNT\n";
    return 2;
  }
  const auto client = Client::connect({.addresses = {argv[1]}});
  const auto ledger = client.and_then([&](const auto& connected) {
    return connected->open(argv[2], {.creation = Creation::kCreateIfMissing, .mode = 0664});
  });
  const auto balance =
      ledger.and_then([&](const File& file) { return post_amount(file, account, amount); });
  if (!balance) {
    std::cerr << "ledger: " << format_error(balance.error()) << '\n';
    return 1;
  }
  std::cout << *balance << '\n';
}
