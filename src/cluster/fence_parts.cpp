#include "cluster/fence_parts.h"

#include <fmt/format.h>

#include <array>
#include <nlohmann/json.hpp>

#include "state/linux_compat/request_keys.h"
#include "storage/io_error.h"

namespace rangefs {
namespace {

/// The top bits of an ID select its part, so the parts together are sorted. They hold over a
/// million fences.
constexpr int kIndexBitCount = 6;
constexpr size_t kPartCount = size_t{1} << kIndexBitCount;

}  // namespace

std::string FenceParts::make_key(const std::string& group, size_t index) const {
  return fmt::format("{}/{}/{}", key_prefix_, group, index);
}

void FenceParts::cache_part(const std::string& key, EtcdClient::Entry entry) {
  Part& part = parts_[key] = {.entry = std::move(entry)};
  if (!part.entry) return;
  try {
    nlohmann::json::parse(part.entry->value).get_to(part.fence_ids);
    part.hash = hash_bytes(part.entry->value, 0);
  } catch (const nlohmann::json::exception&) {
    part.fence_ids.clear();  // Its group replaces it.
  }
}

ClusterResult<> FenceParts::read_parts(FenceTable& table) {
  for (auto& [group, fences] : table) {
    for (size_t index = 0; index < fences.part_hashes.size(); ++index) {
      const std::string key = make_key(group, index);
      const Part& part = parts_[key];
      if (part.hash != fences.part_hashes[index]) {
        auto entry = etcd_.get_entry(key);
        RANGEFS_RETURN_IF_ERROR(entry);
        cache_part(key, std::move(*entry));
      }
      fences.is_complete &= part.hash == fences.part_hashes[index];
      fences.fence_ids.insert(fences.fence_ids.end(), part.fence_ids.begin(), part.fence_ids.end());
    }
  }
  return {};
}

ClusterResult<> FenceParts::write_parts(const std::string& group, GroupFences& fences) {
  std::array<std::vector<uint64_t>, kPartCount> lists;
  for (const uint64_t id : fences.fence_ids) lists.at(id >> (64 - kIndexBitCount)).push_back(id);
  fences.part_hashes.resize(kPartCount);
  bool has_conflict = false;
  for (size_t index = 0; index < kPartCount; ++index) {
    const std::string key = make_key(group, index);
    const std::string value = nlohmann::json(lists.at(index)).dump();
    const uint64_t hash = hash_bytes(value, 0);
    const Part& part = parts_[key];
    // After a restore of etcd, only the table shows that the cached part is outdated.
    if (std::exchange(fences.part_hashes[index], hash) == hash && part.hash == hash) continue;
    auto entry = etcd_.compare_and_swap(key, part.entry, value);
    RANGEFS_RETURN_IF_ERROR(entry);
    cache_part(key, std::move(*entry));
    has_conflict |= part.hash != hash;
  }
  if (has_conflict) return tl::make_unexpected("a part of their list has changed in etcd");
  return {};
}

}  // namespace rangefs
