#!/usr/bin/env python3
"""A mount that is killed with its watchdog, as by a cgroup kill, never fails its callers.

The kill occurs while the mount refreshes a file's size after a lock grant. No file is mapped.
With --control only the mount process is killed.
"""

import contextlib
import os
import pathlib
import signal
import subprocess

import harness


def is_refreshing_size(process_id):
    for task in pathlib.Path(f"/proc/{process_id}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has ended.
            if (task / "wchan").read_text() == "request_wait_answer":
                return True
    return False


def find_watchdog(parent_id):
    for path in pathlib.Path("/proc").glob("[0-9]*/stat"):
        fields = path.read_text().split()
        if fields[1] == "(rangefs-watch)" and int(fields[3]) == parent_id:
            return int(fields[0])
    raise harness.HarnessError(f"parent_id={parent_id} has no watchdog")


def check_kill(environment, is_control):
    environment.start_server()
    proxy = harness.Proxy()
    mount_point, mount = environment.start_mount("mount", proxy.address)
    writer = environment.start_client("writer")
    writer.run_source("file = client.open('ledger', 'c+')")
    locker = environment.start_agent()
    locker.run_source(f"descriptor = os.open({mount_point + '/ledger'!r}, os.O_RDWR)")
    watchdog_id = find_watchdog(mount.pid)

    def partition_during_refresh(record, is_from_client):
        if is_refreshing_size(mount.pid):
            proxy.is_partitioned = True

    def try_block_lock():
        writer.run_source("file.append(b'record')")
        locker.send_source(
            "fcntl.lockf(descriptor, fcntl.LOCK_EX); fcntl.lockf(descriptor, fcntl.LOCK_UN)"
        )
        harness.wait_until(
            lambda: locker.receive_reply(0.01) or proxy.is_partitioned, 10, "the lock call"
        )
        return proxy.is_partitioned

    proxy.on_record = partition_during_refresh
    harness.wait_until(try_block_lock, 10, "a size refresh")
    if not is_control:
        os.kill(watchdog_id, signal.SIGKILL)
    mount.kill()
    reply = locker.receive_reply(10)
    if reply is None:  # Otherwise the blocked threads would outlive this script.
        subprocess.run(["umount", "--no-canonicalize", "--force", mount_point], timeout=10)
    return (
        reply is not None,
        "the lock call returns after the mount is killed",
        f"lock call: {reply or 'no result after 10 s'}; mount exit status: {mount.poll()}",
    )


harness.run_scenario(check_kill)
