#!/usr/bin/env python3
"""Under `map_to_user`, a user with another local ID cannot append to a file that it has created.

The kernel compares the local ID with the file's owner, the mapped user. With --control the two IDs
are equal.
"""

import os
import sys

from harness import Deployment, Worker, run_scenario, write_file

LOCAL_USER_ID = 1017 if "--control" in sys.argv else 1000
RULE = b'[[client]]\nnetwork = "127.0.0.1"\nmap_to_user = 1017\nmap_to_groups = [500]\n'


def append_as_mapped_user():
    with Deployment() as deployment:
        deployment.kill_server()
        write_file(deployment.get_path("rules.toml"), RULE)
        deployment.server_options += ["--config", deployment.get_path("rules.toml")]
        deployment.start_server()
        path = deployment.start_mount("desktop") / "ledger"
        user = Worker(deployment)
        user.check_code(f"os.setgid({LOCAL_USER_ID}); os.setuid({LOCAL_USER_ID})")
        user.check_code(f"os.close(os.open({path!r}, os.O_WRONLY | os.O_CREAT, 0o644))")
        print("owner:", os.stat(path).st_uid)
        return "success", user.run_code(f"os.close(os.open({path!r}, os.O_WRONLY | os.O_APPEND))")


run_scenario(append_as_mapped_user)
