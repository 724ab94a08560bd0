#!/usr/bin/env python3
"""A backup just after a crash lacks an unstable write that had returned and that another client had
read.

The server is killed before it logs the write, and the writer is paused until the backup waits.
--control makes the write stable.
"""
import shutil
import signal
import time

from operator_harness import (
    Agent,
    IS_CONTROL,
    Server,
    get_program,
    read_file,
    run_rangefs,
    run_scenario,
    wait_until,
)


def check_backup(workspace):
    server = Server(workspace).start()
    for attempt in range(20):
        writer = Agent(workspace)
        writer.run_source(
            f"import os; client = rangefs.Client('{server.address}'); other ="
            f" rangefs.Client('{server.address}');file = client.open('/{attempt}', 'c+'); lock ="
            f" file.lock(0, 4096); file.write(0, b'old');reader = other.open('/{attempt}', 'r')"
        )
        time.sleep(0.2)
        writer.run_source(
            f"file.write(0, b'new', stable={IS_CONTROL}); assert reader.read(0, 3) == b'new';"
            f"os.kill({server.process.pid}, 9)"
        )
        writer.process.send_signal(signal.SIGSTOP)
        server.process.wait()
        server.start()
        backup, store, tree = (
            workspace.get_path(f"{name}{attempt}") for name in ("backup", "store", "tree")
        )
        log_name = f"backup{attempt}.log"
        process = workspace.start_process(
            [get_program(), "backup", backup, "--data-dir", server.data_directory], log_name
        )
        wait_until(
            lambda: process.poll() is not None or "may resend" in workspace.read_log(log_name)
        )
        writer.process.send_signal(signal.SIGCONT)
        current = writer.run_source(
            "(file.commit(), reader.read(0, 3), client.close(), other.close())[1]"
        )
        if process.wait(120) != 0:
            return False, "status 0", workspace.read_log(log_name)
        run_rangefs("restore", backup, "--data-dir", store, check=True)
        run_rangefs("export", tree, "--data-dir", store, check=True)
        shutil.rmtree(store)
        data = read_file(f"{tree}/{attempt}")
        if data != b"new":
            return (
                False,
                "the backup has b'new'",
                f"attempt {attempt}: the backup has {data}; the file has {current}",
            )
    return True, "the backup has b'new'", "no backup lacks it"


run_scenario(check_backup)
