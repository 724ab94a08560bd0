#pragma once
#include <cstdlib>
namespace rangefs {
inline long get_switch(const char* name, long value) {
  const char* text = getenv(name);
  return text != nullptr ? atol(text) : value;
}
}  // namespace rangefs
