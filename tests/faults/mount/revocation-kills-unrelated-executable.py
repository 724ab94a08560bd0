#!/usr/bin/env python3
"""A program whose code is on a mount must not get SIGBUS when another process there loses a lock.

With --library its shared library is on the mount instead of its executable. With --replaced another
client removes that file after the revocation. With --control no lock is revoked.
"""

import os
import shutil
import signal
import subprocess
import sys

from harness import IS_CONTROL, Deployment, read_file, revoke_mount, run_scenario, wait_until

SCRIPT = "echo started; read line; printf %q $((6 * 7))"


def find_c_library():
    words = read_file("/proc/self/maps").decode().split()
    return next(word for word in words if "/libc.so" in word)


def get_cached_kib(process_id, path):
    """Returns the resident KiB of the process's mappings of `path`, without private copies."""
    size_kib, is_selected = 0, False
    for words in map(str.split, read_file(f"/proc/{process_id}/smaps").decode().splitlines()):
        if not words[0].endswith(":"):
            is_selected = words[-1] == path
        elif is_selected and words[0] in ("Rss:", "Anonymous:"):
            size_kib += int(words[1]) if words[0] == "Rss:" else -int(words[1])
    return size_kib


def run_job_across_revocation():
    with Deployment("--lease-seconds", "3") as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        program = shutil.which("bash")
        if "--library" in sys.argv:
            path = shutil.copy(find_c_library(), first.path)
        else:
            path = program = shutil.copy(program, first.path)
        job = deployment.start_process(
            [program, "-c", SCRIPT],
            env={"LD_LIBRARY_PATH": first.path},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        assert job.stdout.readline() == "started\n", "the job did not start"
        assert path.encode() in read_file(f"/proc/{job.pid}/maps")
        if not IS_CONTROL:
            job.send_signal(signal.SIGSTOP)
            revoke_mount(first, second)
            wait_until(lambda: get_cached_kib(job.pid, path) == 0, 30, "the pages are dropped")
        if "--replaced" in sys.argv:
            # The mount opens the file again before it handles this open.
            os.close(os.open(path, os.O_RDONLY))
            os.unlink(second / os.path.basename(path))
        job.send_signal(signal.SIGCONT)
        output = job.communicate(timeout=20)[0]
        status = signal.Signals(-job.returncode).name if job.returncode < 0 else job.returncode
        return (0, "42"), (status, output)


run_scenario(run_job_across_revocation)
