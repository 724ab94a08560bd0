#!/usr/bin/env python3
"""kDeadlock is reported although a Client::call_after timer will release the lock.

With --control a sleeping thread releases the lock instead of the timer.
"""

import time

from harness import ClientProcess, ScenarioProcess, Server, run_scenario


def check_timer_prevents_deadlock_report():
    Server()
    other_user = ClientProcess()
    other_user.run_source("ledger = client.open('ledger', 'c+'); lock = ledger.lock(4096, 4096)")
    program = ScenarioProcess("wait_with_release_timer")
    assert program.read_line() == "ok"
    other_user.send_source("with lock, ledger.lock(0, 4096): pass")
    time.sleep(0.3)
    program.send_line()
    actual = (program.read_line(), other_user.receive_result()[0])
    return actual == ("ok", "ok"), ("ok", "ok"), actual


if __name__ == "__main__":
    run_scenario(check_timer_prevents_deadlock_report)
