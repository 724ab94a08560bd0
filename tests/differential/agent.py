"""A process of one user that makes each call on the reference directory, or on rangefs."""

import dataclasses
import errno
import multiprocessing
import os
import pathlib

from file_systems import LibraryFileSystem, PosixFileSystem

CALL_TIMEOUT_SECONDS = 60


@dataclasses.dataclass(frozen=True)
class Failure:
    """The result of a call that failed: the name of its errno, or what happened to the process."""

    name: str


def run_calls(file_system, calls):
    results = []
    for name, *arguments in calls:
        try:
            results.append(getattr(file_system, name)(*arguments))
        except OSError as error:
            results.append(Failure(errno.errorcode.get(error.errno, repr(error))))
            if name == "open_file":
                break
    return results


def serve_calls(connection, user_id, group_ids, reference_directory, mount_point, addresses):
    if not mount_point:
        import rangefs  # noqa: F401 (the user may be unable to read the package)
    os.umask(0)
    os.setgroups(group_ids)
    os.setgid(group_ids[0])
    # The saved user ID permits `set_groups`.
    os.setresuid(user_id, user_id, 0 if mount_point else user_id)
    reference = PosixFileSystem(reference_directory)
    subject = PosixFileSystem(mount_point) if mount_point else LibraryFileSystem(addresses)
    while True:
        is_reference, calls = connection.recv()
        connection.send(run_calls(reference if is_reference else subject, calls))


@dataclasses.dataclass
class OpenFile:
    path: str
    flags: int
    is_mapped: bool = False

    def may_read(self):
        return self.flags & os.O_ACCMODE != os.O_WRONLY

    def may_write(self):
        return self.flags & os.O_ACCMODE != os.O_RDONLY


class Agent:
    def __init__(self, name, user_id, group_ids, reference_directory, mount_point, addresses):
        """Without `mount_point`, the process is a library client of `addresses`."""
        self.name = name
        self.user_id = user_id
        self.group_ids = group_ids
        self.is_library = not mount_point
        self.files = {}
        self.has_directory = False
        self.connection, child_connection = multiprocessing.Pipe()
        mount_point = mount_point and pathlib.Path(mount_point)
        self.process = multiprocessing.get_context("fork").Process(
            target=serve_calls,
            args=(
                child_connection,
                user_id,
                group_ids,
                reference_directory,
                mount_point,
                addresses,
            ),
        )
        self.process.start()
        child_connection.close()

    def send_calls(self, calls, is_reference=False):
        self.connection.send((is_reference, calls))

    def receive_results(self):
        if not self.connection.poll(CALL_TIMEOUT_SECONDS):
            return [Failure(f"no result after {CALL_TIMEOUT_SECONDS} s")]
        try:
            return self.connection.recv()
        except EOFError:
            self.process.join()
            return [Failure(f"the process ended with exit code {self.process.exitcode}")]

    def run_call(self, call, is_reference=False):
        self.send_calls([call], is_reference)
        return self.receive_results()[0]
