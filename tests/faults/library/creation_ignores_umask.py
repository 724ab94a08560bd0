#!/usr/bin/env python3
"""Files and directories that the library creates with default permissions ignore the umask."""

import os

from harness import IS_CONTROL, ClientProcess, Server, run_scenario

UMASK = 0o022 if IS_CONTROL else 0o077


def check_modes():
    Server()
    os.umask(UMASK)
    program = ClientProcess()
    program.run_source("client.open('ledger', 'c+').close(); client.make_directory('accounts')")
    program.run_source("client.open_and_lock('journal', 0, 1, 'x+')[0].close()")
    program.run_source("client.open('shared', 'c+', permissions=0o666).close()")
    names = ("ledger", "accounts", "journal", "shared")
    modes = [program.run_source(f"client.get_attributes({name!r}).mode") & 0o777 for name in names]
    template = "file: {:o}; directory: {:o}; locked file: {:o}; explicit permissions: {:o}"
    expected = template.format(0o666 & ~UMASK, 0o777 & ~UMASK, 0o666 & ~UMASK, 0o666)
    actual = template.format(*modes)
    return actual == expected, expected, actual


if __name__ == "__main__":
    run_scenario(check_modes)
