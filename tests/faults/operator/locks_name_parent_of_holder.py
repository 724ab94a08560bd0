#!/usr/bin/env python3
"""`admin locks` and `admin waits` name the parent when its child locks an inherited description.

--control lets the child open the file itself.
"""
from operator_harness import Agent, IS_CONTROL, Server, run_scenario


def check_holder(workspace):
    server = Server(workspace).start()
    path = workspace.start_mount(server.address, options=["-o", "nodelegations"]) + "/ledger"
    child_source = (
        f"import fcntl, time; file = open({path!r} if {IS_CONTROL} else 0, 'w');"
        "fcntl.flock(file, fcntl.LOCK_EX); print(flush=True); time.sleep(60)"
    )
    parent = Agent(workspace)
    parent.run_source(
        f"import fcntl, subprocess, sys; file = open({path!r}, 'w');"
        "fcntl.flock(file, fcntl.LOCK_EX); fcntl.flock(file, fcntl.LOCK_UN);"
        f"child = subprocess.Popen([sys.executable, '-c', {child_source!r}], stdin=file,"
        " stdout=subprocess.PIPE); child.stdout.readline()"
    )
    child_pid = parent.run_source("child.pid")
    (lock,) = server.call_admin("locks", "/ledger")["holders"]
    parent.run_source("child.kill()")
    return lock["pid"] == child_pid, f"pid {child_pid}", f"pid {lock['pid']}"


run_scenario(check_holder)
