"""A client process that records each call before it starts, and each result.

Usage: worker.py SETTINGS_JSON. It runs one thread for each volume until the file `stop` exists in
the output directory.
"""

import contextlib
import errno
import fcntl
import itertools
import json
import os
import random
import struct
import sys
import threading
import time

import rangefs

RECORD_SIZE = 4096
STAMP_SIZE = 64
SHORT_HOLD_RECORD_COUNT = 8
# Only a file's main user waits for this record. It holds it for seconds, across faults.
LONG_HOLD_RECORD = SHORT_HOLD_RECORD_COUNT
RECORD_COUNT = SHORT_HOLD_RECORD_COUNT + 1
SHARED_FILE_COUNT = 3
FLOCK_FILE_COUNT = 2


def list_paths(volume, worker_count):
    """Returns each mount's file for flock, each worker's main file, and the shared files."""
    file_count = FLOCK_FILE_COUNT + worker_count + SHARED_FILE_COUNT
    return [f"{volume}/file{index}" for index in range(file_count)]


def decode_value(record):
    """Returns "VERSION WRITE_ID", "0 initial" for zeros, or "-1 torn"."""
    if record != record[:STAMP_SIZE] * (RECORD_SIZE // STAMP_SIZE):
        return "-1 torn"
    return record[:STAMP_SIZE].rstrip(b"\0").decode() or "0 initial"


class LibraryFile:
    def __init__(self, client, path, is_read_only):
        self.file = client.open(path, "r" if is_read_only else "r+")

    def lock(self, offset, length, is_shared, is_blocking):
        timeout = None if is_blocking else 0
        return self.file.lock(offset, length, shared=is_shared, timeout=timeout).release

    def read(self, offset):
        return self.file.read(offset, RECORD_SIZE)

    def write(self, offset, data, is_stable):
        self.file.write(offset, data, stable=is_stable)

    def is_delegated(self):
        return self.file.is_delegated

    def close(self):
        self.file.close()


class MountFile:
    def __init__(self, path, uses_ofd_locks, is_read_only):
        self.descriptor = os.open(path, os.O_RDONLY if is_read_only else os.O_RDWR)
        self.commands = (fcntl.F_SETLK, fcntl.F_SETLKW)
        if uses_ofd_locks:
            self.commands = (fcntl.F_OFD_SETLK, fcntl.F_OFD_SETLKW)

    def lock(self, offset, length, is_shared, is_blocking):
        def set_lock(command, lock_type):
            request = struct.pack("hhqqi4x", lock_type, os.SEEK_SET, offset, length, 0)
            fcntl.fcntl(self.descriptor, command, request)

        set_lock(self.commands[is_blocking], fcntl.F_RDLCK if is_shared else fcntl.F_WRLCK)
        return lambda: set_lock(self.commands[False], fcntl.F_UNLCK)

    def read(self, offset):
        return os.pread(self.descriptor, RECORD_SIZE, offset)

    def write(self, offset, data, is_stable):
        if os.pwrite(self.descriptor, data, offset) != len(data):
            raise OSError(errno.EMSGSIZE, "short write")
        if is_stable:
            os.fsync(self.descriptor)

    def is_delegated(self):
        return None

    def close(self):
        os.close(self.descriptor)


class FlockFile(MountFile):
    """Locks the whole file. With `is_released_by_close`, unlocking closes the file."""

    is_released_by_close = False

    def lock(self, offset, length, is_shared, is_blocking):
        fcntl.flock(self.descriptor, fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX)
        if self.is_released_by_close:
            return self.close
        return lambda: fcntl.flock(self.descriptor, fcntl.LOCK_UN)

    def close(self):
        descriptor, self.descriptor = self.descriptor, None
        if descriptor is not None:
            os.close(descriptor)


class Worker:
    def __init__(self, settings):
        self.settings = settings
        self.call_indexes = itertools.count()
        record_path = f"{settings['output_directory']}/{settings['process']}.calls"
        self.record_descriptor = os.open(record_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.uses_ofd_locks = settings["index"] % 4 >= 2
        self.client = None if settings["mount"] else rangefs.Client(settings["addresses"])

    def append_event(self, **event):
        os.write(self.record_descriptor, json.dumps(event).encode() + b"\n")

    def create_id(self):
        return f"{self.settings['process']}.{next(self.call_indexes)}"

    def record_call(self, operation, function, call_id=None, **arguments):
        """Returns the result of `function`, or raises its OSError."""
        call_id = call_id or self.create_id()
        self.append_event(
            id=call_id,
            operation=operation,
            client=self.settings["client"],
            start=time.monotonic(),
            **arguments,
        )
        try:
            result = function()
        except OSError as error:
            status = errno.errorcode.get(error.errno, repr(error))
            if isinstance(error, rangefs.GracePeriodError):
                status = "GRACE"
            self.append_event(id=call_id, end=time.monotonic(), status=status)
            raise
        values = {"value": result} if operation == "read" else {}
        self.append_event(id=call_id, end=time.monotonic(), status="OK", **values)
        return result

    def open_file(self, path, mount_file_type=MountFile, is_read_only=False):
        def open_path():
            if self.client:
                return LibraryFile(self.client, path, is_read_only)
            return mount_file_type(self.settings["mount"] + path, self.uses_ofd_locks, is_read_only)

        open_id = self.create_id()
        file = self.record_call("open", open_path, open_id, path=path)
        file.context = {"path": path, "open_id": open_id}
        return file

    def close_file(self, file):
        with contextlib.suppress(OSError):  # The checker judges the recorded error.
            self.record_call("close", file.close, **file.context)

    def run_transaction(self, file, records, is_shared, is_blocking, on_hold, is_stable=True):
        """Locks `records`, reads each, calls `on_hold`, and then updates or rereads each."""
        lock_id = self.create_id()
        is_flock = isinstance(file, FlockFile)
        byte_range = (records[0] * RECORD_SIZE, len(records) * RECORD_SIZE)
        try:
            unlock = self.record_call(
                "lock",
                lambda: file.lock(*byte_range, is_shared, is_blocking),
                lock_id,
                records=list(range(RECORD_COUNT) if is_flock else records),
                is_flock=is_flock,
                is_shared=is_shared,
                is_blocking=is_blocking,
                is_delegated=file.is_delegated(),
                **file.context,
            )
        except BlockingIOError:
            return
        context = {"lock_id": lock_id, **file.context}

        def read_record(record):
            return self.record_call(
                "read",
                lambda: decode_value(file.read(record * RECORD_SIZE)),
                record=record,
                **context,
            )

        try:
            values = [read_record(record) for record in records]
            # After an error the transaction continues, so that it uses revoked locks.
            with contextlib.suppress(OSError):
                on_hold()
            for record, previous_value in zip(records, values):
                if is_shared:
                    read_record(record)
                    continue
                value = f"{int(previous_value.split()[0]) + 1} {self.create_id()}"
                data = value.encode().ljust(STAMP_SIZE, b"\0") * (RECORD_SIZE // STAMP_SIZE)
                self.record_call(
                    "write",
                    lambda: file.write(record * RECORD_SIZE, data, is_stable),
                    record=record,
                    value=value,
                    previous_value=previous_value,
                    is_stable=is_stable,
                    **context,
                )
        finally:
            self.record_call("unlock", unlock, **context)

    def run_short_transactions(self, file, generator, count, is_read_only=False):
        for _ in range(count):
            first = int(generator.random() ** 2 * SHORT_HOLD_RECORD_COUNT)
            end = min(first + generator.choice([1, 1, 1, 2, 3]), SHORT_HOLD_RECORD_COUNT)
            self.run_transaction(
                file,
                range(first, end),
                is_shared=is_read_only or generator.random() < 0.3,
                is_blocking=generator.random() < 0.7,
                on_hold=lambda: time.sleep(generator.choice([0, 0.001, 0.01])),
                is_stable=generator.random() < 0.6,
            )
            time.sleep(generator.random() * self.settings["think_seconds"])

    def scan_file(self, file):
        """Takes shared locks in ascending order, which makes the client request a window."""
        for record in range(SHORT_HOLD_RECORD_COUNT):
            self.run_transaction(file, [record], True, True, lambda: None)

    def use_other_file(self, path, generator):
        file = self.open_file(path)
        try:
            self.run_transaction(file, [LONG_HOLD_RECORD], False, False, lambda: None)
            self.run_short_transactions(file, generator, generator.randint(1, 6))
            if generator.random() < 0.2:
                self.scan_file(file)
        finally:
            self.close_file(file)

    def is_stopped(self):
        return os.path.exists(f"{self.settings['output_directory']}/stop")

    def use_volume(self, volume):
        generator = random.Random(f"{self.settings['seed']} {self.settings['process']} {volume}")
        paths = list_paths(volume, self.settings["worker_count"])
        main_path = paths.pop(FLOCK_FILE_COUNT + self.settings["index"])
        # The last paths are always contended. The first are delegated again between two recalls.
        weights = [(len(paths) - index) ** -2 for index in range(len(paths))]

        # A file that another client keeps open can be delegated only in ranges. Half of the
        # workers keep the main file of their neighbor open, and visit it now and then.
        neighbor_path = paths[FLOCK_FILE_COUNT + (self.settings["index"] or 1) - 1]
        is_visitor = self.settings["index"] // 2 % 2 == 1
        is_reader = self.settings["index"] % 2 == 1

        def run_during_long_hold():
            end_time = time.monotonic() + generator.uniform(1, 8)
            with contextlib.ExitStack() as stack:
                if is_visitor:
                    neighbor_file = self.open_file(neighbor_path, is_read_only=is_reader)
                    stack.callback(self.close_file, neighbor_file)
                while time.monotonic() < end_time and not self.is_stopped():
                    self.run_short_transactions(main_file, generator, generator.randint(1, 20))
                    if is_visitor and generator.random() < 0.3:
                        count = generator.randint(1, 20 if is_reader else 2)
                        self.run_short_transactions(neighbor_file, generator, count, is_reader)
                    self.use_other_file(generator.choices(paths, weights)[0], generator)

        main_file = None
        while not self.is_stopped():
            try:
                main_file = main_file or self.open_file(main_path)
                self.run_transaction(
                    main_file, [LONG_HOLD_RECORD], False, True, run_during_long_hold
                )
            except OSError:
                if main_file:
                    self.close_file(main_file)
                main_file = None
                time.sleep(0.1)
        if main_file:
            self.close_file(main_file)

    def view_main_file(self, volume):
        """Needs no server while the file is delegated, so it continues during a partition."""
        generator = random.Random(self.create_id())
        paths = list_paths(volume, self.settings["worker_count"])
        while not self.is_stopped():
            file = None
            with contextlib.suppress(OSError):
                file = self.open_file(paths[FLOCK_FILE_COUNT + self.settings["index"]])
                while not self.is_stopped():
                    record = generator.randrange(SHORT_HOLD_RECORD_COUNT)
                    self.run_transaction(file, [record], True, False, lambda: None)
                    time.sleep(0.05)
            if file:
                self.close_file(file)
            time.sleep(0.1)

    def use_flock_file(self, volume):
        """Unlocks after an unstable write and locks again at once, so the mount pipelines both."""
        generator = random.Random(self.create_id())
        path = list_paths(volume, 0)[self.settings["index"] % FLOCK_FILE_COUNT]
        while not self.is_stopped():
            time.sleep(generator.random() * 5 * self.settings["think_seconds"])
            file = None
            try:
                file = self.open_file(path, FlockFile)
                for file.is_released_by_close in False, False, True:
                    is_shared = generator.random() < 0.2
                    self.run_transaction(file, [0], is_shared, True, lambda: None, is_stable=False)
            except OSError:
                if file:
                    self.close_file(file)

    def read_volume(self, volume):
        for path in list_paths(volume, self.settings["worker_count"]):
            file = self.open_file(path)
            self.run_transaction(file, range(RECORD_COUNT), True, True, lambda: None)
            self.close_file(file)


def main():
    worker = Worker(json.loads(sys.argv[1]))

    def exit_on_exception(arguments):
        threading.__excepthook__(arguments)
        os._exit(1)

    threading.excepthook = exit_on_exception
    target = worker.read_volume if worker.settings["client"] == "reader" else worker.use_volume
    threads = [threading.Thread(target=target, args=[name]) for name in worker.settings["volumes"]]
    # Closing a descriptor would release the process's POSIX locks on that file, but no OFD lock.
    if worker.settings["mount"] and worker.uses_ofd_locks:
        for name in worker.settings["volumes"] * 2:
            threads.append(threading.Thread(target=worker.use_flock_file, args=[name]))
    if worker.client and worker.settings["client"] != "reader":
        for name in worker.settings["volumes"]:
            threads.append(threading.Thread(target=worker.view_main_file, args=[name]))
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


if __name__ == "__main__":
    main()
