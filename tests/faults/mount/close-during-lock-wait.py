#!/usr/bin/env python3
"""One thread closes a descriptor while another waits in F_SETLKW on that file.

The process has two descriptors of the file. With --control the close precedes the wait.
By default the waiter's descriptor is closed: its call fails, and must leave no lock.
With --mapping the other one is closed: the lock's final close must write a mapping back.
With --other-lock the close ends the wait: a lock that a third thread was granted through the other
descriptor after the close must stay.
With --signal a third descriptor is closed, and a signal ends the wait: that lock must stay too.
With --duplicate the closed descriptor has a duplicate, which keeps its description open.
With --untraceable the process is outside the mount's PID namespace. --other-lock and
--signal imply that.
With --close-duplicate only a duplicate is closed: the call must succeed, and keep its lock.
"""

import fcntl
import os
import sys

from harness import (
    IS_CONTROL,
    UNTRACEABLE_PREFIX,
    Deployment,
    Worker,
    get_outcome,
    read_file,
    run_scenario,
    set_lock,
    wait_until,
    write_file,
)


def start_wait(deployment, worker, descriptor_name):
    worker.check_code(f"wait = pool.submit(set_lock, {descriptor_name}, fcntl.F_WRLCK, 0, 1)")
    wait_until(lambda: "guard" in deployment.run_admin("waits").stdout, 10, "the thread waits")


def check_failed_lock(deployment, worker, holder):
    if IS_CONTROL:
        worker.check_code("os.close(first)")
        worker.check_code("wait = pool.submit(set_lock, first, fcntl.F_WRLCK, 0, 1)")
    else:
        start_wait(deployment, worker, "first")
        worker.check_code("os.close(first)")
    worker.check_code("with hold_lock(second, 1, 1): pass")
    set_lock(holder, fcntl.F_UNLCK)
    wait_outcome = worker.run_code("wait.result()")
    next_outcome = get_outcome(lambda: set_lock(holder, fcntl.F_WRLCK, 0, 1, fcntl.F_SETLK))
    if next_outcome:  # RELEASE is asynchronous.
        competitor = Worker(deployment, pass_fds=[holder])
        next_outcome = competitor.run_code(f"set_lock({holder}, fcntl.F_WRLCK, 0, 1)", timeout=8)
    return (
        "waiter: EBADF; next lock: success",
        f"waiter: {wait_outcome}; next lock: {next_outcome or 'success'}",
    )


def check_closed_duplicate(deployment, worker, holder):
    start_wait(deployment, worker, "first")
    worker.check_code("os.close(os.dup(first))")
    set_lock(holder, fcntl.F_UNLCK)
    return ("success", "EAGAIN"), (
        worker.run_code("wait.result()"),
        get_outcome(lambda: set_lock(holder, fcntl.F_WRLCK, 0, 1, fcntl.F_SETLK)),
    )


def check_write_back(deployment, worker, holder):
    local, remote = deployment.mounts
    write_file(local / "ledger", b"old")
    worker.check_code(f"mapping = mmap.mmap(os.open({local / 'ledger'!r}, os.O_RDWR), 0)")
    if not IS_CONTROL:
        start_wait(deployment, worker, "first")
    worker.check_code("set_lock(second, fcntl.F_WRLCK, 1, 1); os.close(second)")
    if IS_CONTROL:
        start_wait(deployment, worker, "first")
    set_lock(holder, fcntl.F_UNLCK)
    worker.check_code("wait.result(); mapping[:] = b'new'; os.close(first)")
    set_lock(holder, fcntl.F_WRLCK, 0, 1)
    return b"new", read_file(remote / "ledger")


def check_other_lock(deployment, worker, holder):
    has_signal = "--signal" in sys.argv
    set_lock(holder, fcntl.F_WRLCK, 1, 1)
    # Python's fcntl repeats an interrupted call.
    worker.check_code(f"""
import ctypes, errno, struct, threading
signal.signal(signal.SIGUSR1, lambda *_: None)
third = os.open({deployment.mounts[0] / 'guard'!r}, os.O_RDWR)
outcomes = []
def lock_second():
    request = struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 1, 1, 0)
    ctypes.CDLL(None, use_errno=True).fcntl(second, fcntl.F_SETLKW, request)
    outcomes.append(errno.errorcode.get(ctypes.get_errno()))
thread = threading.Thread(target=lock_second)
""")
    start_wait(deployment, worker, "first")
    if IS_CONTROL:
        worker.check_code("os.close(second)")
    worker.check_code("thread.start()")
    if not IS_CONTROL:
        path = f"/proc/{worker.run_code('thread.native_id')}/wchan"
        wait_until(lambda: read_file(path) == b"request_wait_answer", 10, "the thread waits")
        worker.check_code("os.close(third)" if has_signal else "os.close(second)")
    set_lock(holder, fcntl.F_UNLCK, 0, 1)
    worker.check_code("wait.result()")
    is_interrupted = has_signal and not IS_CONTROL
    if is_interrupted:
        worker.check_code("signal.pthread_kill(thread.ident, signal.SIGUSR1)")
    worker.check_code("thread.join()")
    competitor = Worker(deployment, pass_fds=[holder])
    outcome = competitor.run_code(f"set_lock({holder}, fcntl.F_WRLCK, 0, 1)", timeout=5)
    return ("EINTR" if is_interrupted else "EBADF", "conflicting lock: timeout"), (
        worker.run_code("outcomes[0]"),
        f"conflicting lock: {outcome}",
    )


def close_during_wait():
    with Deployment(shared_mappings="--mapping" in sys.argv) as deployment:
        has_other_lock = "--other-lock" in sys.argv or "--signal" in sys.argv
        prefix = UNTRACEABLE_PREFIX if has_other_lock or "--untraceable" in sys.argv else ()
        local = deployment.start_mount("local", prefix=prefix)
        remote = deployment.start_mount("remote")
        holder = os.open(remote / "guard", os.O_RDWR | os.O_CREAT)
        set_lock(holder, fcntl.F_WRLCK, 0, 1)
        worker = Worker(deployment)
        worker.check_code("from concurrent import futures; pool = futures.ThreadPoolExecutor()")
        for name in ("first", "second"):
            worker.check_code(f"{name} = os.open({local / 'guard'!r}, os.O_RDWR)")
        if "--mapping" in sys.argv:
            return check_write_back(deployment, worker, holder)
        if has_other_lock:
            return check_other_lock(deployment, worker, holder)
        if "--close-duplicate" in sys.argv:
            return check_closed_duplicate(deployment, worker, holder)
        if "--duplicate" in sys.argv:
            worker.check_code("duplicate = os.dup(first)")
        return check_failed_lock(deployment, worker, holder)


run_scenario(close_during_wait)
