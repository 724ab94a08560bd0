#pragma once

// The calls on sparse files. Start them inside `ClientCore::execute`. Their semantics are those of
// rangefs/client.h.

#include "client/model/file_state.h"
#include "wire/sparse_types.h"

namespace rangefs::client {

void allocate_range(CoreState& core, const OpenReference& open, Range range,
                    const std::function<bool()>& may_send, Callback<void> callback);
void deallocate_range(CoreState& core, const OpenReference& open, Range range,
                      const std::function<bool()>& may_send, Callback<void> callback);
void find_content(CoreState& core, const OpenReference& open, nfs::DataContent content,
                  uint64_t offset, Callback<uint64_t> callback);

}  // namespace rangefs::client
