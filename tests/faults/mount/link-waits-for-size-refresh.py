#!/usr/bin/env python3
"""A link into the mount's root directory must not wait for a refresh that needs that directory.

The source is open, another mount has extended it, and the caller is not its owner. So with
fs.protected_hardlinks the kernel reads its attributes while it holds the directory's lock. The wait
would end only with the refresh's timeout of 10 s. With --control the size is unchanged.
With --untraceable the caller is outside the mount's PID namespace, and the mode changes instead:
the server reports a new size, whose refresh would precede the link. With --evicted the kernel has
just dropped its unused entries, and with --idle the link begins 2 s after that.
"""

import os
import subprocess
import sys
import time

from harness import IS_CONTROL, UNTRACEABLE_PREFIX, Deployment, Worker, run_scenario, write_file


def link_extended_file():
    with Deployment() as deployment:
        writer = deployment.start_mount("writer")
        os.chmod(writer.path, 0o777)
        # The fault shows on each new mount, unlike a stall of the host.
        for name in ("first", "second", "third"):
            prefix = UNTRACEABLE_PREFIX if "--untraceable" in sys.argv else ()
            mount = deployment.start_mount(name, prefix=prefix)
            write_file(writer / name, b"record")
            os.chmod(writer / name, 0o666)
            linker = Worker(deployment)
            linker.check_code(f"os.chdir({mount.path!r}); os.setgid(1000); os.setuid(1000)")
            linker.check_code(f"ledger = os.open({name!r}, os.O_RDONLY)")
            if "--evicted" in sys.argv:
                command = ["mount", "-i", "--options-mode", "ignore", "-o", "remount", mount.path]
                subprocess.run(command, check=True)
                time.sleep(2 if "--idle" in sys.argv else 0)
            if prefix:
                os.chmod(writer / name, 0o666 if IS_CONTROL else 0o766)
            else:
                write_file(writer / name, b"record" if IS_CONTROL else b"two records")
            outcome = linker.run_code(f"os.link({name!r}, 'link-{name}')", timeout=9)
            if outcome != "timeout" or sys.argv[-1] == "--evicted":
                break
        return "link: success", f"link: {outcome}"


run_scenario(link_extended_file)
