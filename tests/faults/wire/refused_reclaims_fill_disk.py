#!/usr/bin/env python3
"""Refused reclaims are audited without a rate limit, so a read-only client fills the data
directory's disk.

The client's rule is read_only and does not list its user. It repeats one OPEN with CLAIM_PREVIOUS
for up to 30 s; the data directory is on a tmpfs of 512 MiB. Another client then writes 64 MiB. The
control repeats an ordinary refused OPEN, whose repetitions are only counted.
"""

import os
import subprocess
import tempfile
import threading
import time

from harness import IS_CONTROL, Server, run_scenario
import nfs_client
import wire_format as wire

RULES = """
[[client]]
network = "127.0.0.2"
read_only = true
users = [5000]
groups = [5000]

[[client]]
network = "127.0.0.1"
"""
MAX_AUDIT_SIZE_MIB = 16


def connect_restricted_client(server: Server) -> nfs_client.Client:
    create_connection = nfs_client.socket.create_connection
    nfs_client.socket.create_connection = lambda address, timeout: create_connection(
        address, timeout, ("127.0.0.2", 0)
    )
    try:
        return server.connect_client(uid=1234, owner=b"\x01" * 1024)
    finally:
        nfs_client.socket.create_connection = create_connection


def check_disk(directory: str) -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", config=RULES, parent_directory=directory) as server:
        file = server.connect_client().open_file(b"ledger", create=True)
        client = connect_restricted_client(server)
        claim = (
            wire.pack_claim_name(b"ledger")
            if IS_CONTROL
            else wire.pack_claim_previous(wire.DELEGATE_NONE)
        )
        request = [wire.PUTROOTFH, wire.build_open(0, b"owner", wire.SHARE_BOTH, claim)]
        start_time = time.monotonic()

        def repeat_request() -> None:
            while time.monotonic() < start_time + 30 and os.statvfs(directory).f_bavail > 256:
                for _ in range(100):
                    client.call_once(request)

        threads = [threading.Thread(target=repeat_request) for _ in range(4)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        elapsed_seconds = time.monotonic() - start_time
        time.sleep(2)
        audit_size_mib = (server.data_directory / "audit.log").stat().st_size >> 20
        try:
            for index in range(64):
                file.write_data(index << 20, b"x" * (1 << 20))
            outcome = "succeeds"
        except (nfs_client.UnexpectedStatus, OSError) as error:
            outcome = f"fails ({error})"
        return (
            audit_size_mib < MAX_AUDIT_SIZE_MIB and outcome == "succeeds",
            f"audit.log stays under {MAX_AUDIT_SIZE_MIB} MiB; the other client's write succeeds",
            (
                f"audit.log has {audit_size_mib} MiB after {elapsed_seconds:.0f} s; the other"
                f" client's write {outcome}"
            ),
        )


def check_on_tmpfs() -> tuple[bool, str, str]:
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", directory], check=True)
        try:
            return check_disk(directory)
        finally:
            subprocess.run(["umount", directory], check=True)


run_scenario(check_on_tmpfs)
