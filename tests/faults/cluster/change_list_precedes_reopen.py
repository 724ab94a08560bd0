#!/usr/bin/env python3
"""After a grant, a mapping of a shared file in a group that revoked the mount must be current.

The mount is paused for a lease with no lock, and group east revokes it for another file. A client
locks in group main, writes the ledger in east and unlocks. The job locks as the mount resumes. With
--control nobody needs the other file, so the mount is not revoked.
"""

import os
import signal

from cluster_harness import IS_CONTROL, run_scenario


def read_mapping_under_lock(cluster):
    cluster.add_volume("/east", "east", "--mode=777")
    client = cluster.connect_client(delegations=False)
    guard, ledger = client.open("job.lock", "x+"), client.open("east/ledger", "x+")
    ledger.write(0, b"old".ljust(4096))
    mount_point, mount = cluster.start_mount("mount", "-o", "shared_mappings")
    job = cluster.start_agent("job")
    job.run_source(
        f"os.chdir({str(mount_point)!r}); guard = os.open('job.lock', os.O_RDWR)\n"
        "other = os.open('east/other', os.O_RDWR | os.O_CREAT)\n"
        "mapping = mmap.mmap(os.open('east/ledger', os.O_RDWR), 0)\n"
        "def read_record():\n"
        "    fcntl.lockf(guard, fcntl.LOCK_EX)\n"
        "    return mapping[:3]"
    )
    job.run_source("read_record(), fcntl.lockf(guard, fcntl.LOCK_UN), mapping[:3]")
    mount.send_signal(signal.SIGSTOP)
    os.waitpid(mount.pid, os.WUNTRACED)
    if not IS_CONTROL:
        client.open("east/other").lock().release()
    with guard.lock():
        ledger.write(0, b"new")
    call = job.start_source("read_record()")
    call.wait_for_result(4 if IS_CONTROL else 0.5)
    # The commit of the new open takes a moment, as on a real disk.
    primary = cluster.groups["east"].wait_for_primary(2)
    standbys = [member for member in cluster.groups["east"].members if member is not primary]
    for signal_number in (signal.SIGSTOP, signal.SIGCONT):
        for standby in standbys:
            standby.process.send_signal(signal_number)
        mount.send_signal(signal.SIGCONT)
        call.wait_for_result(0.2)
    actual = call.wait_for_result(15)
    return actual != "b'old'", "b'new'", actual


run_scenario(read_mapping_under_lock, ["main", "east"], ["--lease-seconds=3", "--no-root-squash"])
