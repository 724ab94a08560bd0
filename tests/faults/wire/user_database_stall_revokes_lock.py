#!/usr/bin/env python3
"""A slow user database (NSS) blocks every event loop, while leases keep running out.

An LD_PRELOAD shim makes getgrouplist block during an outage of a lease plus 3 s, as with an
unreachable LDAP server. An ordinary local user starts one library client per second over loopback
TCP. Another library client holds a lock and keeps renewing; a third client waits for that lock. The
control has the same outage without the local user's clients. LEASE_SECONDS overrides the lease of
20 s.
"""

import os
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from harness import IS_CONTROL, Server, run_scenario
from lock_holder import LockHolder
import wire_format as wire

import rangefs

LEASE_SECONDS = int(os.environ.get("LEASE_SECONDS", 20))
LOCAL_CLIENT_COUNT = 6
BLOCKING_WRITE_LOCK = 4
RECORD = wire.ByteRange(0, 4096)
SHIM_SOURCE = """
#include <dlfcn.h>
#include <grp.h>
#include <stdlib.h>
#include <unistd.h>
extern "C" int getgrouplist(const char* user, gid_t group, gid_t* groups, int* count) {
  while (access(getenv("OUTAGE_MARKER"), F_OK) == 0) usleep(10000);
  return reinterpret_cast<decltype(&getgrouplist)>(dlsym(RTLD_NEXT, "getgrouplist"))(
      user, group, groups, count);
}
"""


def start_local_client(port: int) -> int:
    process_id = os.fork()
    if process_id == 0:
        try:
            os.setuid(65534)
            rangefs.Client(f"127.0.0.1:{port}")
        finally:
            os._exit(0)
    return process_id


def check_lock(directory: Path) -> tuple[bool, str, str]:
    shim_path, marker_path = directory / "shim.so", directory / "outage"
    subprocess.run(
        ["g++", "-shared", "-fPIC", "-x", "c++", "-", "-o", shim_path],
        input=SHIM_SOURCE.encode(),
        check=True,
    )
    os.environ.update(LD_PRELOAD=str(shim_path), OUTAGE_MARKER=str(marker_path))
    with Server("--log-size-mib", "32", lease_seconds=LEASE_SECONDS) as server:
        del os.environ["LD_PRELOAD"]
        waiter = server.connect_client(1001)
        waiter.request_timeout = 3 * LEASE_SECONDS
        file = waiter.open_file(b"ledger", create=True)
        with LockHolder(server.port) as holder:
            statuses, latencies, is_finished = [], [0.0], threading.Event()

            def poll_lock() -> None:
                while not is_finished.is_set() and wire.Status.OK not in statuses:
                    start_time = time.monotonic()
                    statuses.append(file.request_lock(RECORD, BLOCKING_WRITE_LOCK).status)
                    latencies.append(time.monotonic() - start_time)
                    time.sleep(0.05)

            thread = threading.Thread(target=poll_lock, daemon=True)
            thread.start()
            marker_path.touch()
            process_ids = []
            for _ in range(LOCAL_CLIENT_COUNT):
                process_ids += [] if IS_CONTROL else [start_local_client(server.port)]
                time.sleep(1)
            time.sleep(LEASE_SECONDS + 3)
            marker_path.unlink()
            time.sleep(3)
            is_finished.set()
            thread.join()
            for process_id in process_ids:
                os.kill(process_id, signal.SIGKILL)
                os.waitpid(process_id, 0)
            reasons = [
                event["reason"]
                for event in server.read_audit_events()
                if event["event"] == "revocation"
            ]
            expected = "waiter: DENIED; holder's write succeeds; revocations: []"
            actual = (
                f"waiter: {wire.format_status(statuses[-1])}; holder's write"
                f" {holder.write_record()}; revocations: {reasons}"
            )
            return (
                actual == expected,
                expected,
                f"{actual} (longest reply time {max(latencies):.0f} s)",
            )


def check_in_temporary_directory() -> tuple[bool, str, str]:
    with tempfile.TemporaryDirectory() as directory:
        return check_lock(Path(directory))


run_scenario(check_in_temporary_directory)
