"""The calls of a test program, through system calls or through the library.

Each public method takes plain values and returns a value that must not depend on the file system.
A `slot` is the index of an open file in the process.
"""

import ctypes
import errno
import fcntl
import mmap
import os
import pathlib
import stat
import struct

MAPPING_SIZE = 128 << 10
LOCK_FORMAT = "hhqqi4x"
LOCK_TYPES = {"shared": fcntl.F_RDLCK, "exclusive": fcntl.F_WRLCK, "unlock": fcntl.F_UNLCK}
MS_SYNC = 4
FALLOCATE_PUNCH_HOLE = 3
AT_FDCWD = -100
RENAME_NOREPLACE = 1
ACL_NAMES = {False: "system.posix_acl_access", True: "system.posix_acl_default"}
# The tags of linux/posix_acl.h, without and with an ID.
ACL_TAGS = {"user": (1, 2), "group": (4, 8), "mask": (16, None), "other": (32, None)}
ACL_LETTERS = {"r": 4, "w": 2, "x": 1}

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_long


def call_libc(name, *arguments):
    result = getattr(libc, name)(*map(ctypes.c_long, arguments))
    if result == -1:
        raise OSError(ctypes.get_errno(), name)
    return result


def summarize_status(status):
    is_directory = stat.S_ISDIR(status.st_mode)
    sizes = (status.st_nlink > 0,) if is_directory else (status.st_size, status.st_nlink)
    return oct(status.st_mode), status.st_uid, status.st_gid, *sizes


def encode_acl(text):
    value = struct.pack("<I", 2)
    for entry in text.split(","):
        name, identifier, letters = entry.split(":")
        permissions = sum(ACL_LETTERS.get(letter, 0) for letter in letters)
        tag = ACL_TAGS[name][bool(identifier)]
        value += struct.pack("<HHi", tag, permissions, int(identifier or -1))
    return value


def format_acl_entry(name, identifier, permissions):
    letters = "".join(letter if permissions & bit else "-" for letter, bit in ACL_LETTERS.items())
    return f"{name}:{'' if identifier < 0 else identifier}:{letters}"


def decode_acl(value):
    names = {tag: name for name, tags in ACL_TAGS.items() for tag in tags}
    return ",".join(
        format_acl_entry(names[tag], identifier, permissions)
        for tag, permissions, identifier in struct.iter_unpack("<HHi", value[4:])
    )


