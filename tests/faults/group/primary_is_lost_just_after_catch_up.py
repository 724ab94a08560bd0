#!/usr/bin/env python3
"""Once `admin group` shows all members in sync, the group survives the loss of the primary.

Each round restarts a standby, or all members, and stops the primary at the first such report.
--load adds stable writes, --unstable unstable ones, and --slow delays that standby's syncs.
--control waits 2 s after the report.
"""

import signal
import sys
import threading
import time

from group_harness import IS_CONTROL, make_record, poll_until, run_scenario


def run_test(group):
    group.use_default_timing()
    group.enable_disk_faults()
    group.start_group("abc")
    ledger = group.connect_client().open("ledger", "c+")
    ledger.write(0, make_record("first"))

    def write_records():
        while True:
            ledger.write(0, make_record("posted"), stable="--load" in sys.argv)
            time.sleep(0.005)

    if "--load" in sys.argv or "--unstable" in sys.argv:
        threading.Thread(target=write_records, daemon=True).start()
    for round_index in range(9):
        primary = group.wait_for_primary()
        standby = next(name for name in "abc" if name != primary)
        restarted = "abc" if round_index % 3 == 2 else standby
        for name in "abc":
            is_slow = "--slow" in sys.argv and name == standby
            group.set_disk_fault(name, "80 log" if is_slow else None)
        group.kill_processes(restarted)
        if round_index % 3 == 1:
            group.delete_data(standby)
        if restarted == standby:
            poll_until(lambda: group.commits_without(primary, standby), 10)
        group.start_members(restarted)
        deadline = time.monotonic() + 40
        while not (primary := group.find_primary("abc")) and time.monotonic() < deadline:
            continue
        if IS_CONTROL:
            time.sleep(2)
        group.send_signal(primary, signal.SIGSTOP)
        survivors = [name for name in "abc" if name != primary]
        if not poll_until(lambda: group.find_primary(candidates=survivors), 15):
            states = [group.describe_member(name) for name in survivors]
            return False, f"a takeover from {primary} in round {round_index}", states
        group.send_signal(primary, signal.SIGCONT)
    return True, "a takeover in each round", "the same"


run_scenario(run_test)
