"""Reports the result of a script to tests/faults/run."""

import os
import signal
import sys
import traceback

from common.waiting import HarnessError

IS_CONTROL = "--control" in sys.argv


def report_scenario(scenario, workspace=None, timeout=0):
    """Runs `scenario()`, which returns (is_correct, expected, actual), and closes `workspace`.

    Exits with 0 if the result is correct, with 1 if not, and with 2 on an exception.
    """

    def raise_timeout(*_):
        raise HarnessError(f"the scenario was terminated or exceeded timeout={timeout} s")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.signal(signal.SIGTERM, raise_timeout)
    signal.alarm(timeout)
    sys.stdout.reconfigure(line_buffering=True)
    exit_status = 2
    try:
        is_correct, expected, actual = scenario()
        print(f"expected: {expected}\nactual:   {actual}")
        exit_status = 0 if is_correct else 1
    except BaseException:
        traceback.print_exc()
    signal.alarm(0)
    try:
        if workspace:
            if exit_status != 0:
                workspace.print_logs()
            workspace.close()
    except BaseException:
        traceback.print_exc()
        exit_status = 2
    # Clients of a stopped server would wait in the interpreter's exit handlers.
    os._exit(exit_status)
