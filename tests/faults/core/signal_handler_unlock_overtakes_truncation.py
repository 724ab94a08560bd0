#!/usr/bin/env python3
"""A Python signal handler's unlock overtakes the truncating open that it has interrupted.

Under the lock of a guard file, a program opens a table with "w+". The truncation waits for the
delegation of a paused client. The program's SIGTERM handler releases the lock and returns. Python
passes RANGEFS_OPEN_CALLER_WAITS, so that unlock does not wait, and the table is truncated under the
next holder's lock.

With --control the program gets no signal, and releases the lock after its open. With --close or
--write the handler calls `File.close` or `Lock.write_and_release` instead.
"""

import sys

import harness

PAUSE_SECONDS = 3


def read_size_under_lock(environment, is_control):
    environment.start_server()
    desktop = environment.start_client("desktop")
    desktop.run_source("table = client.open('table', 'x+'); table.write(0, b'old')")
    program, successor = environment.start_client("program"), environment.start_client("successor")
    for agent in (program, successor):
        agent.run_source("guard = client.open('guard', 'c+', delegation=False)")
    calls = {"--close": "guard.close()", "--write": "lock.write_and_release(b'x')"}
    call = next((calls[option] for option in sys.argv if option in calls), "lock.release()")
    program.run_source(f"import signal; signal.signal(signal.SIGTERM, lambda *_: {call})")
    program.run_source("lock = guard.lock()")
    desktop.pause_process()
    program.send_source("client.open('table', 'w+'); lock.release()")
    if program.receive_reply(1) is not None:
        raise harness.HarnessError("the truncation did not wait for the delegation")
    if not is_control:
        program.process.terminate()
    successor.send_source("(lock := guard.lock()) and client.get_attributes('table').size")
    reply = successor.receive_reply(PAUSE_SECONDS)
    desktop.resume_process()
    first_size = (reply or successor.receive_reply())["value"]
    program.receive_reply()
    second_size = successor.run_source("client.get_attributes('table').size")
    return (
        first_size == second_size,
        "the table's size is constant under the successor's lock",
        f"it was {first_size}, and then {second_size}",
    )


harness.run_scenario(read_size_under_lock)
