#!/usr/bin/env python3
"""After Ctrl-C in an outage, `Client.close` succeeds although an acknowledged write is lost.

A program writes a record unstably, and the server is killed before it has logged it. The program
gets SIGINT in its next call, which closes the Client from inside. The program catches the
KeyboardInterrupt and calls `Client.close`. That reports only the files that it loses itself, so no
call ever reports the loss.

With --control the program gets no signal.
"""

import pathlib
import signal
import subprocess

import harness

OUTAGE_SECONDS = 6
PROGRAM_SOURCE = """
try:
    client.make_directory("next")
except KeyboardInterrupt:
    pass
client.close()
"""


def close_after_interrupt(environment, is_control):
    shim_path = environment.get_path("shim.so")
    source_path = pathlib.Path(__file__).with_name("stall_write.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim_path, source_path], check=True)
    stall_path = pathlib.Path(environment.get_path("stall"))
    environment.start_server(environment={"LD_PRELOAD": shim_path, "STALL_PATH": str(stall_path)})
    program = environment.start_client("program")
    program.run_source("import signal; signal.signal(signal.SIGINT, signal.default_int_handler)")
    program.run_source("file = client.open('ledger', 'x+'); file.write(0, b'old')")
    stall_path.touch()
    program.run_source("file.write(0, b'new', stable=False)")
    environment.stop_server()
    program.send_source(PROGRAM_SOURCE)
    if program.receive_reply(1) is not None:
        raise harness.HarnessError("the program's calls did not wait for the server")
    if not is_control:
        program.process.send_signal(signal.SIGINT)
    reply = program.receive_reply(OUTAGE_SECONDS)
    environment.start_server()
    error = (reply or program.receive_reply())["error"]
    program.kill_process()
    data = environment.start_client("reader").run_source("client.open('ledger').read(0, 3)", 120)
    return (
        error is not None or data == b"new",
        "Client.close raises an error, or the file has b'new'",
        f"Client.close: {error or 'ok'}; the file has {data}",
    )


harness.run_scenario(close_after_interrupt)
