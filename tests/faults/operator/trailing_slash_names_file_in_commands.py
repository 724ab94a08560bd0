#!/usr/bin/env python3
"""`restore` ignores a trailing slash, so it creates or overwrites a regular file."""

import os

from operator_harness import Server, run_scenario


def check_commands(workspace):
    import rangefs

    server = Server(workspace).start()
    client = rangefs.Client(server.address)

    def write_file(path, data):
        with client.open(path, "w+") as file:
            file.write(0, data)

    def is_accepted(*arguments):
        result = server.run_command(*arguments)
        print(arguments, result.stderr)
        return result.returncode == 0

    def is_restored(*arguments):
        return is_accepted("restore", "--snapshot", "monday", "--path", *arguments)

    client.make_directory("directory")
    write_file("ledger", b"monday")
    server.run_command("admin", "create-snapshot", "monday", check=True)
    for path in "ledger", "later":
        write_file(path, b"friday")
    backup_path = workspace.get_path("backup")
    actual = {
        "file to /new/": is_restored("/ledger", "--to", "/new/"),
        "file to /later/": is_restored("/ledger", "--to", "/later/"),
        "file to /later/.": is_restored("/ledger", "--to", "/later/."),
        "/ledger/ in place": is_restored("/ledger/"),
        "locks of /ledger/": is_accepted("admin", "locks", "/ledger/"),
        "backup to a missing directory": is_accepted("backup", backup_path + "/"),
        "backup exists": os.path.exists(backup_path),
    }
    expected = dict.fromkeys(actual, False) | {
        "directory to /copy/": True,
        "locks of /directory/": True,
        "names": ["copy", "directory", "later", "ledger"],
        "data": [b"friday"] * 2,
    }
    actual["directory to /copy/"] = is_restored("/directory/", "--to", "/copy/")
    actual["locks of /directory/"] = is_accepted("admin", "locks", "/directory/")
    actual["names"] = sorted(client.list_directory())
    actual["data"] = [client.open(path).read(0, 16) for path in ("ledger", "later")]
    return actual == expected, expected, actual


run_scenario(check_commands)
