#include "client/driver/library_thread.h"

#include <csignal>
#include <system_error>

#include "client/session/errors.h"

namespace rangefs::client {

Result<std::thread> start_thread(std::function<void()> body) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  Result<std::thread> thread;
  try {
    *thread = std::thread{std::move(body)};
  } catch (const std::system_error& error) {
    thread = tl::make_unexpected(make_errno_error(error.code().value(), "starting a thread"));
  }
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return thread;
}

}  // namespace rangefs::client
