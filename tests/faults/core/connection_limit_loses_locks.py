#!/usr/bin/env python3
"""At `max_connections`, a running lock holder cannot reconnect, and loses its lock.

The server is at its limit, and further programs keep trying to connect. After a restart they take
the connections first, because the holder is delayed by 1 s. The server then closes each of its
attempts, counts that time as silence, and grants its lock to another client.
With --reset the server keeps running, and only the holder's connection is reset.
With --control the limit has room for all clients.
"""

import signal
import subprocess
import sys
import time

import harness

LEASE_SECONDS = 5
CONNECTION_LIMIT = 8
NEWCOMER_SOURCE = f"""
clients = []
def connect_client():
    clients.append(rangefs.Client({harness.SERVER_ADDRESS!r}, connect_timeout=60))
for _ in range({CONNECTION_LIMIT}):
    threading.Thread(target=connect_client, daemon=True).start()
"""
CONTENDER_SOURCE = f"""
def acquire_lock():
    global lock
    lock = clients[0].open('ledger').lock(0, 4096, timeout={3 * LEASE_SECONDS})
"""


def check_retention(environment, is_control):
    limit = CONNECTION_LIMIT * (2 if is_control else 1)
    options = ["--lease-seconds", LEASE_SECONDS, "--max-connections", limit]
    environment.start_server(*options)
    holder = environment.start_client("holder")
    holder.run_source("ledger = client.open('ledger', 'c+')")
    holder.run_source("lock = ledger.lock(0, 4096)")
    holder_address = subprocess.getoutput("ss -Htn dport 2049").split()[3]
    newcomers = environment.start_agent()
    newcomers.run_source(NEWCOMER_SOURCE + CONTENDER_SOURCE)
    harness.wait_until(lambda: newcomers.run_source("len(clients)") >= CONNECTION_LIMIT - 1)

    holder.pause_process()
    if "--reset" in sys.argv:
        subprocess.run(["ss", "-K", "src", holder_address], check=True, capture_output=True)
    else:
        environment.stop_server(signal.SIGTERM)
        environment.start_server(*options)
    harness.wait_until(lambda: newcomers.run_source("len(clients)") == CONNECTION_LIMIT)
    time.sleep(1)
    holder.resume_process()
    start_time = time.monotonic()
    status, message = newcomers.try_source("acquire_lock()")
    if status not in ("ok", "WaitTimeoutError"):
        raise harness.HarnessError(f"the second lock failed: {status}: {message}")
    duration = time.monotonic() - start_time
    error = holder.try_command("lock.write_and_release(b'p' * 4096)", 30)["error"]
    return (
        status != "ok" and not error,
        "another client's request times out, and the running holder then writes under its lock",
        f"that request gave {status} after {duration:.1f} s, and the write {error or 'success'}",
    )


harness.run_scenario(check_retention)
