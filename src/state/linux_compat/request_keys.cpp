#include "state/linux_compat/request_keys.h"

#include <xxhash.h>

namespace rangefs {
namespace {

uint64_t hash_numbers(std::initializer_list<uint64_t> numbers) {
  return XXH3_64bits(numbers.begin(), numbers.size() * sizeof(uint64_t));
}

}  // namespace

uint64_t hash_bytes(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

uint64_t make_request_key(FileId file_id, const nfs::WriteArgs& args) {
  return hash_bytes(args.data, hash_numbers({file_id, args.offset}));
}

uint64_t make_request_key(FileId file_id, const nfs::RenameArgs& args) {
  return hash_bytes(args.target_name, hash_bytes(args.source_name, file_id));
}

std::optional<uint64_t> make_truncation_key(FileId file_id, const nfs::OpenArgs& args) {
  if (!args.create || !args.create->attributes.mask.has(nfs::Attr::kSize)) return std::nullopt;
  return hash_bytes(args.claim.name, hash_numbers({file_id}));
}

uint64_t make_slot_key(const nfs::SessionId& session_id, uint32_t slot_id) {
  return hash_bytes(view_bytes(session_id), slot_id);
}

uint64_t make_request_key(FileId file_id, std::string_view owner, LockRange range) {
  return hash_bytes(owner, hash_numbers({file_id, range.first, range.last}));
}

}  // namespace rangefs
