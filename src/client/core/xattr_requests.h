#pragma once

// The calls of rangefs/client.h on extended attributes. Start them inside `ClientCore::execute`.

#include "client/fencing/write_fence.h"
#include "client/session/request.h"

namespace rangefs::client {

void get_extended_attribute(CoreState& core, const Handle& handle, std::string_view name,
                            const Caller& caller, Callback<std::string> callback);
void list_extended_attributes(CoreState& core, const Handle& handle, const Caller& caller,
                              Callback<std::vector<std::string>> callback);
void change_extended_attribute(CoreState& core, const Handle& handle,
                               const ExtendedAttributeChange& change, const Caller& caller,
                               Callback<void> callback, std::optional<FenceStamp> stamp = {});

}  // namespace rangefs::client
