#include "failures/record_socket.h"

#include <poll.h>
#include <sys/socket.h>

#include "net/socket.h"
#include "support/wait.h"

namespace rangefs {

bool write_record(int socket, std::string_view record) {
  constexpr uint32_t kLastFragment = 0x80000000;
  const std::string bytes =
      encode_xdr(kLastFragment | static_cast<uint32_t>(record.size())).append(record);
  for (size_t offset = 0; offset < bytes.size();) {
    if (!wait_for_events(socket, POLLOUT, BootClock::now() + kTestTimeout)) return false;
    const ssize_t count = send(socket, &bytes[offset], bytes.size() - offset, MSG_NOSIGNAL);
    if (count < 0) return false;
    offset += count;
  }
  return true;
}

std::optional<std::vector<std::string>> read_records(int socket, RecordAssembler& assembler) {
  std::array<char, 65536> buffer;
  const ssize_t count = recv(socket, buffer.data(), buffer.size(), 0);
  std::vector<std::string> records;
  if (count < 0 && errno == EAGAIN) return records;
  if (count <= 0) return std::nullopt;
  std::string_view input{buffer.data(), static_cast<size_t>(count)};
  std::string_view record;
  while (assembler.take_record(input, record) == RecordAssembler::Outcome::kRecord) {
    records.emplace_back(record);
  }
  return records;
}

}  // namespace rangefs
