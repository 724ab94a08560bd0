#!/usr/bin/env python3
"""A killed program's COPY, which waits for its source, overwrites the next lock holder's data.

A raw client sends what Linux 6.12 does for copy_file_range under a guard lock: it unlocks at the
kill, while another process keeps both files open. After a restart, the source awaits the reclaim of
a stopped desktop. With --control the destination does instead.
"""

import signal
from concurrent.futures import ThreadPoolExecutor, wait

import wire_format as wire
from harness import IS_CONTROL, Server, poll_until, run_scenario
from lock_holder import StoppedDelegationHolder
from nfs_client import Client, OpenFile, expect_status

RECORD = wire.ByteRange(0, 4096)
COPY_OPCODE = 60


def reclaim_files(client: Client, files: list[OpenFile]) -> list[OpenFile]:
    client.establish_session()
    replies = [expect_status(client.reclaim_open(file.handle), "reclaim") for file in files]
    client.complete_reclaim()
    return [client.adopt_open(reply) for reply in replies]


def copy_before_next_holder(
    server: Server, files: list[OpenFile], desktop: StoppedDelegationHolder
) -> bytes:
    source, destination, holder_destination = files
    kernel = source.client
    guard = kernel.open_file(b"guard", create=True)
    guard.acquire_lock(RECORD)
    holder_guard = holder_destination.client.open_file(b"guard")
    arguments = source.stateid.pack() + destination.stateid.pack()
    arguments += wire.pack_uint64(0, 0, 8) + wire.pack_uint32(1, 1, 0)
    operations = [
        kernel.slots.build_sequence(kernel.slots.acquire_slot(10), False),
        wire.build_putfh(source.handle),
        wire.SAVEFH,
        wire.build_putfh(destination.handle),
        wire.Operation(COPY_OPCODE, arguments),
    ]
    copy = kernel.connection.send_call(
        wire.pack_compound(operations, minor_version=2), kernel.credentials
    )
    assert poll_until(lambda: "ledger" in server.run_admin("waits").stdout, 10)

    def write_as_next_holder() -> None:
        guard.release_lock(RECORD)
        holder_guard.acquire_lock(RECORD)
        holder_destination.write_data(0, b"new data")

    with ThreadPoolExecutor() as pool:
        next_write = pool.submit(write_as_next_holder)
        wait([next_write], timeout=2)
        desktop.process.send_signal(signal.SIGCONT)
        copy.result(20)
        next_write.result(20)
    return holder_destination.read_data(0, 8)


def check_late_copy() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", "--park-timeout-ms", "10000") as server:
        names = [b"report", b"ledger"] if IS_CONTROL else [b"ledger", b"report"]
        kernel = server.connect_client(owner=b"Linux NFSv4.2 desktop")
        holder = server.connect_client()
        files = [kernel.open_file(name, create=True) for name in names]
        files[0].write_data(0, b"old data".ljust(4096))
        files[1].write_data(0, bytes(4096))
        holder_files = [holder.open_file(names[1])]
        with StoppedDelegationHolder(server.port) as desktop:
            kernel.disconnect()
            holder.disconnect()
            server.kill()
            server.start()
            files = reclaim_files(kernel, files) + reclaim_files(holder, holder_files)
            data = copy_before_next_holder(server, files, desktop)
        return data == b"new data", "b'new data'", str(data)


run_scenario(check_late_copy)
