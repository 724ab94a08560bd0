#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// The first read at offset 0 of a file up to this size fetches all of it.
inline constexpr size_t kMaxSmallFileSize = 32 << 10;

void read_file(CoreState& core, const OpenReference& open, uint64_t offset,
               std::span<std::byte> buffer, Callback<size_t> callback);

/// Thread-safe, also against calls of the core. Returns nothing unless the read needs only the
/// cache; the caller then continues with `read_file`.
[[nodiscard]] std::optional<size_t> try_cached_read(OpenInstance& open, uint64_t offset,
                                                    std::span<std::byte> buffer, TimePoint now);
/// The same for a caller that is inside `LocalLocks::try_fast_path`.
[[nodiscard]] std::optional<size_t> read_in_fast_path(OpenInstance& open,
                                                      const LocalLocks::Contents& contents,
                                                      uint64_t offset, std::span<std::byte> buffer,
                                                      TimePoint now);

}  // namespace rangefs::client
