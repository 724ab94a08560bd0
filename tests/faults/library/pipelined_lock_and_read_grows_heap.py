#!/usr/bin/env python3
"""A client must keep no memory for finished `lock_and_read` calls that overlapped later ones.

One owner makes 2,000 calls on one record, two at a time. With --control it makes one at a time.
"""

from harness import ClientProcess, ScenarioProcess, Server, run_scenario

MAX_GROWTH_BYTES = 8 << 20


def check_heap_growth():
    Server()
    ClientProcess().run_source("client.open('ledger', 'c+').close()")
    growth = int(ScenarioProcess("pipeline_lock_and_read").read_line(timeout=200))
    return growth < MAX_GROWTH_BYTES, f"under {MAX_GROWTH_BYTES} bytes", f"{growth} bytes"


if __name__ == "__main__":
    run_scenario(check_heap_growth, timeout=300)
