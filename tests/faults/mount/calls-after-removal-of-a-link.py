#!/usr/bin/env python3
"""Just after one process has removed a file's second name, another sees other clients' changes.

Each combination has its own file. With --control the file never has a second name.
"""

import itertools
import os

from harness import IS_CONTROL, Deployment, Worker, run_scenario, write_file

USER_ID = 1000
CHANGES = {
    "extend": (0o666, lambda path: write_file(path, b"0123456789abcdef")),
    "overwrite": (0o666, lambda path: write_file(path, b"RECORD")),
    "shorten": (0o666, lambda path: os.truncate(path, 2)),
    "allow": (0o600, lambda path: os.chmod(path, 0o666)),
    "deny": (0o666, lambda path: os.chmod(path, 0o600)),
    "give": (0o600, lambda path: os.chown(path, USER_ID, USER_ID)),
}
PREPARATIONS = {
    "none": "0",
    "stat": "os.stat(path).st_size",
    "fstat": "os.fstat(reference).st_size",
    "list": "len([entry.stat() for entry in os.scandir(os.path.dirname(path))])",
}
CALLS = {
    "read": "os.read(os.open(path, os.O_RDONLY), 99)",
    "seek": "os.lseek(os.open(path, os.O_RDONLY), 0, os.SEEK_END)",
    "append": "(lambda d: (os.write(d, b'x'), os.lseek(d, 0, 1)))(os.open(path, 0o2001))",
    "sendfile": "read_with_sendfile(os.open(path, os.O_RDONLY), 99)",
    "map": "mmap.mmap(os.open(path, os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)[:]",
    "held": "held and (os.pread(held, 99, 0), os.lseek(held, 0, os.SEEK_END))",
    "locked": "held and (set_lock(held, fcntl.F_RDLCK), read_with_sendfile(held, 99))",
    "chmod": "os.chmod(path, 0o640)",
    "access": "os.access(path, os.R_OK)",
    "reopen": "os.read(os.open(f'/proc/self/fd/{reference}', os.O_RDONLY), 99)",
    "status": "(lambda s: (s.st_mode, s.st_nlink, s.st_uid, s.st_size))(os.stat(path))",
}


def compare_calls():
    with Deployment() as deployment:
        mount, other = deployment.start_mount("first"), deployment.start_mount("other")
        local = deployment.get_path("local")
        os.mkdir(local)
        remover, user = Worker(deployment), Worker(deployment)
        user.check_code(f"os.setgid({USER_ID}); os.setuid({USER_ID})")
        user.check_code("import ctypes; result = ctypes.CDLL(None).prctl(4, 1)")
        differences = []
        for names in itertools.product(("closed", "open"), CHANGES, PREPARATIONS, CALLS):
            state, change, preparation, call = names
            outcomes = []
            for first, second in ((local, local), (mount.path, other.path)):
                name = "-".join(names) + "/ledger"
                path = f"{first}/{name}"
                os.mkdir(os.path.dirname(path))
                write_file(path, b"record")
                os.chmod(path, CHANGES[change][0])
                holder = os.open(path, os.O_RDONLY) if state == "open" else None
                user.check_code(f"path = {path!r}; reference = os.open(path, os.O_PATH)")
                is_held = holder and CHANGES[change][0] == 0o666
                user.check_code(f"held = {is_held} and os.open(path, os.O_RDONLY)")
                user.check_code("data = held and read_with_sendfile(held, 99)")
                if not IS_CONTROL:
                    remover.check_code(f"path = {path!r}; copy = path + '2'")
                    remover.check_code("os.link(path, copy); os.unlink(copy)")
                CHANGES[change][1](f"{second}/{name}")
                sources = PREPARATIONS[preparation], CALLS[call]
                outcomes.append([user.run_code(source) for source in sources])
                user.check_code("os.closerange(reference, 1000)")
                if holder:
                    os.close(holder)
            if outcomes[0] != outcomes[1]:
                print(names, *outcomes)
                differences.append(names)
        return 0, len(differences)


run_scenario(compare_calls)
