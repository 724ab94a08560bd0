"""The connection to a server, and operations on names."""

import atexit
import contextlib
import ctypes
import dataclasses
import errno
import itertools
import os
import threading
import weakref
from collections.abc import Callable, Sequence
from typing import Literal, Self

from rangefs import _native, _signals
from rangefs._errors import ClientClosedError
from rangefs._file import File, Lock, convert_range, pending_opens
from rangefs._native import check_status, check_unsigned, encode_text, library

PathLike = str | os.PathLike[str]
OpenMode = Literal["r", "r+", "c+", "x+", "w+"]

_READ_WRITE = _native.OPEN_READ | _native.OPEN_WRITE
_OPEN_FLAGS = {
    "r": _native.OPEN_READ,
    "r+": _READ_WRITE,
    "c+": _READ_WRITE | _native.OPEN_CREATE,
    "x+": _READ_WRITE | _native.OPEN_EXCLUSIVE,
    "w+": _READ_WRITE | _native.OPEN_CREATE | _native.OPEN_TRUNCATE,
}
_MAX_PERMISSIONS = 0o7777

_clients: "weakref.WeakSet[Client]" = weakref.WeakSet()


def _convert_permissions(permissions: int | None) -> int:
    if permissions is None:
        return _native.DEFAULT_MODE
    return check_unsigned("permissions", permissions, _MAX_PERMISSIONS)


def _record_intact_files() -> None:
    """Lets `Client.close` report the writes that the shutdown after a signal has lost."""
    for client in list(_clients):
        client._files_at_interrupt += client._list_intact_files()


_signals.shutdown_callbacks.append(_record_intact_files)


@atexit.register
def _close_clients() -> None:
    """Releases all locks at exit; otherwise other users would wait for the lease to expire."""
    with contextlib.ExitStack() as stack:
        for client in list(_clients):
            stack.callback(client.close)


@dataclasses.dataclass(frozen=True)
class TlsOptions:
    """RPC-with-TLS. The files are PEM; `server_name` defaults to the host of the address."""

    ca_file: PathLike
    certificate_file: PathLike | None = None
    key_file: PathLike | None = None
    server_name: str | None = None


@dataclasses.dataclass(frozen=True)
class Attributes:
    size: int
    modify_time_ns: int
    mode: int
    """File type and permissions, for the functions of the module stat."""
    link_count: int
    uid: int
    gid: int


@dataclasses.dataclass(frozen=True)
class Statistics:
    local_lock_count: int
    """Locks granted under a delegation, without a message."""
    server_lock_count: int
    message_count: int
    handoff_count: int
    reconnect_count: int
    lost_lock_count: int
    cached_read_count: int


def _get_members(structure: ctypes.Structure) -> dict[str, int]:
    return {field[0]: getattr(structure, field[0]) for field in structure._fields_}


