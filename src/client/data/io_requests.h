#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

void read_file(CoreState& core, const OpenReference& open, uint64_t offset,
               std::span<std::byte> buffer, Callback<size_t> callback);

void write_file(CoreState& core, const OpenReference& open, uint64_t offset,
                std::span<const std::byte> data, Stability stability, Callback<void> callback);

void commit_file(CoreState& core, const OpenReference& open, Callback<void> callback);

}  // namespace rangefs::client
