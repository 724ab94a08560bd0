#!/usr/bin/env python3
"""Client.close (shut_down) waits a lease instead of failing a pending read or lock test.

The call waits for a paused client: a lock test for its delegation, and a read for its reclaim. With
--control the pending calls are blocking locks.
"""

import time

import harness

MAX_SECONDS = 15
THREAD_SOURCE = """
def run_call(call):
    try:
        call()
    except OSError:
        pass
"""


def measure_shutdown(agent, call):
    agent.run_source(THREAD_SOURCE)
    agent.run_source(
        f"threading.Thread(target=run_call, args=[lambda: {call}], daemon=True).start()"
    )
    time.sleep(0.5)
    agent.send_source("client.close()")
    reply = agent.receive_reply(MAX_SECONDS)
    return call, reply and round(reply["seconds"], 1)


def check_shutdown(environment, is_control):
    environment.start_server()
    holder, tester, reader = map(environment.start_client, ("holder", "tester", "reader"))
    holder.run_source("file = client.open('ledger', 'c+'); file.write(0, b'data')")
    for agent in (tester, reader):
        agent.run_source("file = client.open('ledger')")
    holder.pause_process()
    results = [measure_shutdown(tester, "file.lock()" if is_control else "file.test_lock()")]
    environment.stop_server()
    environment.start_server()
    results.append(measure_shutdown(reader, "file.lock()" if is_control else "file.read(0, 4)"))
    return (
        all(seconds is not None for _, seconds in results),
        "close() fails the pending call and returns within about 2 s",
        "; ".join(
            f"during {call}: "
            + (f"no return in {MAX_SECONDS} s" if seconds is None else f"{seconds} s")
            for call, seconds in results
        ),
    )


harness.run_scenario(check_shutdown)
