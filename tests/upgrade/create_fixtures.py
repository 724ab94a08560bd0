#!/usr/bin/env python3
"""Writes fixtures/RELEASE/*.tar.xz with the programs of that release. Needs root and etcd.

Usage: tests/upgrade/create_fixtures.py RELEASE CHECKOUT [FIXTURE...]

CHECKOUT/build must be a build of RELEASE. Add the fixtures of each new release, and never
regenerate those of an earlier one with another program.
"""
import json
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import release_fixtures
from release_fixtures import RELEASES, get_archive_path

if len(sys.argv) < 3:
    sys.exit(__doc__)
# The harness reads the build directory when it is imported.
CHECKOUT = os.path.abspath(sys.argv[2])
os.environ["RANGEFS_BUILD_DIRECTORY"] = CHECKOUT + "/build"
sys.path += [str(Path(__file__).parents[1] / "faults" / name) for name in ("", "operator", "wire")]
import nfs_client  # noqa: E402
import operator_harness  # noqa: E402
import wire_format as wire  # noqa: E402
from operator_harness import Agent, Group, Server, Workspace, wait_until  # noqa: E402
from stopped_command import start_stopped_command  # noqa: E402

MIB = 1 << 20
# Commit c42fb8a. No release wrote format 5.
FORMAT_5_BUILD = "0.5.0.dev5"


def make_records(name, count):
    return b"".join(f"{name} {index}".encode().ljust(4096) for index in range(count))


def make_server(workspace, release, data_directory, *options):
    options = ["--no-root-squash", *options]
    return Server(workspace, version=release, options=options, data_directory=str(data_directory))


def import_files(workspace, server, contents):
    source = Path(workspace.get_path("source"))
    source.mkdir(exist_ok=True)
    for name, data in contents.items():
        (source / name).write_bytes(data)
    server.run_command("import", source, "--overwrite", check=True)


def connect_client(owner, uid=release_fixtures.KERNEL_CLIENT_UID):
    client = nfs_client.Client(2049, 90)
    client.credentials = wire.Credentials(uid, uid)
    client._owner, client._verifier = owner, release_fixtures.KERNEL_CLIENT_VERIFIER
    client.establish_session()
    client.complete_reclaim()
    return client


def create_files(workspace, release, output):
    """`store` was killed after changes that only its log has. `expected-N` has its files of round
    N. `backup-1` and `backup-2` are of those rounds; from 0.2.0 on the second is an increment, and
    the store has the snapshot "1". `restored` was restored from them, and never served.
    """
    first, second = output / "expected-1", output / "expected-2"
    (first / "books/empty-directory").mkdir(parents=True)
    for name in ("ledger", "shortened", "deleted", "books/renamed"):
        (first / name).write_bytes(make_records(name, 200 if name == "ledger" else 5)[:-1])
    with open(first / "sparse", "wb") as file:
        file.seek(3 * MIB)
        file.write(b"after a hole")
    (first / "empty").touch()
    (first / "symlink").symlink_to("books/renamed")
    os.link(first / "ledger", first / "books/hard-link")
    server = make_server(workspace, release, output / "store")
    server.start().stop()
    server.run_command("import", first, check=True)
    server.start()
    server.run_command("backup", output / "backup-1", check=True)
    has_snapshots = release != "0.1.0"
    if has_snapshots:
        server.run_command("admin", "create-snapshot", "1", check=True)

    subprocess.run(["cp", "--archive", first, second], check=True)
    mountpoint = workspace.start_mount(server.address, version=release)
    for root in (second, Path(mountpoint)):
        with open(root / "ledger", "r+b") as file:
            file.seek(8185)
            file.write(b"across two blocks")
            file.flush()
            os.fsync(file.fileno())
        os.truncate(root / "shortened", 5000)
        (root / "deleted").unlink()
        (root / "books/renamed").rename(root / "renamed")
        operator_harness.write_file(root / "new", make_records("new", 3))
    base = ["--base", output / "backup-1"] if has_snapshots else []
    server.run_command("backup", output / "backup-2", *base, check=True)
    server.stop(signal.SIGKILL)
    chain = [output / "backup-2", *base[1:]]
    make_server(workspace, release, output / "restored").run_command("restore", *chain, check=True)
    # A restore takes the default size, and the log has no frame yet.
    subprocess.run(["fallocate", "--dig-holes", output / "restored/log"], check=True)


