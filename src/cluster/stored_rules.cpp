#include "cluster/stored_rules.h"

#include "storage/schema/tables.h"

namespace rangefs {
namespace {

constexpr size_t kPartSize = 32 << 10;

}  // namespace

tl::expected<void, std::string> store_publication(RecoveryStore& store,
                                                  const RulePublication& publication) {
  return encode_publication(publication).map([&](const std::string& value) {
    const auto id = static_cast<uint64_t>(publication.time_us);
    store.put_row({id}, UnsharedRulesRow{value.size()});
    for (size_t offset = 0; offset < value.size(); offset += kPartSize) {
      store.put_row({id, offset + 1}, UnsharedRulesPartRow{value.substr(offset, kPartSize)},
                    /*starts_sync=*/true);
    }
    erase_stored_publications(store, publication.time_us);
  });
}

RulePublication find_stored_publication(const RecoveryStore& store) {
  std::map<uint64_t, std::string> values;
  for (const auto& [key, part] : store.list_rows<UnsharedRulesPartRow>()) {
    values[key.id] += part.bytes;
  }
  RulePublication latest;
  for (const auto& [key, row] : store.list_rows<UnsharedRulesRow>()) {
    const std::string& value = values[key.id];
    if (value.size() == row.size) latest = decode_publication(value).value_or(latest);
  }
  return latest;
}

void erase_stored_publications(RecoveryStore& store, int64_t end_time_us) {
  for (const auto& [key, row] : store.list_rows<UnsharedRulesRow>()) {
    if (static_cast<int64_t>(key.id) < end_time_us) store.erase_row<UnsharedRulesRow>(key);
  }
}

}  // namespace rangefs
