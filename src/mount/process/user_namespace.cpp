#include "mount/process/user_namespace.h"

#include <algorithm>
#include <fstream>
#include <vector>

namespace rangefs::mount {
namespace {

struct IdRange {
  uint64_t first_id = 0;
  uint64_t id_count = 0;
};

/// See user_namespaces(7). A kernel without them has no such file.
std::vector<IdRange> read_id_map(const char* path) {
  std::ifstream file(path);
  if (!file) return {{0, UINT32_MAX}};
  std::vector<IdRange> ranges;
  IdRange range;
  for (uint64_t outer_id = 0; file >> range.first_id >> outer_id >> range.id_count;)
    ranges.push_back(range);
  return ranges;
}

}  // namespace

bool is_entry_mapped(const AclEntry& entry) {
  if (!entry.is_named()) return true;
  static const std::vector<IdRange> kUserRanges = read_id_map("/proc/self/uid_map");
  static const std::vector<IdRange> kGroupRanges = read_id_map("/proc/self/gid_map");
  return std::ranges::any_of(
      entry.tag == AclTag::kUser ? kUserRanges : kGroupRanges, [&](const IdRange& range) {
        return entry.id >= range.first_id && entry.id - range.first_id < range.id_count;
      });
}

}  // namespace rangefs::mount