def create_client_records(workspace, release, output):
    """A killed server's directory. A kernel client has an exclusive lock on the first record of
    /ledger and a downgraded one on the second, has /orphan open without a name, and has returned
    the delegation of /page. A client with read access to /ledger has then written to /page.
    """
    options = [] if release == "0.1.0" else ["--delegate-to-all-clients"]
    server = make_server(workspace, release, output, *options)
    server.start()
    kernel = connect_client(release_fixtures.KERNEL_CLIENT_OWNER)
    other = connect_client(b"other", 1001)
    ledger = kernel.open_file(b"ledger", create=True)
    ledger.acquire_lock(wire.ByteRange(0, 8192))
    ledger.acquire_lock(wire.ByteRange(4096, 4096), wire.READ_LOCK)
    request = other.build_open_request(b"ledger", wire.SHARE_READ | wire.WANT_NO_DELEG)
    nfs_client.expect_status(other.call(request), "OPEN")
    kernel.open_file(b"orphan", create=True)
    nfs_client.expect_status(kernel.call([wire.PUTROOTFH, wire.build_remove(b"orphan")]), "REMOVE")
    request = kernel.build_open_request(b"page", wire.SHARE_BOTH, create_mode=0o666)
    page = kernel.adopt_open(nfs_client.expect_status(kernel.call(request), "OPEN"))
    page.write_data(0, b"a" * 4096)
    page.acquire_lock(wire.ByteRange(0, 100))
    page.return_delegation()
    other.open_file(b"page").write_data(2000, b"bbbb")
    library = Agent(workspace, release)
    library.run_source(f"client = rangefs.Client('{server.address}')")
    library.run_source("client.make_directory('/new')")  # Leaves a call record.
    server.stop(signal.SIGKILL)


def create_member(workspace, release, output):
    """The directory of a killed standby. /ledger has b"replicated"."""
    group = Group(workspace, release).start()
    Agent(workspace, release).run_source(
        f"file = rangefs.Client({group.address.split(',')}).open('/ledger', 'x+');"
        "file.write(0, b'replicated')"
    )
    primary = group.wait_in_sync()
    standby = next(member for member in group.members if member is not primary)
    log_path = Path(standby.data_directory, "log")
    wait_until(lambda: b"replicated" in log_path.read_bytes(), description="the standby's write")
    standby.stop(signal.SIGKILL)
    subprocess.run(["cp", "--archive", standby.data_directory + "/.", output], check=True)


def create_restore_marks(workspace, release, output):
    """`store` was killed in a restore of /ledger, whose mark only its log has. `backup` has it."""
    server = make_server(workspace, release, output / "store").start()
    agent = Agent(workspace, release)
    agent.run_source(
        f"file = rangefs.Client('{server.address}').open('/ledger', 'x+');"
        "file.write(0, b'o' * (6 << 20))"
    )
    backup_path = workspace.get_path("backup")
    server.run_command("backup", backup_path, check=True)
    agent.run_source("file.write(0, b'n' * (6 << 20))")
    arguments = ["restore", backup_path, "--path", "/ledger", "--data-dir", server.data_directory]
    start_stopped_command(workspace, arguments, STOP_AT_READ="1").kill()
    server.run_command("backup", output / "backup")
    server.stop(signal.SIGKILL)


def create_acls_and_quotas(workspace, release, output):
    """In `store` and `backup`, /books has a quota of 10 files, and /books/ledger has an ACL and the
    attribute user.reviewer. The store was killed, and has the retained snapshot "closed".
    """
    server = make_server(workspace, release, output / "store").start()
    Agent(workspace, release).run_source(
        f"client = rangefs.Client('{server.address}'); client.make_directory('/books');"
        "client.open('/books/ledger', 'x+').close();"
        "client.set_acl('/books/ledger', 'user::rw-,group::---,group:600:r--,other::---');"
        "client.set_extended_attribute('/books/ledger', 'user.reviewer', b'kim')"
    )
    server.run_command("admin", "set-quota", "/books", "--files", "10", check=True)
    server.run_command("admin", "create-snapshot", "closed", check=True)
    server.run_command("admin", "retain-snapshot", "closed", "--until", "2050-12-31", check=True)
    server.run_command("backup", output / "backup", check=True)
    server.stop(signal.SIGKILL)


def create_wildcard_record(workspace, release, output):
    """In `store`, only a user has /ledger open, and a clerk has a wildcard record, which 0.3.0
    keeps for 2 s after a handoff. `owners.json` names the user, a desktop and the clerk.
    """
    server = make_server(workspace, release, output / "store").start()
    for name, options in ("ledger", "delegations=False"), ("journal", ""), ("journal", ""):
        agent = Agent(workspace, release)
        agent.run_source(f"client = rangefs.Client('{server.address}', {options})")
        agent.run_source(f"file = client.open('/{name}', 'c+'); file.lock(0, 1).release()")
    server.stop(signal.SIGKILL)
    # Only the log has the whole owners: each follows the version 1 of its record, and its length.
    log = (output / "store/log").read_bytes()
    matches = re.finditer(rb"(?s)\0\0\0\x01\0\0\0(.)(?=python3 on)", log)
    owners = [log[match.end() : match.end() + match[1][0]].decode() for match in matches]
    (output / "owners.json").write_text(json.dumps(list(dict.fromkeys(owners))))


