#!/usr/bin/env python3
"""Opens stall on a distant mount that repeats fallocate while another mount truncates the file.

It shows in about half of the runs. With --control nothing truncates the file.
"""

import time

from harness import IS_CONTROL, Deployment, Worker, run_scenario, write_file


def open_during_changes():
    with Deployment(disk_mib=200) as deployment:
        distant = deployment.start_mount("distant", deployment.start_proxy(0.06)[0])
        local = deployment.start_mount("local")
        write_file(local / "ledger", bytes(100))
        opener = Worker(deployment)
        changes = [(distant, "os.posix_fallocate(ledger, 0, 1)")]
        if not IS_CONTROL:
            changes.append((local, "os.ftruncate(ledger, random.randrange(100, 9000))"))
        for mount, change in changes:
            worker = Worker(deployment)
            worker.check_code(f"import random; ledger = os.open({mount / 'ledger'!r}, os.O_RDWR)")
            worker.send_code(f"for _ in range(10**6): {change}")
        time.sleep(1)
        code = f"for _ in range(3): ledger = os.open({distant / 'ledger'!r}, os.O_RDWR)"
        return "success", opener.run_code(code, 10)


run_scenario(open_during_changes)
