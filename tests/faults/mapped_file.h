// For LD_PRELOAD shims that intercept msync, with which the store syncs a range of a file.
#pragma once

#include <fcntl.h>
#include <inttypes.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

// Returns an O_PATH descriptor of the file that is mapped at `address`, or -1. Sets `file_offset`
// to the offset of that address in the file.
static inline int open_mapped_file(const void* address, uint64_t* file_offset) {
  FILE* maps = fopen("/proc/self/maps", "re");
  int descriptor = -1;
  for (char line[4200]; maps && descriptor < 0 && fgets(line, sizeof line, maps);) {
    uintptr_t start_address = 0, end_address = 0;
    line[strcspn(line, "\n")] = 0;
    const char* path = strchr(line, '/');
    const int field_count = sscanf(line, "%" SCNxPTR "-%" SCNxPTR " %*s %" SCNx64, &start_address,
                                   &end_address, file_offset);
    if (field_count == 3 && path &&
        (uintptr_t)address - start_address < end_address - start_address) {
      *file_offset += (uintptr_t)address - start_address;
      descriptor = (int)syscall(SYS_openat, AT_FDCWD, path, O_PATH | O_CLOEXEC);
    }
  }
  if (maps) fclose(maps);
  return descriptor;
}
