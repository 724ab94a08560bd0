"""For scripts with several scenarios, each of which compares many outcomes with the manual's."""
import errno
import sys

from operator_harness import run_scenario

mismatches = []


def expect_equal(description, actual, expected):
    if actual != expected:
        mismatches.append(f"{description}: {actual!r:.300} instead of {expected!r:.300}")


def get_outcome(function, *arguments):
    try:
        function(*arguments)
        return "ok"
    except OSError as error:
        return errno.errorcode[error.errno]


def run_selected_check(functions):
    """`--scenario NAME` runs `functions["check_NAME"]`."""

    def run_check(workspace):
        functions["check_" + sys.argv[sys.argv.index("--scenario") + 1]](workspace)
        return not mismatches, "no mismatch", "; ".join(mismatches[:10]) or "no mismatch"

    run_scenario(run_check)
