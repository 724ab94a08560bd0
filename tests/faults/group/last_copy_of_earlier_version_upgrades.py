#!/usr/bin/env python3
"""A former member that 0.4.0 already serves alone upgrades like any single server.

--control restarts it with the same release.
"""

import common
from group_harness import IS_CONTROL, PROGRAM, run_scenario, wait_until

OLD_PROGRAM = common.get_program("0.4.0")


def run_test(group):
    group.write_config("ab")
    group.start_etcd()
    group.start_members("ab", OLD_PROGRAM)
    group.wait_for_primary()
    group.kill_processes("ab")
    group.delete_etcd_key()
    (group.directory / "b/replica.json").unlink()
    for program in [OLD_PROGRAM] + 2 * [OLD_PROGRAM if IS_CONTROL else PROGRAM]:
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
