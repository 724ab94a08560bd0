// With LD_PRELOAD, makes every epoch of a store start at the same index, or one later if
// SHIFTS_ENTROPY is set.
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>

int getentropy(void* buffer, size_t length) {
  if (length != 8) return getrandom(buffer, length, 0) < 0 ? -1 : 0;
  memset(buffer, 1, length);
  if (getenv("SHIFTS_ENTROPY") != NULL) memset(buffer, 2, 1);
  return 0;
}
