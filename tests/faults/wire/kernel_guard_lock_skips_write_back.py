#!/usr/bin/env python3
"""A kernel client's buffered write follows the unlock of its guard in another file.

A raw client sends what Linux 6.12 does: an unlock writes back only the locked file. With --control
the program calls fsync before it unlocks.
"""

import wire_format as wire
from harness import IS_CONTROL, Server, run_scenario

RECORD = wire.ByteRange(0, 4096)


def check_write_back() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32") as server:
        kernel = server.connect_client(owner=b"Linux NFSv4.1 desktop")
        guard, ledger = (kernel.open_file(name, create=True) for name in (b"guard", b"ledger"))
        write_back = wire.build_write(ledger.stateid, 0, b"old")
        guard.acquire_lock(RECORD)
        if IS_CONTROL:
            ledger.call(write_back)
        guard.release_lock(RECORD)

        holder = server.connect_client(1001)
        holder.open_file(b"guard").acquire_lock(RECORD)
        holder_ledger = holder.open_file(b"ledger")
        holder_ledger.write_data(0, b"new")
        if not IS_CONTROL:
            ledger.call(write_back)
        data = holder_ledger.read_data(0, 3)
        return data == b"new", "b'new'", str(data)


run_scenario(check_write_back)
