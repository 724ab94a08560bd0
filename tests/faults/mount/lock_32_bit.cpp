// A 32-bit x86 program without a C library. It waits in F_SETLKW64 for all of its standard output,
// of which descriptor 9 is a duplicate. A process with the same descriptor table closes the
// descriptor whose number it reads from standard input, as one byte. Each writes a byte to standard
// error after its call: 'c' for the close, and the errno or 0 for the lock.

static int invoke_system_call(int number, int first, long second = 0, const void* third = nullptr) {
  asm volatile("int $0x80" : "+a"(number) : "b"(first), "c"(second), "d"(third) : "memory");
  return number;
}

static void transfer_byte(int number, int descriptor, char& byte) {
  invoke_system_call(number, descriptor, reinterpret_cast<long>(&byte), reinterpret_cast<void*>(1));
}

extern "C" void _start() {
  constexpr int kRead = 3, kWrite = 4, kClose = 6, kPause = 29, kDup2 = 63, kClone = 120;
  constexpr int kFcntl64 = 221, kSetLockWait64 = 14, kCloneFiles = 0x400;
  static const short kWholeFileWriteLock[12] = {1};
  invoke_system_call(kDup2, 1, 9);
  char byte = 0;
  if (invoke_system_call(kClone, kCloneFiles) == 0) {
    transfer_byte(kRead, 0, byte);
    invoke_system_call(kClose, byte);
    byte = 'c';
  } else {
    byte = static_cast<char>(-invoke_system_call(kFcntl64, 1, kSetLockWait64, kWholeFileWriteLock));
  }
  transfer_byte(kWrite, 2, byte);
  invoke_system_call(kPause, 0);
}
