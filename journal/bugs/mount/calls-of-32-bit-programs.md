# Most calls of 32-bit programs were not decoded (14.5)

**Cause.** `/proc/TID/syscall` does not name the ABI. The mount took eleven numbers for i386 reads and writes, and all others for native
ones, so an i386 `link` looked like `mmap`. The guess also turned a native `stat` into `write`, and had `io_setup`'s number for `io_submit`.

**Fix.** If the stack pointer fits in 32 bits, the word size of `/proc/TID/auxv` decides. One table then translates each call that the mount
inspects. The instruction before the program counter would also identify `int 0x80` in a 64-bit program, but reading the caller's memory can wait for
this mount.

**Test.** `mount/close-during-32-bit-lock-wait`. The table was compared with `asm/unistd_32.h`.

**Cost.** One more read of `/proc` for a 32-bit caller.
