#!/usr/bin/env python3
"""A revoked program's rename replaces the next holder's file.

The lock is in group east and the file in group west. The lease is 3 s. With --control the revoked
program writes through its open file instead.
"""

import signal

from cluster_harness import IS_CONTROL, run_scenario, wait_until


def check_rename(cluster):
    cluster.add_volume("/east", "east")
    cluster.add_volume("/west", "west")
    program = cluster.start_agent("program")
    program.run_source(
        "client = rangefs.Client(addresses, delegations=False); index = client.open('/east/index',"
        " 'c+')"
    )
    program.run_source("lock = index.lock(); ledger = client.open('/west/ledger', 'c+')")
    program.run_source(
        "with client.open('/west/ledger.new', 'c+') as copy: copy.write(0, b'old holder')"
    )
    program.process.send_signal(signal.SIGSTOP)
    client = cluster.connect_client()
    with client.open("/east/index").lock(timeout=20):
        client.open("/west/ledger").write(0, b"new holder")
        program.process.send_signal(signal.SIGCONT)
        wait_until(lambda: program.run_source("index.is_lost") == "True")
        print(
            program.try_source(
                "ledger.write(0, b'old holder')"
                if IS_CONTROL
                else "client.rename('/west/ledger.new', '/west/ledger') or 'renamed'"
            )
        )
        actual = client.open("/west/ledger").read(0, 64)
    return actual == b"new holder", b"new holder", actual


run_scenario(check_rename, ["main", "east", "west"], ["--lease-seconds=3"])
