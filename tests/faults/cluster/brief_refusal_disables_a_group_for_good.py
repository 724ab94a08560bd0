#!/usr/bin/env python3
"""One refused session disables a group in a running mount permanently.

The root group's rules exclude the mount's host for three seconds, and are then corrected. One stat
runs meanwhile. With --control no call runs meanwhile.

With --new-client nobody makes a mistake: a rule that admits the host is added, and a mount with
-o all_groups starts at once, before group east has that rule. With --control it starts 3 s later.
"""

import sys
import time

from cluster_harness import IS_CONTROL, run_scenario


def reload_rules(member, network):
    member.settings_path.write_text(f'[[client]]\nnetwork = "{network}"\n')
    result = member.run_admin("reload")
    if result.returncode != 0:
        raise RuntimeError(f"reload failed: {result.stderr}")


def check_refusal(cluster):
    cluster.add_volume("/east", "east")
    with cluster.connect_client() as client, client.open("/east/ledger", "x+") as ledger:
        ledger.write(0, b"record")
    primary = cluster.root.wait_for_primary()
    program = cluster.start_agent("program")
    if "--new-client" in sys.argv:
        reload_rules(primary, "127.9.0.0/16")
        time.sleep(3)
        reload_rules(primary, "127.0.0.0/8")
        time.sleep(3 if IS_CONTROL else 0)
        mount_point, _ = cluster.start_mount("mount", "-o", "all_groups")
    else:
        mount_point, _ = cluster.start_mount("mount")
        print("before:", program.run_source(f"open('{mount_point}/east/ledger').read()"))
        time.sleep(2)
        reload_rules(primary, "127.9.0.0/16")
        if not IS_CONTROL:
            call = cluster.start_agent("other").start_source(f"os.stat('{mount_point}/east')")
        time.sleep(3)
        reload_rules(primary, "127.0.0.0/8")
        if not IS_CONTROL:
            print("during:", call.wait_for_result(10))

    for _ in range(20):
        time.sleep(1)
        actual = program.try_source(f"open('{mount_point}/east/ledger').read()")
        if actual == "'record'":
            break
    new_mount_point, _ = cluster.start_mount("new-mount")
    print(
        "a new mount:",
        cluster.start_agent("new").run_source(f"open('{new_mount_point}/east/ledger').read()"),
    )
    return actual == "'record'", "'record' within 20 s after the rules admit the mount", actual


run_scenario(check_refusal, ["main", "east"])
