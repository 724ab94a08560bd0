#!/usr/bin/env python3
"""A quota is bypassed, lost or miscounted, or a full quota or disk refuses an overwrite."""
import errno
import os
import signal

from expectations import expect_equal, get_outcome, run_selected_check
from operator_harness import Agent, Group, Server, read_file, run_rangefs, wait_until, write_file

BLOCK = b"x" * 4096
MEBIBYTE = 1 << 20
OPTIONS = ["--no-root-squash", "--lease-seconds", "5"]


def write_at(path, offset, data=BLOCK):
    with open(os.open(path, os.O_WRONLY | os.O_CREAT), "wb") as file:
        file.seek(offset)
        file.write(data)
        file.flush()
        os.fsync(file.fileno())


def set_quota(server, *arguments):
    server.run_command("admin", "set-quota", *arguments, check=True)


def list_quotas(server):
    """Returns (bytes, their limit, files, their limit) by tree or uid."""
    return {
        row["name" if row["kind"] == "tree" else "id"]: tuple(
            row[key] for key in ("used_bytes", "limit_bytes", "files", "file_limit")
        )
        for row in server.call_admin("quotas")["quotas"]
    }


def create_sparse_ledger(directory):
    """Two blocks, one of which is overwritten often."""
    os.makedirs(directory, exist_ok=True)
    for offset in [40 * MEBIBYTE] + [0] * 20:
        write_at(directory + "/ledger", offset)


def expect_full_tree(description, directory):
    expect_equal(description + " overwrite", get_outcome(write_at, directory + "/ledger", 0), "ok")
    outcome = get_outcome(write_at, directory + "/ledger", MEBIBYTE)
    expect_equal(description + " growth", outcome, "EDQUOT")


def check_clients(workspace):
    server = Server(workspace, options=OPTIONS).start()
    root = workspace.start_mount(server.address)
    tree = root + "/tree"
    create_sparse_ledger(tree)
    expect_equal("st_blocks", os.stat(tree + "/ledger").st_blocks * 512, 8192)
    set_quota(server, "/tree", "--bytes", "1M", "--files", "4")
    status = os.statvfs(tree)
    expect_equal(
        "df",
        (status.f_blocks * status.f_frsize, status.f_bavail * status.f_frsize, status.f_ffree),
        (MEBIBYTE, MEBIBYTE - 8192, 2),
    )
    descriptor = os.open(tree + "/job", os.O_RDWR | os.O_CREAT)
    expect_equal("fallocate", get_outcome(os.posix_fallocate, descriptor, 0, MEBIBYTE), "EDQUOT")
    os.posix_fallocate(descriptor, 0, MEBIBYTE - 8192)
    expect_equal("allocated write", get_outcome(os.write, descriptor, BLOCK), "ok")
    os.unlink(tree + "/job")
    expect_full_tree("with an unlinked file:", tree)

    write_file(root + "/outside", BLOCK)
    os.mkdir(root + "/directory")
    for function, name, expected in (
        (os.rename, "/outside", "EDQUOT"),
        (os.link, "/outside", "EXDEV"),
        (os.rename, "/directory", "EXDEV"),
    ):
        outcome = get_outcome(function, root + name, tree + name)
        expect_equal(f"{function.__name__} of {name}", outcome, expected)
    os.mkdir(tree + "/last")
    expect_equal("mkdir", get_outcome(os.mkdir, tree + "/excess"), "EDQUOT")
    set_quota(server, "/tree/last", "--files", "1")
    expect_equal("rmdir", get_outcome(os.rmdir, tree + "/last"), "EPERM")
    set_quota(server, "--user", "1234", "--bytes", "0")
    expect_equal("chown", get_outcome(os.chown, root + "/outside", 1234, 0), "EDQUOT")

    agent = Agent(workspace)
    agent.run_source(f"client = rangefs.Client({server.address!r})")
    agent.run_source("file = client.open('/tree/ledger', 'r+')")
    for source in (
        "file.write(8192, b'x', stable=False)",
        "file.append(b'x')",
        "client.open('/tree/new', 'x+')",
    ):
        message = str(agent.try_source(source)[1])
        expect_equal(source, message.split("]")[0], f"[Errno {errno.EDQUOT}")
    agent.run_source("file.write(0, b'y'); file.commit(); file.close()")
    os.close(descriptor)
    wait_until(lambda: list_quotas(server)["/tree"][0] == 8192, description="the file's deletion")
    expect_equal("after the close", get_outcome(write_at, tree + "/ledger", MEBIBYTE), "ok")