class Client:
    """A connection that renews its lease, returns recalled delegations and reconnects by itself.

    `addresses` are the servers of one replica group: HOST, HOST:PORT, [IPV6]:PORT or unix:PATH.
    Administrators see `name` beside the host name and process ID. Paths are relative to the root
    of the export. `cache_size` is the most file data to cache, in bytes; the default is 256 MiB.
    A child process must create its own Client.
    """

    def __init__(
        self,
        addresses: str | Sequence[str],
        *,
        name: str = "",
        delegations: bool = True,
        tls: TlsOptions | None = None,
        connect_timeout: float | None = 10,
        cache_size: int | None = None,
    ) -> None:
        self._handle = ctypes.c_void_p()
        self._files: weakref.WeakValueDictionary[int, File] = weakref.WeakValueDictionary()
        self._files_at_interrupt: list[File] = []
        options = _native.ClientOptions(
            flags=0 if delegations else _native.CLIENT_NO_DELEGATIONS,
            name=encode_text(name),
            connect_timeout_ns=_native.convert_timeout(connect_timeout) or 1,
        )
        if cache_size is not None:
            options.cache_size = check_unsigned("cache_size", cache_size) or 1
        for member, value in vars(tls).items() if tls else ():
            setattr(options, f"tls_{member}", None if value is None else encode_text(value))
        address_list = addresses if isinstance(addresses, str) else ",".join(addresses)
        check_status(library.rangefs_connect(encode_text(address_list), options, self._handle))
        _clients.add(self)

    def _get_handle(self) -> ctypes.c_void_p:
        if not self._handle:
            raise ClientClosedError(errno.ESHUTDOWN, "the client is closed")
        return self._handle

    def open(
        self,
        path: PathLike,
        mode: OpenMode = "r+",
        *,
        permissions: int | None = None,
        delegation: bool = True,
        timeout: float | None = None,
    ) -> File:
        """Opens a file. Every `mode` but "r" permits reading and writing.

        "r" and "r+" need an existing file, "c+" creates a missing one, "x+" needs a missing one,
        and "w+" creates or truncates. `timeout` bounds the wait for a recall, a grace period or an
        unreachable server; signals interrupt that wait. A created file gets `permissions` as they
        are; the default is 0o666 without the umask's bits.
        """
        timeout_ns = _native.convert_timeout(timeout)
        file = File(self)
        self._open_file(
            file, library.rangefs_begin_open, path, mode, permissions, delegation, timeout_ns
        )
        return file

    def open_and_lock(
        self,
        path: PathLike,
        offset: int,
        length: int,
        mode: OpenMode = "r+",
        *,
        shared: bool = False,
        permissions: int | None = None,
        delegation: bool = True,
        timeout: float | None = None,
    ) -> tuple[File, Lock, bytes]:
        """`open` and `File.lock_and_read`, usually in one round trip. `mode` cannot be "w+"."""
        byte_range = convert_range(offset, length)
        buffer = ctypes.create_string_buffer(length)
        read_size = ctypes.c_size_t()
        file = File(self)
        owner = file._take_owner()
        lock_type = _native.SHARED if shared else _native.EXCLUSIVE
        try:
            self._open_file(
                file,
                library.rangefs_begin_open_and_lock,
                *(path, mode, permissions, delegation),
                *(owner, *byte_range, lock_type, _native.convert_timeout(timeout)),
                *(buffer, length, read_size),
                has_first_lock=True,
            )
            return file, Lock(file, owner, byte_range), bytes(memoryview(buffer)[: read_size.value])
        except BaseException:
            file.close()
            raise

    def _open_file(
        self,
        file: File,
        begin_call: Callable[..., int],
        path: PathLike,
        mode: OpenMode,
        permissions: int | None,
        delegation: bool,
        *arguments: object,
        has_first_lock: bool = False,
    ) -> None:
        if mode not in _OPEN_FLAGS:
            raise ValueError(f"mode={mode!r} must be one of {', '.join(_OPEN_FLAGS)}")
        self._files[id(file)] = file
        request = ctypes.c_void_p()
        flags = _OPEN_FLAGS[mode]
        try:
            if mode in ("w+", "x+") and not has_first_lock:
                flags |= _native.OPEN_CALLER_WAITS
                pending_opens[id(request)] = (threading.get_ident(), self, request)
            status = begin_call(
                self._get_handle(),
                encode_text(path),
                flags | (0 if delegation else _native.OPEN_NO_DELEGATION),
                _convert_permissions(permissions),
                *arguments,
                file._handle,
                request,
            )
            if status == _native.PENDING:
                status = _native.wait_for_request(request, lambda: False)
        except BaseException:
            _native.abandon_request(request)
            file.close()
            raise
        finally:
            pending_opens.pop(id(request), None)
        check_status(status)

    def get_attributes(self, path: PathLike) -> Attributes:
        attributes = _native.Attributes()
        check_status(
            library.rangefs_get_attributes(self._get_handle(), encode_text(path), attributes)
        )
        return Attributes(**_get_members(attributes))

    def list_directory(self, path: PathLike = "/") -> list[str]:
        return self._list_names(library.rangefs_list_directory, path)

    def _list_names(self, list_call: Callable[..., int], path: PathLike) -> list[str]:
        names = ctypes.POINTER(ctypes.c_char_p)()
        try:
            check_status(list_call(self._get_handle(), encode_text(path), names))
            entries = (names[index] for index in itertools.count())
            return [os.fsdecode(name) for name in itertools.takewhile(bool, entries)]
        finally:
            library.rangefs_free_names(names)

    def get_acl(self, path: PathLike, *, default: bool = False) -> str:
        """Such as "user::rw-,user:1017:r--,group::---,mask::r--,other::---", or "" for none."""
        text = ctypes.create_string_buffer(_native.MAX_ATTRIBUTE_SIZE)
        acl_type = _native.DEFAULT_ACL if default else _native.ACCESS_ACL
        handle = self._get_handle()
        check_status(library.rangefs_get_acl(handle, encode_text(path), acl_type, text, len(text)))
        return text.value.decode()

    def set_acl(self, path: PathLike, acl: str, *, default: bool = False) -> None:
        """Adds a missing mask. "" removes the ACL."""
        acl_type = _native.DEFAULT_ACL if default else _native.ACCESS_ACL
        handle = self._get_handle()
        check_status(library.rangefs_set_acl(handle, encode_text(path), acl_type, encode_text(acl)))

    def get_extended_attribute(self, path: PathLike, name: str) -> bytes:
        buffer = ctypes.create_string_buffer(_native.MAX_ATTRIBUTE_SIZE)
        size = ctypes.c_size_t()
        check_status(
            library.rangefs_get_extended_attribute(
                self._get_handle(), encode_text(path), encode_text(name), buffer, len(buffer), size
            )
        )
        return bytes(memoryview(buffer)[: size.value])

    def set_extended_attribute(
        self, path: PathLike, name: str, value: bytes, *, must_exist: bool | None = None
    ) -> None:
        """`name` starts with "user.". `must_exist` makes the call conditional."""
        flags = {None: 0, False: _native.ATTRIBUTE_CREATE, True: _native.ATTRIBUTE_REPLACE}
        data = bytes(memoryview(value))
        check_status(
            library.rangefs_set_extended_attribute(
                self._get_handle(),
                *(encode_text(path), encode_text(name), data, len(data), flags[must_exist]),
            )
        )

    def remove_extended_attribute(self, path: PathLike, name: str) -> None:
        check_status(
            library.rangefs_remove_extended_attribute(
                self._get_handle(), encode_text(path), encode_text(name)
            )
        )

    def list_extended_attributes(self, path: PathLike) -> list[str]:
        return self._list_names(library.rangefs_list_extended_attributes, path)

    def make_directory(self, path: PathLike, permissions: int | None = None) -> None:
        """`permissions` are used as they are; the default is 0o777 without the umask's bits."""
        mode = _convert_permissions(permissions)
        check_status(library.rangefs_make_directory(self._get_handle(), encode_text(path), mode))

    def remove(self, path: PathLike) -> None:
        """Removes a file or an empty directory."""
        check_status(library.rangefs_remove(self._get_handle(), encode_text(path)))

    def rename(self, source: PathLike, target: PathLike) -> None:
        check_status(
            library.rangefs_rename(self._get_handle(), encode_text(source), encode_text(target))
        )

    def prepare_for_suspend(self, timeout: float | None = 5) -> None:
        """Commits, returns all delegations, and takes none until `resume`, even if this raises.

        Call it before the host suspends. Others then need not wait for this client, and it keeps
        the locks that nobody else requests.
        """
        timeout_ns = _native.convert_timeout(timeout)
        check_status(library.rangefs_prepare_for_suspend(self._get_handle(), timeout_ns))

    def resume(self) -> None:
        check_status(library.rangefs_resume(self._get_handle()))

    def get_statistics(self) -> Statistics:
        statistics = _native.Statistics()
        check_status(library.rangefs_get_statistics(self._get_handle(), statistics))
        return Statistics(**_get_members(statistics))

    def _list_intact_files(self) -> list[File]:
        # Unlike an iteration, valuerefs is atomic while other threads open files.
        files = [reference() for reference in self._files.valuerefs()]
        return [file for file in files if file is not None and not file.is_lost]

    def close(self) -> None:
        """Closes all files, releases their locks and ends their waits. Idempotent.

        Raises ClientClosedError if the server did not confirm the commit of a write.
        """
        intact_files = self._files_at_interrupt + self._list_intact_files()
        self._files_at_interrupt = []
        library.rangefs_shut_down(self._handle)
        if any(file.is_lost for file in intact_files):
            raise ClientClosedError(
                errno.ESHUTDOWN, "the client is closed, but its uncommitted writes may be lost"
            )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __del__(self) -> None:
        # Another finalizer may still use this object.
        handle, self._handle = self._handle, ctypes.c_void_p()
        library.rangefs_free_client(handle)
