#!/usr/bin/env python3
"""A file's new owner may call `chmod`, although another thread takes an older LOOKUP reply late.

A preloaded library withholds the reply to a lookup, as if its thread did not run. Another client
gives the file to a user, whose `chmod` sends its own LOOKUP. While that is pending, the kernel
takes the first reply, and so discards the second. With --control that lookup ends before the chown.
"""

import os

from harness import IS_CONTROL, Deployment, Worker, run_scenario, wait_until, write_file
from reply_proxy import ReplyProxy

USER_ID = 1000
WITHHELD_MODE = 0o765


def change_mode_as_new_owner():
    with Deployment() as deployment:
        library = deployment.compile_program("withhold_fuse_reply.cpp", "-shared", "-fPIC")
        prefix = (
            "env",
            f"LD_PRELOAD={library}",
            f"WITHHOLD_DIRECTORY={deployment.directory}",
            "WITHHOLD_LINK_COUNT=1",
        )
        proxy = ReplyProxy(deployment.port)
        mount = deployment.start_mount("first", proxy.port, prefix=prefix)
        other = deployment.start_mount("other")
        write_file(other / "ledger", b"record")
        os.chmod(other / "ledger", WITHHELD_MODE)
        path = mount / "ledger"
        observer, user = Worker(deployment), Worker(deployment)
        user.check_code(f"os.setgid({USER_ID}); os.setuid({USER_ID})")
        observer.check_code(f"descriptor = os.open({path!r}, os.O_PATH)")
        withheld_path = os.path.join(deployment.directory, "withheld")

        def finish_lookup():
            os.unlink(withheld_path)
            assert observer.receive_outcome() == "success"

        write_file(os.path.join(deployment.directory, "armed"), b"")
        observer.send_code(f"os.close(os.open({path!r}, os.O_PATH))")
        wait_until(lambda: os.path.exists(withheld_path), 60, "the reply")
        if IS_CONTROL:
            finish_lookup()
        os.chown(other / "ledger", USER_ID, 0)
        proxy.withhold_call(b"ledger", lambda: user.send_code(f"os.chmod({path!r}, 0o640)"))
        if not IS_CONTROL:
            finish_lookup()
        proxy.deliver_call()
        return "success", user.receive_outcome()


run_scenario(change_mode_as_new_owner)
