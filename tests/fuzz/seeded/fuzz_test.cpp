#include <gtest/gtest.h>

#include <random>

#include "base/acl.h"
#include "fuzz/targets.h"

namespace rangefs {
namespace {

/// Mostly small bytes, because those form valid lengths and discriminants.
std::string generate_input(uint64_t seed, size_t size, int zero_percent) {
  std::mt19937_64 random(seed);
  std::string input(size, '\0');
  for (char& byte : input) {
    if (static_cast<int>(random() % 100) >= zero_percent) byte = random() >> (56 + random() % 8);
  }
  return input;
}

TEST(FuzzTest, DecodersAndFramingSurviveSeededInput) {
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    const std::string input = generate_input(seed, seed % 400, 80);
    fuzz_decoders(input);
    fuzz_framing(input);
  }
}

TEST(FuzzTest, AclParsersSurviveSeededInputAndDamagedAcls) {
  const Acl acl = Acl::parse_text("u::rw,u:2:r,g::-,g:3:wx,o::r").value();
  int valid_count = 0;
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    const std::string input = generate_input(seed, 40, 0);
    valid_count += fuzz_acls(input) ? 1 : 0;
    for (std::string damaged : {acl.format_text(), acl.encode_xattr()}) {
      damaged[seed % damaged.size()] = input[0];
      fuzz_acls(damaged);
    }
  }
  EXPECT_GT(valid_count, 1000);
}

TEST(FuzzTest, LogReaderSurvivesSeededDamage) {
  for (uint64_t seed = 0; seed < 300; ++seed) fuzz_log(generate_input(seed, 100, 0));
}

TEST(FuzzTest, ServerSurvivesSeededScriptsThatReachLocksAndRecalls) {
  int64_t lock_count = 0;
  int64_t recall_count = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    std::string input(4000, '\0');
    for (char& byte : input) byte = random();
    const ServerStatistics statistics = fuzz_server(input);
    lock_count += statistics.locks_granted;
    recall_count += statistics.recalls;
  }
  EXPECT_GT(lock_count, 0);
  EXPECT_GT(recall_count, 0);
}

}  // namespace
}  // namespace rangefs
