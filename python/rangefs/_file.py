"""Open files and their byte-range locks."""

import contextlib
import ctypes
import dataclasses
import errno
import itertools
import operator
import os
import threading
import time
from collections.abc import Callable
from typing import Self

from rangefs import _native
from rangefs._errors import BadFileError, ClientClosedError, Error
from rangefs._native import check_status, check_unsigned, library

Data = bytes | bytearray | memoryview

_owner_ids = itertools.count(1)

pending_opens: dict[int, tuple[int, object, ctypes.c_void_p]] = {}
"""The thread ID, client and request of each open with OPEN_CALLER_WAITS."""


def convert_range(offset: int, length: int | None) -> tuple[int, int]:
    check_unsigned("offset", offset)
    if length is None:
        return offset, _native.TO_END
    if not 0 < operator.index(length) <= _native.TO_END - offset:
        raise ValueError(f"length={length} must be positive, and offset + length below 2**64")
    return offset, length


def _convert_data(data: Data, stable: bool) -> tuple[bytes, int, int]:
    content = data if isinstance(data, bytes) else memoryview(data).tobytes()
    return content, len(content), 0 if stable else _native.WRITE_UNSTABLE


@dataclasses.dataclass(frozen=True)
class ConflictingLock:
    offset: int
    length: int | None
    """None if the lock extends past any end of file."""
    shared: bool
    process_id: int
    """On the holder's host; 0 if unknown."""
    owner: str


class Lock:
    """A held byte-range lock, from `File.lock`. Leaving its `with` block releases it.

    Each Lock is a separate owner. It excludes other threads as it excludes other hosts, releasing
    it never affects another Lock, and, like threading.Lock, it is not reentrant.
    """

    __slots__ = ("_file", "_owner", "_owners", "_range")

    def __init__(self, file: "File", owner: int, byte_range: tuple[int, int]) -> None:
        self._file = file
        self._owner = owner
        self._owners = [owner]  # Emptied atomically by the first release.
        self._range = byte_range

    def release(self) -> None:
        """Releases the lock, once. Raises LockLostError if the server has revoked it."""
        file = self._file
        try:
            try:
                owner = self._owners.pop()
            except IndexError:
                return
            if pending_opens:
                file._wait_for_interrupted_opens()
            status = library.rangefs_unlock(file._handle, owner, *self._range)
        except BaseException:  # From a signal handler. The unlock can be repeated.
            self._owners.append(self._owner)
            raise
        if status == _native.OK:
            file._idle_owners.append(owner)
        elif not file.closed or file.is_lost:
            check_status(status)

    def write_and_release(self, data: Data, *, stable: bool = True) -> None:
        """Writes `data` at the start of the locked range and releases it, in one round trip.

        If the write fails, the lock stays held.
        """
        arguments = _convert_data(data, stable)
        file = self._file
        owner = None
        try:
            try:
                owner = self._owners.pop()
            except IndexError:
                pass
            else:
                if pending_opens:
                    file._wait_for_interrupted_opens()
                function = library.rangefs_write_and_unlock
                file._call_library(function, owner, *self._range, *arguments)
        except BaseException:
            self._owners.append(self._owner)
            raise
        if owner is None:
            raise RuntimeError("the lock has been released")
        file._idle_owners.append(owner)

    def _undo_grant(self) -> None:
        """Releases the lock, if it may be granted, for a call that ends with an exception."""
        if self._owners:
            library.rangefs_unlock_all(self._file._handle, self._owners.pop())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.release()


