#!/usr/bin/env python3
"""A preempted caller of fchmod (with --link: link) must not restore a size that discards stores.

The mount has already composed its reply, which a preloaded library withholds. Meanwhile the second
mount appends a record, and a clerk on the first requests a lock. The reply arrives once that lock
is granted or has waited for 2 s. With --control it arrives before the append.
"""

import os
import sys

from harness import (
    IS_CONTROL,
    Deployment,
    Worker,
    hold_lock,
    run_scenario,
    wait_until,
    write_file,
)

MODE = 0o765
USES_LINK = "--link" in sys.argv


def update_appended_record():
    with Deployment(shared_mappings=True) as deployment:
        library = deployment.compile_program("withhold_fuse_reply.cpp", "-shared", "-fPIC")
        prefix = (
            "env",
            f"LD_PRELOAD={library}",
            f"WITHHOLD_DIRECTORY={deployment.directory}",
            f"WITHHOLD_LINK_COUNT={2 if USES_LINK else 1}",
        )
        first, second = deployment.start_mount("first", prefix=prefix), deployment.start_mount(
            "second"
        )
        os.mkdir(second / "links")
        write_file(second / "ledger", bytes(4096))
        job = os.open(second / "ledger", os.O_RDWR)
        if USES_LINK:
            os.fchmod(job, MODE)
        clerk, changer = Worker(deployment), Worker(deployment)
        clerk.check_code(f"ledger = os.open({first / 'ledger'!r}, os.O_RDWR)")
        clerk.check_code("mapping = mmap.mmap(ledger, 4096); os.ftruncate(ledger, 8)")
        changer.check_code(f"os.chdir({first.path!r}); ledger = os.open('ledger', os.O_RDONLY)")
        withheld_path = os.path.join(deployment.directory, "withheld")

        def finish_change():
            os.unlink(withheld_path)
            assert changer.receive_outcome() == "success"

        write_file(os.path.join(deployment.directory, "armed"), b"")
        changer.send_code(
            "os.link('ledger', 'links/ledger')" if USES_LINK else f"os.fchmod(ledger, {MODE})"
        )
        wait_until(lambda: os.path.exists(withheld_path), 60, "the reply")
        if IS_CONTROL:
            finish_change()
        with hold_lock(job):
            os.pwrite(job, b"appended", 8)
        outcome = clerk.run_code("set_lock(ledger, fcntl.F_WRLCK)", timeout=2)
        if not IS_CONTROL:
            finish_change()
        assert (clerk.receive_outcome() if outcome == "timeout" else outcome) == "success"
        clerk.check_code("mapping[8:16] = b'APPROVED'; set_lock(ledger, fcntl.F_UNLCK)")
        with hold_lock(job):
            return b"APPROVED", os.pread(job, 8, 8)


run_scenario(update_appended_record)
