#!/usr/bin/env python3
"""A Python finalizer's write goes to another file, or crashes: File.__del__ leaves a freed handle.

A Session in a reference cycle flushes its ledgers in __del__, after opening the audit files. The
collector has finalized the ledgers' File objects by then. With --control there is no
cycle.
"""

from harness import IS_CONTROL, ClientProcess, Server, run_scenario

PROGRAM = f"""
import contextlib, gc
FILE_COUNT = 3

class Session:
    def __init__(self, ledgers):
        self.ledgers = ledgers
        self.on_idle = None if {IS_CONTROL} else self.flush_ledgers

    def flush_ledgers(self):
        for ledger in self.ledgers:
            with contextlib.suppress(OSError):
                ledger.write(0, b"LEDGER")

    def __del__(self):
        audit_files = [client.open(f"audit{{index}}") for index in range(FILE_COUNT)]
        self.flush_ledgers()

for index in range(FILE_COUNT):
    with client.open(f"audit{{index}}", "c+") as audit_file:
        audit_file.write(0, b"audit record")
for _ in range(100):
    Session([client.open(f"ledger{{index}}", "c+") for index in range(FILE_COUNT)])
    gc.collect()
"""


def check_finalizer_writes_no_other_file():
    Server()
    program, reader = ClientProcess(), ClientProcess()
    expected = {b"audit record"}
    try:
        program.run_source(PROGRAM, 60)
    except EOFError:
        program.process.wait()
        return False, expected, f"the program crashed with exitcode={program.process.poll()}"
    actual = reader.run_source("{client.open(f'audit{index}').read(0, 100) for index in range(3)}")
    return actual == expected, f"the audit files contain {expected}", f"they contain {actual}"


if __name__ == "__main__":
    run_scenario(check_finalizer_writes_no_other_file)
