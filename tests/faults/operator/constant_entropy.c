// With LD_PRELOAD, makes every epoch of a store start at the same index.
#include <string.h>
#include <sys/random.h>

int getentropy(void* buffer, size_t length) {
  if (length != 8) return getrandom(buffer, length, 0) < 0 ? -1 : 0;
  memset(buffer, 1, length);
  return 0;
}
