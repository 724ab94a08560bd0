"""The random steps of a test program. They depend only on the seed and the reference's results."""

import os

from agent import Failure, OpenFile
from file_systems import MAPPING_SIZE, format_acl_entry

SLOT_COUNT = 4
RECORD_SIZE = 4096
RECORD_COUNT = 10
# Steps never rename or remove these, so that many processes have them open.
LEDGERS = ["ledger0", "ledger1", "ledger-shm"]
DIRECTORIES = ["current", "archive", "current/old"]
NAMES = ["entry", "current/entry", "current/other", "archive/entry", "current/old/entry"]
# Only this file gets `flock` locks, which conflict with `fcntl` locks on NFS but not locally.
FLOCK_PATH = "flock"
# Only mounts use this file. A server cannot tell reading from executing.
PROGRAM_PATH = "program"
FILE_MODES = [0o666] * 5 + [0o664, 0o660, 0o644, 0o624, 0o600, 0o444, 0o222, 0]
DIRECTORY_MODES = [0o777] * 6 + [0o1777, 0o2777, 0o775, 0o755, 0o711, 0o700, 0o766]
USER_IDS = [1001, 1002, 1003]
GROUP_IDS = [2001, 2002]

# The relative frequency of each step, which is a method of Program.
STEP_WEIGHTS = {
    "open_file": 8,
    "close_file": 2,
    "read_data": 14,
    "write_data": 12,
    "append_data": 3,
    "append_with_flag": 2,
    "use_pipe_buffers": 3,
    "use_mapping": 5,
    "allocate_range": 1,
    "query_or_sync": 6,
    "set_size": 1,
    "change_lock": 6,
    "run_transactions": 2,
    "change_names": 5,
    "query_names": 4,
    "use_directory": 4,
    "change_permissions": 2,
    "change_groups": 1,
    "truncate_path": 1,
    "read_program": 0.3,
    "use_acls": 12,
    "use_attributes": 8,
}


