#pragma once

#include "client/data/attribute_conversion.h"
#include "client/model/file_state.h"

namespace rangefs::client {

/// The next result, which is that of a GETATTR. `reply` keeps its position, and fails only if that
/// result is malformed.
inline std::optional<Attributes> peek_attributes(Reply& reply) {
  Reply lookahead = reply;
  nfs::Attributes attributes;
  if (lookahead.take_result(attributes)) return convert_attributes(attributes);
  if (lookahead.get_status() == nfs::Status::kBadXdr) reply = lookahead;
  return std::nullopt;
}

/// Lets the cache keep the attributes that follow a change in its compound, so that a `stat` after
/// the change needs no request. They are current only if no other change has ended in the meantime.
class AttributeTicket {
 public:
  /// Call when an attempt is encoded. `file` may be null. Set `changes_namespace` if the reply
  /// increments `namespace_version` before it is decoded, as that of a SimpleRequest does.
  void begin_attempt(const CoreState& core, const FileState* file, bool changes_namespace) {
    file_serial_ = file != nullptr ? std::optional{file->serial} : std::nullopt;
    cache_version_ = file != nullptr ? file->cache.get_version() : 0;
    namespace_version_ = core.namespace_version + (changes_namespace ? 1 : 0);
  }

  /// Calls `update_cache`, which applies the change itself, and then stores `attributes` if they
  /// are present and current.
  void finish_attempt(const CoreState& core, FileState& file,
                      const std::optional<Attributes>& attributes, const auto& update_cache) const {
    const bool is_current = file.serial == file_serial_ && core.may_cache(file) &&
                            file.cache.get_version() == cache_version_ &&
                            core.namespace_version == namespace_version_;
    update_cache();
    if (!attributes || !is_current) return;
    file.cache.store_attributes({*attributes, namespace_version_}, file.cache.get_version());
  }

 private:
  std::optional<uint64_t> file_serial_;
  uint64_t cache_version_ = 0;
  uint64_t namespace_version_ = 0;
};

}  // namespace rangefs::client
