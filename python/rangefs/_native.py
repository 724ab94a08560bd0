"""Declarations of rangefs.h, and conversions between its values and Python's."""

import atexit
import ctypes
import operator
import os
from collections.abc import Callable, Sequence
from ctypes import POINTER, c_char_p, c_int, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from typing import Any

from rangefs import _errors, _signals

OK = 0
TIMED_OUT = 3
PENDING = 10
WAIT_FOREVER = -1
ACCESS_ACL, DEFAULT_ACL = 1, 2
ATTRIBUTE_CREATE, ATTRIBUTE_REPLACE = 1, 2
MAX_ATTRIBUTE_SIZE = 65536
TO_END = 2**64 - 1
DEFAULT_MODE = 2**32 - 1
SHARED = 1
EXCLUSIVE = 2
CLIENT_NO_DELEGATIONS = 1
OPEN_READ = 1
OPEN_WRITE = 2
OPEN_CREATE = 4
OPEN_EXCLUSIVE = 8
OPEN_TRUNCATE = 16
OPEN_NO_DELEGATION = 32
OPEN_CALLER_WAITS = 64
WRITE_UNSTABLE = 1

_SIGNAL_CHECK_INTERVAL_NS = 50_000_000

_EXCEPTION_TYPES: dict[int, type[OSError]] = {
    1: _errors.LockConflictError,
    2: _errors.GracePeriodError,
    TIMED_OUT: _errors.WaitTimeoutError,
    4: _errors.BadFileError,  # A wait is cancelled only by closing its file.
    5: _errors.LockLostError,
    6: _errors.BadFileError,
    7: _errors.ClientClosedError,
    8: _errors.ConnectionFailedError,
    11: _errors.DeadlockError,
}


class SizedStructure(ctypes.Structure):
    _fields_: Sequence[tuple[str, type[Any]]] = [("struct_size", c_size_t)]

    def __init__(self, **members: object) -> None:
        super().__init__(struct_size=ctypes.sizeof(self), **members)


class ClientOptions(SizedStructure):
    _fields_ = [
        ("flags", c_uint64),
        ("name", c_char_p),
        ("connect_timeout_ns", c_int64),
        ("tls_ca_file", c_char_p),
        ("tls_certificate_file", c_char_p),
        ("tls_key_file", c_char_p),
        ("tls_server_name", c_char_p),
        ("on_event", c_void_p),
        ("event_context", c_void_p),
        ("cache_size", c_uint64),
    ]


class Statistics(SizedStructure):
    _fields_ = [
        ("local_lock_count", c_uint64),
        ("server_lock_count", c_uint64),
        ("message_count", c_uint64),
        ("handoff_count", c_uint64),
        ("reconnect_count", c_uint64),
        ("lost_lock_count", c_uint64),
        ("cached_read_count", c_uint64),
    ]


class Attributes(SizedStructure):
    _fields_ = [
        ("size", c_uint64),
        ("modify_time_ns", c_int64),
        ("mode", c_uint32),
        ("link_count", c_uint32),
        ("uid", c_uint32),
        ("gid", c_uint32),
    ]


class Conflict(SizedStructure):
    _fields_ = [
        ("offset", c_uint64),
        ("length", c_uint64),
        ("type", c_uint32),
        ("process_id", c_uint32),
        ("owner", ctypes.c_char * 256),
    ]