class File:
    """An open file, from `Client.open`. Leaving its `with` block closes it."""

    def __init__(self, client: object) -> None:
        self._client = client  # Collecting the client would close this file.
        self._handle = ctypes.c_void_p()
        self._owners: list[int] = []
        self._idle_owners: list[int] = []  # Reused, because each owner has state at the server.
        self._calling_threads: list[int] = []  # `close` releases no lock before their calls end.
        self._process_id = os.getpid()
        self._is_released = False
        self.closed = False

    def _get_handle(self) -> ctypes.c_void_p:
        if self.closed:
            raise BadFileError(errno.EBADF, "the file is closed")
        return self._handle

    def _call_library(self, function: Callable[..., int], *arguments: object) -> None:
        """Makes a call that a lock of this file may guard."""
        thread_id = threading.get_ident()
        try:
            self._calling_threads.append(thread_id)
            check_status(function(self._get_handle(), *arguments))
        finally:
            self._calling_threads.remove(thread_id)

    def _wait_for_interrupted_opens(self) -> None:
        """Keeps the release of a signal handler or finalizer behind its thread's pending open."""
        for thread_id, client, request in pending_opens.copy().values():
            if thread_id == threading.get_ident() and client is self._client:
                _native.wait_for_completion(request, lambda: False)

    def lock(
        self,
        offset: int = 0,
        length: int | None = None,
        *,
        shared: bool = False,
        timeout: float | None = None,
    ) -> Lock:
        """Locks `length` bytes at `offset`, or all bytes from `offset` if `length` is None.

        With `timeout` 0 a conflict raises LockConflictError; a positive `timeout`, in seconds,
        raises WaitTimeoutError. Without one, a wait that can never end raises DeadlockError.
        Signals, such as Ctrl-C, interrupt the wait.
        """
        byte_range = convert_range(offset, length)
        lock = Lock(self, self._take_owner(), byte_range)
        try:
            self._acquire_lock(lock, shared, timeout, library.rangefs_begin_lock)
            return lock
        except BaseException:
            lock._undo_grant()
            raise

    def lock_and_read(
        self, offset: int, length: int, *, shared: bool = False, timeout: float | None = None
    ) -> tuple[Lock, bytes]:
        """`lock` and then `read` of the same bytes; up to 30 KiB in one round trip."""
        byte_range = convert_range(offset, length)
        buffer = ctypes.create_string_buffer(length)
        read_size = ctypes.c_size_t()
        begin_call = library.rangefs_begin_lock_and_read
        lock = Lock(self, self._take_owner(), byte_range)
        try:
            self._acquire_lock(lock, shared, timeout, begin_call, buffer, length, read_size)
            return lock, bytes(memoryview(buffer)[: read_size.value])
        except BaseException:
            lock._undo_grant()
            raise

    def _take_owner(self) -> int:
        try:
            owner = self._idle_owners.pop()
        except IndexError:
            owner = next(_owner_ids)
            self._owners.append(owner)
        return owner

    def _acquire_lock(
        self,
        lock: Lock,
        shared: bool,
        timeout: float | None,
        begin_call: Callable[..., int],
        *read_arguments: object,
    ) -> None:
        timeout_ns = _native.convert_timeout(timeout)
        lock_type = _native.SHARED if shared else _native.EXCLUSIVE
        request = ctypes.c_void_p()
        thread_id = threading.get_ident()
        try:
            self._calling_threads.append(thread_id)
            handle = self._get_handle()
            status = begin_call(
                handle, lock._owner, *lock._range, lock_type, timeout_ns, *read_arguments, request
            )
            if status == _native.PENDING:
                status = _native.wait_for_request(request, lambda: self.closed)
        except BaseException:
            if _native.abandon_request(request):
                lock._undo_grant()
            lock._owners.clear()
            raise
        finally:
            self._calling_threads.remove(thread_id)
        if status != _native.OK:
            self._idle_owners.append(lock._owners.pop())
            check_status(status)

    def test_lock(
        self, offset: int = 0, length: int | None = None, *, shared: bool = False
    ) -> ConflictingLock | None:
        """Returns a lock that would make the same `lock` call wait, if there is one."""
        conflict = _native.Conflict()
        lock_type = _native.SHARED if shared else _native.EXCLUSIVE
        byte_range = convert_range(offset, length)
        handle = self._get_handle()
        check_status(library.rangefs_test_lock(handle, 0, *byte_range, lock_type, conflict))
        if conflict.type == 0:
            return None
        return ConflictingLock(
            offset=conflict.offset,
            length=None if conflict.length == _native.TO_END else conflict.length,
            shared=conflict.type == _native.SHARED,
            process_id=conflict.process_id,
            owner=conflict.owner.decode(),
        )

    def read(self, offset: int, length: int) -> bytes:
        """Returns `length` bytes at `offset`, or fewer at the end of the file."""
        check_unsigned("offset", offset)
        buffer = ctypes.create_string_buffer(check_unsigned("length", length))
        read_size = ctypes.c_size_t()
        self._call_library(library.rangefs_read, offset, buffer, length, read_size)
        return bytes(memoryview(buffer)[: read_size.value])

    def write(self, offset: int, data: Data, *, stable: bool = True) -> None:
        """Writes all of `data` at `offset`, to stable storage unless `stable` is false.

        Other clients see unstable data at once. It becomes stable at `commit` or `close`, and
        before another client can lock the range.
        """
        check_unsigned("offset", offset)
        self._call_library(library.rangefs_write, offset, *_convert_data(data, stable))

    def append(self, data: Data, *, stable: bool = True) -> int:
        """Writes up to 1 MiB at the end of the file, atomically, and returns its offset."""
        offset = ctypes.c_uint64()
        self._call_library(library.rangefs_append, *_convert_data(data, stable), offset)
        return offset.value

    def commit(self) -> None:
        """Makes all completed writes stable."""
        self._call_library(library.rangefs_commit)

    def get_size(self) -> int:
        size = ctypes.c_uint64()
        self._call_library(library.rangefs_get_size, size)
        return size.value

    def set_size(self, size: int) -> None:
        self._call_library(library.rangefs_set_size, check_unsigned("size", size))

    def allocate(self, offset: int, length: int) -> None:
        """Extends the file to include the range. Raises OSError if its holes do not fit now."""
        self._call_library(library.rangefs_allocate, *convert_range(offset, length))

    def deallocate(self, offset: int, length: int | None = None) -> None:
        """Makes the range a hole, which reads as zeros. The file's size does not change."""
        self._call_library(library.rangefs_deallocate, *convert_range(offset, length))

    def find_data(self, offset: int = 0) -> int | None:
        """Returns the first offset from `offset` on that is not in a hole, if there is one."""
        return self._find_offset(library.rangefs_find_data, offset)

    def find_hole(self, offset: int = 0) -> int | None:
        """Returns the start of the next hole, or the file's size; None if `offset` is past both."""
        return self._find_offset(library.rangefs_find_hole, offset)

    def _find_offset(self, find: Callable[..., int], offset: int) -> int | None:
        found_offset = ctypes.c_uint64()
        status = find(self._get_handle(), check_unsigned("offset", offset), found_offset)
        if status != _native.OK and library.rangefs_get_errno() == errno.ENXIO:
            return None
        check_status(status)
        return found_offset.value

    @property
    def is_delegated(self) -> bool:
        """True while locks on this file are granted without a message."""
        return bool(library.rangefs_is_delegated(self._handle))

    @property
    def is_lost(self) -> bool:
        """True once the server has revoked this file's locks, or its writes may be lost."""
        return bool(self._handle and library.rangefs_is_lost(self._handle))

    @property
    def lease_remaining(self) -> float:
        """Seconds for which this file's locks are certain to be held; 0 if they may be lost.

        The server fences reads and writes by itself. Check this before other work that a lock
        guards. Only an administrator's revocation ends a lock earlier.
        """
        deadline_ns: int = library.rangefs_get_lease_deadline(self._handle)
        remaining_ns = deadline_ns - time.clock_gettime_ns(time.CLOCK_BOOTTIME)
        return 0.0 if self.closed else max(remaining_ns, 0) / 1e9

    def close(self) -> None:
        """Commits, releases this file's locks and ends its waits. Idempotent."""
        if self._is_released or not self._handle:
            return
        try:
            self._release_file()
        finally:
            if not self._is_released:  # A signal handler has raised an exception.
                self._release_file()

    def _release_file(self) -> None:
        self.closed = True
        if len(self._idle_owners) < len(self._owners):
            self._wait_for_interrupted_opens()
        # A lock that is granted after its owner is released would stay held, and a read or write
        # would be unguarded. After fork the other threads do not exist, and the file is lost.
        while set(self._calling_threads) - {threading.get_ident()} and not self.is_lost:
            time.sleep(0.005)
        # A failure here is also the result of rangefs_close.
        for owner in self._owners:
            library.rangefs_unlock_all(self._handle, owner)
        status = library.rangefs_close(self._handle)
        self._is_released = True
        try:
            check_status(status)
        except BadFileError:
            pass
        except ClientClosedError:
            if self.is_lost and os.getpid() == self._process_id:
                raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __del__(self) -> None:
        if self._handle:
            with contextlib.suppress(Error):
                self.close()
            # Another finalizer may still use this object.
            handle, self._handle = self._handle, ctypes.c_void_p()
            library.rangefs_free_file(handle)
