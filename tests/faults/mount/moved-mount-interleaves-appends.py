#!/usr/bin/env python3
"""An append of over 1 MiB from outside the PID namespace of a moved mount must stay whole.

Its second part waits for a page of a stopped mount, while another client appends. With --control
the mount stays at its path. With --buffers the first part has 256 buffers of one byte. With
--detached the mount is unmounted lazily instead.
"""

import os
import signal
import subprocess
import sys

from harness import IS_CONTROL, Deployment, Worker, read_file, run_scenario, wait_until, write_file

HAS_BUFFERS = "--buffers" in sys.argv
IS_DETACHED = "--detached" in sys.argv
PART_SIZE = 256 if HAS_BUFFERS else 1 << 20


def append_records():
    with Deployment(shared_mappings=True) as deployment:
        prefix = ("unshare", "--pid", "--fork", "--kill-child")
        first = deployment.start_mount("first", prefix=prefix)
        second, third = deployment.start_mount("second"), deployment.start_mount("third")
        if not IS_CONTROL and not IS_DETACHED:
            os.mkdir(first.path + "-moved")
            subprocess.run(["mount", "--move", first.path, first.path + "-moved"], check=True)
            first.path += "-moved"
        write_file(third / "source", b"A" * 4096)
        appender, other = Worker(deployment), Worker(deployment)
        for worker, mount in ((appender, first), (other, second)):
            worker.check_code(f"journal = open({mount / 'journal'!r}, 'ab', buffering=0)")
        appender.check_code(
            f"parts = [mmap.mmap(-1, {PART_SIZE}),"
            f" mmap.mmap(os.open({third / 'source'!r}, os.O_RDWR), 4096)]"
        )
        if IS_DETACHED and not IS_CONTROL:
            subprocess.run(["umount", "-l", first.path], check=True)
        if HAS_BUFFERS:
            appender.check_code(f"parts[:1] = [b'A'] * {PART_SIZE}")
        third.process.send_signal(signal.SIGSTOP)
        os.waitpid(third.process.pid, os.WUNTRACED)
        appender.send_code("os.writev(journal.fileno(), parts)")
        wait_until(lambda: os.path.getsize(second / "journal") == PART_SIZE, 60, "the first part")
        outcome = other.run_code("journal.write(b'B')", timeout=1)
        third.process.send_signal(signal.SIGCONT)
        size = int(appender.receive_outcome())
        assert (other.receive_outcome() if outcome == "timeout" else outcome) == "1"
        return f"B at offset={size}", f"B at offset={read_file(second / 'journal').index(b'B')}"


run_scenario(append_records)
