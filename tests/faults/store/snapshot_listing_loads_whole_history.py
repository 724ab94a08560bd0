#!/usr/bin/env python3
"""Listing one snapshot of a directory loads the names of all its snapshots into memory.

The directory has 500 names in each of 300 snapshots, and none of them twice. With --control the
names stay the same.
"""
from pathlib import Path

from store_harness import (IS_CONTROL, MIB, Server, pack_opaque, pack_putfh, pack_uint32,
                           run_scenario)

NAME_COUNT, SNAPSHOT_COUNT, BATCH_SIZE = 500, 300, 10
MAX_GROWTH_MIB = 20


def make_name(generation, index):
    return f"{generation * NAME_COUNT + index:08}" * 31


def read_memory_mib(server):
    status = Path(f"/proc/{server.process.pid}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) * 1024 // MIB


def run(workspace):
    options = ["--log-size-mib", "16", "--lease-seconds=300"]
    server = Server(workspace, workspace.mount_tmpfs(800) + "/data", options)
    client = server.start().connect()
    directory = client.create_directory("spool")
    for index in range(NAME_COUNT):
        client.create_file(make_name(0, index), directory)
    for generation in range(SNAPSHOT_COUNT):
        server.run_admin("create-snapshot", f"day{generation}")
        for start in range(0, 0 if IS_CONTROL else NAME_COUNT, BATCH_SIZE):
            renames = [
                pack_uint32(29) + pack_opaque(make_name(generation, index))
                + pack_opaque(make_name(generation + 1, index))
                for index in range(start, start + BATCH_SIZE)
            ]
            client.call([pack_putfh(directory), pack_uint32(32), *renames])
    server.force_checkpoint(client)
    client.end_client_id()
    server.stop()
    client = server.start().connect()
    handle = client.lookup_name("day0", client.lookup_name(".snapshot"))
    initial_mib = read_memory_mib(server)
    assert len(client.list_directory(client.lookup_name("spool", handle))) == NAME_COUNT
    growth_mib = read_memory_mib(server) - initial_mib
    return growth_mib < MAX_GROWTH_MIB, f"under {MAX_GROWTH_MIB} MiB", f"{growth_mib} MiB"


run_scenario(run)
