#!/usr/bin/env python3
"""`restore --path` exits with 0, but two names that were one file in the snapshot stay two files.

One name was replaced by a rename after the snapshot. --control removes that name instead.
"""
import os

from operator_harness import IS_CONTROL, Server, read_file, run_scenario, write_file


def check_link(workspace):
    server = Server(workspace).start()
    mountpoint = workspace.start_mount(server.address)
    ledger_path, link_path = mountpoint + "/2027.ledger", mountpoint + "/current"
    write_file(ledger_path, b"sunday")
    os.link(ledger_path, link_path)
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    if IS_CONTROL:
        os.unlink(link_path)
    else:
        write_file(link_path + ".new", b"monday")
        os.rename(link_path + ".new", link_path)
    server.run_command("restore", "--snapshot", "sunday", "--path", "/", check=True)
    write_file(link_path, b"tuesday")
    data = read_file(ledger_path)
    return data == b"tuesday", "a write to /current reaches /2027.ledger: b'tuesday'", data


run_scenario(check_link)
