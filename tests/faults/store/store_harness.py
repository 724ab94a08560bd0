"""Shared code of the store scripts: a synchronous NFSv4.2 client, a server process and disk faults.
"""

import os
import select
import signal
import socket
import struct
import subprocess
import tempfile
import time

import common
from common import IS_CONTROL, PROGRAM, poll_until  # noqa: F401

SCRIPT_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
MINOR_VERSION = 2
BLOCK_SIZE = 4096
MIB = 1 << 20
OK, NOENT, IO, EXIST, NOSPC, STALE, DELAY, GRACE = 0, 2, 5, 17, 28, 70, 10008, 10013
STATUS_NAMES = {
    OK: "NFS4_OK",
    NOENT: "NFS4ERR_NOENT",
    IO: "NFS4ERR_IO",
    NOSPC: "NFS4ERR_NOSPC",
    DELAY: "NFS4ERR_DELAY",
}
ANONYMOUS_STATEID = bytes(16)
CURRENT_STATEID = struct.pack(">I", 1) + bytes(12)


def format_status(status):
    return STATUS_NAMES.get(status, f"status {status}")


def pack_uint32(*values):
    return struct.pack(f">{len(values)}I", *values)


def pack_uint64(*values):
    return struct.pack(f">{len(values)}Q", *values)


def pack_opaque(data):
    if isinstance(data, str):
        data = data.encode()
    return pack_uint32(len(data)) + data + bytes(-len(data) % 4)


def pack_putfh(handle):
    return pack_uint32(22) + pack_opaque(handle) if handle else pack_uint32(24)


def pack_mode(mode):
    return pack_uint32(2, 0, 2, 4, mode)


def pack_write(offset, data):
    """A WRITE with FILE_SYNC4."""
    return (
        pack_uint32(38)
        + ANONYMOUS_STATEID
        + pack_uint64(offset)
        + pack_uint32(2)
        + pack_opaque(data)
    )


class NfsError(Exception):
    def __init__(self, status):
        super().__init__(format_status(status))
        self.status = status


class Reader:
    def __init__(self, data):
        self.data, self.offset = data, 0

    def read_fixed(self, length):
        start = self.offset
        self.offset += length + -length % 4
        return self.data[start : start + length]

    def read_uint32(self):
        return int.from_bytes(self.read_fixed(4), "big")

    def read_uint64(self):
        return int.from_bytes(self.read_fixed(8), "big")

    def read_opaque(self):
        return self.read_fixed(self.read_uint32())

    def skip_bitmap(self):
        self.read_fixed(4 * self.read_uint32())


