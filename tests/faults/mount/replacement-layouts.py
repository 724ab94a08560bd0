#!/usr/bin/env python3
"""The replacement of a killed mount must keep the other mounts at that path.

Each layout has another mount under the rangefs mount, or another spelling of the path. With
--linux-6.1 a preloaded library refuses MOVE_MOUNT_BENEATH, as kernels before 6.5 do. With --control
the mount is not killed. With --previous the mount is that of 0.4.0. Arguments select layouts;
the default is all but those that begin with "mixed".
--allow-refusal accepts a refusal that changes no mount and exposes no local directory.
"""

import os
import subprocess
import sys

from harness import IS_CONTROL, PROGRAM, Deployment, get_outcome, run_scenario, wait_until

MOUNT_PROGRAM = PROGRAM
if "--previous" in sys.argv:
    MOUNT_PROGRAM = os.path.join(os.environ["RANGEFS_0_4_0"], "build/rangefs")
SHIM_CODE = """
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int move_mount(int a, const char* b, int c, const char* d, unsigned flags) {
  if (flags & 0x200) return errno = EINVAL, -1;
  return syscall(SYS_move_mount, a, b, c, d, flags);
}
"""
# Name: (propagation of the parent, set-up command, path argument).
LAYOUTS = {
    "plain": ("private", "true", "{}/m"),
    "relative": ("shared", "true", "m"),
    "slash": ("private", "true", "./m/"),
    "symlink": ("private", "ln -s m link", "link"),
    "unbindable": ("unbindable", "true", "{}/m"),
    "tmpfs": ("private", "mount -t tmpfs under m", "{}/m"),
    "shared_tmpfs": ("shared", "mount -t tmpfs under m", "{}/m"),
    "self_bind": ("private", "mount --bind m m; mount --make-shared m", "{}/m"),
    "shared_self_bind": ("shared", "mount --bind m m", "{}/m"),
    "parent_bind": ("shared", "mount --bind $PWD $PWD", "{}/m"),
    "volume": ("private", "mkdir host; mount -t tmpfs --make-shared h host; mkdir host/m; "
               "mount --bind host/m m", "{}/m"),
    "slave_volume": ("private", "mkdir ../host; mount -t tmpfs --make-shared h ../host; "
                     "mount --bind --make-slave ../host m", "{}/m"),
    "submount": ("shared", "mount -t tmpfs under m", "{}/m"),
    "mixed": ("shared", "mount -t tmpfs --make-private under m", "{}/m"),
    "mixed_slave": ("shared", "mkdir host; mount -t tmpfs --make-shared h host; "
                    "mount --bind --make-slave host m", "{}/m"),
    # The covered mount becomes private again while the first rangefs mount runs.
    "mixed_later": ("shared", "mount -t tmpfs under m", "{}/m"),
}


def list_mounts(parent):
    with open("/proc/self/mountinfo") as table:
        rows = [line.split() for line in table]
    return sorted((row[4][len(parent):], row[-3], row[5])
                  for row in rows if row[4].startswith(parent + "/") or row[4] == parent)


def list_propagation_types(parent):
    with open("/proc/self/mountinfo") as table:
        rows = [line.partition(" - ") for line in table]
    return sorted(
        (fields[4], [field.partition(":")[0] for field in fields[6:]])
        for fields in (row[0].split() for row in rows if not row[2].startswith("fuse.rangefs"))
        if fields[4].startswith(parent + "/") or fields[4] == parent
    )


def check_layout(deployment, name, environment):
    propagation, command, argument = LAYOUTS[name]
    parent = os.path.join(deployment.directory, name)
    os.mkdir(parent)
    subprocess.run(["mount", "-t", "tmpfs", f"--make-{propagation}", "x", parent], check=True)
    os.mkdir(f"{parent}/m")
    subprocess.run(["sh", "-ec", command], cwd=parent, check=True)
    states = []
    for index in range(1 if IS_CONTROL else 3):
        process = deployment.start_process(
            [MOUNT_PROGRAM, "mount", f"127.0.0.1:{deployment.port}", argument.format(parent)],
            cwd=parent, env=environment, stderr=subprocess.PIPE, text=True)
        get_outcome(lambda: wait_until(
            lambda: process.poll() is not None
            or get_outcome(lambda: os.listdir(f"{parent}/m")) == ["remote"], 5, "it is mounted"))
        views = [get_outcome(lambda: os.listdir(f"{parent}/{path}")) for path in ("m", "host/m")]
        # The replacement shares an unbindable parent, and then makes it private.
        types = [] if name == "unbindable" else list_propagation_types(parent)
        states.append((views, list_mounts(parent), types))
        if name == "submount" and views[0] == ["remote"]:
            subprocess.run(["mount", "-t", "tmpfs", "above", f"{parent}/m/remote"], check=True)
        if name == "mixed_later":
            subprocess.run(["mount", "--make-rprivate", parent], check=True)
            subprocess.run(["mount", "--make-shared", parent], check=True)
        process.kill()
        output = process.communicate()[1]
        if "--allow-refusal" in sys.argv and "it covers another mount" in output:
            return states[-1][1] == states[0][1] and views[0] == "ENOTCONN" and views[1] != []
        if states[-1] != states[0] or views[0] != ["remote"]:
            print(f"{name}: start {index}: {output}  before {states[0]}\n  after  {states[-1]}")
            return False
    return True


def check_layouts():
    with Deployment() as deployment:
        os.mkdir(deployment.start_mount("first") / "remote")
        environment = dict(os.environ)
        if "--linux-6.1" in sys.argv:
            environment["LD_PRELOAD"] = f"{deployment.directory}/shim.so"
            subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-o", environment["LD_PRELOAD"], "-"],
                           input=SHIM_CODE, text=True, check=True)
        names = [name for name in LAYOUTS if name in sys.argv] or [
            name for name in LAYOUTS if not name.startswith("mixed")
        ]
        return [], [name for name in names if not check_layout(deployment, name, environment)]


run_scenario(check_layouts)
