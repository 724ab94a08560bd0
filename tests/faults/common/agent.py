"""A separate Python process with the client library, which evaluates source text."""

import ast
import json
import os
import select
import signal
import subprocess
import sys
from typing import NamedTuple

from common.programs import get_build_directory
from common.waiting import HarnessError

AGENT_SOURCE = """
import errno, fcntl, json, mmap, os, struct, sys, threading, time
import rangefs

def serve_requests(scope, requests=sys.stdin, get_time=time.monotonic, encode=json.dumps):
    for line in requests:
        source, start_time = json.loads(line), get_time()
        try:
            try:
                code = compile(source, "<agent>", "eval")
            except SyntaxError:
                code = compile(source, "<agent>", "exec")
            status, text = "ok", repr(eval(code, scope))
        except Exception as error:
            status, text = type(error).__name__, str(error)
        print(encode([status, text, get_time() - start_time]), flush=True)

serve_requests(globals())
"""


class Reply(NamedTuple):
    status: str  # "ok", the name of an exception, "timeout" or "exited".
    text: str = ""  # The `repr` of the value, or the exception's message.
    seconds: float | None = None

    def parse_value(self):
        """Returns `text` unless it is the `repr` of a literal."""
        try:
            return ast.literal_eval(self.text) if self.status == "ok" else self.text or None
        except (SyntaxError, ValueError):
            return self.text


class Agent:
    default_timeout = 30

    def __init__(self, workspace, version="current", log_name="agent", **options):
        self.process = workspace.spawn_process(
            [sys.executable, "-B", "-c", AGENT_SOURCE],
            log_name,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
            env={**os.environ, "PYTHONPATH": os.path.join(get_build_directory(version), "python")},
            **options,
        )
        self.unread_output = b""

    def send_source(self, source):
        self.process.stdin.write(json.dumps(source).encode() + b"\n")

    def read_reply(self, timeout):
        while b"\n" not in self.unread_output:
            if not select.select([self.process.stdout], [], [], timeout)[0]:
                return Reply("timeout")
            if not (data := self.process.stdout.read(1 << 16)):
                return Reply("exited", f"status={self.process.wait()}")
            self.unread_output += data
        line, _, self.unread_output = self.unread_output.partition(b"\n")
        return Reply(*json.loads(line))

    def receive_result(self, timeout=None):
        """Returns ("ok", value), (exception name, message), ("timeout", None) or ("exited", _)."""
        reply = self.read_reply(self.default_timeout if timeout is None else timeout)
        return reply.status, reply.parse_value()

    def try_source(self, source, timeout=None):
        self.send_source(source)
        return self.receive_result(timeout)

    def check_source(self, source, timeout=None):
        self.send_source(source)
        reply = self.read_reply(self.default_timeout if timeout is None else timeout)
        if reply.status != "ok":
            raise HarnessError(f"source={source!r} failed: {reply.status}: {reply.text}")
        return reply

    def run_source(self, source, timeout=None):
        return self.check_source(source, timeout).parse_value()

    def pause_process(self):
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WNOWAIT)

    def resume_process(self):
        self.process.send_signal(signal.SIGCONT)

    def kill_process(self):
        self.process.kill()
        self.process.wait()