class Program:
    def __init__(self, comparison, agents, generator, step_names):
        """`agents[0]` is root on a mount."""
        self.comparison = comparison
        self.run_call = comparison.run_call
        self.try_call = comparison.try_call
        self.agents = agents
        self.generator = generator
        self.choose = generator.choice
        self.step_weights = {name: STEP_WEIGHTS[name] for name in step_names}
        self.agent = agents[0]

    def create_files(self):
        root = self.agents[0]
        self.run_call(root, "change_mode", ".", 0o777)
        self.run_call(root, "make_directory", DIRECTORIES[0], 0o777)
        for path in [*LEDGERS, FLOCK_PATH, PROGRAM_PATH]:
            mode = 0o711 if path == PROGRAM_PATH else 0o666
            self.run_call(root, "open_file", 0, path, os.O_RDWR | os.O_CREAT, mode)
            data = self.generator.randbytes(RECORD_COUNT * RECORD_SIZE)
            self.run_call(root, "write_data", 0, "pwrite", 0, data)
            self.run_call(root, "close_file", 0)

    def run_step(self):
        # A process makes several calls in a row, so that it can obtain delegations.
        if self.generator.random() < 0.4:
            self.agent = self.choose(self.agents)
        (name,) = self.generator.choices(list(self.step_weights), self.step_weights.values())
        getattr(self, name)(self.agent)

    def compare_trees(self, directory="."):
        """Reads every file through the first mount."""
        root = self.agents[0]
        for name in self.run_call(root, "list_directory", directory):
            path = f"{directory}/{name}"
            self.run_call(root, "get_path_status", path)
            if self.try_call(root, "open_file", SLOT_COUNT, path, os.O_RDONLY, 0):
                self.run_call(root, "read_data", SLOT_COUNT, "pread", 0, 1 << 20)
                self.run_call(root, "close_file", SLOT_COUNT)
            else:
                self.compare_trees(path)

    def draw_range(self):
        """Returns an offset and a length."""
        if self.generator.random() < 0.5:
            return self.generator.randrange(RECORD_COUNT) * RECORD_SIZE, RECORD_SIZE
        length = self.choose([1, 8, 100, 600, 5000, 20000])
        return self.choose([120, self.generator.randrange(RECORD_COUNT * RECORD_SIZE)]), length

    def draw_slot(self, agent, predicate=lambda file: True):
        slots = [
            slot
            for slot, file in agent.files.items()
            if predicate(file) and file.path != FLOCK_PATH
        ]
        return self.choose(slots) if slots else None

    def open_file(self, agent):
        slot = self.generator.randrange(SLOT_COUNT)
        if slot in agent.files:
            return
        path = self.choose(LEDGERS + NAMES + [FLOCK_PATH] * (not agent.is_library))
        flags = self.choose([os.O_RDWR] * 3 + [os.O_RDONLY, os.O_WRONLY])
        if agent.is_library and flags == os.O_WRONLY:
            flags = os.O_RDWR
        if path in NAMES and flags != os.O_RDONLY:
            flags |= self.choose(
                [0, os.O_CREAT, os.O_CREAT, os.O_CREAT | os.O_EXCL, os.O_CREAT | os.O_TRUNC]
            )
        if not agent.is_library:
            flags |= self.choose([0, 0, 0, 0, os.O_APPEND, os.O_APPEND, os.O_DSYNC])
        if self.try_call(agent, "open_file", slot, path, flags, self.choose(FILE_MODES)):
            agent.files[slot] = OpenFile(path, flags)

    def close_file(self, agent):
        slot = self.generator.randrange(SLOT_COUNT)
        if agent.files.pop(slot, None):
            self.run_call(agent, "close_file", slot)

    def read_data(self, agent):
        if (slot := self.draw_slot(agent, OpenFile.may_read)) is not None:
            method = self.choose(["pread", "read", "preadv"])
            byte_range = self.draw_range() if self.generator.random() < 0.7 else (0, MAPPING_SIZE)
            self.run_call(agent, "read_data", slot, method, *byte_range)

    def write_data(self, agent):
        slot = self.draw_slot(agent, lambda f: f.may_write() and not f.flags & os.O_APPEND)
        if slot is not None:
            method = self.choose(
                ["pwrite", "pwrite", "RWF_DSYNC"] + ["write"] * (not agent.is_library)
            )
            self.write_range(agent, slot, method, *self.draw_range())

    def write_range(self, agent, slot, method, offset, length):
        self.run_call(agent, "write_data", slot, method, offset, self.generator.randbytes(length))

    def append_data(self, agent):
        slot = self.draw_slot(agent, lambda file: file.may_write() and file.flags & os.O_APPEND)
        if slot is None:
            return
        # The file position after an append is exact under a lock.
        if not self.run_locked(agent, slot, lambda: self.write_range(agent, slot, "write", 0, 70)):
            self.write_range(agent, slot, "pwrite", 0, 70)

    def append_with_flag(self, agent):
        if (slot := self.draw_slot(agent, OpenFile.may_write)) is not None:
            self.write_range(agent, slot, "RWF_APPEND", 0, self.choose([10, 71, 900]))

    def run_locked(self, agent, slot, action, lock_range=(0, 0), lock_type=None):
        """Runs `action` under a lock, unless the lock is refused. Returns whether it ran."""
        lock_type = lock_type or ("exclusive" if agent.files[slot].may_write() else "shared")
        owner_type = "ofd" if agent.is_library else self.choose(["posix", "ofd"])
        if agent.is_library:
            self.run_call(agent, "set_lock", slot, owner_type, "unlock", 0, 0)
        if not self.try_call(agent, "set_lock", slot, owner_type, lock_type, *lock_range):
            return False
        action()
        self.run_call(agent, "set_lock", slot, owner_type, "unlock", *lock_range)
        return True

    def use_pipe_buffers(self, agent):
        """The kernel limits these calls to the size that it knows, which a lock makes exact."""
        slot = self.draw_slot(agent, OpenFile.may_read)
        if agent.is_library or slot is None:
            return
        offset, length = self.draw_range()
        target = self.draw_slot(agent, lambda f: f.may_write() and not f.flags & os.O_APPEND)
        calls = [("read_data", slot, "sendfile", offset, 60000)]
        if target is not None:
            calls.append(
                ("write_data", target, "sendfile", offset, self.generator.randbytes(length))
            )
            calls.append(("copy_data", slot, target, offset + 20000, offset, length))
        self.run_locked(agent, slot, lambda: self.run_call(agent, *self.choose(calls)))

    def use_mapping(self, agent):
        """A mapping follows the locks on its file."""
        slot = self.draw_slot(agent, lambda f: f.flags & (os.O_ACCMODE | os.O_APPEND) == os.O_RDWR)
        if agent.is_library or slot is None:
            return
        if not agent.files[slot].is_mapped:
            agent.files[slot].is_mapped = self.try_call(agent, "map_file", slot)
        # Asking rangefs for the size would refresh what the lock alone must refresh.
        size = min(agent.run_call(("get_size", slot), is_reference=True), MAPPING_SIZE)
        offset, length = self.draw_range()
        offset = max(min(offset + self.choose([0, size]), size - length), 0)
        length = min(length, size)
        method = self.choose(["read", "read", "mapping", "msync"])

        def access_mapping():
            if method == "read":
                self.run_call(agent, "read_data", slot, "mapping", offset, length)
            else:
                self.write_range(agent, slot, method, offset, length)

        self.run_locked(agent, slot, access_mapping, self.choose([(0, 0), (offset, 0)]))

    def allocate_range(self, agent):
        slot = self.draw_slot(agent, OpenFile.may_write)
        if slot is not None and not agent.is_library:
            self.run_call(
                agent, "allocate_range", slot, self.choose([True, False]), *self.draw_range()
            )

    def query_or_sync(self, agent):
        if (slot := self.draw_slot(agent)) is not None:
            names = ["get_size", "sync_file"] + ["get_file_status"] * (not agent.is_library)
            self.run_call(agent, self.choose(names), slot)

    def set_size(self, agent):
        if (slot := self.draw_slot(agent, OpenFile.may_write)) is not None:
            self.run_call(agent, "set_size", slot, sum(self.draw_range()))

    def change_lock(self, agent):
        if not agent.files:
            return
        slot, file = self.choose(list(agent.files.items()))
        lock_types = ["shared"] * file.may_read() + ["exclusive"] * file.may_write()
        if file.path == FLOCK_PATH:
            # A local `flock` drops its lock before a conversion that may fail.
            self.run_call(agent, "set_lock", slot, "flock", "unlock", 0, 0)
            lock_type = self.choose(["shared", "exclusive"])
            self.run_call(agent, "set_lock", slot, "flock", lock_type, 0, 0)
            return
        owner_type = "ofd" if agent.is_library else self.choose(["posix", "ofd"])
        name = self.choose(["unlock", "unlock", "set_lock", "test_lock"])
        if name == "unlock" or agent.is_library:
            for owner_type in ["ofd"] if agent.is_library else ["posix", "ofd"]:
                self.run_call(agent, "set_lock", slot, owner_type, "unlock", 0, 0)
        if name != "unlock":
            self.run_call(
                agent, name, slot, owner_type, self.choose(lock_types), *self.draw_range()
            )

    def run_transactions(self, agent):
        """Enough locks in a row to obtain range delegations, and to fill the cache."""
        slot = self.draw_slot(agent, lambda f: f.may_read() and not f.flags & os.O_APPEND)
        if slot is None:
            return

        def access_record():
            self.run_call(agent, "read_data", slot, "pread", *record)
            if agent.files[slot].may_write() and self.generator.random() < 0.1:
                self.write_range(agent, slot, "pwrite", *record)

        for _ in range(self.choose([3, 30])):
            record = self.generator.randrange(RECORD_COUNT) * RECORD_SIZE, RECORD_SIZE
            self.run_locked(agent, slot, access_record, record)

    def change_names(self, agent):
        calls = [
            ("make_directory", self.choose(DIRECTORIES), self.choose([0o777, 0o777, 0o775])),
            ("make_directory", DIRECTORIES[0], 0o777),
            ("remove_path", self.choose(NAMES + DIRECTORIES)),
            ("rename_path", *self.generator.sample(NAMES, 2)),
            ("rename_path", *self.generator.sample(DIRECTORIES, 2)),
        ]
        if not agent.is_library:
            calls.append(("link_path", self.choose(NAMES), self.choose(NAMES)))
            paths = self.generator.sample(self.choose([NAMES, DIRECTORIES]), 2)
            calls.append(("rename_without_replacement", *paths))
        name, *arguments = self.choose(calls)
        # The kernel permits a rename that does nothing, while the server checks permissions first.
        if agent.is_library and name == "rename_path":
            if agent.run_call(("is_same_file", *arguments), is_reference=True) is True:
                return
        self.run_call(agent, name, *arguments)

    def query_names(self, agent):
        path = self.choose(LEDGERS + NAMES + DIRECTORIES)
        calls = [("list_directory", self.choose([".", *DIRECTORIES]))]
        if not agent.is_library:
            calls.append(("get_path_status", path))
            calls.append(("check_access", path, self.choose([os.R_OK, os.W_OK, os.X_OK])))
        self.run_call(agent, *self.choose(calls))

    def use_directory(self, agent):
        """A process keeps one directory open, which others can rename, replace or remove."""
        if agent.is_library:
            return
        if not agent.has_directory or self.generator.random() < 0.15:
            agent.has_directory |= self.try_call(agent, "open_directory", self.choose(DIRECTORIES))
            return
        calls = [
            ("get_directory_status",),
            ("list_directory", "."),
            ("get_path_status", "entry"),
            ("remove_path", "entry"),
        ]
        # If the directory is both removed and not writable, POSIX allows either error.
        has_name = agent.run_call(("get_directory_status",), is_reference=True)[-1]
        check_access = ("call_in_directory", "check_access", ".", os.W_OK)
        if has_name or agent.run_call(check_access, is_reference=True):
            calls.append(("create_empty_file", "entry"))
        self.run_call(agent, "call_in_directory", *self.choose(calls))

    def change_groups(self, agent):
        if not agent.is_library:
            group_ids = self.generator.sample(GROUP_IDS, self.generator.randint(0, len(GROUP_IDS)))
            self.run_call(agent, "set_groups", group_ids)

    def change_permissions(self, agent):
        if agent.is_library or self.generator.random() < 0.6:
            agent = self.choose([other for other in self.agents if other.user_id == 0])
        path = self.choose(LEDGERS + NAMES + DIRECTORIES)
        if self.generator.random() < 0.3:
            user_id = self.choose([-1, *USER_IDS])
            self.run_call(agent, "change_owner", path, user_id, self.choose(GROUP_IDS))
        else:
            modes = DIRECTORY_MODES if path in DIRECTORIES else FILE_MODES
            self.run_call(agent, "change_mode", path, self.choose(modes))
        self.refresh_open_directories(path)

    def refresh_open_directories(self, path):
        # A removed directory keeps the attributes that its mount saw last.
        for other in self.agents:
            if other.has_directory and path in DIRECTORIES:
                self.run_call(other, "get_directory_status")

    def draw_acl(self, is_directory):
        """Only directories get execute permission. See PROGRAM_PATH."""
        principals = [("user", -1)] + [("user", user_id) for user_id in USER_IDS]
        principals += [("group", -1)] + [("group", group_id) for group_id in GROUP_IDS]
        principals = [p for p in principals if p[1] < 0 or self.generator.random() < 0.4]
        if len(principals) > 2 or self.generator.random() < 0.3:
            principals.append(("mask", -1))
        choices = [7] * 7 + [5, 6, 3, 1, 0] if is_directory else [6] * 5 + [4, 2, 0]
        entries = [format_acl_entry(*p, self.choose(choices)) for p in principals + [("other", -1)]]
        return ",".join(entries)

    def use_acls(self, agent):
        path = self.choose(LEDGERS + NAMES + DIRECTORIES * 2)
        is_default = path in DIRECTORIES and self.generator.random() < 0.5
        action = self.choose(["get", "get", "set", "set", "set", "remove", "umask"])
        if action == "get":
            self.run_call(agent, "get_acl", path, is_default)
        elif action != "umask":
            if self.generator.random() < 0.5:
                agent = self.choose([other for other in self.agents if other.user_id == 0])
            text = self.draw_acl(path in DIRECTORIES) if action == "set" else ""
            self.run_call(agent, "set_acl", path, is_default, text)
            self.refresh_open_directories(path)
        elif not agent.is_library:
            self.run_call(agent, "set_umask", self.choose([0o002, 0o027]))
            self.run_call(agent, "create_empty_file", self.choose(NAMES))
            self.run_call(agent, "make_directory", self.choose(DIRECTORIES), 0o777)
            # The episodes create files that every user must be able to open.
            self.run_call(agent, "set_umask", 0)

    def use_attributes(self, agent):
        path = self.choose(LEDGERS + NAMES + DIRECTORIES)
        name = self.choose(["user.reviewer", "user.month"])
        value = self.generator.randbytes(self.choose([0, 3, 500]))
        calls = [
            ("get_attribute", path, name),
            ("list_attributes", path, "user." if agent.is_library else ("user.", "system.")),
            ("set_attribute", path, name, value, None),
            ("set_attribute", path, name, value, self.choose([False, True])),
            ("remove_attribute", path, name),
        ]
        self.run_call(agent, *self.choose(calls))

    def truncate_path(self, agent):
        if not agent.is_library:
            self.run_call(
                agent, "truncate_path", self.choose(LEDGERS + NAMES), sum(self.draw_range())
            )

    def read_program(self, agent):
        if agent.is_library:
            return
        result = self.run_call(agent, "open_file", SLOT_COUNT, PROGRAM_PATH, os.O_RDONLY, 0)
        if not isinstance(result, Failure):
            self.run_call(agent, "close_file", SLOT_COUNT)
