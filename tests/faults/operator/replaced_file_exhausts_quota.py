#!/usr/bin/env python3
"""A file that a rename has replaced counts for its quotas for 2 s, although nobody has it open.

A program that saves by rename therefore gets EDQUOT in a tree that is 20% full.
--control removes the old file before each rename.
"""
import os

from expectations import get_outcome
from operator_harness import IS_CONTROL, Server, run_scenario, write_file

LEDGER = b"x" * (1 << 20)
SAVE_COUNT = 10


def save_ledger(directory):
    write_file(directory + "/ledger.new", LEDGER)
    if IS_CONTROL:
        os.unlink(directory + "/ledger")
    os.rename(directory + "/ledger.new", directory + "/ledger")


def check_saves(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    directory = workspace.start_mount(server.address) + "/team"
    os.mkdir(directory)
    write_file(directory + "/ledger", LEDGER)
    server.run_command("admin", "set-quota", "/team", "--bytes", "5M", check=True)
    outcomes = [get_outcome(save_ledger, directory) for _ in range(SAVE_COUNT)]
    return (
        set(outcomes) == {"ok"},
        f"{SAVE_COUNT} saves of a file of 1 MiB succeed under a quota of 5 MiB",
        f"outcomes={outcomes}",
    )


run_scenario(check_saves)
