#!/usr/bin/env python3
"""One flipped bit in a file's name in a backup prevents the restore of another file.

--control flips no bit. With --data the bit is in the data of one file, whose frame has both.
"""
import sys

from operator_harness import Agent, IS_CONTROL, Server, read_file, run_scenario, write_file


def check_restore(workspace):
    server = Server(workspace).start()
    Agent(workspace).run_source(
        f"with rangefs.Client('{server.address}') as client:\n"
        "    for path in ('/ledger', '/journal'): client.open(path, 'c+').write(0, b'record')"
    )
    backup = workspace.get_path("sunday.rangefs")
    server.run_command("backup", backup, check=True)
    contents = bytearray(read_file(backup))
    offset = contents.rindex(b"record") if "--data" in sys.argv else contents.index(b"journal")
    contents[offset] ^= 0 if IS_CONTROL else 1
    write_file(backup, contents)
    result = server.run_command("restore", backup, "--path", "/ledger", "--to", "/copy")
    return (
        Agent(workspace).try_source(f"rangefs.Client('{server.address}').open('/copy').read(0, 6)")
        == ("ok", b"record"),
        "/ledger is restored",
        f"status {result.returncode}: {result.stderr.strip()}",
    )


run_scenario(check_restore)
