#!/usr/bin/python3
"""Runs library and mount clients under faults, and checks their record against the guarantees.

Needs root, /dev/fuse and, for a group or cluster, etcd. Exits with status 1 after a violation.
"""

import argparse
import dataclasses
import json
import os
import pathlib
import shutil
import sys
import tempfile
import threading
import time

from checker import Checker, Fault, read_calls
from corruptions import list_undetected_corruptions
from deployment import MOUNT_COUNT, TIMEOUT_SECONDS, Deployment
from faults import FaultInjector


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topology", choices=["single", "group", "cluster"])
    parser.add_argument("--seed", type=int, default=1, help="selects the workload and fault order")
    parser.add_argument("--faults", nargs="+", help="methods of FaultInjector; default: all")
    parser.add_argument("--worker-count", type=int, default=32, help="at least 14")
    parser.add_argument("--lease-seconds", type=int, default=5)
    parser.add_argument("--test-checker", action="store_true", help="also check corrupted records")
    parser.add_argument("--recheck", type=pathlib.Path, help="check this output directory again")
    default_build_directory = pathlib.Path(__file__).resolve().parents[2] / "build"
    parser.add_argument("--build-directory", type=pathlib.Path, default=default_build_directory)
    return parser.parse_args()


def create_files(deployment):
    package_directory = str(deployment.options.build_directory / "python")
    os.environ["PYTHONPATH"] = package_directory
    sys.path.insert(0, package_directory)
    import rangefs
    from worker import RECORD_COUNT, RECORD_SIZE, list_paths

    with rangefs.Client(deployment.addresses) as client:
        for volume in deployment.volumes:
            for path in list_paths(volume, deployment.options.worker_count):
                with client.open(path, "x+") as file:
                    file.write(0, bytes(RECORD_COUNT * RECORD_SIZE))


def wait_for_workers(deployment):
    for index, process in deployment.workers.items():
        if process.wait(TIMEOUT_SECONDS) != 0:
            raise RuntimeError(f"worker {index} exited with status {process.returncode}")


def print_disk_stalls(directory):
    """Helps to tell a stalled disk from a stalled server. The checker excuses neither."""
    with tempfile.TemporaryFile(dir=directory) as file:
        while not (directory / "stop").exists():
            start = time.monotonic()
            os.pwrite(file.fileno(), b"1", 0)
            os.fdatasync(file.fileno())
            if (duration := time.monotonic() - start) > 0.5:
                print(f"an unrelated fdatasync at {start:.1f} took {duration:.1f} s", flush=True)
            time.sleep(0.05)


def count_range_grants(deployment):
    """Since the latest start of each server. Shows that the workload uses range delegations."""
    reports = (deployment.run_admin(member, "status") for member in deployment.server_hosts)
    return sum(report.get("totals", {}).get("range_grants", 0) for report in reports)


def record_run(options):
    deployment = Deployment(options)
    if len(deployment.volumes) > 1:
        options.worker_count += len(deployment.volumes)
    injector = FaultInjector(deployment)
    try:
        deployment.start_server()
        create_files(deployment)
        for index in range(MOUNT_COUNT):
            deployment.start_mount(f"mount{index}")
        for index in range(options.worker_count):
            deployment.start_worker(index)
        threading.Thread(target=print_disk_stalls, args=[deployment.directory], daemon=True).start()
        time.sleep(4)
        range_grant_count = count_range_grants(deployment)
        for name in options.faults or injector.list_actions():
            print(f"{time.strftime('%T')} {time.monotonic():.1f} {name}", flush=True)
            injector.run_action(name)
            time.sleep(2)
            range_grant_count += count_range_grants(deployment)
        (options.output_directory / "stop").touch()
        wait_for_workers(deployment)
        for injector.volume in deployment.volumes:
            injector.restart_server()
        deployment.start_worker(0, client="reader")
        wait_for_workers(deployment)
        if deployment.crashes or not range_grant_count:
            raise RuntimeError(f"crashes={deployment.crashes}, {range_grant_count=}")
    finally:
        faults = [dataclasses.asdict(fault) for fault in injector.faults]
        (options.output_directory / "faults.json").write_text(json.dumps(faults, indent=1))
        deployment.stop_processes()


def print_report(checker):
    for fault in checker.server_faults:
        volumes = sorted(checker.acknowledged_writes)
        outages = ", ".join(f"{checker.measure_outage(fault, volume):.2f}" for volume in volumes)
        print(f"{fault.name} on {fault.volume or '/'}: longest time without a write {outages} s")
    print(f"{len(checker.calls)} calls, {len(checker.faults)} faults, {dict(checker.counts)}")
    for check, messages in checker.violations.items():
        print(f"FAILED {check}: {len(messages)} violations", *messages[:5], sep="\n  ")


def main():
    options = parse_options()
    directory = options.recheck or pathlib.Path(tempfile.mkdtemp(prefix="rangefs-promises-"))
    options.output_directory = directory
    print(f"output directory, kept after a failure: {directory}", flush=True)
    if not options.recheck:
        record_run(options)
    faults = [Fault(**fault) for fault in json.loads((directory / "faults.json").read_text())]
    checker = Checker(read_calls(directory), faults, options.lease_seconds)
    violations = checker.run_checks()
    print_report(checker)
    if violations:
        return 1
    if options.test_checker:
        undetected_checks = list_undetected_corruptions(checker)
        print(f"undetected corruptions: {undetected_checks}")
        if undetected_checks:
            return 1
    if not options.recheck:
        shutil.rmtree(directory)
    print("PASSED")
    return 0


if __name__ == "__main__":
    sys.exit(main())