def _load_library() -> ctypes.CDLL:
    name = "librangefs.so.1"
    bundled_path = os.path.join(os.path.dirname(__file__), name)
    path = os.environ.get("RANGEFS_LIBRARY", bundled_path if os.path.exists(bundled_path) else name)
    try:
        loaded = ctypes.CDLL(path)
    except OSError as error:
        raise ImportError(
            f"{error}; install the Debian package librangefs1, "
            "or set RANGEFS_LIBRARY to the path of librangefs.so.1"
        ) from error
    handle, output = c_void_p, POINTER(c_void_p)
    owner_range = [handle, c_uint64, c_uint64, c_uint64]
    buffer: list[type[Any]] = [c_void_p, c_size_t, POINTER(c_size_t)]
    data: list[type[Any]] = [c_char_p, c_size_t, c_uint32]
    signatures: dict[str, tuple[type[Any] | None, list[type[Any]]]] = {
        "get_version": (c_char_p, []),
        "get_error_message": (c_char_p, []),
        "get_errno": (c_int, []),
        "is_outcome_unknown": (c_int, []),
        "connect": (c_int, [c_char_p, POINTER(ClientOptions), output]),
        "shut_down": (None, [handle]),
        "set_interrupt_check": (None, [c_void_p]),
        "free_client": (None, [handle]),
        "prepare_for_suspend": (c_int, [handle, c_int64]),
        "resume": (c_int, [handle]),
        "get_statistics": (c_int, [handle, POINTER(Statistics)]),
        "get_attributes": (c_int, [handle, c_char_p, POINTER(Attributes)]),
        "make_directory": (c_int, [handle, c_char_p, c_uint32]),
        "remove": (c_int, [handle, c_char_p]),
        "rename": (c_int, [handle, c_char_p, c_char_p]),
        "list_directory": (c_int, [handle, c_char_p, POINTER(POINTER(c_char_p))]),
        "get_acl": (c_int, [handle, c_char_p, c_int, c_char_p, c_size_t]),
        "set_acl": (c_int, [handle, c_char_p, c_int, c_char_p]),
        "get_extended_attribute": (c_int, [handle, c_char_p, c_char_p, *buffer]),
        "set_extended_attribute": (c_int, [handle, c_char_p, c_char_p, *data]),
        "remove_extended_attribute": (c_int, [handle, c_char_p, c_char_p]),
        "list_extended_attributes": (c_int, [handle, c_char_p, POINTER(POINTER(c_char_p))]),
        "free_names": (None, [POINTER(c_char_p)]),
        "begin_open": (c_int, [handle, c_char_p, c_uint32, c_uint32, c_int64, output, output]),
        "close": (c_int, [handle]),
        "free_file": (None, [handle]),
        "read": (c_int, [handle, c_uint64, *buffer]),
        "write": (c_int, [handle, c_uint64, *data]),
        "append": (c_int, [handle, *data, POINTER(c_uint64)]),
        "commit": (c_int, [handle]),
        "get_size": (c_int, [handle, POINTER(c_uint64)]),
        "set_size": (c_int, [handle, c_uint64]),
        "allocate": (c_int, [handle, c_uint64, c_uint64]),
        "deallocate": (c_int, [handle, c_uint64, c_uint64]),
        "find_data": (c_int, [handle, c_uint64, POINTER(c_uint64)]),
        "find_hole": (c_int, [handle, c_uint64, POINTER(c_uint64)]),
        "is_delegated": (c_int, [handle]),
        "is_lost": (c_int, [handle]),
        "get_lease_deadline": (c_int64, [handle]),
        "begin_lock": (c_int, [*owner_range, c_int, c_int64, output]),
        "begin_lock_and_read": (c_int, [*owner_range, c_int, c_int64, *buffer, output]),
        "begin_open_and_lock": (
            c_int,
            [handle, c_char_p, c_uint32, c_uint32, *owner_range[1:], c_int, c_int64]
            + [*buffer, output, output],
        ),
        "write_and_unlock": (c_int, [*owner_range, *data]),
        "unlock": (c_int, owner_range),
        "unlock_all": (c_int, [handle, c_uint64]),
        "test_lock": (c_int, [*owner_range, c_int, POINTER(Conflict)]),
        "await_request": (c_int, [handle, c_int64]),
        "cancel_request": (None, [handle]),
        "finish_request": (c_int, [handle]),
    }
    for suffix, (result_type, argument_types) in signatures.items():
        function = getattr(loaded, f"rangefs_{suffix}")
        function.restype = result_type
        function.argtypes = argument_types
        if result_type is c_int:
            function.errcheck = _signals.raise_handler_exception
    loaded.rangefs_set_interrupt_check(ctypes.cast(_signals.interrupt_check, c_void_p))
    atexit.register(loaded.rangefs_set_interrupt_check, None)
    return loaded


library = _load_library()


def check_status(status: int) -> None:
    """Raises the exception for a status that the library just returned on this thread."""
    if status != OK:
        message = os.fsdecode(library.rangefs_get_error_message())
        if status == TIMED_OUT and library.rangefs_is_outcome_unknown():
            raise _errors.UnknownOutcomeError(library.rangefs_get_errno(), message)
        raise _EXCEPTION_TYPES.get(status, OSError)(library.rangefs_get_errno(), message)


def wait_for_completion(request: c_void_p, is_abandoned: Callable[[], bool]) -> None:
    """Runs signal handlers meanwhile, and cancels `request` when `is_abandoned` returns true."""
    while request and library.rangefs_await_request(request, _SIGNAL_CHECK_INTERVAL_NS) == PENDING:
        if is_abandoned():
            library.rangefs_cancel_request(request)


def wait_for_request(request: c_void_p, is_abandoned: Callable[[], bool]) -> int:
    """Finishes a pending request and returns its status. See `wait_for_completion`."""
    wait_for_completion(request, is_abandoned)
    address, request.value = request.value, None
    status: int = library.rangefs_finish_request(address)
    return status


def abandon_request(request: c_void_p) -> bool:
    """Ends `request`, if it is pending, after an exception. Returns whether it may have effects."""
    if not request:
        return True
    library.rangefs_cancel_request(request)
    return wait_for_request(request, lambda: False) == OK


def check_unsigned(name: str, value: int, limit: int = TO_END) -> int:
    """Returns `value`, which ctypes would silently truncate if it were out of range."""
    if not 0 <= operator.index(value) <= limit:
        raise ValueError(f"{name}={value} must be between 0 and {limit}")
    return value


def convert_timeout(timeout: float | None) -> int:
    """Converts seconds to nanoseconds. A positive timeout stays positive."""
    if timeout is None or timeout >= 2**32:
        return WAIT_FOREVER
    if not timeout >= 0:
        raise ValueError(f"timeout={timeout} must be None or at least 0")
    return max(int(timeout * 1e9), 1) if timeout > 0 else 0


def encode_text(text: str | os.PathLike[str]) -> bytes:
    """Encodes a path or name as a C string."""
    encoded = os.fsencode(text)
    if b"\0" in encoded:
        raise ValueError(f"{text!r} contains a NUL character")
    return encoded