class Client:
    """One session with one slot. A handle of None is the root directory."""

    def __init__(self, port, timeout=60):
        self.stream = socket.create_connection(("127.0.0.1", port), timeout=timeout)
        self.stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.stream.makefile("rb")
        self.timeout, self.xid, self.sequence_id = timeout, 0, 0
        self.send_compound(
            [
                pack_uint32(42)
                + os.urandom(8)
                + pack_opaque(os.urandom(8).hex())
                + pack_uint32(0, 0, 0)
            ]
        )
        reader = self.receive_compound()
        reader.read_fixed(8)
        self.client_id, sequence_id = reader.read_uint64(), reader.read_uint32()
        channel = pack_uint32(0, MIB + 4096, MIB + 4096, 2048, 16, 1, 0)
        self.send_compound(
            [
                pack_uint32(43)
                + pack_uint64(self.client_id)
                + pack_uint32(sequence_id, 0)
                + channel
                + pack_uint32(0, 8192, 8192, 2048, 4, 1, 0, 0x40000000, 1, 0)
            ]
        )
        reader = self.receive_compound()
        reader.read_fixed(8)
        self.session_id = reader.read_fixed(16)
        self.call([pack_uint32(58, 0)])

    def close(self):
        self.input.close()
        self.stream.close()

    def end_client_id(self):
        """Without this, a restart keeps the files that the client may hold in grace for a lease."""
        destroy_session = pack_uint32(44) + self.session_id
        for operation in destroy_session, pack_uint32(57) + pack_uint64(self.client_id):
            self.send_compound([operation])
            self.receive_compound()
        self.close()

    def send_compound(self, operations):
        self.xid += 1
        credentials = pack_uint32(0) + pack_opaque("test") + pack_uint32(1000, 1000, 0)
        message = (
            pack_uint32(self.xid, 0, 2, 100003, 4, 1, 1)
            + pack_opaque(credentials)
            + pack_uint32(0, 0, 0, MINOR_VERSION, len(operations))
            + b"".join(operations)
        )
        self.stream.sendall(pack_uint32(0x80000000 | len(message)) + message)

    def receive_compound(self):
        marker = self.input.read(4)
        length = int.from_bytes(marker, "big") & 0x7FFFFFFF
        message = self.input.read(length)
        if len(marker) < 4 or len(message) < length:
            raise ConnectionError("the server closed the connection")
        reader = Reader(message)
        reader.read_fixed(24)
        status = reader.read_uint32()
        if status != OK:
            raise NfsError(status)
        reader.read_opaque()
        reader.read_uint32()
        return reader

    def send_request(self, operations):
        self.sequence_id += 1
        self.send_compound(
            [
                pack_uint32(53) + self.session_id + pack_uint32(self.sequence_id, 0, 0, 0),
                *operations,
            ]
        )

    def receive_reply(self):
        """Return a reader after the result of SEQUENCE."""
        reader = self.receive_compound()
        reader.read_fixed(44)
        return reader

    def call(self, operations):
        deadline = time.monotonic() + self.timeout
        while True:
            self.send_request(operations)
            try:
                return self.receive_reply()
            except NfsError as error:
                if error.status not in (DELAY, GRACE) or time.monotonic() > deadline:
                    raise
                time.sleep(0.02)

    def call_on_file(self, handle, *operations):
        """Return a reader at the result body of the first of `operations`."""
        reader = self.call([pack_putfh(handle), *operations])
        reader.read_fixed(16)
        return reader

    def create_file(self, name, directory=None):
        reader = self.call_on_file(
            directory,
            pack_uint32(18, 0, 0x403, 0)
            + pack_uint64(self.client_id)
            + pack_opaque("owner")
            + pack_uint32(1, 0)
            + pack_mode(0o666)
            + pack_uint32(0)
            + pack_opaque(name),
            pack_uint32(10),
            pack_uint32(4, 0) + CURRENT_STATEID,
        )
        reader.read_fixed(40)
        reader.skip_bitmap()
        if reader.read_uint32() == 3 and reader.read_uint32() in (1, 2):
            reader.read_uint32()
        reader.read_fixed(8)
        return reader.read_opaque()

    def create_node(self, name, directory, type_bytes):
        reader = self.call_on_file(
            directory,
            pack_uint32(6) + type_bytes + pack_opaque(name) + pack_mode(0o777),
            pack_uint32(10),
        )
        reader.read_fixed(20)
        reader.skip_bitmap()
        reader.read_fixed(8)
        return reader.read_opaque()

    def create_directory(self, name, directory=None):
        return self.create_node(name, directory, pack_uint32(2))

    def create_symlink(self, name, target, directory=None):
        return self.create_node(name, directory, pack_uint32(5) + pack_opaque(target))

    def lookup_name(self, name, directory=None):
        reader = self.call_on_file(directory, pack_uint32(15) + pack_opaque(name), pack_uint32(10))
        reader.read_fixed(8)
        return reader.read_opaque()

    def list_directory(self, directory=None):
        names, cookie, verifier = [], 0, bytes(8)
        while True:
            reader = self.call_on_file(
                directory,
                pack_uint32(26) + pack_uint64(cookie) + verifier + pack_uint32(65536, 65536, 0),
            )
            verifier = reader.read_fixed(8)
            while reader.read_uint32():
                cookie = reader.read_uint64()
                names.append(reader.read_opaque().decode())
                reader.skip_bitmap()
                reader.read_opaque()
            if reader.read_uint32():
                return names

    def remove_name(self, name, directory=None):
        self.call_on_file(directory, pack_uint32(28) + pack_opaque(name))

    def rename_entry(self, old_name, new_name, old_directory=None, new_directory=None):
        self.call_on_file(
            old_directory,
            pack_uint32(32),
            pack_putfh(new_directory),
            pack_uint32(29) + pack_opaque(old_name) + pack_opaque(new_name),
        )

    def create_link(self, handle, name, directory=None):
        self.call_on_file(
            handle, pack_uint32(32), pack_putfh(directory), pack_uint32(11) + pack_opaque(name)
        )

    def read_symlink(self, handle):
        return self.call_on_file(handle, pack_uint32(27)).read_opaque().decode()

    def write_data(self, handle, offset, data):
        for start in range(0, len(data), MIB):
            part = data[start : start + MIB]
            reader = self.call_on_file(handle, pack_write(offset + start, part))
            assert (reader.read_uint32(), reader.read_uint32()) == (len(part), 2)

    def read_data(self, handle, offset, length):
        parts = []
        while length > 0:
            reader = self.call_on_file(
                handle,
                pack_uint32(25)
                + ANONYMOUS_STATEID
                + pack_uint64(offset)
                + pack_uint32(min(length, MIB)),
            )
            is_end = reader.read_uint32()
            parts.append(reader.read_opaque())
            offset, length = offset + len(parts[-1]), length - len(parts[-1])
            if is_end:
                break
        return b"".join(parts)

    def set_size(self, handle, size):
        self.call_on_file(
            handle, pack_uint32(34) + ANONYMOUS_STATEID + pack_uint32(1, 16, 8) + pack_uint64(size)
        )

    def set_mode(self, handle, mode):
        self.call_on_file(handle, pack_uint32(34) + ANONYMOUS_STATEID + pack_mode(mode))

    def deallocate_range(self, handle, offset, length):
        self.call_on_file(handle, pack_uint32(62) + ANONYMOUS_STATEID + pack_uint64(offset, length))

    def seek_offset(self, handle, offset, finds_hole):
        reader = self.call_on_file(
            handle,
            pack_uint32(69) + ANONYMOUS_STATEID + pack_uint64(offset) + pack_uint32(finds_hole),
        )
        return reader.read_uint32(), reader.read_uint64()

    def get_attributes(self, handle):
        """Return the change attribute, the size and the link count."""
        reader = self.call_on_file(handle, pack_uint32(9, 2, 8 | 16, 8))
        reader.skip_bitmap()
        return struct.unpack(">QQI", reader.read_opaque())

    def get_available_bytes(self):
        reader = self.call_on_file(None, pack_uint32(9, 2, 0, 1 << 10))
        reader.skip_bitmap()
        return int.from_bytes(reader.read_opaque(), "big")


