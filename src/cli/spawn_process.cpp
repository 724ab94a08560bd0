#include "cli/spawn_process.h"

#include <fcntl.h>
#include <spawn.h>

namespace rangefs {

NetResult<pid_t> spawn_process(const char* program, std::vector<std::string> arguments,
                               const std::filesystem::path& log_file, int inherited_descriptor) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  int first_closed = kInheritedDescriptor;
  if (inherited_descriptor >= 0) {
    posix_spawn_file_actions_adddup2(&actions, inherited_descriptor, first_closed++);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, first_closed);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_file.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  // The initial mask of the attributes is empty.
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);
  pid_t pid = -1;
  const int error = posix_spawnp(&pid, program, &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return make_system_error(error, fmt::format("cannot run {}", arguments.front()));
  return pid;
}

}  // namespace rangefs
