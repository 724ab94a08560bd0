#include "load/record.h"

#include "base/experiment.h"

namespace rangefs::load {
namespace {

/// The version number, and the writer with the run ID.
constexpr size_t kHeaderWordCount = 2;

/// The body is an arithmetic sequence, so that verifying a word takes one addition.
uint64_t compute_step(RecordLocation location, RecordWords words) {
  uint64_t step = 0;
  for (const uint64_t input :
       {uint64_t{location.file} << 32 | location.record, words[0], words[1]}) {
    step = (step + input + 1) * 0x9e3779b97f4a7c15;
    step ^= step >> 29;
  }
  return step | 1;
}

[[gnu::target_clones("avx2", "default"), gnu::optimize("O3")]] uint64_t compare_body(const uint64_t* words, uint64_t step) {
  uint64_t expected = 0;
  uint64_t difference = 0;
  for (size_t index = 2; index < 512; ++index) difference |= words[index] ^ (expected += step);
  return difference;
}

}  // namespace

void encode_record(RecordLocation location, history::RecordVersion version, uint32_t run_id,
                   RecordWords words) {
  words[0] = version.number;
  words[1] = uint64_t{run_id} << 32 | version.writer;
  const uint64_t step = compute_step(location, words);
  uint64_t value = 0;
  for (uint64_t& word : words.subspan<kHeaderWordCount>()) word = value += step;
}

history::RecordVersion decode_record(RecordLocation location, uint32_t run_id, RecordWords words) {
  const bool is_hole = !location.is_populated && words[0] == 0 && words[1] == 0;
  const uint64_t step = is_hole ? 0 : compute_step(location, words);
  uint64_t expected = 0;
  uint64_t difference = 0;
  if (is_switch_on(5)) difference = compare_body(words.data(), step);
  else for (const uint64_t word : words.subspan<kHeaderWordCount>()) {
    difference |= word ^ (expected += step);
  }
  if (difference != 0) return {history::kCorruptVersion, 0};
  if (words[1] >> 32 != run_id) return {};
  return {words[0], static_cast<uint32_t>(words[1])};
}

}  // namespace rangefs::load
