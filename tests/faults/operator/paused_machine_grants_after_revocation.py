#!/usr/bin/env python3
"""A client whose CLOCK_BOOTTIME stops during a pause grants a lock that another client holds.

It is cut off from the start of the pause. With --control its clock keeps running.
"""
import os
import signal
import subprocess

from operator_harness import Agent, IS_CONTROL, Server, run_scenario


def check_exclusion(workspace):
    library_path = workspace.get_path("paused_clock.so")
    source_path = os.path.join(os.path.dirname(__file__), "paused_clock.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    server = Server(workspace, options=["--lease-seconds=10", "--listen=127.0.0.2:2049"]).start()
    competitor = Agent(workspace)
    os.environ["LD_PRELOAD"] = library_path
    guest = Agent(workspace)
    del os.environ["LD_PRELOAD"]
    open_source = "file = rangefs.Client('%s').open('/ledger', 'c+'); lock = file.lock(0, 1)"
    guest.run_source(f"import ctypes, signal; {open_source % '127.0.0.2:2049'}; lock.release()")
    rules = (
        "table inet partition { chain input { type filter hook input priority 0; "
        "ip daddr 127.0.0.2 drop; ip saddr 127.0.0.2 drop; }; }\n"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    guest.send_source(
        "signal.raise_signal(signal.SIGSTOP)" if IS_CONTROL else "ctypes.CDLL(None).pause_machine()"
    )
    os.waitpid(guest.process.pid, os.WUNTRACED)
    competitor.run_source(open_source % server.address, timeout=90)
    guest.process.send_signal(signal.SIGCONT)
    guest.receive_result()
    status, _ = guest.try_source("lock = file.lock(0, 1, timeout=1)")
    return status != "ok", "the revoked client gets no lock", f"its lock: {status}"


run_scenario(check_exclusion)
