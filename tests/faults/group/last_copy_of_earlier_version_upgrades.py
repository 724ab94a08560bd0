#!/usr/bin/env python3
"""A former member that 0.4.0 already serves alone upgrades like any single server.

--control restarts it with the same release.
"""

from group_harness import IS_CONTROL, PREVIOUS_PROGRAM, PROGRAM, run_scenario, wait_until


def run_test(group):
    group.write_config("ab")
    group.start_etcd()
    group.start_members("ab", PREVIOUS_PROGRAM)
    group.wait_for_primary()
    group.kill_processes("ab")
    group.delete_etcd_key()
    (group.directory / "b/replica.json").unlink()
    for program in [PREVIOUS_PROGRAM] + 2 * [PREVIOUS_PROGRAM if IS_CONTROL else PROGRAM]:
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
