#!/usr/bin/python3
"""Runs a random program of several processes and users on two mounts and the library, and on a
local directory, and requires the same result from every call.

Needs root, /dev/fuse and, for a group, etcd. Exits with status 1 after a mismatch, and with status
77 if it cannot run.
"""

import argparse
import contextlib
import os
import pathlib
import random
import shutil
import subprocess
import sys
import tempfile

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parents[2]
sys.path.append(str(SOURCE_DIRECTORY / "tests" / "promises"))

from agent import Agent  # noqa: E402
from comparison import Comparison, Mismatch  # noqa: E402
from deployment import MOUNT_COUNT, Deployment  # noqa: E402
from episodes import EPISODE_NAMES, Episodes  # noqa: E402
from faults import FaultInjector  # noqa: E402
from program import GROUP_IDS, STEP_WEIGHTS, USER_IDS, Program  # noqa: E402

SKIPPED_STATUS = 77
DISK_MIB = 160


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topology", choices=["single", "group"])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--step-count", type=int, default=3000)
    parser.add_argument("--episode-interval", type=int, default=250, help="steps between episodes")
    parser.add_argument("--library-count", type=int, default=2, help="processes with the library")
    parser.add_argument(
        "--without",
        nargs="+",
        default=[],
        choices=[*STEP_WEIGHTS, *EPISODE_NAMES],
        metavar="NAME",
        help="steps and episodes to omit: %(choices)s",
    )
    parser.add_argument("--build-directory", type=pathlib.Path, default=SOURCE_DIRECTORY / "build")
    parser.set_defaults(lease_seconds=30)
    return parser.parse_args()


def start_agents(deployment, reference_directory, stack):
    """Each mount has root and every user. A user has one or both of the groups."""
    users = [(0, [0])] + [
        (user_id, GROUP_IDS[index : index + 1] or GROUP_IDS)
        for index, user_id in enumerate(USER_IDS)
    ]
    clients = [(f"mount{index}", user) for index in range(MOUNT_COUNT) for user in users]
    clients += [
        (f"library{index}", users[1 + index % len(USER_IDS)])
        for index in range(deployment.options.library_count)
    ]
    agents = []
    for client, (user_id, group_ids) in clients:
        mount_point = deployment.directory / client if client in deployment.mounts else None
        agents.append(
            Agent(
                f"{client}-user{user_id}",
                user_id,
                group_ids,
                reference_directory,
                mount_point,
                deployment.addresses,
            )
        )
        stack.callback(agents[-1].process.kill)
    return agents


def run_program(options, comparison, stack):
    deployment = Deployment(options)
    reference_directory = deployment.directory / "reference"
    reference_directory.mkdir()
    episode_names = [name for name in EPISODE_NAMES if name not in options.without]
    if options.topology == "single":
        (data_directory,) = deployment.server_hosts
        data_directory.mkdir()
        mount_options = f"size={DISK_MIB}m,mode=700"
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", mount_options, "data", data_directory], check=True
        )
        stack.callback(subprocess.run, ["umount", "--lazy", data_directory])
    elif "fill_disk" in episode_names:
        episode_names.remove("fill_disk")
    stack.callback(deployment.stop_processes)
    deployment.start_server()
    for index in range(MOUNT_COUNT):
        deployment.start_mount(f"mount{index}", "-o", "shared_mappings")

    generator = random.Random(options.seed)
    agents = start_agents(deployment, reference_directory, stack)
    step_names = [name for name in STEP_WEIGHTS if name not in options.without]
    program = Program(comparison, agents, generator, step_names)
    episodes = Episodes(program, FaultInjector(deployment))
    program.create_files()
    pending_names = []
    for step_index in range(1, options.step_count + 1):
        program.run_step()
        if step_index % options.episode_interval == 0 and episode_names:
            pending_names = pending_names or generator.sample(episode_names, len(episode_names))
            episodes.run_episode(pending_names.pop())
    program.compare_trees()
    for path in deployment.directory.glob("*.log"):
        if "Sanitizer:" in path.read_text():
            raise Mismatch(f"{path} has a sanitizer report")
    if deployment.crashes:
        raise Mismatch(", ".join(deployment.crashes))


def main():
    options = parse_options()
    if os.geteuid() != 0 or not os.access("/dev/fuse", os.W_OK):
        print("skipped: needs root and /dev/fuse")
        return SKIPPED_STATUS
    sys.path.insert(0, str(options.build_directory / "python"))
    options.output_directory = pathlib.Path(tempfile.mkdtemp(prefix="rangefs-differential-"))
    options.output_directory.chmod(0o755)
    trace_path = options.output_directory / "trace.log"
    with open(trace_path, "w", buffering=1) as trace_file:
        comparison = Comparison(trace_file)
        try:
            with contextlib.ExitStack() as stack:
                run_program(options, comparison, stack)
        except Mismatch as mismatch:
            print(*trace_path.read_text().splitlines()[-20:], sep="\n")
            print(f"all calls and the logs are in {options.output_directory}")
            print(f"FAILED seed {options.seed}: {mismatch}")
            return 1
    print(", ".join(f"{name} {count}" for name, count in sorted(comparison.counts.items())))
    shutil.rmtree(options.output_directory)
    print("PASSED")
    return 0


if __name__ == "__main__":
    sys.exit(main())
