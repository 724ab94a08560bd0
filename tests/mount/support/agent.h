#pragma once

#include <fcntl.h>
#include <sys/syscall.h>

#include <memory>
#include <string>
#include <vector>

#include "support/child_process.h"

namespace rangefs {

inline constexpr off_t kRecordSize = 4096;

/// The loopback socket to which agents connect.
class AgentListener {
 public:
  AgentListener();
  [[nodiscard]] std::string get_port() const;
  /// Throws after `timeout`.
  UniqueFd accept_agent(Duration timeout = kTestTimeout);

 private:
  UniqueFd socket_;
};

/// Makes system calls in another process, which can be in a virtual machine. Results are as in the
/// kernel: an error is the negated errno. Throws if the process does not answer. Not thread-safe.
class Agent {
 public:
  /// An integer, a string, or a pointer to an object that is copied to the agent and back.
  struct Argument {
    template <std::integral Integer>
    Argument(Integer integer) : value(static_cast<int64_t>(integer)) {}
    Argument(std::string text) : bytes(std::move(text) + '\0') {}
    Argument(const char* text) : Argument(std::string(text)) {}
    template <typename Object>
    Argument(Object* object) : Argument(object, sizeof *object) {}
    Argument(void* data, size_t size) : bytes(static_cast<char*>(data), size), output(data) {}

    int64_t value = 0;
    std::string bytes;
    void* output = nullptr;
  };

  /// Starts a process on this machine.
  Agent();
  /// Accepts the connection of a process that is already starting.
  explicit Agent(std::shared_ptr<AgentListener> listener, Duration timeout = kTestTimeout);
  /// The child inherits the descriptors, and exits when the returned object is destroyed.
  std::unique_ptr<Agent> fork_process();
  /// Precondition: started on this machine by the default constructor.
  ChildProcess& get_process() { return *process_; }

  int64_t make_call(int64_t number, std::vector<Argument> arguments = {});
  /// Objects passed by pointer must stay valid until `finish_call`.
  void start_call(int64_t number, std::vector<Argument> arguments);
  /// Whether the started call is still running after `duration`.
  bool is_call_pending(Duration duration = std::chrono::milliseconds{300});
  int64_t finish_call();

  int open_file(const std::string& path, int flags = O_RDWR | O_CREAT, mode_t mode = 0666);
  int close_file(int descriptor) { return static_cast<int>(make_call(SYS_close, {descriptor})); }
  void set_credentials(uid_t uid, gid_t gid, std::vector<gid_t> groups = {});
  /// `command` is F_SETLK, F_SETLKW or their OFD form.
  void start_lock(int descriptor, int command, off_t record_index, short type = F_WRLCK);
  int64_t lock_record(int descriptor, int command, off_t record_index, short type = F_WRLCK);
  int64_t unlock_record(int descriptor, off_t record_index);
  /// Returns the result of F_GETLK for the records from `first_record_index` on.
  struct flock find_conflict(int descriptor, off_t first_record_index = 0);
  int64_t write_text(int descriptor, off_t offset, const std::string& text);
  /// Throws if the read fails.
  std::string read_text(int descriptor, off_t offset = 0, size_t size = kRecordSize);
  /// Returns the size from fstat.
  off_t get_file_size(int descriptor);

 private:
  std::shared_ptr<AgentListener> listener_;
  std::optional<ChildProcess> process_;
  UniqueFd connection_;
  std::vector<Argument> pending_arguments_;
  struct flock pending_lock_ {};
};

}  // namespace rangefs
