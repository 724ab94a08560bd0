#!/usr/bin/env python3
"""A `stat` after a listing must see every change that has returned, on either mount.

With --stop the listing mount is stopped repeatedly, and with --restart the server is killed. With
--delay its round trip is 10 ms. With --group a group's primary is moved, killed and stopped. With
--control the readers do not list the directory.
"""

import mmap
import multiprocessing
import os
import random
import signal
import subprocess
import sys
import time

from harness import IS_CONTROL, PROGRAM, Deployment, run_scenario, wait_until

FILE_COUNT, DURATION = 160, 40
KINDS = ("write", "truncate", "utime", "chown", "replace", "link", "other_link", "symlink")


def change_file(mount, index, version):
    kind, path = KINDS[index % len(KINDS)], mount / f"listed/{index}"
    if kind == "write":
        descriptor = os.open(path, os.O_WRONLY)
        os.pwrite(descriptor, b"x", version - 1)
        return descriptor
    if kind == "truncate":
        os.truncate(path, version)
    elif kind == "utime":
        os.utime(path, (version, version))
    elif kind == "chown":
        os.chown(path, version, 0)
    elif kind == "link":
        os.link(path, mount / f"other/{index}-{version}")
    elif kind == "other_link":
        os.truncate(mount / f"other/{index}", version)
    else:
        new_path = mount / f"other/{index}-{version}"
        if kind == "symlink":
            os.symlink("x" * version, new_path)
        else:
            with open(new_path, "wb") as file:
                file.truncate(version)
        os.rename(new_path, path)
    return None


def get_version(index, status):
    versions = {"utime": status.st_mtime, "chown": status.st_uid, "link": status.st_nlink - 1}
    return versions.get(KINDS[index % len(KINDS)], status.st_size)


def run_writer(mount, indexes, versions, deadline):
    while time.monotonic() < deadline:
        index = random.choice(indexes)
        descriptor = change_file(mount, index, versions[index] + 1)
        versions[index] += 1
        if descriptor is not None:
            os.close(descriptor)
        time.sleep(random.uniform(0, 0.02))


def run_reader(mount, versions, deadline):
    names, stat_count = [str(index) for index in range(FILE_COUNT)], 0
    while time.monotonic() < deadline:
        for name in names if IS_CONTROL else os.listdir(mount / "listed"):
            index = int(name)
            descriptor = os.open(mount / f"listed/{name}", os.O_PATH | os.O_NOFOLLOW)
            for _ in range(2):
                expected_version = versions[index]
                version = get_version(index, os.lstat(mount / f"listed/{name}"))
                assert version >= expected_version, f"{index=} {version=} {expected_version=}"
                stat_count += 1
            os.close(descriptor)
    print(f"{stat_count=}", flush=True)


def find_primary(deployment):
    for name in "abc":
        directory = f"{deployment.directory}/group/{name}"
        command = [PROGRAM, "admin", "snapshots", "--data-dir", directory]
        if subprocess.run(command, capture_output=True, timeout=30).returncode == 0:
            return directory
    return None


def start_group(deployment):
    """Returns the rest of the address list, after the host of the first member."""
    command = [PROGRAM, "local-group", "--dir", deployment.directory + "/group", "--"]
    deployment.start_process([*command, "--log-size-mib", "64", "--no-root-squash"], "group")
    wait_until(lambda: find_primary(deployment), 40, "the group has a primary")
    return "2049,127.0.0.1:2050,127.0.0.1:2051"


def replace_primary(deployment):
    if not (directory := find_primary(deployment)):
        return
    signal_number = random.choice([None, None, signal.SIGKILL, signal.SIGSTOP])
    print(f"{directory[-1]}: {signal_number!r}", end="; ")
    if signal_number is None:
        subprocess.run([PROGRAM, "admin", "switchover", "--data-dir", directory],
                       capture_output=True, timeout=60)
        return
    # The PID namespace has only this script's processes.
    process_id = int(subprocess.check_output(["pgrep", "-of", f"serve.*{directory}"]))
    os.kill(process_id, signal_number)
    time.sleep(1.5 if signal_number == signal.SIGSTOP else 4)
    if signal_number == signal.SIGSTOP:
        os.kill(process_id, signal.SIGCONT)


def list_during_changes():
    with Deployment() as deployment:
        port = deployment.start_proxy(0.005)[0] if "--delay" in sys.argv else None
        if "--group" in sys.argv:
            deployment.port = start_group(deployment)
        first, second = deployment.start_mount("first", port), deployment.start_mount("second")
        for name in ("listed", "other"):
            os.mkdir(second / name)
        versions = memoryview(mmap.mmap(-1, 8 * FILE_COUNT)).cast("Q")
        for index in range(FILE_COUNT):
            open(second / f"listed/{index}", "wb").close()
            os.utime(second / f"listed/{index}", (0, 0))
            if KINDS[index % len(KINDS)] == "other_link":
                os.link(second / f"listed/{index}", second / f"other/{index}")
        deadline, middle = time.monotonic() + DURATION, FILE_COUNT // 2
        tasks = [
            (run_writer, (first, range(middle), versions, deadline)),
            (run_writer, (second, range(middle, FILE_COUNT), versions, deadline)),
            (run_reader, (first, versions, deadline)),
            (run_reader, (first, versions, deadline)),
        ]
        processes = [multiprocessing.Process(target=task, args=args) for task, args in tasks]
        for process in processes:
            process.start()
        while time.monotonic() < deadline:
            time.sleep(random.uniform(0.05, 0.3))
            if "--stop" in sys.argv:
                first.process.send_signal(signal.SIGSTOP)
                time.sleep(random.choice([0.01, 0.04, 0.06, 0.2, 0.7]))
                first.process.send_signal(signal.SIGCONT)
            if "--restart" in sys.argv and random.random() < 0.1:
                deployment.kill_server()
                deployment.start_server()
            if "--group" in sys.argv and random.random() < 0.2:
                replace_primary(deployment)
        for process in processes:
            process.join(40)
        print(f"change_count={sum(versions)}")
        return [0] * len(tasks), [process.exitcode for process in processes]


random.seed(1)
run_scenario(list_during_changes)
