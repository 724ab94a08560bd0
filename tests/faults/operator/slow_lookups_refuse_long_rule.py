#!/usr/bin/env python3
"""A user database that answers every lookup in 100 ms makes the server refuse a rule's clients.

The rule lists 800 users by name. An LD_PRELOAD shim delays each getpwnam_r, as with a distant
directory service. No lookup blocks, but the rule takes 80 s, and the server's timeout of 60 s is
for the whole rule. Its clients are disconnected and refused for the rest of each refresh. With
--control the lookups are not delayed.
"""

import os
import subprocess
import time

from account_support import create_accounts, format_connection, write_database
from operator_harness import IS_CONTROL, Agent, Server, run_scenario, write_file

USER_COUNT = 800
DURATION_SECONDS = 95
SHIM_SOURCE = """
#include <dlfcn.h>
#include <pwd.h>
#include <stdlib.h>
#include <unistd.h>
extern "C" int getpwnam_r(const char* name, passwd* entry, char* buffer, size_t size,
                          passwd** result) {
  if (access(getenv("DELAY_MARKER"), F_OK) == 0) usleep(100000);
  return reinterpret_cast<decltype(&getpwnam_r)>(dlsym(RTLD_NEXT, "getpwnam_r"))(
      name, entry, buffer, size, result);
}
"""


def check_connections(workspace):
    shim_path, marker_path = workspace.get_path("shim.so"), workspace.get_path("delay")
    command = ["g++", "-shared", "-fPIC", "-x", "c++", "-", "-o", shim_path]
    subprocess.run(command, input=SHIM_SOURCE.encode(), check=True)
    options = create_accounts(workspace)
    user_ids = {"root": 0} | {f"user{index}": 5000 + index for index in range(USER_COUNT)}
    lines = [f"{name}:x:{uid}:{uid}::/:/bin/sh\n" for name, uid in user_ids.items()]
    write_database(workspace, "passwd", lines)
    with open(options[1]) as file:
        settings = file.read().split("[[client]]")[0]
    settings += f'[[client]]\ncertificate = "CN=alice"\ngroups = "*"\nusers = {list(user_ids)}\n'
    write_file(options[1], settings.encode())
    server = Server(workspace, options=options)
    server.start(env={**os.environ, "LD_PRELOAD": shim_path, "DELAY_MARKER": marker_path})
    agent = Agent(workspace)
    agent.run_source(
        "def read_ledger():\n"
        f"    with {format_connection(workspace, server, 'alice')} as client:\n"
        "        return client.open('ledger', 'c+').read(0, 6)"
    )
    agent.run_source("read_ledger()")
    if not IS_CONTROL:
        write_file(marker_path, b"")
    start_time = time.monotonic()
    expected = f"the client connects and reads for {DURATION_SECONDS} s"
    while (elapsed_seconds := time.monotonic() - start_time) < DURATION_SECONDS:
        reply = agent.try_source("read_ledger()", 40)
        if reply[0] != "ok":
            log_lines = [line for line in server.read_log().splitlines() if "database" in line]
            return False, expected, f"after {elapsed_seconds:.0f} s: {reply[:2]}, {log_lines}"
        time.sleep(1)
    return True, expected, expected


run_scenario(check_connections)
