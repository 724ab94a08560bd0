"""Waits for conditions and for calls, with timeouts."""

import threading
import time


class HarnessError(Exception):
    """A step of the set-up failed, so the run says nothing about the product."""


def poll_until(predicate, timeout, interval=None):
    """Returns the first true result of `predicate`, or its last result after `timeout` seconds.

    By default, an expensive predicate, such as a command, is polled less often.
    """
    deadline = time.monotonic() + timeout
    while True:
        start_time = time.monotonic()
        if (result := predicate()) or start_time >= deadline:
            return result
        time.sleep(interval or min(max(10 * (time.monotonic() - start_time), 0.01), 0.1))


def wait_until(predicate, timeout=40, description=None):
    """Returns the first true result of `predicate`. Raises HarnessError after `timeout` seconds."""
    if not (result := poll_until(predicate, timeout)):
        description = description or predicate.__qualname__
        raise HarnessError(f"timeout={timeout} s elapsed while waiting for: {description}")
    return result


class BackgroundCall:
    """Runs `function` on a daemon thread. `result` is its value or its exception."""

    def __init__(self, function):
        self.result = "no result (the call has not returned)"
        self.duration_seconds = None
        self.thread = threading.Thread(target=self.run_function, args=(function,), daemon=True)
        self.thread.start()

    def run_function(self, function):
        start_time = time.monotonic()
        try:
            self.result = function()
        except Exception as error:
            self.result = error
        self.duration_seconds = time.monotonic() - start_time

    def wait_for_result(self, timeout_seconds):
        self.thread.join(timeout_seconds)
        return self.result

    def is_finished(self):
        return not self.thread.is_alive()
