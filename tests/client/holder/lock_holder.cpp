// Usage: lock_holder ADDRESS[,ADDRESS] plain|serves|forks|writes|removes PATH...
// Locks each PATH whole, prints "locked" and its child's process ID, and waits to be killed. With
// "writes", it meanwhile writes "old" to the last PATH at SIGUSR1. With "removes", it removes the
// file "marker" instead.

#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <unistd.h>

#include <csignal>

#include "rangefs/client.h"

using namespace rangefs::client;

int main(int argument_count, char** arguments) {
  const std::string_view mode = arguments[2];
  const auto client = Client::connect({.addresses = absl::StrSplit(arguments[1], ','),
                                       .serves_other_processes = mode == "serves",
                                       .connects_to_all_groups = mode == "removes"});
  if (!client) return 1;
  std::vector<File> files;
  for (int index = 3; index < argument_count; ++index) {
    const auto file = (*client)->open(
        arguments[index], {.creation = Creation::kCreateIfMissing, .first_lock = LockRequest{}});
    if (!file) return 1;
    files.push_back(*file);
  }
  const pid_t child_id = mode == "forks" ? fork() : -1;
  if (child_id == 0) {
    closefrom(0);
    sleep(60);
    _exit(0);
  }
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const auto root = mode == "removes" ? (*client)->resolve_path("/") : Node{};
  if (!root) return 1;
  fmt::print(stderr, "locked {}\n", child_id);
  if (mode == "writes" && sigwaitinfo(&signals, nullptr) > 0) {
    std::string record = "old";
    record.resize(4096);
    if (!files.back().write(0, std::as_bytes(std::span{record}))) return 1;
  }
  if (mode == "removes" && sigwaitinfo(&signals, nullptr) > 0 &&
      !(*client)->remove(root->handle, "marker")) {
    return 1;
  }
  pause();
}
