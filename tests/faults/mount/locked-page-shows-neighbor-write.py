#!/usr/bin/env python3
"""A mapped page that stays cached under a local lock shows each later write of another mount.

The other mount alternates between a record in another page, after which the locked page stays,
and one in that page. The holder's own store must survive all of them. With --control it has
no lock, and syncs each store, because a writer does not wait for an unlocked page's write-back.
"""

import fcntl
import os

from harness import IS_CONTROL, Deployment, Worker, read_file, run_scenario, write_file

PAGE_SIZE = 4096
NEIGHBOR_OFFSET = 100
ROUND_COUNT = 5


def read_neighbor_records():
    with Deployment(shared_mappings=True) as deployment:
        first, second = (deployment.start_mount(name) for name in ("first", "second"))
        write_file(second / "ledger", b"-" * 2 * PAGE_SIZE)
        writer = os.open(second / "ledger", os.O_RDWR)
        holder = Worker(deployment)
        holder.check_code(f"ledger = os.open({first / 'ledger'!r}, os.O_RDWR)")
        holder.check_code("mapping = mmap.mmap(ledger, 0)")
        if not IS_CONTROL:
            holder.check_code(f"set_lock(ledger, {fcntl.F_WRLCK}, 0, {NEIGHBOR_OFFSET})")
        expected, actual = [], []
        for index in range(ROUND_COUNT):
            record = b"%d" % index
            holder.check_code(f"mapping[{index}] = ord('x')")
            if IS_CONTROL:
                holder.check_code("mapping.flush()")
            for offset in PAGE_SIZE, NEIGHBOR_OFFSET:
                os.pwrite(writer, record, offset)
                expected.append(repr(record))
                actual.append(holder.run_code(f"mapping[{offset}:{offset + 1}]"))
        holder.check_code("mapping.flush()")
        stored = read_file(second / "ledger")
        expected.append(b"x" * ROUND_COUNT + record)
        actual.append(stored[:ROUND_COUNT] + stored[NEIGHBOR_OFFSET : NEIGHBOR_OFFSET + 1])
        return expected, actual


run_scenario(read_neighbor_records)
