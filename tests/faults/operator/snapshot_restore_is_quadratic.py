#!/usr/bin/env python3
"""`restore --snapshot` of scattered changes takes many times the CPU time of one from a backup.

The file is locked and unreadable meanwhile. --control changes the same number of adjacent blocks.
"""
import os
import resource
import time

from operator_harness import Agent, IS_CONTROL, Server, read_file, run_scenario

BLOCK_COUNT = 50_000
MAX_CPU_TIME_RATIO = 3


def measure_cpu_seconds(server):
    """Of the server, and of the commands that have exited."""
    fields = read_file(f"/proc/{server.process.pid}/stat").rpartition(b") ")[2].split()
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    server_seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return server_seconds + usage.ru_utime + usage.ru_stime


def check_cpu_time(workspace):
    server = Server(workspace).start()
    writer = Agent(workspace)
    writer.run_source(
        f"client = rangefs.Client('{server.address}')\n"
        "with client.open('/ledger', 'c+') as file:\n"
        f"  for index in range(0, {BLOCK_COUNT}, 250): file.write(index * 4096, b'o' * 4096 * 250)"
    )
    backup_path = workspace.get_path("sunday.rangefs")
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    server.run_command("backup", backup_path, check=True)
    indexes = range(BLOCK_COUNT // 2) if IS_CONTROL else range(0, BLOCK_COUNT, 2)
    cpu_seconds = []
    for source in ([backup_path], ["--snapshot", "sunday"]):
        writer.run_source(
            "with client.open('/ledger', 'r+') as file, file.lock():\n"
            f"  for index in {indexes}: file.write(index * 4096, b'n' * 4096, stable=False)",
            timeout=100,
        )
        time.sleep(1)
        start_seconds = measure_cpu_seconds(server)
        server.run_command("restore", *source, "--path", "/ledger", check=True, timeout=300)
        cpu_seconds.append(round(measure_cpu_seconds(server) - start_seconds, 1))
    return (
        cpu_seconds[1] <= MAX_CPU_TIME_RATIO * cpu_seconds[0],
        f"the snapshot needs at most {MAX_CPU_TIME_RATIO} times the CPU time of the backup",
        f"backup: {cpu_seconds[0]} s, snapshot: {cpu_seconds[1]} s",
    )


run_scenario(check_cpu_time)
