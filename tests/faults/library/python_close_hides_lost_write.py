#!/usr/bin/env python3
"""Python's File.close() returns normally although its commit never ran.

The server is killed after an unstable write, so File.close() waits. Another thread closes the
Client, which is the documented way to end such a call. With --control the server restarts instead.
"""

import time

from harness import IS_CONTROL, LEASE_SECONDS, ClientProcess, Server, run_scenario

ATTEMPT_COUNT = 4  # The server can have logged the write before it is killed.


def check_close_reports_lost_write():
    server = Server()
    expected = "File.close() raises, or the file contains b'new'"
    for index in range(ATTEMPT_COUNT):
        writer = ClientProcess()
        writer.run_source(f"ledger = client.open('ledger{index}', 'c+'); ledger.write(0, b'old')")
        writer.run_source(
            f"ledger.write(0, b'new', stable=False); os.kill({server.process.pid}, 9)"
        )
        server.kill()
        if not IS_CONTROL:
            writer.run_source("threading.Timer(0.5, client.close).start()")
        writer.send_source("ledger.close()")
        time.sleep(4)
        server.start()
        result = writer.receive_result()
        reader = ClientProcess()
        contents = reader.run_source(f"client.open('ledger{index}').read(0, 3)", LEASE_SECONDS + 10)
        for process in (reader, writer):
            process.try_source("client.close()")
        actual = f"File.close() gave {result}, and the file contains {contents}"
        if result[0] == "ok" and contents != b"new":
            return False, expected, actual
    return True, expected, actual


if __name__ == "__main__":
    run_scenario(check_close_reports_lost_write)
