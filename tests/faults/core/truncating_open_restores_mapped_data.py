#!/usr/bin/env python3
"""A write-back during an open with O_TRUNC restores mapped data that the truncation removed.

Another process causes the write-back with a non-blocking request for a shared lock, which fails.
With --control that request follows the open.
"""

import threading

import harness


def check_truncation(environment, is_control):
    environment.start_server()
    proxy = harness.Proxy()
    mount_point, _ = environment.start_mount("mount", proxy.address, "shared_mappings")
    reader = environment.start_client("reader")
    writer, poller = environment.start_agent(), environment.start_agent()
    for agent in (writer, poller):
        agent.run_source(f"import mmap; path = {mount_point + '/ledger'!r}")
        agent.run_source("first = os.open(path, os.O_RDWR | os.O_CREAT)")
    writer.run_source("fcntl.flock(first, fcntl.LOCK_EX); os.write(first, b'.' * 8192)")
    writer.run_source("mapping = mmap.mmap(first, 8192); mapping[5000:5003] = b'old'")
    truncated, late_write_sent = threading.Event(), threading.Event()

    def delay_truncation_reply(record, is_from_client):
        if is_from_client:
            if truncated.is_set() and b"\0\0\0\3old" in record:
                late_write_sent.set()
        elif not truncated.is_set():
            if reader.run_source("client.get_attributes('ledger').size") == 0:
                truncated.set()
                late_write_sent.wait(3)

    proxy.on_record = delay_truncation_reply
    writer.send_source("second = os.open(path, os.O_RDWR | os.O_TRUNC)")
    harness.wait_until(truncated.is_set, 10, "the truncation")
    lock_command = "fcntl.flock(first, fcntl.LOCK_SH | fcntl.LOCK_NB)"
    if not is_control:
        poller.send_source(lock_command)
    open_reply = writer.receive_reply(10)
    lock_reply = poller.try_command(lock_command) if is_control else poller.receive_reply(10)
    if not open_reply or open_reply["error"] or not lock_reply or not lock_reply["error"]:
        raise harness.HarnessError(f"open_reply={open_reply} lock_reply={lock_reply}")
    writer.run_source("os.write(second, b'new'); os.fsync(second)")
    writer.run_source("mapping.close(); os.close(second); os.close(first)")
    reader = environment.start_client("reader")
    data = reader.run_source("client.open('ledger').read(0, 8192).decode()")
    return (
        data == "new",
        "3 bytes that end with 'new'",
        f"{len(data)} bytes that end with {data[-3:]!r}",
    )


harness.run_scenario(check_truncation)
