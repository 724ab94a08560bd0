"""Starts processes that inherit none of the script's descriptors."""

import ctypes
import gc
import os
import queue
import threading
from concurrent.futures import Future

CLONE_FILES = 0x400


class SpawningThread:
    """A thread with a descriptor table of its own, which has only the standard streams.

    A child closes its copies of a mount's descriptors before `Popen` returns, and such a close can
    wait for the server. So a script with open files would deadlock while it restarts that server.
    """

    def __init__(self):
        self.process_id = os.getpid()
        self.calls = queue.SimpleQueue()
        threading.Thread(target=self.run_calls, daemon=True).start()
        self.call_function(self.unshare_descriptors)

    @staticmethod
    def unshare_descriptors():
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_FILES) != 0:
            raise OSError(ctypes.get_errno(), "unshare(CLONE_FILES) failed")
        os.closerange(3, os.sysconf("SC_OPEN_MAX"))

    def run_calls(self):
        while True:
            function, future = self.calls.get()
            try:
                future.set_result(function())
            except Exception as error:
                future.set_exception(error)

    def call_function(self, function):
        """`function` must not use or return a descriptor that another thread needs."""
        if os.getpid() != self.process_id:
            return function()  # A forked child lacks the thread.
        future = Future()
        # A finalizer of another thread's file would close a descriptor in the wrong table.
        gc.disable()
        try:
            self.calls.put((function, future))
            return future.result()
        finally:
            gc.enable()
