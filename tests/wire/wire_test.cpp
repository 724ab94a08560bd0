#include <gtest/gtest.h>

#include <random>

#include "wire/compound_builder.h"

namespace rangefs::nfs {
namespace {

using namespace std::string_literals;

TEST(XdrTest, EncodesBigEndianWordsAndPadding) {
  EXPECT_EQ(encode_xdr(uint32_t{1}, uint64_t{0x0102030405060708}, true, "abcde"s),
            "\0\0\0\1\1\2\3\4\5\6\7\10\0\0\0\1\0\0\0\5abcde\0\0\0"s);
}

TEST(XdrTest, RejectsEveryTruncationOfOpenArgs) {
  const OpenArgs args{.share_access = kShareBoth,
                      .owner = {7, "owner"},
                      .create = CreateHow{.mode = CreateMode::kExclusive41},
                      .claim = {.type = ClaimType::kName, .name = "ledger"}};
  const std::string encoded = encode_xdr(args);
  OpenArgs decoded;
  ASSERT_TRUE(XdrReader{encoded}(decoded));
  EXPECT_EQ(encode_xdr(decoded), encoded);
  EXPECT_EQ(decoded.claim.name, "ledger");
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(XdrReader{std::string_view{encoded}.substr(0, size)}(decoded)) << size;
  }
}

TEST(XdrTest, RejectsArrayLengthAboveInputSize) {
  std::vector<Stateid> stateids;
  EXPECT_FALSE(XdrReader{encode_xdr(uint32_t{0xffffffff}, Stateid{})}(stateids));
  EXPECT_EQ(stateids.capacity(), 0);
}

TEST(AttributesTest, RoundTripsEveryKnownAttribute) {
  const Attributes attributes{.mask = get_known_attributes(), .size = 42, .owner = "1000"};
  Attributes decoded;
  ASSERT_TRUE(XdrReader{encode_xdr(attributes)}(decoded));
  EXPECT_EQ(decoded.mask, attributes.mask);
  EXPECT_EQ(decoded.size, 42);
  EXPECT_EQ(decoded.owner, "1000");
}

TEST(AttributesTest, ReportsUnknownAttribute) {
  Bitmap mask;
  ASSERT_TRUE(XdrReader{encode_xdr(std::vector<uint32_t>{0, 0, 0, 0, 0, 1})}(mask));
  EXPECT_EQ(decode_attributes({.mask = mask}).error(), Status::kAttrNotSupp);
}

TEST(RecordAssemblerTest, ReassemblesFragmentsAtAnyInputBoundary) {
  const std::string stream = "\0\0\0\2ab\0\0\0\0\x80\0\0\3cde\x80\0\0\1f"s;
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random{seed};
    RecordAssembler assembler;
    std::vector<std::string> records;
    for (std::string_view remaining = stream; !remaining.empty();) {
      std::string_view input = remaining.substr(0, 1 + random() % 12);
      remaining.remove_prefix(input.size());
      std::string_view record;
      while (assembler.take_record(input, record) == RecordAssembler::Outcome::kRecord) {
        records.emplace_back(record);
      }
    }
    ASSERT_EQ(records, (std::vector<std::string>{"abcde", "f"})) << "seed " << seed;
    EXPECT_EQ(assembler.get_buffered_size(), 0);
  }
}

TEST(RecordAssemblerTest, RefusesOversizedRecordAtItsMarker) {
  const std::string marker = encode_xdr(kMaxRecordSize + 1);
  std::string_view input = marker;
  std::string_view record;
  EXPECT_EQ(RecordAssembler{}.take_record(input, record), RecordAssembler::Outcome::kTooLarge);
}

}  // namespace
}  // namespace rangefs::nfs
