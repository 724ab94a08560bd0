#!/usr/bin/env python3
"""An open with O_CREAT and O_TRUNC creates its file before a restart, and truncates it afterwards.

The restart loses the reply. Another client has opened the new file, and its stable append is
acknowledged between the two effects. With --control the server does not restart.
"""

import time

import harness


def check_content(environment, is_control):
    environment.start_server()
    proxy = harness.Proxy()
    creator = environment.start_client("creator", proxy.address)
    appender = environment.start_client("appender")
    requests = []

    def withhold_reply(record, is_from_client):
        if is_from_client and b"journal" in record:
            requests.append(record)
        elif requests and record[:4] == requests[0][:4]:
            proxy.is_partitioned = True
            harness.wait_until(lambda: not proxy.is_partitioned, 20, "the end of the partition")
            if not is_control:
                raise ConnectionResetError  # The proxy closes the connection without the reply.

    proxy.on_record = withhold_reply
    creator.send_source("journal = client.open('journal', 'w+')")
    harness.wait_until(lambda: proxy.is_partitioned, 10, "the reply to the creation")
    proxy.on_record = lambda record, is_from_client: time.sleep(0.15)  # The creator's latency.
    appender.run_source("journal = client.open('journal', 'r+')")
    appender.send_source("journal.append(b'entry')")
    if not is_control:
        environment.stop_server()
        environment.start_server()
    proxy.is_partitioned = False
    for agent in (appender, creator):
        reply = agent.receive_reply(15)
        if not reply or reply["error"]:
            raise harness.HarnessError(f"the append or the open failed: reply={reply}")
    content = appender.run_source("journal.read(0, 100).decode()")
    return content == "entry", "the file has 'entry'", f"the file has {content!r}"


harness.run_scenario(check_content)
