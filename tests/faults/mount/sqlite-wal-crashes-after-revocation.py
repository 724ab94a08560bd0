#!/usr/bin/env python3
"""After a revocation, SQLite in WAL mode gets SIGBUS instead of an error that it could handle.

With --control the database has a rollback journal.
"""

from harness import IS_CONTROL, Deployment, Worker, run_scenario, wait_until

SETUP_SOURCE = """
import sqlite3
connection = sqlite3.connect(path, isolation_level=None)
connection.executescript(f"pragma journal_mode={mode}; create table entries(amount)")
connection.executescript("insert into entries values(7)")
connection.executescript("begin immediate; insert into entries values(1)")
probe = os.open(path + ".probe", os.O_RDWR | os.O_CREAT)

def commit_transaction():
    try:
        connection.execute("commit")
    except sqlite3.Error:
        return "sqlite3.Error"
"""


def commit_after_revocation():
    with Deployment() as deployment:
        mount = deployment.start_mount("first")
        worker = Worker(deployment)
        mode = "delete" if IS_CONTROL else "wal"
        worker.check_code(f"path = {mount / 'ledger.db'!r}; mode = {mode!r}")
        worker.check_code(SETUP_SOURCE)
        deployment.run_admin("revoke", deployment.find_client_id(mount)).check_returncode()
        wait_until(lambda: worker.run_code("os.pwrite(probe, b'x', 0)") == "EIO", 20, "the loss")
        deployment.start_mount("second")  # Meanwhile the first mount drops its pages.
        outcome = worker.run_code("commit_transaction()")
        if outcome != "sqlite3.Error":
            return "sqlite3.Error", outcome
        worker.check_code("connection.close(); connection = sqlite3.connect(path)")
        return "[(7,)]", worker.run_code("connection.execute('select * from entries').fetchall()")


run_scenario(commit_after_revocation)
