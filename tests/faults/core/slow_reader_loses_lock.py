#!/usr/bin/env python3
"""A client that reads a large file over a slow link loses its lock while data keeps arriving.

The server stops reading a connection with 256 KiB of unsent replies, and resumes only once all
have left. The client's renewal waits in the server's socket meanwhile, and that time counts as the
client's silence. The link limits only the replies, to 1 MiB in about two leases.
With --control the client reads as much in calls of 64 KiB.
"""

import subprocess
import sys

import harness

LEASE_SECONDS = 90 if "--default-lease" in sys.argv else 5
LINK_KBIT_PER_SECOND = 4000 // LEASE_SECONDS
FILE_SIZE = 8 << 20
UNLIMITED_ADDRESS = "127.0.0.1:2050"
READER_SOURCE = f"""
def read_file(call_size):
    for offset in range(0, {FILE_SIZE}, call_size):
        archive.read(offset, call_size)
"""


def limit_link_from_server():
    commands = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {LINK_KBIT_PER_SECOND}kbit",
        "qdisc add dev lo parent 1:1 pfifo limit 1000",
        "filter add dev lo parent 1: protocol ip u32"
        f" match ip sport {harness.SERVER_PORT} 0xffff flowid 1:1",
    ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def check_retention(environment, is_control):
    subprocess.run("ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)
    environment.start_server("--lease-seconds", LEASE_SECONDS, "--listen", UNLIMITED_ADDRESS)
    clerk = environment.start_client("clerk", UNLIMITED_ADDRESS)
    clerk.run_source(f"with client.open('archive', 'c+') as file: file.set_size({FILE_SIZE})")
    clerk.run_source("ledger = client.open('ledger', 'c+', delegation=False)")
    limit_link_from_server()
    holder = environment.start_client("holder")
    holder.run_source("ledger = client.open('ledger', delegation=False)")
    holder.run_source("archive = client.open('archive', 'r')")
    holder.run_source("lock = ledger.lock(0, 4096)")
    holder.run_source(READER_SOURCE)
    holder.send_source(f"read_file({64 << 10 if is_control else FILE_SIZE})")

    timeout = 3 * LEASE_SECONDS
    reply = clerk.try_command(f"lock = ledger.lock(0, 4096, timeout={timeout})", timeout + 30)
    if reply["error"] and not reply["error"].startswith("WaitTimeoutError"):
        raise harness.HarnessError(f"the second lock failed: reply={reply}")
    print(subprocess.getoutput(f"ss -Htn sport {harness.SERVER_PORT}"))
    return (
        bool(reply["error"]),
        "the reading client keeps its lock, so another client's request times out",
        f"that request gave {reply['error'] or 'the lock'} after {reply['seconds']:.1f} s",
    )


harness.run_scenario(check_retention)
