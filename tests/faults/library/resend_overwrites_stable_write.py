#!/usr/bin/env python3
"""The resend of an unstable write replaces a later stable write of the same bytes.

The server executes the unstable write, then the stable one, and a broken connection loses both
replies. The library retransmits them in slot order, which is the reverse. The server then crashes.
With --control the connection does not break.
"""

from harness import IS_CONTROL, ClientProcess, Server, run_scenario
from record_proxy import RecordProxy

ATTEMPT_COUNT = 5  # The server can have logged the last write before it is killed.


def write_and_crash(server, proxy, path):
    writer = ClientProcess(proxy.address)
    writer.run_source("import concurrent.futures; pool = concurrent.futures.ThreadPoolExecutor(3)")
    writer.run_source(f"ledger = client.open({path!r}, 'c+'); lock = ledger.lock()")
    proxy.withholds_replies = True
    writer.run_source("query = pool.submit(client.get_attributes, '/')")  # Occupies slot 0.
    query_reply = proxy.take_reply()
    writer.run_source("first = pool.submit(ledger.write, 0, b'draft', stable=False)")
    first_reply = proxy.take_reply()
    proxy.deliver_reply(query_reply)
    writer.run_source(
        "attributes = query.result(); second = pool.submit(ledger.write, 0, b'final')"
    )
    second_reply = proxy.take_reply()
    if IS_CONTROL:
        proxy.withholds_replies = False
        proxy.deliver_reply(first_reply + second_reply)
    else:
        proxy.drop_connection()
    writer.run_source("first.result(); second.result()")
    contents_before = writer.run_source("ledger.read(0, 5)")
    writer.run_source(
        f"ledger.write(8192, b'other', stable=False); os.kill({server.process.pid}, 9)"
    )
    server.restart()
    writer.run_source("ledger.commit(); lock.release(); ledger.close(); client.close()")
    reader = ClientProcess()
    contents_after = reader.run_source(f"client.open({path!r}).read(0, 5)")
    reader.run_source("client.close()")
    return contents_before, contents_after


def check_stable_write_survives():
    server, proxy = Server(), RecordProxy()
    for index in range(ATTEMPT_COUNT):
        before, after = write_and_crash(server, proxy, f"ledger{index}")
        if before != after:
            break
    return before == after, f"{before} after the crash, as before it", f"{after} after the crash"


if __name__ == "__main__":
    run_scenario(check_stable_write_survives)
