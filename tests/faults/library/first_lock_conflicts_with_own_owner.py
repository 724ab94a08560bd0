#!/usr/bin/env python3
"""The first_lock of a second open waits for its own owner's lock, and times out.

Another client has the file open and holds no lock. With --control, open and lock are two calls.
"""

from harness import ClientProcess, ScenarioProcess, Server, run_scenario


def check_owner_does_not_block_itself():
    Server()
    other_user = ClientProcess()
    other_user.run_source("ledger = client.open('ledger', 'c+')")
    actual = ScenarioProcess("upgrade_with_first_lock").read_line()
    return actual == "ok", "ok", actual


if __name__ == "__main__":
    run_scenario(check_owner_does_not_block_itself)
