#!/usr/bin/env python3
"""A Python signal handler's unlock overtakes the blocking write that it has interrupted.

A program writes a table under the lock of a guard file, while the server restarts. Its SIGTERM
handler releases the lock and exits. After 2 s of the outage that handler runs inside the write. The
library takes an unlock during a blocking call for another thread's, and does not delay it. The next
holder writes a record, which the rest of the earlier write then overwrites.

With --control the program gets no signal, and releases the lock after its write.
"""

import harness

OUTAGE_SECONDS = 3
TABLE_SIZE = 64 << 20
RECORD_OFFSET = TABLE_SIZE - 3
HANDLER_SOURCE = """
import signal
def release_and_exit(*_):
    lock.release()
    sys.exit(0)
signal.signal(signal.SIGTERM, release_and_exit)
"""


def write_after_handoff(environment, is_control):
    environment.start_server()
    program, successor = environment.start_client("program"), environment.start_client("successor")
    for agent in (program, successor):
        agent.run_source("guard = client.open('guard', 'c+', delegation=False)")
        agent.run_source("table = client.open('table', 'c+', delegation=False)")
    program.run_source(HANDLER_SOURCE)
    program.run_source(f"table.set_size({TABLE_SIZE}); data = b'o' * {TABLE_SIZE}")
    program.run_source("lock = guard.lock()")
    environment.stop_server()
    program.send_source("table.write(0, data); lock.release(); sys.exit(0)")
    successor.send_source(f"lock = guard.lock(); table.write({RECORD_OFFSET}, b'new')")
    if program.receive_reply(0.5) is not None:
        raise harness.HarnessError("the write did not wait for the server")
    if not is_control:
        program.process.terminate()
    successor.receive_reply(OUTAGE_SECONDS)
    environment.start_server()
    if error := successor.receive_reply(60)["error"]:
        raise harness.HarnessError(f"the successor failed: {error}")
    program.process.wait(60)
    data = successor.run_source(f"table.read({RECORD_OFFSET}, 3)")
    return (
        data == b"new",
        "under its lock, the successor reads its own acknowledged write, b'new'",
        f"it reads {data}",
    )


harness.run_scenario(write_after_handoff)
