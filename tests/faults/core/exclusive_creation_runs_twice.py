#!/usr/bin/env python3
"""One exclusive creation creates its file twice if a restart loses the reply.

Another client removes the first file meanwhile. With --control the server does not restart.
"""

import threading

import harness

# Without a delegation, the removal does not wait for the paused creator.
OPTIONS = ("--no-delegations", "--lease-seconds", 3)


def check_creation(environment, is_control):
    environment.start_server(*OPTIONS)
    proxy = harness.Proxy()
    creator = environment.start_client("creator", proxy.address)
    creation_xids = []

    remover = environment.start_client("remover")
    created, removed = threading.Event(), threading.Event()

    def drop_creation_reply(record, is_from_client):
        if is_from_client and b"request-17" in record:
            creation_xids.append(record[:4])
        elif not is_from_client and record[:4] in creation_xids and not created.is_set():
            if remover.try_command("client.get_attributes('request-17')")["error"] is None:
                created.set()
                removed.wait(25)
                raise ConnectionResetError

    proxy.on_record = drop_creation_reply
    creator.send_source("client.open('request-17', 'x+').close()")
    harness.wait_until(created.is_set, 10, "the reply to OPEN")
    creator.pause_process()
    remover.run_source("client.remove('request-17')")
    if not is_control:
        environment.stop_server()
        environment.start_server(*OPTIONS)
        # The end of the creator's grace period deletes the removed file.
        harness.wait_until(
            lambda: "rangefs_revocations_total 1" in environment.run_admin("metrics").stdout,
            15,
            "the end of the grace period",
        )
    removed.set()
    creator.resume_process()
    reply = creator.receive_reply(10)
    if reply is None:
        raise harness.HarnessError("the creation did not return within 10 s")
    error = remover.try_command("client.remove('request-17')")["error"]
    return (
        "FileNotFoundError" in (error or ""),
        "after one creation and one removal, a second removal fails with ENOENT",
        f"creation: {reply['error'] or 'succeeded'}; second removal: {error or 'succeeded'}",
    )


harness.run_scenario(check_creation)
