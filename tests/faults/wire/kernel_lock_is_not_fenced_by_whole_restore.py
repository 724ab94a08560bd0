#!/usr/bin/env python3
"""A kernel client that has lost its lock in a whole restore overwrites the next holder's data.

A raw client sends what Linux does: it gives up an open after NFS4ERR_IO, but opens the file again
after NFS4ERR_NO_GRACE. With --control it loses the lock by missing the grace period of a restart.
"""

import shutil
import subprocess

import wire_format as wire
from harness import IS_CONTROL, PROGRAM, Server, run_scenario

RECORD = wire.ByteRange(0, 4096)


def check_write_after_restore() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", lease_seconds=3) as server:
        kernel = server.connect_client(owner=b"Linux NFSv4.1 desktop")
        kernel.open_file(b"guard", create=True).acquire_lock(RECORD)
        ledger = kernel.open_file(b"ledger", create=True)
        arguments = [server.directory / "backup.rangefs", "--data-dir", server.data_directory]
        subprocess.run([PROGRAM, "backup", *arguments], check=True, capture_output=True)
        kernel.disconnect()
        server.kill()
        if not IS_CONTROL:
            shutil.rmtree(server.data_directory)
            subprocess.run([PROGRAM, "restore", *arguments], check=True, capture_output=True)
        server.start()

        holder = server.connect_client(1001)
        holder.start_renewing()
        holder.open_file(b"guard").acquire_lock(RECORD)
        holder_ledger = holder.open_file(b"ledger")
        holder_ledger.write_data(0, b"new")

        kernel.establish_session()
        status = kernel.reclaim_open(ledger.handle).status
        kernel.complete_reclaim()
        if status == wire.Status.NO_GRACE:
            kernel.open_file(b"ledger").write_data(0, b"old")
        data = holder_ledger.read_data(0, 3)
        return data == b"new", "b'new'", f"{data}; reclaim: {wire.format_status(status)}"


run_scenario(check_write_after_restore)