def create_imported_ledger(workspace, release, output):
    """`store` has /ledger with b"balance=1000". `metadata-header` is from before its import."""
    server = make_server(workspace, release, output / "store")
    server.start().stop()
    if release != "0.1.0":
        (output / "metadata-header").write_bytes((output / "store/metadata").read_bytes()[:4096])
    import_files(workspace, server, {"ledger": b"balance=1000"})
    server.run_command("backup", output / "backup", check=True)


def create_later_backup(workspace, release, output):
    """`store` has /ledger with b"january". `backup` is of a restored copy, with b"february"."""
    server = make_server(workspace, release, output / "store")
    server.start().stop()
    import_files(workspace, server, {"ledger": b"january"})
    server.run_command("backup", workspace.get_path("rollback"), check=True)
    server = make_server(workspace, release, workspace.get_path("restored"))
    server.run_command("restore", workspace.get_path("rollback"), check=True)
    import_files(workspace, server, {"ledger": b"february"})
    server.run_command("backup", output / "backup", check=True)


def create_written_ledger(workspace, release, output):
    """A stopped server's directory, in which a client has written b"sunday" to /ledger."""
    server = make_server(workspace, release, output).start()
    Agent(workspace, release).run_source(
        f"rangefs.Client('{server.address}').open('/ledger', 'x+').write(0, b'sunday')"
    )
    server.stop()


def make_import_recipe(contents):
    """The fixture is a directory into which `contents` was imported."""

    def create_store(workspace, release, output):
        server = make_server(workspace, release, output)
        server.start().stop()
        import_files(workspace, server, contents)

    return create_store


RECIPES = {
    "files": ([*RELEASES, FORMAT_5_BUILD], create_files),
    "client-records": ([*RELEASES, FORMAT_5_BUILD], create_client_records),
    "member": ([*RELEASES, FORMAT_5_BUILD], create_member),
    "acls-and-quotas": (["0.5.0"], create_acls_and_quotas),
    "restore-marks": (["0.4.0"], create_restore_marks),
    "wildcard-record": (["0.3.0"], create_wildcard_record),
    "imported-ledger": (["0.1.0", "0.2.0"], create_imported_ledger),
    "later-backup": (["0.1.0"], create_later_backup),
    "written-ledger": (["0.1.0"], create_written_ledger),
    "ledger-of-4-mib": (["0.1.0"], make_import_recipe({"ledger": b"o" * 4 * MIB})),
    "ledger-of-200-mib": (["0.1.0"], make_import_recipe({"ledger": b"o" * 200 * MIB})),
    "15-files-of-10-mib": (
        ["0.1.0"],
        make_import_recipe(dict.fromkeys(map(str, range(15)), b"x" * 10 * MIB)),
    ),
}


def write_archive(directory, archive_path):
    archive_path.parent.mkdir(parents=True, exist_ok=True)
    exclusions = [f"--exclude={pattern}" for pattern in ("*.sock", "audit.log*", "mount.*")]
    options = ["--sparse", "--hole-detection=seek", "--xz", *exclusions, "--directory", directory]
    subprocess.run(["tar", "--create", *options, "--file", archive_path, "."], check=True)


def main():
    release, _, *names = sys.argv[1:]
    # The servers use fixed ports, and the fixtures contain the host name.
    if os.getpid() != 1:
        options = "--net --uts --mount --pid --kill-child --mount-proc".split()
        os.execvp("unshare", ["unshare", *options, sys.executable, "-B", *sys.argv])
    subprocess.run(
        "ip link set lo up && hostname fixture && mount -t tmpfs tmpfs /run"
        " && mount -t tmpfs tmpfs /dev/shm",
        shell=True,
        check=True,
    )
    os.environ["RANGEFS_" + release.replace(".", "_")] = CHECKOUT
    os.umask(0)
    for name, (releases, create_fixture) in RECIPES.items():
        if release not in releases or (names and name not in names):
            continue
        workspace = Workspace()
        try:
            output = Path(workspace.get_path("output"))
            output.mkdir()
            create_fixture(workspace, release, output)
            write_archive(output, get_archive_path(release, name))
        finally:
            workspace.close()


main()