def check_commands(workspace):
    server = Server(workspace, options=OPTIONS).start()
    create_sparse_ledger(workspace.start_mount(server.address) + "/tree")
    for arguments in (
        ["/tree"],
        ["--files", "1"],
        ["", "--files", "1"],
        ["/tree", "--user", "0", "--files", "1"],
        ["/absent", "--files", "1"],
        ["/tree/ledger", "--files", "1"],
        ["--user", "no such user", "--files", "1"],
        ["/tree", "--files", "1K"],
        *(["/tree", f"--bytes={text}"] for text in ("-1", "1.5G", "G", "1iB", "1GB", "8192P")),
    ):
        result = server.run_command("admin", "set-quota", *arguments)
        expect_equal(f"set-quota {arguments} fails", result.returncode != 0, True)
    set_quota(server, "/tree/", "--bytes", "8KiB")
    set_quota(server, "/tree", "--files", "10")
    set_quota(server, "--user", "root", "--bytes", "2t")
    expected = {"/tree": (8192, 8192, 2, 10), 0: (8192, 2 << 40, 3, None)}
    expect_equal("report", list_quotas(server), expected)
    expect_equal("warning", "90% used: 1" in str(server.call_admin("health")["warnings"]), True)
    sample = 'rangefs_quota_used_bytes{kind="user",id="0"} 8192\n'
    expect_equal("metric", sample in server.run_command("admin", "metrics").stdout, True)
    server.stop(signal.SIGKILL)
    expect_equal("report after a crash", list_quotas(server.start()), expected)
    set_quota(server, "/tree", "--bytes", "none")
    server.run_command("admin", "remove-quota", "--user", "0", check=True)
    expect_equal("report after removals", list_quotas(server), {"/tree": (8192, None, 2, 10)})


def check_copies(workspace):
    server = Server(workspace, options=OPTIONS).start()
    root = workspace.start_mount(server.address)
    create_sparse_ledger(root + "/a\n\\b")
    set_quota(server, "/a\n\\b", "--bytes", "4K")
    set_quota(server, "--user", "1234", "--files", "5")
    expected = list_quotas(server)
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    os.mkdir(root + "/later")
    set_quota(server, "/later", "--files", "5")
    backup, output = workspace.get_path("backup"), workspace.get_path("output")
    server.run_command("backup", backup, "--snapshot", "sunday", check=True)

    restored = Server(workspace, "restored", 2050)
    restored.run_command("restore", backup, check=True)
    restored.start()
    wait_until(lambda: "note" not in restored.call_admin("quotas"), description="the count")
    expect_equal("restored", list_quotas(restored), expected)
    restored.stop()
    restored.run_command("export", output, check=True)
    imported = Server(workspace, "imported", 2051)
    for _ in range(2):
        imported.run_command("import", output, check=True)
    expect_equal("imported", list_quotas(imported.start()), expected)

    os.chown(output + "/.rangefs-quotas", 1234, 0)
    forged = Server(workspace, "forged", 2052)
    expect_equal("another user's manifest", forged.run_command("import", output).returncode, 1)
    expect_equal("its quotas", list_quotas(forged.start()), {})