def get_status(function, *arguments):
    """Call a Client method and return its NFS status."""
    try:
        function(*arguments)
        return OK
    except NfsError as error:
        return error.status


class StartError(Exception):
    """The server exited before it listened."""


class Server:
    def __init__(self, workspace, data_directory, options=(), environment=None):
        self.data_directory, self.options = data_directory, list(options)
        self.environment = {**os.environ, **(environment or {})}
        self.log_path = tempfile.mktemp(".log", "server-", workspace.path)
        self.process = None
        workspace.stack.callback(self.kill)

    def spawn(self, prefix=()):
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(
                [
                    *prefix,
                    PROGRAM,
                    "serve",
                    "--data-dir",
                    self.data_directory,
                    "--listen",
                    "127.0.0.1:0",
                    *self.options,
                ],
                stdout=subprocess.PIPE,
                stderr=log,
                env=self.environment,
            )

    def start(self, timeout=60, prefix=()):
        self.spawn(prefix)
        if not select.select([self.process.stdout], [], [], timeout)[0]:
            raise TimeoutError(f"the server did not listen within {timeout} s")
        line = self.process.stdout.readline().decode()
        if not line.startswith("listening on"):
            raise StartError(f"exit status {self.process.wait()}: {self.read_log()[-500:].strip()}")
        self.port = int(line.rsplit(":", 1)[1])
        return self

    def connect(self, timeout=60):
        return Client(self.port, timeout)

    def kill(self, signal_number=signal.SIGKILL):
        if self.process is None:
            return None
        self.process.send_signal(signal_number)
        self.process.stdout.close()
        return self.process.wait(60)

    def stop(self):
        return self.kill(signal.SIGTERM)

    def read_log(self):
        with open(self.log_path, errors="replace") as log:
            return log.read()

    def run_command(self, *arguments, timeout=100):
        return subprocess.run(
            [PROGRAM, *arguments, "--data-dir", self.data_directory],
            text=True,
            timeout=timeout,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=self.environment,
        )

    def run_admin(self, *arguments):
        result = self.run_command("admin", *arguments)
        if result.returncode != 0:
            raise RuntimeError(
                f"rangefs admin {arguments} exited with {result.returncode}: {result.stdout}"
            )
        return result.stdout

    def get_health(self):
        result = self.run_command("admin", "health")
        return result.returncode, " ".join(result.stdout.split())

    def get_metrics(self):
        lines = [
            line.rsplit(" ", 1)
            for line in self.run_admin("metrics").splitlines()
            if line.startswith("rangefs_")
        ]
        return {name[len("rangefs_") :]: float(value) for name, value in lines}

    def force_checkpoint(self, client):
        """Log more than the checkpoint interval of 64 MiB, so that a checkpoint has all earlier
        changes.
        """
        handle = client.create_file("checkpoint-padding")
        for _ in range(66):
            client.write_data(handle, 0, bytes(MIB))
        if not poll_until(lambda: self.get_metrics()["log_used_bytes"] < 65 * MIB, 40):
            raise TimeoutError("no checkpoint within 40 s")
        client.remove_name("checkpoint-padding")


