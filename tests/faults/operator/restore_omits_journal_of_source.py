#!/usr/bin/env python3
"""`restore --path` of a SQLite database silently omits the journal that the snapshot has.

The snapshot is taken during a transaction, so the database needs its `-journal` file. The restore
of the database alone exits with 0, and leaves half of that transaction. With --wal the snapshot has
committed transactions in a `-wal` file, which the restored database lacks. The result is correct if
the database has the committed state, or if the restore fails and names that file.
With --control the directory is restored instead.
"""
import os
import sys

from operator_harness import IS_CONTROL, Agent, Server, run_scenario

IS_WAL = "--wal" in sys.argv
ROW_COUNT = 2000
FUNCTIONS = """
import sqlite3

def read_balances(path):
    try:
        rows = sqlite3.connect(path).execute("SELECT balance, count(*) FROM accounts GROUP BY 1")
        return rows.fetchall()
    except sqlite3.DatabaseError as error:
        return str(error)
"""


def check_restored_database(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    directory = os.path.join(workspace.start_mount(server.address), "books")
    os.mkdir(directory)
    path = os.path.join(directory, "ledger.db")
    writer, reader = Agent(workspace), Agent(workspace)
    writer.run_source(FUNCTIONS)
    writer.run_source(
        f"database = sqlite3.connect({path!r}, isolation_level=None)\n"
        "database.execute('CREATE TABLE accounts (balance INTEGER, memo TEXT)')\n"
        "database.execute('BEGIN')\n"
        f"database.executemany('INSERT INTO accounts VALUES (2, ?)', [['m' * 400]] * {ROW_COUNT})\n"
        "database.execute('COMMIT')\n"
        f"database.execute('PRAGMA {'journal_mode=WAL' if IS_WAL else 'cache_size=50'}')\n"
        "database.execute('BEGIN'); database.execute('UPDATE accounts SET balance = 3')"
    )
    if IS_WAL:
        writer.run_source("database.execute('COMMIT'); pass")
    server.run_command("admin", "create-snapshot", "nightly", check=True)
    writer.run_source("database.commit(); database.execute('DELETE FROM accounts'); pass")
    writer.run_source("database.close()")
    writer.kill_process()

    source_path = "/books" if IS_CONTROL else "/books/ledger.db"
    result = server.run_command("restore", "--snapshot", "nightly", "--path", source_path)
    output = (result.stdout + result.stderr).strip()
    reader.run_source(FUNCTIONS)
    balances = reader.run_source(f"read_balances({path!r})")
    expected = [(3 if IS_WAL else 2, ROW_COUNT)]
    return (
        balances == expected or (result.returncode != 0 and "ledger.db-" in output),
        f"(balance, count)={expected}, or a failure that names the journal",
        f"(balance, count)={balances}, status={result.returncode}, output={output!r}",
    )


run_scenario(check_restored_database)
