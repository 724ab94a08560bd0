#!/usr/bin/env python3
"""A call that waits for the mount of `serve --mount` to connect must end once it has.

A user's utime of the root holds that directory's lock while it asks for the attributes. The mount's
own first lookup needs that lock. With --control the call is a stat.
"""

from harness import IS_CONTROL, PROGRAM, Deployment, Worker, run_scenario

START_LOCK_PREFIX = ["sh", "-c", 'exec "$@" 3</dev/null', "sh"]


def call_before_connection():
    with Deployment() as deployment:
        deployment.kill_server()
        source, path = f"127.0.0.1:{deployment.port}", deployment.get_path("ledgers")
        deployment.spawn_mount(source, "ledgers", ["-osupervised"], [*START_LOCK_PREFIX, PROGRAM])
        job = Worker(deployment)
        job.check_code("os.setuid(1001)")
        first_outcome = job.run_code(f"os.{'stat' if IS_CONTROL else 'utime'}({path!r})", timeout=1)
        deployment.start_server()
        has_ended = job.receive_outcome(30) != "timeout"
        return ("timeout", True), (first_outcome, has_ended)


run_scenario(call_before_connection)
