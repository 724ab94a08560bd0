#!/usr/bin/env python3
"""`write_and_release` writes past the end of its lock, into a record that another owner holds."""

import errno

from operator_harness import Server, run_scenario


def check_write(workspace):
    import rangefs

    ledger = rangefs.Client(Server(workspace).start().address).open("ledger", "x+")
    ledger.write(0, b"aaaabbbb")
    lock = ledger.lock(0, 4)
    with ledger.lock(4, 4):
        try:
            lock.write_and_release(b"ccccc")
            return False, "EINVAL", ledger.read(0, 8)
        except OSError as error:
            actual = [errno.errorcode[error.errno], ledger.read(0, 8)]
        actual.append(ledger.test_lock(0, 4) is not None)
        lock.write_and_release(b"cccc")
        actual += [ledger.read(0, 8), ledger.test_lock(0, 4) is not None]
    expected = ["EINVAL", b"aaaabbbb", True, b"ccccbbbb", False]
    return actual == expected, expected, actual


run_scenario(check_write)
