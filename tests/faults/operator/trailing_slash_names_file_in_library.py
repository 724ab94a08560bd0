#!/usr/bin/env python3
"""The library ignores a trailing slash, so it creates, replaces or removes a regular file.

The expected errors are those of a local file system on Linux.
"""

import errno

from operator_harness import Server, run_scenario

CALLS = {
    "rename('source', 'new/')": "ENOTDIR",
    "rename('source', 'ledger/')": "ENOTDIR",
    "rename('source/', 'new')": "ENOTDIR",
    "rename('missing', 'new/')": "ENOENT",
    "remove('ledger/')": "ENOTDIR",
    "open('new/', 'c+')": "EISDIR",
    "open('new/.', 'c+')": "ENOENT",
    "open('ledger/', 'w+')": "EISDIR",
    "open('ledger/.', 'w+')": "ENOTDIR",
    "open('ledger/', 'r+')": "ENOTDIR",
    "open('missing/', 'r+')": "ENOENT",
    "open('directory/', 'r+')": "EISDIR",
    "open_and_lock('ledger/', 0, 4)": "ENOTDIR",
    "get_attributes('ledger/')": "ENOTDIR",
    "get_attributes('ledger/.')": "ENOTDIR",
    "set_extended_attribute('ledger/', 'user.name', b'')": "ENOTDIR",
    "set_acl('ledger/', 'u::rw-,g::---,o::---')": "ENOTDIR",
    "get_attributes('directory/')": "ok",
    "make_directory('first/')": "ok",
    "rename('first/', 'second/')": "ok",
    "remove('second/')": "ok",
}


def get_outcome(client, call):
    try:
        eval("client." + call, {"client": client})
        return "ok"
    except OSError as error:
        return errno.errorcode[error.errno]


def check_calls(workspace):
    import rangefs

    client = rangefs.Client(Server(workspace).start().address)
    client.make_directory("directory")
    for name in "source", "ledger":
        with client.open(name, "x+") as file:
            file.write(0, name.encode())
    expected = CALLS | {"names": ["directory", "ledger", "source"], "ledger": b"ledger"}
    actual = {call: get_outcome(client, call) for call in CALLS}
    actual["names"] = sorted(client.list_directory())
    actual["ledger"] = client.open("ledger", "c+").read(0, 16)
    return actual == expected, expected, actual


run_scenario(check_calls)
