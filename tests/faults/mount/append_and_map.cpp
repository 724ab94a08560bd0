// append_and_map DIRECTORY SECONDS writev|write
// One thread appends lines to a log. Another maps a ledger, updates a record and unmaps it.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <fstream>
#include <string>
#include <thread>

int main(int, char** arguments) {
  const std::string directory = arguments[1];
  const bool uses_writev = std::string{arguments[3]} == "writev";
  std::atomic<bool> is_stopping = false;
  std::atomic<long> line_count = 0, update_count = 0;
  const int ledger = open((directory + "/ledger").c_str(), O_RDWR | O_CREAT, 0644);
  if (ledger < 0 || ftruncate(ledger, 8192) != 0) return 2;
  std::thread logger([&] {
    const std::string line = std::string(2000, 'x') + "\n";
    // libstdc++ passes a string of 1,024 bytes or more to writev.
    std::ofstream stream(directory + "/log", std::ios::app);
    const int log = open((directory + "/log").c_str(), O_WRONLY | O_APPEND);
    for (; !is_stopping; ++line_count) {
      if (uses_writev ? !(stream << line) : write(log, line.data(), line.size()) < 0) _exit(2);
    }
  });
  std::thread updater([&] {
    for (; !is_stopping; ++update_count) {
      auto* debit =
          static_cast<long*>(mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ledger, 0));
      if (debit == MAP_FAILED) _exit(2);
      --*debit;
      auto* credit =
          static_cast<long*>(mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ledger, 4096));
      if (credit == MAP_FAILED) _exit(2);
      ++*credit;
      munmap(debit, 4096);
      munmap(credit, 4096);
    }
  });
  sleep(std::stoi(arguments[2]));
  is_stopping = true;
  std::printf("line_count=%ld update_count=%ld\n", line_count.load(), update_count.load());
  std::fflush(stdout);
  logger.join();
  updater.join();
}
