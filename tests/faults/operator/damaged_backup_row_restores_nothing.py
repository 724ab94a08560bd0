#!/usr/bin/env python3
"""One flipped bit in a file's name in a backup prevents the restore of another file.

--control flips no bit.
"""

from operator_harness import Agent, HarnessError, IS_CONTROL, Server, flip_bit, run_scenario


def check_restore(workspace):
    server = Server(workspace).start()
    Agent(workspace).run_source(
        f"with rangefs.Client('{server.address}') as client:\n"
        "    for path in ('/ledger', '/journal'): client.open(path, 'c+').write(0, b'record')"
    )
    backup = workspace.get_path("sunday.rangefs")
    server.run_command("backup", backup, check=True)
    if not IS_CONTROL and flip_bit(backup, b"journal") == 0:
        raise HarnessError("the backup lacks the name of /journal")
    result = server.run_command("restore", backup, "--path", "/ledger", "--to", "/copy")
    return (
        Agent(workspace).try_source(f"rangefs.Client('{server.address}').open('/copy').read(0, 6)")
        == ("ok", b"record"),
        "/ledger is restored",
        f"status {result.returncode}: {result.stderr.strip()}",
    )


run_scenario(check_restore)
