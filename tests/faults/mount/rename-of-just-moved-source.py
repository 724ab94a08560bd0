#!/usr/bin/env python3
"""A rename fails with ENOENT if another client makes the same one between its two lookups.

A proxy withholds the reply to the source's lookup. The caller is a user in a private directory that
the mount's own, squashed user may not search. The last case is a rename of a hard link to another
name of its file, which succeeds and keeps both. With --control the other rename comes first.
With --untraceable the caller is outside the mount's PID namespace.
"""

import os
import sys

from harness import IS_CONTROL, UNTRACEABLE_PREFIX, Deployment, Worker, run_scenario
from reply_proxy import ReplyProxy

USER_ID = 1000
# The source, the target, and whether the call names their parents by descriptors.
CASES = {
    "other name": ("new/source-1", "new/target-1", False),
    "other parent": ("new/source-2", "claimed/source-2", False),
    "descriptors": ("new/source-3", "claimed/source-3", True),
    "several links": ("new/source-4", "claimed/source-4", False),
    "directory": ("new/source-5", "new/target-5", False),
    "known target": ("new/source-6", "new/target-6", False),
    "directory in another parent": ("new/source-8", "claimed/source-8", False),
    "known directory": ("new/source-9", "new/target-9", False),
    "open file": ("new/source-7", "new/target-7", False),
}
SETUP_CODE = """
os.makedirs('private/new'); os.mkdir('private/claimed'); os.chmod('private', 0o700)
os.chdir('private')
for index in range(1, 5): write_file(f'new/source-{index}', b'job')
os.link('new/source-4', 'link'); os.link('link', 'second-link'); os.mkdir('new/source-5')
for name in 'source-6', 'target-6', 'other-7': write_file(f'new/{name}', b'job')
for name in 'source-8', 'source-9', 'target-9': os.mkdir(f'new/{name}')
"""


def rename_moved_sources():
    with Deployment() as deployment:
        proxy = ReplyProxy(deployment.port)
        other = deployment.start_mount("other")
        os.chmod(other.path, 0o777)
        deployment.kill_server()
        deployment.server_options.remove("--no-root-squash")
        deployment.start_server()
        prefix = UNTRACEABLE_PREFIX if "--untraceable" in sys.argv else ()
        mount = deployment.start_mount("first", proxy.port, prefix=prefix)
        loser, winner = Worker(deployment), Worker(deployment)
        for worker, root in ((loser, mount), (winner, other)):
            worker.check_code(f"os.setgid({USER_ID}); os.setuid({USER_ID})")
            worker.check_code(f"os.chdir({root.path!r})")
        winner.check_code(SETUP_CODE)
        loser.check_code("os.chdir('private')")
        outcomes = {}
        for case, (source, target, has_descriptors) in CASES.items():
            call = own_call = f"os.rename({source!r}, {target!r})"
            name = os.path.basename(source)
            if has_descriptors:
                loser.check_code("new, claimed = (os.open(name, 0) for name in ('new', 'claimed'))")
                own_call = f"os.rename({name!r}, {name!r}, src_dir_fd=new, dst_dir_fd=claimed)"
            if case.startswith("known"):
                loser.check_code(f"target = os.open({target!r}, os.O_PATH)")
            if case == "open file":
                loser.check_code("job = os.open('new/other-7', os.O_RDONLY)")
                winner.check_code(f"os.rename('new/other-7', {source!r})")
            if IS_CONTROL:
                winner.check_code(call)
                loser.send_code(own_call)
            else:
                proxy.withhold_reply(name.encode(), lambda: loser.send_code(own_call))
                winner.check_code(call)
                proxy.deliver_reply()
            outcomes[case] = loser.receive_outcome()
        outcomes["links"] = loser.run_code("os.rename('link', 'second-link')")
        outcomes["link count"] = loser.run_code("os.stat('link').st_nlink")
        return {**dict.fromkeys(CASES, "ENOENT"), "links": "success", "link count": "3"}, outcomes


run_scenario(rename_moved_sources)
