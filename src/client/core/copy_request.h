#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

struct CopySource {
  OpenReference open;  ///< Null if it belongs to another client.
  Range range;
};

/// `File::copy_async`. Start it inside `ClientCore::execute`.
void copy_range(CoreState& core, const OpenReference& open, const CopySource& source,
                uint64_t offset, const std::function<bool()>& may_send,
                Callback<uint64_t> callback);

}  // namespace rangefs::client
