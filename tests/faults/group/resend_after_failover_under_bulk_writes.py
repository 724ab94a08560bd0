#!/usr/bin/env python3
"""After a failover, other clients' bulk writes make a resend outlast two grace periods.

A client has a lock and 4,000 acknowledged unstable writes that no standby has received when the
primary is killed. Eight other clients then write large files to devices of 50 MB/s.
With --many-files it has one write in each of 3,000 files, and a switchover loses none.
With --control the other clients write nothing.
"""

import os
import pathlib
import signal
import subprocess
import sys
import threading
import time

from group_harness import IS_CONTROL, HarnessError, get_address, run_scenario

LEASE_SECONDS = 5
HAS_MANY_FILES = "--many-files" in sys.argv
FILE_COUNT, RECORD_COUNT = (3000, 1) if HAS_MANY_FILES else (1, 4000)
HOLDER_SOURCE = f"""
import os, signal, rangefs
client = rangefs.Client({[get_address(name) for name in "abc"]})
files = [client.open(f'ledger{{index}}', 'c+') for index in range({FILE_COUNT})]
lock = files[0].lock()
os.kill(os.getpid(), signal.SIGSTOP)
for file in files:
    for index in range({RECORD_COUNT}):
        file.write(index * 4096, b'r' * 512, stable=False)
os.kill(os.getpid(), signal.SIGSTOP)
for file in files:
    file.commit()
os._exit(files[0].is_lost)
"""


def write_repeatedly(file, stop_event):
    data = b"c" * (64 << 20)
    while not stop_event.is_set():
        file.write(0, data)


def wait_until_stopped(process):
    if not os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1]):
        raise HarnessError("the holder has ended")


def run_test(group):
    shim_path = group.directory / "slow_write.so"
    source_path = pathlib.Path(__file__).parents[1] / "core/slow_write.c"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim_path, source_path], check=True)
    group.serve_options = [f"--lease-seconds={LEASE_SECONDS}"]
    group.log_size_mib = 256
    group.write_config("abc")
    group.start_etcd()
    group.start_members("abc", wrapper=["env", f"LD_PRELOAD={shim_path}"])
    group.move_primary("a")
    copies = [group.connect_client().open(f"copy{index}", "c+") for index in range(8)]
    holder = group.spawn_process([sys.executable, "-c", HOLDER_SOURCE], "holder")
    wait_until_stopped(holder)
    if not HAS_MANY_FILES:
        group.drop_packets("a", "bc")
    holder.send_signal(signal.SIGCONT)
    wait_until_stopped(holder)
    if HAS_MANY_FILES:
        group.check_command("a", "admin", "switchover", "--to=b")
    else:
        group.kill_processes("a")
    group.wait_for_primary(in_sync="bc")

    stop_event = threading.Event()
    for file in [] if IS_CONTROL else copies:
        threading.Thread(target=write_repeatedly, args=(file, stop_event), daemon=True).start()
    time.sleep(1)
    holder.send_signal(signal.SIGCONT)
    start_time = time.monotonic()
    status = holder.wait(60)
    duration = time.monotonic() - start_time
    stop_event.set()
    data = group.connect_client().open("ledger0", "r").read(0, RECORD_COUNT * 4096)
    record_count = data.count(b"r") // 512
    return (
        status == 0 and record_count == RECORD_COUNT,
        f"the holder commits and keeps its lock, and its file has {RECORD_COUNT} records",
        f"it ended with {status=} after {duration:.1f} s, and the file has {record_count} records",
    )


run_scenario(run_test)
