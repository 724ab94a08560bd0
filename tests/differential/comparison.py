"""Makes each call on the reference and on rangefs, and requires equal results."""

import collections
import time

from agent import Failure

# A lock that does not block may be refused during grace, for at most this long after a fault.
GRACE_SECONDS = 10
LOCK_CALLS = ("set_lock", "test_lock")
# POSIX leaves open which error a call reports if several apply, and allows EEXIST for ENOTEMPTY.
# The kernel has one order, so only the library can differ.
NAMESPACE_CALLS = ("open_file", "list_directory", "make_directory", "remove_path", "rename_path")
NAMESPACE_ERRORS = {
    "EACCES",
    "EPERM",
    "ENOENT",
    "EEXIST",
    "ENOTEMPTY",
    "ENOTDIR",
    "EISDIR",
    "EINVAL",
}


class Mismatch(Exception):
    pass


def format_value(value):
    if isinstance(value, bytes) and len(value) > 16:
        return f"{len(value)} bytes {value[:6].hex()}..."
    if isinstance(value, tuple):
        return "(" + ", ".join(map(format_value, value)) + ")"
    return value.name if isinstance(value, Failure) else repr(value)


def describe_difference(expected, actual):
    description = f"expected {format_value(expected)}, got {format_value(actual)}"
    if isinstance(expected, bytes) and isinstance(actual, bytes):
        indexes = [i for i, pair in enumerate(zip(expected, actual)) if pair[0] != pair[1]]
        if indexes:
            first = indexes[0]
            description += (
                f"; bytes {first} to {indexes[-1]} differ: expected"
                f" {expected[first:first + 6].hex()}, got {actual[first:first + 6].hex()}"
            )
    return description


def is_equivalent(agent, call, expected, actual):
    if agent.is_library and call[0] in NAMESPACE_CALLS and expected != actual:
        return all(
            isinstance(r, Failure) and r.name in NAMESPACE_ERRORS for r in (expected, actual)
        )
    return expected == actual


class Comparison:
    def __init__(self, trace_file):
        self.trace_file = trace_file
        self.counts = collections.Counter()
        self.grace_end_time = 0

    def write_trace(self, message):
        print(f"{time.monotonic():.3f} {message}", file=self.trace_file)

    def run_call(self, agent, *call):
        """Returns the result that both file systems gave."""
        expected = agent.run_call(call, is_reference=True)
        actual = agent.run_call(call)
        while (
            call[0] in LOCK_CALLS
            and actual == Failure("EAGAIN") != expected
            and time.monotonic() < self.grace_end_time
        ):
            self.counts["refusals during grace"] += 1
            time.sleep(0.01)
            actual = agent.run_call(call)
        self.check_result(agent, call, expected, actual)
        return expected

    def try_call(self, agent, *call):
        """Returns whether the call succeeded."""
        return not isinstance(self.run_call(agent, *call), Failure)

    def check_result(self, agent, call, expected, actual):
        description = f"{agent.name} {call[0]}{format_value(call[1:])}"
        self.write_trace(f"{description} = {format_value(actual)}")
        if not is_equivalent(agent, call, expected, actual):
            raise Mismatch(f"{description}: {describe_difference(expected, actual)}")
        self.counts["calls"] += 1
        if isinstance(expected, Failure):
            self.counts[expected.name] += 1
        else:
            self.counts[
                " ".join(call[:3:2]) if call[0] in ("read_data", "write_data") else call[0]
            ] += 1
