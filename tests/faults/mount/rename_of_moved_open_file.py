#!/usr/bin/env python3
"""Two clients succeed in one rename, whose untraceable caller's source must keep its inode.

A proxy withholds the target's lookup while the other client renames. The source is an
open file or a FIFO, and the kernel has an entry for the target. In a further case the source is a
directory, and a third process first uses the new name of its parent before the target's lookup.
Afterwards, calls on the new name of a moved open file, FIFO or socket must reach its inode.
The caller is outside the mount's PID namespace, or with --no-ptrace the mount lacks CAP_SYS_PTRACE.
With --control the other rename comes first.
"""

import fcntl
import os
import socket
import sys

from harness import (
    IS_CONTROL,
    UNTRACEABLE_PREFIX,
    Deployment,
    Worker,
    get_outcome,
    read_with_sendfile,
    run_scenario,
    set_lock,
    write_file,
)
from reply_proxy import ReplyProxy

PREFIX = UNTRACEABLE_PREFIX
if "--no-ptrace" in sys.argv:
    PREFIX = ("setpriv", "--bounding-set=-sys_ptrace")


def rename_over_known_target(mount, other, proxy, loser, name, create_file):
    os.mkdir(other / name)
    create_file(other / f"{name}/source")
    write_file(other / f"{name}/target", b"previous")
    loser.check_code(f"os.chdir({mount / name!r}); target = os.open('target', os.O_PATH)")
    loser.check_code("job = os.open('source', os.O_RDWR)")
    call = "os.rename('source', 'target')"
    if not IS_CONTROL:
        proxy.withhold_call(b"target", lambda: loser.send_code(call))
    os.rename(other / f"{name}/source", other / f"{name}/target")
    loser.send_code(call) if IS_CONTROL else proxy.deliver_call()
    return loser.receive_outcome()


def rename_below_moved_parent(mount, other, proxy, loser):
    os.makedirs(other / "staging/source")
    loser.check_code(f"os.chdir({mount / 'staging'!r})")
    call = "os.rename('source', 'claimed')"
    if not IS_CONTROL:
        proxy.withhold_call(b"claimed", lambda: loser.send_code(call))
    os.rename(other / "staging/source", other / "staging/claimed")
    os.rename(other / "staging", other / "release")
    os.stat(mount / "release")
    loser.send_code(call) if IS_CONTROL else proxy.deliver_call()
    return loser.receive_outcome()


def use_new_names(mount, other):
    """Returns the names of the calls that did not reach the inode of the old name."""
    os.mkdir(other / "moved")
    os.chdir(mount / "moved")

    def move_entry(name):
        write_file(f"{name}.new", b"")  # The kernel's entry for it causes a substitute.
        os.stat(name)
        os.rename(other / f"moved/{name}", other / f"moved/{name}.new")
        return f"{name}.new"

    results = {}
    ledger = os.open("ledger", os.O_RDWR | os.O_CREAT)
    os.write(ledger, b"record")
    set_lock(ledger, fcntl.F_WRLCK)
    name = move_entry("ledger")
    results["stat"] = [os.stat(name).st_ino for _ in range(2)] == [os.fstat(ledger).st_ino] * 2
    os.truncate(name, 3)
    results["truncate"] = os.sendfile(os.pipe()[1], ledger, 0, 100) == 3
    name = move_entry(name)
    os.close(os.open(name, os.O_RDWR))  # Releases the process's lock only on the same inode.
    with open(other / f"moved/{name}", "r+b") as file:
        outcome = get_outcome(lambda: set_lock(file, fcntl.F_WRLCK, command=fcntl.F_SETLK))
    results["open"] = outcome is None and read_with_sendfile(ledger, 100) == b"rec"
    os.mkfifo("fifo")
    os.open("fifo", os.O_RDONLY | os.O_NONBLOCK)
    results["fifo"] = os.write(os.open(move_entry("fifo"), os.O_WRONLY | os.O_NONBLOCK), b"x") == 1
    listener, client = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)
    listener.bind("socket")
    listener.listen()
    name = move_entry("socket")
    outcome = get_outcome(lambda: client.connect(name))
    results["socket"] = outcome is None or (outcome == "ESTALE" and client.connect_ex(name) == 0)
    os.chdir("/")
    return [call for call, is_correct in results.items() if not is_correct]


def rename_moved_sources():
    with Deployment() as deployment:
        proxy = ReplyProxy(deployment.port)
        mount = deployment.start_mount("first", proxy.port, prefix=PREFIX)
        other = deployment.start_mount("other")
        context = mount, other, proxy, Worker(deployment)
        outcomes = {
            "open file": rename_over_known_target(*context, "file", lambda p: write_file(p, b"x")),
            "FIFO": rename_over_known_target(*context, "fifo", os.mkfifo),
            "moved parent": rename_below_moved_parent(*context),
        }
        return (dict.fromkeys(outcomes, "ENOENT"), []), (outcomes, use_new_names(mount, other))


run_scenario(rename_moved_sources)