class PosixFileSystem:
    """A mount, or the local directory that is the reference."""

    def __init__(self, root):
        self.root = root
        self.descriptors = {}
        self.mappings = {}
        self.directory = None

    def open_file(self, slot, path, flags, mode):
        descriptor = os.open(self.root / path, flags, mode)
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            os.close(descriptor)
            raise OSError(errno.EISDIR, path)
        self.descriptors[slot] = descriptor

    def close_file(self, slot):
        if slot in self.mappings:
            call_libc("munmap", self.mappings.pop(slot), MAPPING_SIZE)
        try:
            # The kernel reports a last close asynchronously, so these locks could outlive the call.
            self.set_lock(slot, "ofd", "unlock", 0, 0)
            self.set_lock(slot, "flock", "unlock", 0, 0)
        finally:
            os.close(self.descriptors.pop(slot))

    def read_data(self, slot, method, offset, length):
        descriptor = self.descriptors[slot]
        if method == "read":
            os.lseek(descriptor, offset, os.SEEK_SET)
            return os.read(descriptor, length)
        if method == "preadv":
            buffers = [bytearray(length // 2), bytearray(length - length // 2)]
            count = os.preadv(descriptor, buffers, offset)
            return b"".join(buffers)[:count]
        if method == "sendfile":
            with os.fdopen(os.memfd_create("copy"), "rb") as copy:
                count = os.sendfile(copy.fileno(), descriptor, offset, length)
                return os.pread(copy.fileno(), count, 0)
        if method == "mapping":
            return ctypes.string_at(self.mappings[slot] + offset, length)
        return os.pread(descriptor, length, offset)

    def write_data(self, slot, method, offset, data):
        """Returns the count, and the file position if the method moves it."""
        descriptor = self.descriptors[slot]
        if method == "write":
            os.lseek(descriptor, offset, os.SEEK_SET)
            return os.write(descriptor, data), os.lseek(descriptor, 0, os.SEEK_CUR)
        if method in ("RWF_APPEND", "RWF_DSYNC"):
            return os.pwritev(descriptor, [data[:3], data[3:]], offset, getattr(os, method))
        if method == "sendfile":
            with os.fdopen(os.memfd_create("source"), "wb", buffering=0) as source:
                source.write(data)
                os.lseek(descriptor, offset, os.SEEK_SET)
                return os.sendfile(descriptor, source.fileno(), 0, len(data))
        if method in ("mapping", "msync"):
            ctypes.memmove(self.mappings[slot] + offset, data, len(data))
            if method == "msync":
                call_libc("msync", self.mappings[slot], MAPPING_SIZE, MS_SYNC)
            return len(data)
        return os.pwrite(descriptor, data, offset)

    def copy_data(self, source_slot, target_slot, source_offset, target_offset, length):
        source, target = self.descriptors[source_slot], self.descriptors[target_slot]
        return os.copy_file_range(source, target, length, source_offset, target_offset)

    def map_file(self, slot):
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        arguments = (0, MAPPING_SIZE, protection, mmap.MAP_SHARED, self.descriptors[slot], 0)
        self.mappings[slot] = call_libc("mmap", *arguments)

    def allocate_range(self, slot, is_hole, offset, length):
        mode = FALLOCATE_PUNCH_HOLE if is_hole else 0
        call_libc("fallocate", self.descriptors[slot], mode, offset, length)

    def sync_file(self, slot):
        os.fsync(self.descriptors[slot])

    def set_size(self, slot, size):
        os.ftruncate(self.descriptors[slot], size)

    def get_size(self, slot):
        return os.lseek(self.descriptors[slot], 0, os.SEEK_END)

    def get_file_status(self, slot):
        return summarize_status(os.fstat(self.descriptors[slot]))

    def set_lock(self, slot, owner_type, lock_type, offset, length):
        if owner_type == "flock":
            operations = {"shared": fcntl.LOCK_SH, "exclusive": fcntl.LOCK_EX}
            operation = operations.get(lock_type, fcntl.LOCK_UN)
            return fcntl.flock(self.descriptors[slot], operation | fcntl.LOCK_NB)
        request = struct.pack(LOCK_FORMAT, LOCK_TYPES[lock_type], os.SEEK_SET, offset, length, 0)
        command = fcntl.F_OFD_SETLK if owner_type == "ofd" else fcntl.F_SETLK
        fcntl.fcntl(self.descriptors[slot], command, request)

    def test_lock(self, slot, owner_type, lock_type, offset, length):
        """Returns whether a lock conflicts. File systems may report different ones of several."""
        request = struct.pack(LOCK_FORMAT, LOCK_TYPES[lock_type], os.SEEK_SET, offset, length, 0)
        command = fcntl.F_OFD_GETLK if owner_type == "ofd" else fcntl.F_GETLK
        reply = fcntl.fcntl(self.descriptors[slot], command, request)
        return struct.unpack(LOCK_FORMAT, reply)[0] != fcntl.F_UNLCK

    def get_path_status(self, path):
        return summarize_status(os.lstat(self.root / path))

    def check_access(self, path, mode):
        return os.access(self.root / path, mode)

    def list_directory(self, path):
        return sorted(os.listdir(self.root / path))

    def make_directory(self, path, mode):
        os.mkdir(self.root / path, mode)

    def remove_path(self, path):
        is_directory = stat.S_ISDIR(os.lstat(self.root / path).st_mode)
        (os.rmdir if is_directory else os.unlink)(self.root / path)

    def rename_path(self, source, target):
        os.rename(self.root / source, self.root / target)

    def rename_without_replacement(self, source, target):
        source, target = bytes(self.root / source), bytes(self.root / target)
        if libc.renameat2(AT_FDCWD, source, AT_FDCWD, target, RENAME_NOREPLACE) != 0:
            raise OSError(ctypes.get_errno(), "renameat2")

    def open_directory(self, path):
        """Replaces the directory of `call_in_directory`."""
        descriptor = os.open(self.root / path, os.O_PATH | os.O_DIRECTORY)
        if self.directory is not None:
            os.close(self.directory)
        self.directory = descriptor

    def call_in_directory(self, name, *arguments):
        """Makes a call whose paths are relative to the open directory."""
        root, self.root = self.root, pathlib.Path(f"/proc/self/fd/{self.directory}")
        try:
            return getattr(self, name)(*arguments)
        finally:
            self.root = root

    def get_directory_status(self):
        return summarize_status(os.fstat(self.directory))

    def create_empty_file(self, path):
        os.close(os.open(self.root / path, os.O_RDONLY | os.O_CREAT, 0o666))

    def set_groups(self, group_ids):
        user_id = os.geteuid()
        os.seteuid(0)
        os.setgroups(group_ids)
        os.seteuid(user_id)

    def is_same_file(self, first, second):
        return os.path.samefile(self.root / first, self.root / second)

    def link_path(self, source, target):
        os.link(self.root / source, self.root / target)

    def truncate_path(self, path, size):
        os.truncate(self.root / path, size)

    def change_mode(self, path, mode):
        os.chmod(self.root / path, mode)

    def change_owner(self, path, user_id, group_id):
        os.chown(self.root / path, user_id, group_id)

    def set_umask(self, mask):
        os.umask(mask)

    def get_acl(self, path, is_default):
        try:
            return decode_acl(os.getxattr(self.root / path, ACL_NAMES[is_default]))
        except OSError as error:
            if error.errno != errno.ENODATA:
                raise
            return ""

    def set_acl(self, path, is_default, text):
        if text:
            os.setxattr(self.root / path, ACL_NAMES[is_default], encode_acl(text))
        else:
            os.removexattr(self.root / path, ACL_NAMES[is_default])

    def get_attribute(self, path, name):
        return os.getxattr(self.root / path, name)

    def list_attributes(self, path, prefix):
        return sorted(name for name in os.listxattr(self.root / path) if name.startswith(prefix))

    def set_attribute(self, path, name, value, must_exist):
        flags = {None: 0, False: os.XATTR_CREATE, True: os.XATTR_REPLACE}[must_exist]
        os.setxattr(self.root / path, name, value, flags)

    def remove_attribute(self, path, name):
        os.removexattr(self.root / path, name)


class LibraryFileSystem:
    """The subset of PosixFileSystem that the Python package has, with one lock for each slot."""

    def __init__(self, addresses):
        import rangefs

        self.client = rangefs.Client(addresses)
        self.files = {}
        self.locks = {}

    def open_file(self, slot, path, flags, mode):
        open_mode = "r" if flags & os.O_ACCMODE == os.O_RDONLY else "r+"
        if flags & os.O_CREAT:
            open_mode = "x+" if flags & os.O_EXCL else "w+" if flags & os.O_TRUNC else "c+"
        self.files[slot] = self.client.open(path, open_mode, permissions=mode)

    def close_file(self, slot):
        self.locks.pop(slot, None)
        self.files.pop(slot).close()

    def read_data(self, slot, method, offset, length):
        return self.files[slot].read(offset, length)

    def write_data(self, slot, method, offset, data):
        if method == "RWF_APPEND":
            self.files[slot].append(data, stable=len(data) % 2 == 0)
        else:
            self.files[slot].write(offset, data, stable=method == "RWF_DSYNC")
        return len(data)

    def sync_file(self, slot):
        self.files[slot].commit()

    def set_size(self, slot, size):
        self.files[slot].set_size(size)

    def get_size(self, slot):
        return self.files[slot].get_size()

    def set_lock(self, slot, owner_type, lock_type, offset, length):
        if lock_type != "unlock":
            is_shared = lock_type == "shared"
            file = self.files[slot]
            self.locks[slot] = file.lock(offset, length or None, shared=is_shared, timeout=0)
        elif slot in self.locks:
            self.locks.pop(slot).release()

    def test_lock(self, slot, owner_type, lock_type, offset, length):
        conflict = self.files[slot].test_lock(offset, length or None, shared=lock_type == "shared")
        return conflict is not None

    def list_directory(self, path):
        return sorted(self.client.list_directory(path))

    def make_directory(self, path, mode):
        self.client.make_directory(path, mode)

    def remove_path(self, path):
        self.client.remove(path)

    def rename_path(self, source, target):
        self.client.rename(source, target)

    def get_acl(self, path, is_default):
        return self.client.get_acl(path, default=is_default)

    def set_acl(self, path, is_default, text):
        self.client.set_acl(path, text, default=is_default)

    def get_attribute(self, path, name):
        return self.client.get_extended_attribute(path, name)

    def list_attributes(self, path, prefix):
        return sorted(self.client.list_extended_attributes(path))

    def set_attribute(self, path, name, value, must_exist):
        self.client.set_extended_attribute(path, name, value, must_exist=must_exist)

    def remove_attribute(self, path, name):
        self.client.remove_extended_attribute(path, name)
