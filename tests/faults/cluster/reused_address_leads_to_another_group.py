#!/usr/bin/env python3
"""A client takes another group's server for its own, and loses its locks in a failover.

Member c of group east is replaced by a machine with a new address. The old machine then replaces
member c of group west, and becomes its primary. The primary of east is killed afterwards. With
--control the new member of west has an address that was never in use. With --standby the old
machine stays a standby of west.
"""

import shutil
import signal
import sys
import time

from cluster_harness import IS_CONTROL, run_scenario


def replace_last_member(group, host):
    """The procedure of docs/replication.md: edit group.toml, and restart one member at a time."""
    member = group.members[2]
    member.stop_server(signal.SIGTERM)
    shutil.rmtree(member.data_directory)
    member.host = host
    group.write_config()
    member.start_server()
    for other in (group.members[1], group.members[0]):
        group.wait_for_primary(2)
        other.stop_server(signal.SIGTERM)
        other.start_server()
        time.sleep(2)
    group.wait_for_primary()


def check_failover(cluster):
    east, west = cluster.groups["east"], cluster.groups["west"]
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    east.move_primary(east.members[0])
    program = cluster.start_agent("program")
    program.run_source(
        "client = rangefs.Client(addresses); ledger = client.open('/east/ledger', 'x+')"
    )
    program.run_source("lock = ledger.lock(0, 4096); ledger.write(0, b'record')")

    old_host = east.members[2].host
    replace_last_member(east, "127.0.2.4")
    east.move_primary(east.members[1])
    program.run_source("ledger.write(0, b'record')")
    replace_last_member(west, "127.0.3.4" if IS_CONTROL else old_host)
    west.move_primary(west.members[0 if "--standby" in sys.argv else 2])
    time.sleep(2)
    program.run_source("ledger.write(0, b'record')")

    east.members[1].stop_server()
    east.wait_for_primary(2)
    time.sleep(10)
    actual = {
        "write under the lock": program.try_source("ledger.write(0, b'record')"),
        "size of /east/ledger": program.try_source("client.get_attributes('/east/ledger').size"),
    }
    expected = {"write under the lock": "None", "size of /east/ledger": "6"}
    return actual == expected, expected, actual


run_scenario(check_failover, ["main", "east", "west"])
