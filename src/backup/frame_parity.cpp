#include "backup/frame_parity.h"

#include <algorithm>
#include <array>

#include "storage/format.h"

namespace rangefs {
namespace {

using Syndrome = std::array<char, kParitySize>;

/// Element `index` is the XOR of the bytes whose offset is `index` modulo `kParitySize`.
Syndrome compute_syndrome(std::string_view bytes) {
  Syndrome syndrome{};
  // A constant trip count lets the compiler vectorize the inner loop.
  for (; bytes.size() >= kParitySize; bytes.remove_prefix(kParitySize)) {
    for (size_t index = 0; index < kParitySize; ++index) syndrome[index] ^= bytes[index];
  }
  for (size_t index = 0; index < bytes.size(); ++index) syndrome[index] ^= bytes[index];
  return syndrome;
}

void apply_syndrome(const Syndrome& syndrome, std::string& payload, size_t start_offset) {
  const size_t end_offset = std::min(payload.size(), start_offset + kParitySize);
  for (size_t offset = start_offset; offset < end_offset; ++offset) {
    payload[offset] ^= syndrome[offset % kParitySize];
  }
}

}  // namespace

void append_parity(std::string& payload) {
  const Syndrome syndrome = compute_syndrome(payload);
  payload.append(kParitySize, '\0');
  apply_syndrome(syndrome, payload, payload.size() - kParitySize);
}

bool repair_payload(std::string& payload, uint64_t expected_checksum) {
  // The syndrome is the error pattern. Only the checksum tells where that belongs.
  const Syndrome syndrome = compute_syndrome(payload);
  for (size_t offset = 0; offset < payload.size(); offset += kMaxRepairableSize) {
    apply_syndrome(syndrome, payload, offset);
    if (compute_checksum(payload) == expected_checksum) return true;
    apply_syndrome(syndrome, payload, offset);
  }
  return false;
}

}  // namespace rangefs
