#!/usr/bin/env python3
"""A lock passes on although its holder's earlier write in another group is not committed.

A program writes a record to /west/data without fsync. It then opens /east/index, and publishes the
record there under a lock. Another client takes that lock and reads the index. The program and the
primary of west, which has just lost its links to the standbys, are then killed. With --control the
program has opened the index before the write.
"""


from cluster_harness import IS_CONTROL, drop_packets, run_scenario

OPEN_SOURCE = "index = client.open('/east/index')"


def check_commit(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    reader = cluster.connect_client()
    index = reader.open("/east/index", "x+", delegation=False)
    program = cluster.start_agent("program")
    program.run_source("client = rangefs.Client(addresses); data = client.open('/west/data', 'x+')")
    if IS_CONTROL:
        program.run_source(OPEN_SOURCE)
    primary = cluster.groups["west"].wait_for_primary()
    drop_packets(
        f"meta skgid {primary.process_gid} tcp dport {{ 2050, 2379 }}",
        f"meta skgid {primary.process_gid} tcp sport 2050",
    )
    program.run_source("data.write(0, b'record', stable=False)")
    if not IS_CONTROL:
        program.run_source(OPEN_SOURCE)
    program.run_source("with index.lock(): index.write(0, b'1 record')")
    with index.lock():
        print("the next holder reads the index:", index.read(0, 64))
        program.process.kill()
        primary.stop_server()
        actual = reader.open("/west/data", "r", timeout=30).read(0, 64)
    return actual == b"record", b"record", actual


run_scenario(check_commit, ["main", "east", "west"])
