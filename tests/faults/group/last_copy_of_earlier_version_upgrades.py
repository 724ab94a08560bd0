#!/usr/bin/env python3
"""A former member that 0.3.0 already serves alone upgrades like any single server.

--from-0.2.0 uses that release instead. --control restarts it with the same release.
"""

import os
import sys

from group_harness import IS_CONTROL, PROGRAM, run_scenario, wait_until


def run_test(group):
    has_rules_file = "--from-0.2.0" not in sys.argv
    release_directory = os.environ["RANGEFS_0_3_0" if has_rules_file else "RANGEFS_0_2_0"]
    earlier_program = release_directory + "/build/rangefs"
    group.write_config("ab")
    group.start_etcd()
    group.start_members("ab", earlier_program)
    group.wait_for_primary()
    if has_rules_file:
        wait_until((group.directory / "b/replica-rules.json").exists, "b's copy of the rules")
    group.kill_processes("ab")
    (group.directory / "b/replica.json").unlink()
    for program in [earlier_program] + 2 * [earlier_program if IS_CONTROL else PROGRAM]:
        group.start_members("b", program, is_single_server=True)
        wait_until(
            lambda: group.processes["b"].poll() is not None
            or group.run_command("b", "admin", "clients").returncode == 0,
            "the start of b, or its refusal",
        )
        if group.processes["b"].poll() is not None:
            return False, "b serves", group.read_log("b").splitlines()[-1]
        group.stop_members("b")
    return True, "b serves", "it does"


run_scenario(run_test)
