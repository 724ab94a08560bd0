#!/usr/bin/env python3
"""close waits for an asynchronous unstable write, but does not commit it.

The client has a second File on the same file. The server and the program are killed when close has
returned, as by a crash of their common host. With --control there is no second File.
"""

from harness import LEASE_SECONDS, ClientProcess, ScenarioProcess, Server, run_scenario

ATTEMPT_COUNT = 4  # The server can have logged the write before it is killed.


def check_close_commits_write():
    server = Server()
    expected = "the file contains b'new' after a successful close"
    for _ in range(ATTEMPT_COUNT):
        reader = ClientProcess()
        reader.run_source("with client.open('ledger', 'c+') as ledger: ledger.write(0, b'old')")
        writer = ScenarioProcess("close_after_async_write")
        writer.send_line(server.process.pid)
        result = writer.read_line()
        server.restart()
        contents = reader.run_source("client.open('ledger').read(0, 3)", LEASE_SECONDS + 10)
        reader.run_source("client.close()")
        actual = f"close gave {result}, and the file contains {contents}"
        if result == "ok" and contents != b"new":
            return False, expected, actual
    return True, expected, actual


if __name__ == "__main__":
    run_scenario(check_close_commits_write)