def check_restore(workspace):
    server = Server(workspace, options=OPTIONS).start()
    tree = workspace.start_mount(server.address) + "/tree"
    os.mkdir(tree)
    for name in ("same", "shortened", "deleted"):
        write_file(f"{tree}/{name}", BLOCK * 4)
    server.run_command("admin", "create-snapshot", "sunday", check=True)
    write_at(tree + "/same", 0, b"y")
    write_file(tree + "/shortened", b"y")
    os.unlink(tree + "/deleted")
    set_quota(server, "/tree", "--bytes", "24K")

    def restore_tree():
        result = server.run_command("restore", "--snapshot", "sunday", "--path", "/tree")
        return result.returncode, {name: read_file(f"{tree}/{name}") for name in os.listdir(tree)}

    expect_equal("over the quota", restore_tree(), (1, {"same": BLOCK * 4, "shortened": b"y"}))
    set_quota(server, "/tree", "--bytes", "48K")
    expected = dict.fromkeys(("same", "shortened", "deleted"), BLOCK * 4)
    expect_equal("within the quota", restore_tree(), (0, expected))


def check_failover(workspace):
    group = Group(workspace, options=OPTIONS).start()
    tree = workspace.start_mount(group.address) + "/tree"
    create_sparse_ledger(tree)
    primary = group.wait_in_sync()
    set_quota(primary, "/tree", "--bytes", "12K")
    write_at(tree + "/ledger", 4096)
    primary.stop(signal.SIGKILL)
    expect_full_tree("after a failover:", tree)
    primary = wait_until(group.find_primary, description="a primary")
    expect_equal("report", list_quotas(primary), {"/tree": (12288, 12288, 2, None)})


def check_cluster(workspace):
    options = [*OPTIONS, "--monitor", "127.0.0.1:0"]
    root = Group(workspace, options=options, names="ab").start()
    east = Group(workspace, "current", options, "cd", 'root_group = "main"', "east", 10)
    east.start_members()
    set_quota(root.wait_in_sync(), "/", "--files", "1")
    command = ["cluster", "add-volume", "/sites/east", "--group", "east", "--mode", "777"]
    wait_until(
        lambda: run_rangefs(*command, "--group-config", root.config_path).returncode == 0,
        description="add-volume",
    )
    tree = workspace.start_mount(root.address) + "/sites/east"
    create_sparse_ledger(tree)
    for group, path in ((root, "/sites/east"), (east, "/sites")):
        result = group.wait_in_sync().run_command("admin", "set-quota", path, "--bytes", "8K")
        expect_equal(path + " on the wrong group", "another group holds" in result.stderr, True)
    set_quota(east.wait_in_sync(), "/sites/east", "--bytes", "8K")
    expect_full_tree("in a volume:", tree)
    expect_equal("df", os.statvfs(tree).f_bavail, 0)


def check_upgrade(workspace):
    group = Group(workspace, "0.4.0", OPTIONS).start()
    tree = workspace.start_mount(group.address) + "/tree"
    create_sparse_ledger(tree)
    write_at(tree + "/ledger", 0)
    group.wait_in_sync()
    for member in group.members:
        member.stop()
    for member in group.members:
        member.start("current", waits=False)
    primary = group.wait_in_sync()
    set_quota(primary, "/tree", "--bytes", "8K")
    wait_until(lambda: "note" not in primary.call_admin("quotas"), description="the count")
    expect_equal("report", list_quotas(primary), {"/tree": (8192, 8192, 2, None)})
    expect_full_tree("after the upgrade:", tree)


def check_full_disk(workspace):
    disk_directory = workspace.mount_tmpfs("disk", "200m")
    server = Server(workspace, options=OPTIONS, data_directory=disk_directory + "/data").start()
    root = workspace.start_mount(server.address)
    write_file(root + "/ledger", BLOCK * 2048)
    expect_equal("the job", get_outcome(write_file, root + "/job", BLOCK * 51200), "ENOSPC")
    for index in range(0, 60000, 61):
        outcome = get_outcome(write_at, root + "/ledger", index % 2048 * 4096)
        expect_equal("overwrite", outcome, "ok")
        get_outcome(write_at, root + "/job", (1 << 30) + index * 4096)
    expect_equal("growth", get_outcome(write_file, root + "/more", BLOCK * 4096), "ENOSPC")


run_selected_check(globals())
