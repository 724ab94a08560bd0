"""The harness that all fault tests share. Each component's directory extends it with its topology.

A script imports these names from its component's harness.
"""

from common.agent import Agent
from common.files import read_file, write_file
from common.network import find_free_port, is_listening
from common.programs import BUILD_DIRECTORY, PROGRAM, get_build_directory, get_program, run_rangefs
from common.scenario import IS_CONTROL, report_scenario
from common.waiting import BackgroundCall, HarnessError, poll_until, wait_until
from common.workspace import Workspace, is_mounted

# With the 400 ms of a majority, a brief stall of the host can replace a script's primary.
PRIMARY_LEASE_SETTING = "primary_lease_milliseconds = 1000"

__all__ = [
    "Agent",
    "BUILD_DIRECTORY",
    "BackgroundCall",
    "HarnessError",
    "IS_CONTROL",
    "PRIMARY_LEASE_SETTING",
    "PROGRAM",
    "Workspace",
    "find_free_port",
    "get_build_directory",
    "get_program",
    "is_listening",
    "is_mounted",
    "poll_until",
    "read_file",
    "report_scenario",
    "run_rangefs",
    "wait_until",
    "write_file",
]
