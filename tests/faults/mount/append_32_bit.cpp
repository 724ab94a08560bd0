// A 32-bit x86 program without a C library. It writes 20 records of 3 MiB to its standard output,
// each with one write call and filled with the first byte of its standard input.
static char record[3 << 20];

static int invoke_system_call(int number, int first, const void* second = nullptr, int third = 0) {
  asm volatile("int $0x80" : "+a"(number) : "b"(first), "c"(second), "d"(third) : "memory");
  return number;
}

extern "C" void _start() {
  constexpr int kExit = 1, kRead = 3, kWrite = 4;
  char letter = 0;
  invoke_system_call(kRead, 0, &letter, 1);
  for (volatile char& byte : record) byte = letter;
  for (int count = 0; count < 20; ++count) {
    if (invoke_system_call(kWrite, 1, record, sizeof record) != sizeof record)
      invoke_system_call(kExit, 2);
  }
  invoke_system_call(kExit, 0);
}
