"""Client for rangefs, over the C API of librangefs.

    with rangefs.Client("server:2049") as client, client.open("ledger.dat") as ledger:
        with ledger.lock(0, 4096):
            record = ledger.read(0, 4096)
            ledger.write(0, update(record))

All objects are thread-safe, and every call releases the GIL while it waits.
"""

from rangefs._client import Attributes, Client, Statistics, TlsOptions
from rangefs._errors import (
    BadFileError,
    ClientClosedError,
    ConnectionFailedError,
    DeadlockError,
    Error,
    GracePeriodError,
    LockConflictError,
    LockLostError,
    UnknownOutcomeError,
    WaitTimeoutError,
)
from rangefs._file import ConflictingLock, File, Lock
from rangefs._native import library as _library

__version__: str = _library.rangefs_get_version().decode()

__all__ = [
    "Attributes",
    "BadFileError",
    "Client",
    "ClientClosedError",
    "ConflictingLock",
    "ConnectionFailedError",
    "DeadlockError",
    "Error",
    "File",
    "GracePeriodError",
    "Lock",
    "LockConflictError",
    "LockLostError",
    "Statistics",
    "TlsOptions",
    "UnknownOutcomeError",
    "WaitTimeoutError",
]
