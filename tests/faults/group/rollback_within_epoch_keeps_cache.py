#!/usr/bin/env python3
"""After a rollback to an image of the running epoch, a holder keeps its lock and its cache.

The holder's acknowledged write is gone, but it gets no error and still reads it. --group rolls back
three members and etcd.
--control restarts the servers after the image, so the abandoned history has another epoch.
"""

import signal
import subprocess
import sys

from group_harness import IS_CONTROL, get_address, run_scenario, wait_until

IS_GROUP = "--group" in sys.argv
NAMES = "abc" if IS_GROUP else "a"
PROCESS_NAMES = [*NAMES, "etcd"] if IS_GROUP else [*NAMES]
HOLDER_PROGRAM = """
import rangefs, sys
ledger = rangefs.Client(sys.argv[1:]).open("ledger", "c+")
lock = ledger.lock(0, 8192)
for line in sys.stdin:
    try:
        print(repr(eval(line)), flush=True)
    except OSError as error:
        print(type(error).__name__, flush=True)
"""


def start_servers(group):
    if IS_GROUP:
        group.start_etcd()
    group.start_members(NAMES, is_single_server=not IS_GROUP)
    wait_until(
        lambda: any(group.run_command(name, "admin", "clients").returncode == 0 for name in NAMES),
        "a server",
    )
    if IS_GROUP:
        group.wait_for_primary()


def run_test(group):
    group.serve_options = ["--lease-seconds=6"]
    group.write_config("abc")
    start_servers(group)
    holder = group.processes["holder"] = subprocess.Popen(
        [sys.executable, "-c", HOLDER_PROGRAM, *map(get_address, NAMES)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )

    def evaluate_source(source):
        print(source, file=holder.stdin, flush=True)
        return holder.stdout.readline().strip()

    evaluate_source("ledger.write(0, b'balance=100'.ljust(8192))")
    group.send_signal(PROCESS_NAMES, signal.SIGSTOP)
    for name in PROCESS_NAMES:
        group.copy_data(name, f"image-{name}")
    group.send_signal(PROCESS_NAMES, signal.SIGCONT)
    if IS_CONTROL:
        group.kill_processes(PROCESS_NAMES)
        start_servers(group)
    evaluate_source("ledger.write(0, b'balance=200')")
    evaluate_source("ledger.read(0, 11)")
    group.kill_processes(PROCESS_NAMES)
    for name in PROCESS_NAMES:
        group.copy_data(f"image-{name}", name)
    start_servers(group)
    write_result = evaluate_source("ledger.write(4096, b'total=200')")
    holder_data = evaluate_source("ledger.read(0, 11)")
    stored = group.connect_client(NAMES).open("ledger", "r", timeout=30).read(0, 8192).split()
    return (
        write_result == "LockLostError",
        "the holder gets LockLostError",
        f"its write returns {write_result}, it reads {holder_data}; the server has {stored}",
    )


run_scenario(run_test)
