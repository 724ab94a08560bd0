#!/usr/bin/env python3
"""A client that held no lock is fenced on all its files after a pause during open_and_lock.

The server grants the lock during the pause, and revokes it for the next request. With --control the
client waits in separate open and lock calls.
"""

import time

import harness


def check_continuation(environment, is_control):
    environment.start_server("--lease-seconds", 4)
    waiter, holder = map(environment.start_client, ("waiter", "holder"))
    waiter.run_source("other_file = client.open('report', 'c+')")
    holder.run_source(
        "file = client.open('ledger', 'c+', delegation=False); lock = file.lock(0, 10)"
    )
    waiter.send_source(
        "client.open('ledger').lock(0, 10)"
        if is_control
        else "client.open_and_lock('ledger', 0, 10)"
    )
    time.sleep(0.3)
    waiter.pause_process()
    holder.run_source("lock.release(); time.sleep(0.1); file.lock(0, 10).release()")
    waiter.resume_process()
    lock = waiter.receive_reply()
    write = waiter.try_command("other_file.write(0, b'data')")
    return (
        write["error"] is None,
        "the client, which never had a lock, continues to use its other file",
        (
            f"lock: {lock['error'] or 'granted'}; write to the other file:"
            f" {write['error'] or 'succeeded'}"
        ),
    )


harness.run_scenario(check_continuation)
