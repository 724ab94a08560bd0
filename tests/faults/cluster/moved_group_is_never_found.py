#!/usr/bin/env python3
"""A mount never learns the new addresses of the group of a volume such as /clients/east.

Group east is stopped and started on other addresses. With --control the volume is /east, directly
below the root. With --library the client is the library, and /clients has mode 0750.
"""

import signal
import sys

from cluster_harness import IS_CONTROL, run_scenario

TIMEOUT_SECONDS = 40
USES_LIBRARY = "--library" in sys.argv


def check_address_change(cluster):
    volume = "/east" if IS_CONTROL else "/clients/east"
    if USES_LIBRARY:
        with cluster.connect_client() as client:
            client.make_directory("/clients", 0o750)
    cluster.add_volume(volume, "east")
    program = cluster.start_agent("program")
    if USES_LIBRARY:
        program.run_source(
            f"client = rangefs.Client(addresses); ledger = client.open('{volume}/ledger', 'x+')"
        )
        program.run_source("lock = ledger.lock(); ledger.write(0, b'record')")
        read_source = "(ledger.write(6, b'!'), ledger.read(0, 6))[1]"
    else:
        mount_point, _ = cluster.start_mount("mount")
        program.run_source(f"os.chdir('{mount_point}{volume}')")
        program.run_source("descriptor = os.open('ledger', os.O_RDWR | os.O_CREAT, 0o666)")
        program.run_source(
            "fcntl.lockf(descriptor, fcntl.LOCK_EX); os.write(descriptor, b'record');"
            " os.fsync(descriptor)"
        )
        read_source = "(os.pwrite(descriptor, b'!', 6), os.pread(descriptor, 6, 0))[1]"

    east = cluster.groups["east"]
    east.stop_members(signal.SIGTERM)
    for number, member in enumerate(east.members, 1):
        member.host = f"127.0.9.{number}"
    east.write_config()
    east.start_members()
    east.wait_for_primary()

    actual = program.try_source(read_source, TIMEOUT_SECONDS)
    print(
        "size seen by a new client:",
        cluster.start_agent("new").try_source(
            f"rangefs.Client(addresses).get_attributes('{volume}/ledger').size", 5
        ),
    )
    return actual == repr(b"record"), f"b'record' within {TIMEOUT_SECONDS} s", actual


run_scenario(check_address_change, ["main", "east"])
