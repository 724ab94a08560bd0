#!/usr/bin/env python3
"""A client looks for a volume's files on another group, and gets ENOENT.

While the client runs, the address of a member of group east passes to the primary of group
west. The client then uses /east for the first time. With --new-volume it has used /east before,
and then uses a volume that was added to west after the move. With --control the new member of west
has an address that was never in use.
"""

import signal
import sys

from cluster_harness import IS_CONTROL, run_scenario

HAS_NEW_VOLUME = "--new-volume" in sys.argv


def replace_first_member(group, host):
    group.stop_members(signal.SIGTERM)
    group.members[0].host = host
    group.write_config()
    group.start_members()
    group.wait_for_primary()


def check_volume(cluster):
    east, west = cluster.groups["east"], cluster.groups["west"]
    cluster.add_volume("/east", "east")
    program = cluster.start_agent("program")
    program.run_source("client = rangefs.Client(addresses)")
    if HAS_NEW_VOLUME:
        program.run_source("journal = client.open('/east/journal', 'x+')")

    old_host = east.members[0].host
    replace_first_member(east, "127.0.2.4")
    replace_first_member(west, "127.0.3.4" if IS_CONTROL else old_host)
    west.move_primary(west.members[0])
    # Each command returns after the group's primary has published its addresses.
    cluster.add_volume("/archive", "east")
    cluster.add_volume("/west", "west")
    path = "/west/ledger" if HAS_NEW_VOLUME else "/east/ledger"
    with cluster.connect_client() as client, client.open(path, "x+") as ledger:
        ledger.write(0, b"record")
    actual = program.try_source(f"client.open('{path}', 'r').read(0, 6)", 60)
    return actual == "b'record'", "b'record'", actual


run_scenario(check_volume, ["main", "east", "west"])
