#include "cluster/rule_publication.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <zlib.h>

namespace rangefs {
namespace {

/// One request of at most 1.5 MiB contains both the old and the new value.
constexpr size_t kMaxValueSize = 760 << 10;
constexpr size_t kMaxRuleTextSize = 64 << 20;
/// Its "rules" are a zlib stream in Base64, of "rules_size" bytes of text.
constexpr int kCompressedVersion = 2;

tl::expected<std::string, std::string> compress_text(const std::string& text) {
  uLongf size = compressBound(text.size());
  std::string compressed(size, '\0');
  const int status = compress(reinterpret_cast<Bytef*>(compressed.data()), &size,
                              reinterpret_cast<const Bytef*>(text.data()), text.size());
  if (status != Z_OK) return tl::make_unexpected(fmt::format("compress: {}", zError(status)));
  compressed.resize(size);
  return absl::Base64Escape(compressed);
}

tl::expected<std::string, std::string> decompress_text(const std::string& encoded, uLongf size) {
  std::string compressed;
  if (size <= kMaxRuleTextSize && absl::Base64Unescape(encoded, &compressed)) {
    std::string text(size, '\0');
    if (uncompress(reinterpret_cast<Bytef*>(text.data()), &size,
                   reinterpret_cast<const Bytef*>(compressed.data()), compressed.size()) == Z_OK &&
        size == text.size()) {
      return text;
    }
  }
  return tl::make_unexpected("the compressed client rules in etcd are invalid");
}

}  // namespace

tl::expected<std::string, std::string> encode_publication(const RulePublication& publication) {
  nlohmann::json object = publication;
  std::string value = object.dump();
  if (value.size() <= kMaxValueSize) return value;
  auto compressed = compress_text(publication.rules);
  if (!compressed) return compressed;
  object["version"] = kCompressedVersion;
  object["rules"] = std::move(*compressed);
  object["rules_size"] = publication.rules.size();
  value = object.dump();
  if (value.size() <= kMaxValueSize && publication.rules.size() <= kMaxRuleTextSize) return value;
  return tl::make_unexpected(fmt::format(
      "the client rules are too large to share through etcd: they have {} bytes (limit {}), and {} "
      "when compressed (limit {})",
      publication.rules.size(), kMaxRuleTextSize, value.size(), kMaxValueSize));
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
