#!/usr/bin/env python3
"""A child that can release no lock of a cycle must not prevent its EDEADLK.

One process shares the descriptor of its POSIX lock with a child. The other has released an OFD
lock, and its child shares that description. With --control there are no children.
"""

from harness import IS_CONTROL, Deployment, Worker, run_scenario


def wait_in_cycle():
    with Deployment() as deployment:
        mount = deployment.start_mount("first")
        first, second = Worker(deployment), Worker(deployment)
        for worker in (first, second):
            worker.check_code(f"os.chdir({mount.path!r})")
            worker.check_code("x, y = (os.open(name, os.O_RDWR | os.O_CREAT) for name in 'xy')")
        first.check_code("set_lock(x, fcntl.F_WRLCK); inherited = x")
        for lock_type in ("F_WRLCK", "F_UNLCK"):
            second.check_code(f"set_lock(y, fcntl.{lock_type}, command=fcntl.F_OFD_SETLK)")
        second.check_code("set_lock(y, fcntl.F_WRLCK); inherited = y")
        for worker in () if IS_CONTROL else (first, second):
            worker.check_code("child = subprocess.Popen(['sleep', '100'], pass_fds=[inherited])")
        for worker, held, requested in ((first, "x", "y"), (second, "y", "x")):
            worker.send_code(
                f"try: set_lock({requested}, fcntl.F_WRLCK)\nfinally: os.close({held})"
            )
        return ["EDEADLOCK", "success"], sorted([first.receive_outcome(), second.receive_outcome()])


run_scenario(wait_in_cycle)
