// Usage: write_asynchronously aio|uring|pwrite PATH FLAGS
// Opens PATH with the decimal FLAGS and prints 0. For each input line "OFFSET SIZE", it writes SIZE
// bytes 'a' and prints the count or the negated errno. OFFSET=-1 means the size from fstat.

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <cstdlib>
#include <iostream>
#include <string>
#include <string_view>

namespace {

int64_t write_with_aio(int descriptor, const std::string& data, int64_t offset) {
  static aio_context_t context = 0;
  if (context == 0 && syscall(SYS_io_setup, 1, &context) != 0) std::abort();
  iocb request{};
  request.aio_lio_opcode = IOCB_CMD_PWRITE;
  request.aio_fildes = descriptor;
  request.aio_buf = reinterpret_cast<uint64_t>(data.data());
  request.aio_nbytes = data.size();
  request.aio_offset = offset;
  iocb* requests[] = {&request};
  if (syscall(SYS_io_submit, context, 1, requests) != 1) return -errno;
  io_event event{};
  if (syscall(SYS_io_getevents, context, 1, 1, &event, nullptr) != 1) std::abort();
  return event.res;
}

int64_t write_with_uring(int descriptor, const std::string& data, int64_t offset) {
  static io_uring_params parameters{};
  static const int kRing = static_cast<int>(syscall(SYS_io_uring_setup, 1, &parameters));
  if (kRing < 0) std::abort();
  const auto map_ring = [](off_t ring_offset) {
    return mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, kRing, ring_offset);
  };
  static auto* const kQueues = static_cast<char*>(map_ring(IORING_OFF_SQ_RING));
  static auto* const kRequest = static_cast<io_uring_sqe*>(map_ring(IORING_OFF_SQES));
  const auto get_field = [](uint32_t index) -> uint32_t& {
    return *reinterpret_cast<uint32_t*>(kQueues + index);
  };
  *kRequest = {};
  kRequest->opcode = IORING_OP_WRITE;
  kRequest->fd = descriptor;
  kRequest->addr = reinterpret_cast<uint64_t>(data.data());
  kRequest->len = data.size();
  kRequest->off = offset;
  ++get_field(parameters.sq_off.tail);
  if (syscall(SYS_io_uring_enter, kRing, 1, 1, IORING_ENTER_GETEVENTS, nullptr, 0) != 1) {
    std::abort();
  }
  const auto* results = reinterpret_cast<io_uring_cqe*>(kQueues + parameters.cq_off.cqes);
  return results[get_field(parameters.cq_off.head)++ % parameters.cq_entries].res;
}

int64_t write_with_pwrite(int descriptor, const std::string& data, int64_t offset) {
  const ssize_t count = pwrite(descriptor, data.data(), data.size(), offset);
  return count < 0 ? -errno : count;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return 2;
  const std::string_view interface = arguments[1];
  const auto write_data = interface == "aio"     ? write_with_aio
                          : interface == "uring" ? write_with_uring
                                                 : write_with_pwrite;
  const int descriptor = open(arguments[2], std::stoi(arguments[3]));
  if (descriptor < 0) return 2;
  std::cout << 0 << std::endl;
  int64_t offset = 0;
  for (size_t size = 0; std::cin >> offset >> size;) {
    if (struct stat status{}; offset < 0 && fstat(descriptor, &status) == 0)
      offset = status.st_size;
    std::cout << write_data(descriptor, std::string(size, 'a'), offset) << std::endl;
  }
}
