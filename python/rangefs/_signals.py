"""Runs signal handlers while a call of the main thread waits for an unreachable server."""

import ctypes
import threading
from collections.abc import Callable, Generator
from typing import Any

InterruptCheck = ctypes.CFUNCTYPE(ctypes.c_int)

shutdown_callbacks: list[Callable[[], None]] = []
"""These run before the library shuts the waiting client down."""
_exceptions: list[BaseException] = []


def _run_signal_handlers() -> Generator[int, None, None]:
    """Each resumption runs them, and yields whether the program is about to exit.

    In a function they would run before its `try`, and ctypes would discard their exception.
    """
    is_exiting = False
    new_errors: list[BaseException] = []
    while True:
        try:
            while True:
                if new_errors:
                    is_exiting = isinstance(new_errors[-1], KeyboardInterrupt | SystemExit)
                    _exceptions.clear()  # The callbacks call the library.
                    for callback in shutdown_callbacks if is_exiting else ():
                        callback()
                    _exceptions.append(new_errors.pop())
                yield is_exiting and bool(_exceptions)
        except GeneratorExit:
            return
        except BaseException as error:
            new_errors = [error]


def raise_handler_exception(status: Any, _function: object, _arguments: object) -> Any:
    """The `errcheck` of each call that can wait."""
    if _exceptions and threading.current_thread() is threading.main_thread():
        error = _exceptions[-1]
        _exceptions.clear()
        raise error
    return status


_generator = _run_signal_handlers()
next(_generator)
interrupt_check = InterruptCheck(_generator.__next__)
