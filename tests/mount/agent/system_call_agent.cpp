// system_call_agent IPV4_ADDRESS PORT: connects to a test and makes the system calls that it
// requests. SIGUSR1 interrupts a call with EINTR; SIGUSR2 has a handler with SA_RESTART.

#include <arpa/inet.h>
#include <err.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <string>

#include "mount/agent/protocol.h"

namespace {

int connect_to_test(const char* address_text, const char* port_text) {
  const sockaddr_in address{AF_INET, htons(std::atoi(port_text)), {inet_addr(address_text)}, {}};
  const int connection = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(connection, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    err(1, "connect to %s:%s", address_text, port_text);
  }
  const int is_enabled = 1;
  setsockopt(connection, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
  if (write(connection, &rangefs::kAgentGreeting, 1) != 1) err(1, "write");
  return connection;
}

/// Exits at the end of the stream.
void receive_bytes(int connection, void* data, size_t size) {
  for (size_t offset = 0; offset < size;) {
    const ssize_t count = read(connection, static_cast<char*>(data) + offset, size - offset);
    if (count == 0 || (count < 0 && errno != EINTR)) std::exit(0);
    if (count > 0) offset += count;
  }
}

void install_handler(int signal_number, int flags) {
  struct sigaction action {};
  action.sa_handler = [](int /*signal_number*/) {};
  action.sa_flags = flags;
  sigaction(signal_number, &action, nullptr);
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 3) errx(2, "usage: system_call_agent IPV4_ADDRESS PORT");
  install_handler(SIGUSR1, 0);
  install_handler(SIGUSR2, SA_RESTART);
  std::signal(SIGCHLD, SIG_IGN);
  int connection = connect_to_test(arguments[1], arguments[2]);
  while (true) {
    rangefs::SystemCallRequest request;
    receive_bytes(connection, &request, sizeof request);
    auto& values = request.arguments;
    std::array<std::string, 6> buffers;
    for (size_t index = 0; index < buffers.size(); ++index) {
      if (!request.is_buffer[index]) continue;
      buffers[index].resize(values[index]);
      receive_bytes(connection, buffers[index].data(), buffers[index].size());
      values[index] = reinterpret_cast<int64_t>(buffers[index].data());
    }
    int64_t result = 0;
    if (request.number != rangefs::kForkAgent) {
      result =
          syscall(request.number, values[0], values[1], values[2], values[3], values[4], values[5]);
    } else if ((result = fork()) == 0) {
      close(connection);
      connection = connect_to_test(arguments[1], arguments[2]);
      continue;
    }
    if (result < 0) result = -errno;
    std::string reply(reinterpret_cast<const char*>(&result), sizeof result);
    for (const std::string& buffer : buffers) reply += buffer;
    if (write(connection, reply.data(), reply.size()) != static_cast<ssize_t>(reply.size()))
      return 1;
  }
}
