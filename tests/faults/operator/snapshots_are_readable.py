#!/usr/bin/env python3
"""`.snapshot` has wrong data, accepts a change or bypasses a permission, or a schedule is lost."""
import fcntl
import os
import signal
import subprocess

from expectations import expect_equal, get_outcome, run_selected_check
from operator_harness import Agent, Group, Server, read_file, run_rangefs, wait_until, write_file

OPTIONS = ["--no-root-squash", "--lease-seconds", "5"]
LEDGER = bytes(range(256)) * 12000


def run_program(*command, **options):
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, **options)
    return result.returncode, result.stdout + result.stderr


def create_snapshot(server, name="sunday"):
    server.run_command("admin", "create-snapshot", name, check=True)


def check_copy(workspace):
    server = Server(workspace, options=OPTIONS).start()
    team = workspace.start_mount(server.address) + "/team"
    os.makedirs(team + "/many")
    write_file(team + "/ledger", LEDGER)
    os.setxattr(team + "/ledger", "user.period", b"2026")
    os.symlink("ledger", team + "/link")
    with open(team + "/sparse", "wb") as file:
        file.seek(1 << 24)
        file.write(b"end")
    for index in range(600):
        os.mknod(f"{team}/many/{index}")
    expected = workspace.get_path("expected")
    run_program("cp", "-a", team, expected)
    create_snapshot(server)
    write_file(team + "/ledger", b"damaged")
    run_program("rm", "-r", team + "/many", team + "/link")
    os.mkdir(team + "/later")
    old = team + "/.snapshot/sunday"

    expect_equal("listing", sorted(os.listdir(team)), ["later", "ledger", "sparse"])
    expect_equal("snapshots", os.listdir(team + "/.snapshot"), ["sunday"])
    expect_equal("snapshots of a later directory", os.listdir(team + "/later/.snapshot"), [])
    expect_equal("cp", run_program("cp", "-a", old + "/.", team), (0, ""))
    os.rmdir(team + "/later")
    expect_equal("diff", run_program("diff", "-r", "--no-dereference", team, expected), (0, ""))
    expect_equal("attribute", os.getxattr(old + "/ledger", "user.period"), b"2026")
    expect_equal("holes", os.stat(team + "/sparse").st_blocks, 8)
    expect_equal("pwd", run_program("pwd", "-P", cwd=old + "/many"), (0, old + "/many\n"))
    for function, *arguments in (
        (write_file, old + "/ledger", b"x"),
        (os.unlink, old + "/ledger"),
        (os.mkdir, old + "/new"),
        (os.chmod, old + "/ledger", 0o600),
        (os.rmdir, old),
    ):
        expect_equal(function.__name__, get_outcome(function, *arguments), "EROFS")

    def read_as_clerk():
        return run_program("cmp", old + "/ledger", expected + "/ledger", user=1234, group=1234)[0]

    expect_equal("a clerk", read_as_clerk(), 0)
    run_program("setfacl", "-m", "user:1234:-", team + "/ledger")
    expect_equal("a clerk whom the current ACL denies", read_as_clerk(), 2)
    with open(old + "/many/0"):
        os.chmod(team + "/many", 0o700)
        status = run_program("stat", old + "/many/0", user=1234, group=1234)[0]
        expect_equal("stat below a directory that is private now", status, 1)
    space = server.call_admin("snapshots", "--space")["snapshots"][0]
    expect_equal("space", len(LEDGER) <= space["unique_bytes"] < len(LEDGER) * 1.02, True)
    server.run_command("admin", "delete-snapshot", "sunday", check=True)
    expect_equal("after the deletion", get_outcome(read_file, old + "/ledger"), "ENOENT")


def check_failover(workspace):
    group = Group(workspace, options=OPTIONS).start()
    root = workspace.start_mount(group.address)
    write_file(root + "/ledger", LEDGER)
    primary = group.wait_in_sync()
    schedule = ["set-snapshot-schedule", "rare", "--every", "1000d", "--keep", "2"]
    primary.run_command("admin", *schedule, check=True)
    name = wait_until(lambda: os.listdir(root + "/.snapshot"), description="a snapshot")[0]
    write_file(root + "/ledger", b"damaged")
    path = f"/.snapshot/{name}/ledger"

    agent = Agent(workspace)
    agent.run_source(f"client = rangefs.Client({group.address!r})")
    agent.run_source(f"file = client.open({path!r}, 'r')")
    agent.run_source("lock = file.lock(0, 1, shared=True)")
    agent.run_source(
        "def scan_records():\n"
        "    records = []\n"
        "    for offset in range(4096, 1 << 20, 4096):\n"
        "        with file.lock(offset, 4096, shared=True):\n"
        "            records.append(file.read(offset, 4096))\n"
        "    return set(records)"
    )
    with open(root + path, "rb", buffering=0) as file:
        fcntl.lockf(file, fcntl.LOCK_SH)
        expect_equal("a scan", agent.run_source("scan_records()"), {LEDGER[:4096]})
        primary.stop(signal.SIGKILL)
        expect_equal("the mount's read", file.read(), LEDGER)
        expect_equal("a scan after it", agent.run_source("scan_records()"), {LEDGER[:4096]})
        expect_equal("a write", get_outcome(write_file, root + "/ledger", b"x"), "ok")
    agent.run_source("lock.release(); file.close()")

    primary = wait_until(group.find_primary, description="a primary")
    report = primary.call_admin("snapshots")
    expect_equal("snapshots", [row["name"] for row in report["snapshots"]], [name])
    expect_equal("schedules", [row["every"] for row in report["schedules"]], ["1000d"])
    primary.run_command("backup", workspace.get_path("backup"), check=True)
    restored = Server(workspace, "restored", 2060)
    restored.run_command("restore", workspace.get_path("backup"), check=True)
    schedules = restored.start().call_admin("snapshots")["schedules"]
    expect_equal("restored", [row["every"] for row in schedules], ["1000d"])


def check_cluster(workspace):
    options = [*OPTIONS, "--monitor", "127.0.0.1:0"]
    main = Group(workspace, options=options, names="ab").start()
    east = Group(workspace, "current", options, "cd", 'root_group = "main"', "east", 10)
    east.start_members()
    command = ["cluster", "add-volume", "/sites/east", "--group", "east", "--mode", "777"]
    wait_until(
        lambda: run_rangefs(*command, "--group-config", main.config_path).returncode == 0,
        description="add-volume",
    )
    sites = workspace.start_mount(main.address) + "/sites"
    write_file(sites + "/east/ledger", b"old")
    create_snapshot(main.wait_in_sync(), "main")
    create_snapshot(east.wait_in_sync(), "east")
    write_file(sites + "/east/ledger", b"new")
    expect_equal("the volume's", read_file(sites + "/east/.snapshot/east/ledger"), b"old")
    expect_equal("the root group's", os.listdir(sites + "/.snapshot/main/east"), [])


run_selected_check(globals())
