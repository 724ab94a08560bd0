#!/usr/bin/env python3
"""SIGKILL does not end a process whose write waits for a server that is down.

With --control the process waits for a lock instead.
"""

from harness import IS_CONTROL, Deployment, Worker, has_exited, read_file, run_scenario, wait_until


def kill_waiting_process():
    with Deployment() as deployment:
        first, second = deployment.start_mount("first"), deployment.start_mount("second")
        holder, worker = Worker(deployment), Worker(deployment)
        holder.check_code(f"file = os.open({second / 'ledger'!r}, os.O_RDWR | os.O_CREAT)")
        holder.check_code("set_lock(file, fcntl.F_WRLCK, 4096, 1)")
        worker.check_code(f"file = os.open({first / 'ledger'!r}, os.O_RDWR | os.O_SYNC)")
        worker.check_code("size = os.write(file, b'first')")
        deployment.kill_server()
        call = "set_lock(file, fcntl.F_WRLCK)" if IS_CONTROL else "os.write(file, b'second')"
        worker.check_code(f"print('success', flush=True); {call}")
        stat_path = f"/proc/{worker.process.pid}/stat"
        wait_until(lambda: b") R " not in read_file(stat_path), 60, "the call waits")
        print("before SIGKILL:", worker.receive_outcome(timeout=1))
        worker.process.kill()
        return "exited", "exited" if has_exited(worker.process, 5) else "alive after 5 s"


run_scenario(kill_waiting_process)