class DiskFaults:
    """Controls disk_faults.c, which makes system calls on selected files fail or wait."""

    # DEVICE_READ leaves out the reads that the page cache serves.
    READ, WRITE, SYNC, WRITEBACK, ALLOCATE, OPEN, DEVICE_READ, SEEK = 1, 2, 4, 8, 16, 32, 64, 128
    RANGE_SYNC = 256  # Only msync, which SYNC includes.
    RULE = struct.Struct("<IIqQQIIQ64s")
    RULE_COUNT = 8

    def __init__(self, workspace):
        import mmap

        library = os.path.join(workspace.path, "disk_faults.so")
        subprocess.run(
            [
                "gcc",
                "-O2",
                "-shared",
                "-fPIC",
                "-o",
                library,
                os.path.join(SCRIPT_DIRECTORY, "disk_faults.c"),
                "-ldl",
                "-lpthread",
            ],
            check=True,
        )
        rules_path = os.path.join(workspace.path, "disk_faults.rules")
        with open(rules_path, "w+b") as rules:
            rules.truncate(4096)
            self.rules = mmap.mmap(rules.fileno(), 4096)
        self.environment = {"LD_PRELOAD": library, "DISK_FAULT_RULES": rules_path}

    def set_rule(
        self,
        index,
        calls,
        path_suffix,
        error_number=5,
        count=-1,
        offset=0,
        length=2**63,
        delay_ms=0,
        per_million=10**6,
    ):
        """`count` is the number of calls that the rule affects; -1 means no limit."""
        rule = self.RULE.pack(
            calls,
            error_number,
            count,
            offset,
            offset + length,
            delay_ms,
            per_million,
            0,
            path_suffix.encode(),
        )
        start = index * self.RULE.size
        self.rules[start : start + self.RULE.size] = bytes(4) + rule[4:]
        self.rules[start : start + 4] = rule[:4]

    def clear_rule(self, index):
        self.rules[index * self.RULE.size : index * self.RULE.size + 4] = bytes(4)

    def get_hit_count(self, index):
        return self.RULE.unpack_from(self.rules, index * self.RULE.size)[7]


class Workspace(common.Workspace):
    def __init__(self):
        super().__init__()
        self.path = self.directory

    def mount_tmpfs(self, size_mib, name="disk"):
        return self.create_tmpfs(name, f"size={size_mib}m")


def get_free_bytes(path):
    status = os.statvfs(path)
    return status.f_bavail * status.f_frsize


def find_bytes(path, pattern):
    """Return the offset of the first occurrence of `pattern` in the file, or -1."""
    import mmap

    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as contents:
        return contents.find(pattern)


def flip_bit(path, offset):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
        os.fsync(file.fileno())


def evict_page_cache(path):
    with open(path, "rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def run_scenario(scenario):
    """`scenario(workspace)` returns (is_correct, expected, actual)."""
    workspace = Workspace()
    common.report_scenario(lambda: scenario(workspace), workspace)
