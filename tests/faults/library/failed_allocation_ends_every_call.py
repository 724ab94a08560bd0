#!/usr/bin/env python3
"""After any one failed allocation, a client either works or fails every call with kShutDown.

No call hangs, no callback is lost or repeated, and the program does not crash.
"""

import subprocess

import harness


def check_calls_end():
    program_path = harness.compile_program("failed_allocations.cpp")
    arguments = [program_path, harness.Server().address]
    process = harness.start_process(arguments, stdout=subprocess.PIPE, text=True)
    expected = "the program ends with status 0, and each callback has run once"
    try:
        counts = [int(word) for word in process.communicate(timeout=80)[0].split()]
    except subprocess.TimeoutExpired:
        return False, expected, "a call hangs"
    print("repetitions, halted clients, miscounted callbacks:", counts)
    is_correct = process.returncode == 0 and counts[1] > 0 and counts[2] == 0
    return is_correct, expected, f"status={process.returncode} {counts=}"


harness.run_scenario(check_calls_end)
