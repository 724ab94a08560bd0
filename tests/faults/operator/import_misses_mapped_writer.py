#!/usr/bin/env python3
"""`import` exits with 0 and stores a mix of two versions of a file that a mapping changes.

The writer increments the first counter before the last, so the last never exceeds the first.
With --control it uses pwrite.
"""
import struct
import subprocess
import sys

from operator_harness import IS_CONTROL, Server, read_file, run_scenario, write_file

FILE_SIZE = 100 << 20
WRITER_SOURCE = f"""
import mmap, os, struct, sys, time
descriptor = os.open(sys.argv[1], os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
for counter in range(1, 30000):
    for offset in (0, {FILE_SIZE - 8}):
        if {IS_CONTROL}:
            os.pwrite(descriptor, struct.pack("Q", counter), offset)
        else:
            struct.pack_into("Q", mapping, offset, counter)
    if counter == 1:
        print(flush=True)
    time.sleep(0.001)
"""


def check_import(workspace):
    source = workspace.mount_tmpfs("source", "128m")
    write_file(source + "/ledger", b"x" * FILE_SIZE)
    server = Server(workspace)
    server.start().stop()
    command = [sys.executable, "-c", WRITER_SOURCE, source + "/ledger"]
    workspace.start_process(command, "writer.log", stdout=subprocess.PIPE).stdout.readline()
    result = server.run_command("import", source)
    counters = None
    if result.returncode == 0:
        server.run_command("export", workspace.get_path("output"), check=True)
        data = read_file(workspace.get_path("output", "ledger"))
        counters = struct.unpack("QQ", data[:8] + data[-8:])
    return (
        counters is None or counters[0] >= counters[1],
        "the file is reported and left out, or is a version that existed",
        f"status {result.returncode}; first and last counter: {counters}",
    )


run_scenario(check_import)
