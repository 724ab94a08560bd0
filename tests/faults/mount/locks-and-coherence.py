#!/usr/bin/env python3
"""Each kind of lock must exclude another mount, and its next holder must see all earlier changes.

This is the basic check of a kernel. The holder keeps its lock across a crash of the server. With
--control the server does not crash.
"""

from harness import IS_CONTROL, Deployment, Worker, run_scenario, write_file

UPDATE_COUNT = 50
SETUP_CODE = """
def change_lock(kind, lock_type, is_blocking=True):
    if kind == "flock":
        operation = fcntl.LOCK_UN if lock_type == fcntl.F_UNLCK else fcntl.LOCK_EX
        return fcntl.flock(guard, operation | (0 if is_blocking else fcntl.LOCK_NB))
    commands = {"posix": (fcntl.F_SETLK, fcntl.F_SETLKW),
                "ofd": (fcntl.F_OFD_SETLK, fcntl.F_OFD_SETLKW)}
    set_lock(guard, lock_type, 0, 8, commands[kind][is_blocking])

def update_files(kind):
    change_lock(kind, fcntl.F_WRLCK)
    count = int(os.pread(guard, 8, 0))
    views = (int(mapping[:8]), int(read_with_sendfile(guard, 8)), os.fstat(log).st_size)
    os.pwrite(guard, b"%8d" % (count + 1), 0)
    os.write(log, b"x")
    os.rename(f"name{count}", f"name{count + 1}")
    change_lock(kind, fcntl.F_UNLCK)
    return views != (count,) * 3

guard = os.open("guard", os.O_RDWR)
log = os.open("log", os.O_WRONLY | os.O_APPEND)
mapping = mmap.mmap(guard, 8, mmap.MAP_PRIVATE, mmap.PROT_READ)
"""
KINDS = ("posix", "ofd", "flock")


def check_locks():
    with Deployment() as deployment:
        mounts = [deployment.start_mount(name) for name in ("first", "second")]
        for name, data in ("guard", b"%8d" % 0), ("log", b""), ("name0", b""):
            write_file(mounts[0] / name, data)
        workers = [Worker(deployment) for _ in KINDS]
        for index, worker in enumerate(workers):
            worker.check_code(f"os.chdir({mounts[index % 2].path!r})\n{SETUP_CODE}")
        holder, *others = workers
        refusals = []
        for kind in KINDS:
            holder.check_code(f"change_lock({kind!r}, fcntl.F_WRLCK)")
            if kind == KINDS[0] and not IS_CONTROL:
                deployment.kill_server()
                deployment.start_server()
            for other in others:
                refusals.append(other.run_code(f"change_lock({kind!r}, fcntl.F_WRLCK, False)"))
            holder.check_code(f"change_lock({kind!r}, fcntl.F_UNLCK)")
        for worker, kind in zip(workers, KINDS):
            worker.send_code(f"sum(update_files({kind!r}) for _ in range({UPDATE_COUNT}))")
        stale_counts = [worker.receive_outcome(90) for worker in workers]
        return (
            (["EAGAIN"] * len(refusals), ["0"] * len(KINDS), str(UPDATE_COUNT * len(KINDS))),
            (refusals, stale_counts, holder.run_code("int(os.pread(guard, 8, 0))")),
        )


run_scenario(check_locks)
