#!/usr/bin/env python3
"""A client rule that denies a search applies also to a name that the kernel knows.

The kernel lets the directory's owner search it, but `map_to_user` makes that another user.
"""

import os

from harness import Deployment, Worker, run_scenario, write_file

OWNER_ID = 1000
RULE = b'[[client]]\nnetwork = "127.0.0.1"\nmap_to_user = 2000\nmap_to_groups = [2000]\n'


def search_as_mapped_user():
    with Deployment() as deployment:
        mount = deployment.start_mount("first")
        os.mkdir(mount / "private", 0o700)
        os.chown(mount / "private", OWNER_ID, OWNER_ID)
        path = mount / "private/entry"
        write_file(path, b"record")
        owner = Worker(deployment)
        owner.check_code(f"os.setgid({OWNER_ID}); os.setuid({OWNER_ID})")
        owner.check_code(f"descriptor = os.open({path!r}, os.O_PATH)")
        deployment.kill_server()
        write_file(deployment.get_path("rules.toml"), RULE)
        deployment.server_options += ["--config", deployment.get_path("rules.toml")]
        deployment.start_server()
        os.statvfs(mount.path)  # Returns once the mount has reconnected.
        return "EACCES", owner.run_code(f"os.close(os.open({path!r}, os.O_PATH))")


run_scenario(search_as_mapped_user)
