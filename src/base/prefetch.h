#pragma once

#include <cstddef>

namespace rangefs {

/// Starts to load all of `object` into the processor's cache, so that its cache misses overlap.
template <typename Object>
void prefetch_object(const Object* object) {
  constexpr size_t kCacheLineSize = 64;
  for (size_t offset = 0; offset < sizeof(Object); offset += kCacheLineSize) {
    __builtin_prefetch(reinterpret_cast<const char*>(object) + offset);
  }
}

}  // namespace rangefs
