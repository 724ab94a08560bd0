#include "mount/support/agent.h"

#include <poll.h>
#include <sys/stat.h>

#include <cstring>

#include "mount/agent/protocol.h"
#include "net/socket.h"

namespace rangefs {
namespace {

template <typename Value>
Value get_value(NetResult<Value> result) {
  if (!result) throw std::runtime_error("agent connection: " + result.error().message);
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

void receive_bytes(int connection, void* data, size_t size) {
  for (size_t offset = 0; offset < size;) {
    get_value(wait_for_events(connection, POLLIN, BootClock::now() + kTestTimeout));
    const ssize_t count = read(connection, static_cast<char*>(data) + offset, size - offset);
    if (count <= 0) throw std::runtime_error("the agent closed its connection");
    offset += count;
  }
}

void require_success(int64_t result, const char* call_name) {
  if (result < 0) throw std::system_error(-result, std::generic_category(), call_name);
}

}  // namespace

AgentListener::AgentListener() : socket_(get_value(listen_on({.host = "127.0.0.1"}))) {}

std::string AgentListener::get_port() const {
  return std::to_string(get_local_endpoint(socket_.get()).port);
}

UniqueFd AgentListener::accept_agent(Duration timeout) {
  const TimePoint deadline = BootClock::now() + timeout;
  while (true) {
    get_value(wait_for_events(socket_.get(), POLLIN, deadline));
    UniqueFd connection = get_value(accept_connection(socket_.get())).socket;
    fcntl(connection.get(), F_SETFL, 0);
    get_value(wait_for_events(connection.get(), POLLIN, deadline));
    char greeting = 0;
    if (read(connection.get(), &greeting, 1) == 1 && greeting == kAgentGreeting) return connection;
  }
}

Agent::Agent() : listener_(std::make_shared<AgentListener>()) {
  process_.emplace(std::vector<std::string>{get_program_path("system_call_agent"), "127.0.0.1",
                                            listener_->get_port()});
  connection_ = listener_->accept_agent();
}

Agent::Agent(std::shared_ptr<AgentListener> listener, Duration timeout)
    : listener_(std::move(listener)), connection_(listener_->accept_agent(timeout)) {}

std::unique_ptr<Agent> Agent::fork_process() {
  require_success(make_call(kForkAgent), "fork");
  return std::make_unique<Agent>(listener_);
}

void Agent::start_call(int64_t number, std::vector<Argument> arguments) {
  SystemCallRequest request{.number = number};
  std::string buffers;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const Argument& argument = arguments[index];
    request.is_buffer.at(index) = !argument.bytes.empty();
    request.arguments.at(index) =
        argument.bytes.empty() ? argument.value : std::ssize(argument.bytes);
    buffers += argument.bytes;
  }
  const std::string message =
      std::string(reinterpret_cast<char*>(&request), sizeof request) + buffers;
  if (send(connection_.get(), message.data(), message.size(), MSG_NOSIGNAL) !=
      std::ssize(message)) {
    throw std::system_error(errno, std::generic_category(), "send to the agent");
  }
  pending_arguments_ = std::move(arguments);
}

bool Agent::is_call_pending(Duration duration) {
  return !wait_for_events(connection_.get(), POLLIN, BootClock::now() + duration);
}

int64_t Agent::finish_call() {
  int64_t result = 0;
  receive_bytes(connection_.get(), &result, sizeof result);
  for (Argument& argument : pending_arguments_) {
    receive_bytes(connection_.get(), argument.output ? argument.output : argument.bytes.data(),
                  argument.bytes.size());
  }
  return result;
}

int64_t Agent::make_call(int64_t number, std::vector<Argument> arguments) {
  start_call(number, std::move(arguments));
  return finish_call();
}

int Agent::open_file(const std::string& path, int flags, mode_t mode) {
  return static_cast<int>(make_call(SYS_openat, {AT_FDCWD, path, flags, mode}));
}

void Agent::set_credentials(uid_t uid, gid_t gid, std::vector<gid_t> groups) {
  require_success(
      make_call(SYS_setgroups, {groups.size(), {groups.data(), groups.size() * sizeof(gid_t)}}),
      "setgroups");
  require_success(make_call(SYS_setgid, {gid}), "setgid");
  require_success(make_call(SYS_setuid, {uid}), "setuid");
}

void Agent::start_lock(int descriptor, int command, off_t record_index, short type) {
  pending_lock_ = {.l_type = type, .l_start = record_index * kRecordSize, .l_len = kRecordSize};
  start_call(SYS_fcntl, {descriptor, command, &pending_lock_});
}

int64_t Agent::lock_record(int descriptor, int command, off_t record_index, short type) {
  start_lock(descriptor, command, record_index, type);
  return finish_call();
}

int64_t Agent::unlock_record(int descriptor, off_t record_index) {
  return lock_record(descriptor, F_SETLK, record_index, F_UNLCK);
}

struct flock Agent::find_conflict(int descriptor, off_t first_record_index) {
  struct flock lock {
    .l_type = F_WRLCK, .l_start = first_record_index * kRecordSize
  };
  require_success(make_call(SYS_fcntl, {descriptor, F_GETLK, &lock}), "F_GETLK");
  return lock;
}

int64_t Agent::write_text(int descriptor, off_t offset, const std::string& text) {
  return make_call(SYS_pwrite64, {descriptor, text, text.size(), offset});
}

std::string Agent::read_text(int descriptor, off_t offset, size_t size) {
  std::string text(size, '\0');
  const int64_t count = make_call(SYS_pread64, {descriptor, {text.data(), size}, size, offset});
  require_success(count, "pread");
  text.resize(count);
  return text;
}

off_t Agent::get_file_size(int descriptor) {
  struct stat status {};
  require_success(make_call(SYS_fstat, {descriptor, &status}), "fstat");
  return status.st_size;
}

}  // namespace rangefs
