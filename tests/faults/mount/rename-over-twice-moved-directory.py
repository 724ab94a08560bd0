#!/usr/bin/env python3
"""A rename must not give ESTALE if another client moves its target away during both attempts.

Programs that take a lock by renaming a directory with entries to one name race in this way. The
rename may succeed, or fail with ENOTEMPTY, and the moved directory must stay usable. With --empty
the target has no entries, so the rename must succeed. With --changing each move adds an entry. With
--used another process of the mount enters the target between the attempts, and with --untraceable
the mount cannot identify its callers. The rename over an empty target must then fail with EBUSY and
change nothing. With --rmdir the call is an rmdir, and a new directory takes the name; it must give
ENOENT. With --control the target is moved during the first attempt only.
"""

import os
import sys
import threading

from harness import IS_CONTROL, Deployment, Worker, get_outcome, run_scenario, write_file
from reply_proxy import ReplyProxy

RPC_REPLY = bytes.fromhex("00000001")
SET_NAME_FLAGS = bytes.fromhex("52460031")
IS_EMPTY = "--empty" in sys.argv
IS_RMDIR = "--rmdir" in sys.argv
IS_UNTRACEABLE = "--untraceable" in sys.argv and not IS_CONTROL
IS_BUSY = IS_EMPTY and (IS_UNTRACEABLE or "--used" in sys.argv) and not IS_CONTROL


class MovingProxy(ReplyProxy):
    """Moves "current" away while the server executes a change of it, and then moves it back."""

    remaining_move_count = 1 if IS_CONTROL else 2
    change_xid = user = None

    def send_call(self, server, record):
        is_change = (SET_NAME_FLAGS if IS_RMDIR else b"next") in record
        if is_change and record.endswith(b"current\0") and self.remaining_move_count:
            self.remaining_move_count -= 1
            os.rename(self.mount / "current", self.mount / "released")
            if IS_RMDIR:
                os.mkdir(self.mount / "current")
            if "--changing" in sys.argv:
                write_file(self.mount / f"released/{self.remaining_move_count}", b"")
            self.change_xid = record[4:8]
        elif self.user and self.change_xid and b"link" in record:
            # The second attempt resolves the source's path, and holds no lock.
            user, self.user = self.user, None
            threading.Thread(target=self.send_after_use, args=(server, record, user)).start()
            return
        server.sendall(record)

    def send_after_use(self, server, record, user):
        user.check_code("os.chdir('current')")
        server.sendall(record)

    def send_reply(self, client, record):
        if record[4:12] == (self.change_xid or b"") + RPC_REPLY:
            get_outcome(lambda: os.rename(self.mount / "released", self.mount / "current"))
        client.sendall(record)


def change_name_during_moves():
    with Deployment() as deployment:
        proxy = MovingProxy(deployment.port)
        prefix = ("unshare", "--pid", "--fork", "--kill-child") if IS_UNTRACEABLE else ()
        first = deployment.start_mount("first", proxy.port, prefix=prefix)
        second = proxy.mount = deployment.start_mount("second")
        for name in ("current", "next"):
            os.mkdir(second / name)
            if name == "next" or not IS_EMPTY:
                write_file(second / f"{name}/owner", b"")
        os.symlink(".", second / "link")
        descriptor = os.open(first / "current", os.O_RDONLY | os.O_DIRECTORY)
        user = Worker(deployment)
        user.check_code(f"os.chdir({first.path!r})")
        proxy.user = user if "--used" in sys.argv else None
        if IS_RMDIR:
            outcome = get_outcome(lambda: os.rmdir(first / "current")) or "success"
            expected_outcome = "success" if IS_CONTROL else "ENOENT"
        else:
            outcome = get_outcome(lambda: os.rename(first / "link/next", first / "current"))
            outcome = outcome or "success"
            has_failed = not IS_EMPTY and os.path.exists(second / "next")
            expected_outcome = "ENOTEMPTY" if has_failed else "success"
        expected, actual = ["EBUSY" if IS_BUSY else expected_outcome], [outcome]
        if IS_BUSY:
            expected.append([["owner"], []])
            actual.append([os.listdir(second / name) for name in ("next", "current")])
        if "--used" in sys.argv and outcome != "success":
            expected.append(first / "current")
            actual.append(user.run_code("os.getcwd()"))
        if not IS_CONTROL:
            # The mount does not restart the call of a thread that it cannot identify.
            expected += [int(IS_UNTRACEABLE), None, sorted(os.listdir(second.path))]
            actual.append(proxy.remaining_move_count)
            actual.append(get_outcome(lambda: os.mkdir("probe", dir_fd=descriptor)))
            actual.append(sorted(os.listdir(first.path)))
        return expected, actual


run_scenario(change_name_during_moves)
