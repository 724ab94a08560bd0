#!/usr/bin/python3
"""Adds AMOUNT to the balance of ACCOUNT in a ledger file, and prints the new balance.

Each account is a 4096-byte record that starts with a little-endian 64-bit balance.
"""

import argparse
import sys

import rangefs

RECORD_SIZE = 4096


def post_amount(ledger: rangefs.File, account: int, amount: int) -> int:
    offset = account * RECORD_SIZE
    with ledger.lock(offset, RECORD_SIZE, timeout=120):
        balance = int.from_bytes(ledger.read(offset, 8), "little", signed=True) + amount
        ledger.write(offset, balance.to_bytes(8, "little", signed=True))
    return balance


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", metavar="HOST:PORT")
    parser.add_argument("path", metavar="PATH")
    parser.add_argument("account", metavar="ACCOUNT", type=int)
    parser.add_argument("amount", metavar="AMOUNT", type=int)
    arguments = parser.parse_args()
    try:
        with rangefs.Client(arguments.address) as client:
            with client.open(arguments.path, "c+", permissions=0o664) as ledger:
                print(post_amount(ledger, arguments.account, arguments.amount))
    except OSError as error:
        sys.exit(f"ledger: {error.strerror}")


if __name__ == "__main__":
    main()
