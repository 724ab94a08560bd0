#include "fuzz/targets.h"

#ifdef RANGEFS_FUZZ_TARGET
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  rangefs::RANGEFS_FUZZ_TARGET({data, size});
  return 0;
}
#endif
