#pragma once

#include "client/fencing/mutation.h"

namespace rangefs::client {

void write_file(CoreState& core, const OpenReference& open, uint64_t offset,
                std::span<const std::byte> data, Stability stability, Callback<void> callback,
                std::function<bool()> may_send = {});

/// The same as a step of the mutation of `token`, which the caller ends. `open` may be closed.
void start_write(CoreState& core, const MutationToken& token, const OpenReference& open,
                 uint64_t offset, std::span<const std::byte> data, Stability stability,
                 Callback<void> callback, std::function<bool()> may_send = {});

/// The result is the offset that the server chose.
void append_file(CoreState& core, const OpenReference& open, std::span<const std::byte> data,
                 Stability stability, AppendOptions options, Callback<uint64_t> callback,
                 std::function<bool()> may_send = {});

void commit_file(CoreState& core, const OpenReference& open, Callback<void> callback);

}  // namespace rangefs::client
