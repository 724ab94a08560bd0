"""Finds and runs the programs of this build and of earlier releases."""

import os
import subprocess

from common.waiting import HarnessError


def get_build_directory(version="current"):
    """`version` is a release such as "0.4.0", or "current"."""
    if version == "current":
        return os.environ["RANGEFS_BUILD_DIRECTORY"]
    return os.path.join(os.environ["RANGEFS_" + version.replace(".", "_")], "build")


def get_program(version="current"):
    return os.path.join(get_build_directory(version), "rangefs")


BUILD_DIRECTORY = get_build_directory()
PROGRAM = get_program()


def run_rangefs(*arguments, version="current", check=False, timeout=90, **options):
    result = subprocess.run(
        [get_program(version), *map(str, arguments)],
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout,
        **options,
    )
    if check and result.returncode != 0:
        raise HarnessError(f"rangefs {arguments} exited with {result.returncode}: {result.stderr}")
    return result


def check_member_export(result):
    """Raises unless the only problem of an export is that its source is a stopped member."""
    is_reported = "stopped member of a replica group" in result.stderr
    if not is_reported or "; problems: 1\n" not in result.stderr:
        raise HarnessError(f"export failed: {result}")
