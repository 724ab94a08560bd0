#pragma once

#include "storage/blocks/block_writer.h"

namespace rangefs {

/// Releases each block and node of `old_map` to which none of `kept_maps`, the remaining versions
/// of the same file, refers. Reads only the nodes that differ. Versions share a block only at one
/// index of the file, so no reference counts are needed. What an unreadable node may refer to is
/// never released. It is fastest with the most similar version first.
void release_unshared_blocks(BlockWriter& writer, const BlockMap& old_map,
                             std::span<const BlockMap* const> kept_maps);

/// Visits the address of each block and node of `map`. Returns false if a node is unreadable.
bool visit_block_addresses(const BlockSource& source, const BlockMap& map,
                           absl::FunctionRef<void(uint64_t address)> visitor);

}  // namespace rangefs
