#!/usr/bin/env python3
"""An explicit owner's lock survives the close of the last File if the file is reopened.

The File is destroyed after an unstable write. With --control the write is stable.
"""

from harness import ClientProcess, ScenarioProcess, Server, run_scenario

FILE_COUNT = 5


def check_last_close_releases_lock():
    Server()
    other_user = ClientProcess()
    program = ScenarioProcess("reopen_after_last_close")
    statuses = []
    for index in range(FILE_COUNT):
        program.send_line()
        assert program.read_line() == "ok"
        source = f"client.open('ledger{index}').lock(0, 4096, timeout=4).release()"
        statuses.append(other_user.try_source(source)[0])
        program.send_line()
    expected = ["ok"] * FILE_COUNT
    return statuses == expected, expected, statuses


if __name__ == "__main__":
    run_scenario(check_last_close_releases_lock)
