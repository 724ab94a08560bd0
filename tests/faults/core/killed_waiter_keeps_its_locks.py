#!/usr/bin/env python3
"""The locks of a program that is killed during a lock wait outlast its successor's connection.

The program holds one lock and waits for another. Its request stays parked after its connection has
closed, so the successor's FENCE_DEAD gets NFS4ERR_DELAY until the park timeout. The successor's
lock without a timeout is refused meanwhile, as if the program still ran.

With --control the program is not waiting when it is killed.
"""

import time

import harness

ROUND_COUNT = 5


def lock_after_kill(environment, is_control):
    environment.start_server()
    holder = environment.start_client("holder")
    holder.run_source("lock = client.open('queue', 'x+', delegation=False).lock()")
    errors = []
    for index in range(ROUND_COUNT):
        program, successor = environment.start_client("program"), environment.start_agent()
        successor.run_source("None")
        program.run_source(f"lock = client.open('job{index}', 'x+', delegation=False).lock()")
        program.run_source("queue = client.open('queue')")
        program.send_source("time.sleep(60)" if is_control else "queue.lock()")
        time.sleep(0.2)
        program.kill_process()
        time.sleep(0.1)
        successor.run_source(f"client = rangefs.Client({harness.SERVER_ADDRESS!r})")
        reply = successor.try_command(f"lock = client.open('job{index}').lock(timeout=0)")
        errors.append(reply["error"] and reply["error"].split(":")[0])
    return (
        errors.count(None) > ROUND_COUNT // 2,
        "the killed program's lock has ended once its successor is connected",
        f"the errors of the successors' locks: {errors}",
    )


harness.run_scenario(lock_after_kill)
