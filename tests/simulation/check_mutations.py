#!/usr/bin/python3
"""Links the simulator without each safeguard of mutations.toml in turn, and checks that it then
reports a violation, or that the entry's test fails. The source tree stays unchanged."""

import argparse
import concurrent.futures
import json
import os
import pathlib
import re
import shlex
import subprocess
import sys
import tempfile
import tomllib
from typing import Any

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parents[2]
SIMULATOR = "rangefs-simulator"


def apply_mutation(mutation: dict[str, Any]) -> dict[pathlib.Path, str]:
    """Returns the changed sources. In `old`, any run of white space matches any other."""
    sources: dict[pathlib.Path, str] = {}
    for edit in [mutation, *mutation.get("more_edits", [])]:
        path = SOURCE_DIRECTORY / edit["file"]
        pattern = r"\s+".join(re.escape(word) for word in edit["old"].split())
        source = sources.get(path) or path.read_text()
        sources[path], count = re.subn(pattern, lambda _: str(edit["new"]), source)
        if count != edit.get("count", 1):
            raise ValueError(f"{edit['file']} has {count} occurrences of {edit['old']!r}")
    return sources


def get_program(mutation: dict[str, Any]) -> str:
    return str(mutation.get("program", SIMULATOR))


class MutationChecker:
    def __init__(self, build_directory: pathlib.Path, seed_count: int, programs: set[str]) -> None:
        self.build_directory = build_directory
        self.seed_count = seed_count
        self.run_build_command(["ninja", *programs])
        entries = json.loads((build_directory / "compile_commands.json").read_text())
        self.compile_commands = {pathlib.Path(e["file"]): e["command"] for e in entries}

    def run_build_command(self, command: list[str]) -> str:
        result = subprocess.run(command, cwd=self.build_directory, capture_output=True, text=True)
        if result.returncode != 0:
            raise ValueError(result.stdout + result.stderr)
        return result.stdout

    def link_program(self, mutation: dict[str, Any], directory: pathlib.Path) -> pathlib.Path:
        """The linker takes no member of a library whose symbols an earlier object defines."""
        objects = []
        for path, source in apply_mutation(mutation).items():
            copy = directory / path.name
            copy.write_text(source)
            objects.append(f"{copy}.o")
            command = shlex.split(self.compile_commands[path])
            self.run_build_command(
                [*command[: command.index("-o")], "-o", objects[-1], "-c", str(copy)]
            )
        program = get_program(mutation)
        link_line = self.run_build_command(["ninja", "-t", "commands", "-s", program])
        command = shlex.split(link_line.split("&&")[1])
        command[command.index("-o") + 1] = str(directory / program)
        self.run_build_command([command[0], *objects, *command[1:]])
        return directory / program

    def check_test(self, program: pathlib.Path, test_name: str) -> tuple[bool, str]:
        def run_test(path: pathlib.Path) -> int:
            command = [str(path), f"--gtest_filter={test_name}"]
            return subprocess.run(command, capture_output=True).returncode

        if run_test(self.build_directory / program.name) != 0:
            return False, f"THE UNMODIFIED CODE FAILS TOO: {test_name}"
        return (True, f"{test_name} fails") if run_test(program) != 0 else (False, "NOT DETECTED")

    def check_mutation(self, mutation: dict[str, Any]) -> tuple[bool, str]:
        """Returns whether the mutation was detected, and the report for the lowest failing seed."""
        mode = ["--group"] if mutation.get("group") else []
        with tempfile.TemporaryDirectory() as directory:
            try:
                program = self.link_program(mutation, pathlib.Path(directory))
            except ValueError as error:
                return False, f"CANNOT BE BUILT: {error}"
            if "test" in mutation:
                return self.check_test(program, mutation["test"])
            command = [str(program), f"--count={self.seed_count}", "--max-failures=1", *mode]
            output = subprocess.run(command, capture_output=True, text=True).stdout
        report = re.search(r"^seed (\d+):.*", output, re.MULTILINE)
        if not report:
            return False, "NOT DETECTED"
        command = [str(self.build_directory / SIMULATOR), f"--seed={report[1]}", *mode]
        if subprocess.run(command, stdout=subprocess.DEVNULL).returncode != 0:
            return False, f"THE UNMODIFIED CODE FAILS TOO: {report[0]}"
        return True, report[0]


def list_scenario_mutations(mutations: dict[str, Any]) -> dict[str, Any]:
    """Returns, by scenario, the mutation that must make it fail."""
    path = pathlib.Path(__file__).with_name("scenarios") / "safeguards.toml"
    return {
        f"{name}/{safeguard}": mutations[safeguard]
        | {"program": "scenario_test", "test": f"{suite}.{name}"}
        for suite, safeguards in tomllib.loads(path.read_text()).items()
        for name, safeguard in safeguards.items()
    }


def check_patterns(mutations: dict[str, Any]) -> int:
    error_count = 0
    for name, mutation in mutations.items():
        try:
            apply_mutation(mutation)
        except (OSError, ValueError) as error:
            print(f"{name}: {error}")
            error_count += 1
    return 1 if error_count else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="default: all but those marked `undetected`")
    parser.add_argument("--sample", action="store_true", help="only those marked with `sample`")
    parser.add_argument("--scenarios", action="store_true", help="those of safeguards.toml")
    parser.add_argument("--patterns-only", action="store_true", help="only match each `old`")
    parser.add_argument("--seeds", type=int, default=50_000, help="limit for each mutation")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--build-directory", type=pathlib.Path, default=SOURCE_DIRECTORY / "build")
    arguments = parser.parse_args()
    mutations = tomllib.loads(pathlib.Path(__file__).with_name("mutations.toml").read_text())
    if unknown_names := set(arguments.names) - set(mutations):
        parser.error(f"unknown mutations: {', '.join(sorted(unknown_names))}")
    scenario_mutations = list_scenario_mutations(mutations)
    if arguments.patterns_only:
        return check_patterns(mutations)
    selected_names = arguments.names or [
        name
        for name, mutation in mutations.items()
        if (mutation.get("sample") if arguments.sample else not mutation.get("undetected"))
    ]
    mutations = {name: mutations[name] for name in selected_names}
    if arguments.scenarios:
        mutations = scenario_mutations

    programs = {get_program(mutation) for mutation in mutations.values()}
    checker = MutationChecker(arguments.build_directory.resolve(), arguments.seeds, programs)
    detected_count = 0
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        names = {executor.submit(checker.check_mutation, m): name for name, m in mutations.items()}
        for future in concurrent.futures.as_completed(names):
            is_detected, report = future.result()
            print(f"{names[future]}: {report}", flush=True)
            detected_count += is_detected
    print(f"{detected_count} of {len(mutations)} mutations detected")
    return 0 if 0 < detected_count == len(mutations) else 1


if __name__ == "__main__":
    sys.exit(main())
