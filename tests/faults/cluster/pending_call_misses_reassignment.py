#!/usr/bin/env python3
"""A call that waits for a destroyed group does not follow its volume to the new group.

Group east has /ledgers and /other, and is destroyed. /ledgers is reassigned to west. A running
client then opens a file there, and waits for as long as /other is not reassigned. With --split
/other then goes to the group north, and the open gives ENOENT, although the file exists.

With --control both volumes are reassigned to west. With --sent the open was sent to east just
before its end. With --create that open may create the file.
"""

import signal
import sys
import time

from cluster_harness import IS_CONTROL, run_scenario, wait_until

MAP_KEY = "/rangefs/namespaces/main"
OPTIONS = ("--reassign", "--former-group-stopped")
IS_SPLIT = "--split" in sys.argv


def check_open(cluster):
    for path in "/ledgers", "/other":
        cluster.add_volume(path, "east")
    program = cluster.start_agent("program")
    program.run_source("client = rangefs.Client(addresses)")
    for path in "/ledgers", "/other":
        program.run_source(f"client.open('{path}/old', 'x+').close()")
    mode = "c+" if "--create" in sys.argv else "r"
    source, call = f"client.open('/ledgers/new', '{mode}').read(0, 4)", None
    if "--sent" in sys.argv:
        for member in cluster.groups["east"].members:
            member.process.send_signal(signal.SIGSTOP)
        call = program.start_source(source)
        time.sleep(0.2)
    cluster.groups["east"].stop_members()
    cluster.run_etcdctl("del", MAP_KEY)
    wait_until(lambda: b"/ledgers" in cluster.run_etcdctl("get", MAP_KEY))
    cluster.add_volume("/ledgers", "west", *OPTIONS)
    with cluster.connect_client() as client, client.open("/ledgers/new", "x+") as file:
        file.write(0, b"west")

    call = call or program.start_source(source)
    if IS_CONTROL or IS_SPLIT:
        call.wait_for_result(10)
        cluster.add_volume("/other", "west" if IS_CONTROL else "north", *OPTIONS)
    result = str(call.wait_for_result(45))  # A client asks for addresses at least every 32 s.
    return result == "b'west'", "b'west'", result


run_scenario(check_open, ["main", "east", "west"] + ["north"] * IS_SPLIT)
