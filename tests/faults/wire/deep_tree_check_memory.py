#!/usr/bin/env python3
"""`rangefs check` must not keep every path: those of 6,000 nested directories have 4.6 GB.

The control creates the directories side by side.
"""

import subprocess

from harness import IS_CONTROL, PROGRAM, Server, run_scenario
import wire_format as wire


def check_store() -> tuple[bool, str, str]:
    with Server("--log-size-mib", "32", parent_directory="/dev/shm") as server:
        client = server.connect_client()
        parent = wire.PUTROOTFH
        for index in range(6000):
            reply = client.call([parent, wire.build_mkdir(b"%0255d" % index, 0o755), wire.GETFH])
            if not IS_CONTROL:
                parent = wire.build_putfh(reply.results[wire.Opcode.GETFH])
        server.kill()
        result = subprocess.run(
            ["prlimit", f"--data={2 << 30}", PROGRAM, "check", "--data-dir", server.data_directory],
            capture_output=True,
            text=True,
        )
        return result.returncode == 0, "status 0", f"status {result.returncode} {result.stderr}"


run_scenario(check_store)
