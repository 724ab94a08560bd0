#pragma once

#include <memory>
#include <string>
#include <vector>

#include "rangefs/types.h"

namespace rangefs::client {

struct CoreState;
struct OpenInstance;

/// One successful open. Valid for the lifetime of the core, also after it is closed.
using OpenReference = std::shared_ptr<OpenInstance>;

/// The node reached by looking up `components` from `base`. Empty `base.bytes` is the root.
struct Location {
  Handle base;
  std::vector<std::string> components;
};

}  // namespace rangefs::client
