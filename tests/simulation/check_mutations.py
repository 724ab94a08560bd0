#!/usr/bin/python3
"""Removes each safeguard of mutations.toml from a temporary copy of the source tree, and checks
that the simulator then reports a violation."""

import argparse
import concurrent.futures
import os
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from typing import Any

SCRIPT_DIRECTORY = pathlib.Path(__file__).resolve().parent
SEEDS_PER_PROCESS = 100


def build_simulator(tree: pathlib.Path, job_count: int) -> None:
    command = ["ninja", "-C", str(tree / "build"), f"-j{job_count}", "rangefs-simulator"]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(result.stdout + result.stderr)


def find_violation(tree: pathlib.Path, mode: list[str], seed_count: int, job_count: int) -> str:
    """Returns the report for the lowest failing seed, or an empty string."""

    def run_seeds(first_seed: int) -> str:
        command = [str(tree / "build/rangefs-simulator"), f"--seed={first_seed}",
                   f"--count={SEEDS_PER_PROCESS}", "--max-failures=1"]
        result = subprocess.run(command + mode, capture_output=True, text=True)
        return result.stdout.splitlines()[0] if result.returncode != 0 else ""

    with concurrent.futures.ThreadPoolExecutor(job_count) as executor:
        reports = executor.map(run_seeds, range(0, seed_count, SEEDS_PER_PROCESS))
        report = next(filter(None, reports), "")
        executor.shutdown(cancel_futures=True)
    return report


def apply_mutation(source: str, mutation: dict[str, Any]) -> str:
    """Replaces `old`, in which any run of white space matches any other, with `new`."""
    pattern = r"\s+".join(re.escape(word) for word in mutation["old"].split())
    mutated, count = re.subn(pattern, lambda _: mutation["new"], source)
    if count != mutation.get("count", 1):
        sys.exit(f"{mutation['file']} has {count} occurrences of {mutation['old']!r}")
    return mutated


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutations to check; default: all")
    parser.add_argument("--seeds", type=int, default=20_000, help="limit for each mutation")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    mutations = tomllib.loads((SCRIPT_DIRECTORY / "mutations.toml").read_text())
    if unknown_names := set(arguments.names) - set(mutations):
        parser.error(f"unknown mutations: {', '.join(sorted(unknown_names))}")
    mutations = {name: mutations[name] for name in arguments.names or mutations}

    missed_count = 0
    with tempfile.TemporaryDirectory() as directory:
        tree = pathlib.Path(directory) / "tree"
        shutil.copytree(SCRIPT_DIRECTORY.parents[1], tree,
                        ignore=shutil.ignore_patterns(".git", "build", "build-*"))
        for mutation in mutations.values():
            apply_mutation((tree / mutation["file"]).read_text(), mutation)
        subprocess.run(["cmake", "-S", tree, "-B", tree / "build", "-G", "Ninja"], check=True,
                       stdout=subprocess.DEVNULL)
        build_simulator(tree, arguments.jobs)
        unmodified = pathlib.Path(shutil.copy(tree / "build/rangefs-simulator", directory))

        for name, mutation in mutations.items():
            path = tree / mutation["file"]
            source = path.read_text()
            path.write_text(apply_mutation(source, mutation))
            build_simulator(tree, arguments.jobs)
            mode = ["--group"] if mutation.get("group") else []
            report = find_violation(tree, mode, arguments.seeds, arguments.jobs)
            if seed := re.search(r"seed (\d+):", report):
                command = [str(unmodified), f"--seed={seed[1]}", *mode]
                if subprocess.run(command, stdout=subprocess.DEVNULL).returncode != 0:
                    sys.exit(f"the unmodified code fails too: {report}")
            print(f"{name}: {report or 'NOT DETECTED'}", flush=True)
            missed_count += not report
            path.write_text(source)
    print(f"{len(mutations) - missed_count} of {len(mutations)} mutations detected")
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
