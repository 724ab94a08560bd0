#include "cluster/rule_publication.h"

#include <fmt/format.h>

#include "cluster/compressed_text.h"

namespace rangefs {
namespace {

/// Its "rules" are a zlib stream in Base64, of "rules_size" bytes of text.
constexpr int kCompressedVersion = 2;

}  // namespace

tl::expected<std::string, std::string> encode_publication(const RulePublication& publication) {
  nlohmann::json object = publication;
  std::string value = object.dump();
  if (value.size() <= kMaxEtcdValueSize) return value;
  auto compressed = compress_text(publication.rules);
  if (!compressed) return compressed;
  object["version"] = kCompressedVersion;
  object["rules"] = std::move(*compressed);
  object["rules_size"] = publication.rules.size();
  value = object.dump();
  if (value.size() <= kMaxEtcdValueSize && publication.rules.size() <= kMaxCompressedTextSize)
    return value;
  return tl::make_unexpected(fmt::format(
      "the client rules are too large to share through etcd: they have {} bytes (limit {}), and {} "
      "when compressed (limit {})",
      publication.rules.size(), kMaxCompressedTextSize, value.size(), kMaxEtcdValueSize));
}

tl::expected<RulePublication, std::string> decode_publication(const std::string& value) try {
  const auto object = nlohmann::json::parse(value);
  auto publication = object.get<RulePublication>();
  if (publication.version == RulePublication{}.version) return publication;
  if (publication.version != kCompressedVersion) {
    return tl::make_unexpected(
        fmt::format("the client rules in etcd have format version {}", publication.version));
  }
  return decompress_text(publication.rules, object.at("rules_size")).map([&](std::string rules) {
    return RulePublication{
        .member = publication.member, .rules = std::move(rules), .time_us = publication.time_us};
  });
} catch (const nlohmann::json::exception& error) {
  return tl::make_unexpected(error.what());
}

}  // namespace rangefs
