"""The result of `cmake --install`, used from outside the source and build trees."""

import os
import re
import shutil
import sys

import pytest
from harness import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_program


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    directory = tmp_path_factory.mktemp("prefix")
    run_program("cmake", "--install", BUILD_DIRECTORY, "--prefix", directory, "--strip")
    yield directory
    shutil.rmtree(directory)


def find_file(prefix, pattern):
    (path,) = prefix.rglob(pattern)
    return path


def test_library_exports_exactly_the_public_api(prefix):
    library = find_file(prefix, "lib/librangefs.so.1")
    assert "[librangefs.so.1]" in run_program("readelf", "--dynamic", library)
    listing = run_program("nm", "--dynamic", "--defined-only", "--demangle", "-j", library)
    names = {line.split("@")[0] for line in listing.splitlines()}
    header = (prefix / "include/rangefs/rangefs.h").read_text()
    declared_names = set(re.findall(r"\b(rangefs_\w+)\(", header))
    assert {name for name in names if name.startswith("rangefs_")} == declared_names
    public = r"rangefs_|RANGEFS_|rangefs::client::(Client::|File::|get_errno|format_error)"
    assert [name for name in names if not re.match(public, name)] == []


def test_examples_build_with_cmake_and_pkg_config_and_share_a_ledger(prefix, server, tmp_path):
    examples = prefix / "share/doc/rangefs/examples"
    build_directory = tmp_path / "build"
    run_program(
        "cmake", "-GNinja", "-S", examples, "-B", build_directory, f"-DCMAKE_PREFIX_PATH={prefix}"
    )
    run_program("cmake", "--build", build_directory)
    pkg_config_directory = find_file(prefix, "rangefs.pc").parent
    environment = {"PATH": os.environ["PATH"], "PKG_CONFIG_PATH": str(pkg_config_directory)}
    flags = run_program("pkg-config", "--cflags", "--libs", "rangefs", env=environment).split()
    run_program("cc", examples / "ledger.c", *flags, "-o", tmp_path / "ledger")

    python_path = find_file(prefix, "py.typed").parents[1]
    commands = [
        ([build_directory / "ledger_c"], {}),
        ([build_directory / "ledger_cpp"], {}),
        ([tmp_path / "ledger"], {"LD_LIBRARY_PATH": pkg_config_directory.parent}),
        ([sys.executable, examples / "ledger.py"], {"PYTHONPATH": python_path}),
    ]
    balances = [
        run_program(*command, server.address, "accounts", "7", "25", env=variables, cwd=tmp_path)
        for command, variables in commands
    ]
    assert balances == ["25\n", "50\n", "75\n", "100\n"]


def test_fetch_content_builds_only_the_library(tmp_path):
    manual = (SOURCE_DIRECTORY / "docs/operations.md").read_text()
    snippet = re.search(r"```cmake\n(.*?)```", manual, re.DOTALL)[1]
    (tmp_path / "CMakeLists.txt").write_text(
        "cmake_minimum_required(VERSION 3.25)\nproject(user C)\n"
        f"add_executable(my_program {SOURCE_DIRECTORY}/examples/ledger.c)\n"
        + snippet.replace("/path/to/rangefs", str(SOURCE_DIRECTORY))
    )
    build_directory = tmp_path / "build"
    run_program("cmake", "-GNinja", "-S", tmp_path, "-B", build_directory)
    commands = run_program("ninja", "-C", build_directory, "-t", "commands")
    components = set(re.findall(rf" -c {SOURCE_DIRECTORY}/(?:src/)?(\w+)/", commands))
    assert components == {"base", "wire", "locks", "net", "client", "c_api", "examples"}
    # CMake passes the name of a target that does not exist to the linker.
    assert "-lrangefs" not in commands
    assert not re.search("GTest|fuse|lmdb|CLI11", (build_directory / "CMakeCache.txt").read_text())


def test_versions_agree_and_name_the_build(prefix):
    output = run_program(prefix / "bin/rangefs", "--version")
    version = re.fullmatch(r"rangefs (\S+) \(\S+\)\n", output)[1]
    assert (SOURCE_DIRECTORY / "debian/changelog").read_text().startswith(f"rangefs ({version})")
    assert f'version = "{version}"' in (SOURCE_DIRECTORY / "python/pyproject.toml").read_text()
    assert f"rangefs {version}" in find_file(prefix, "rangefs.8").read_text()


def test_installed_programs_run_the_close(prefix, tmp_path):
    workload = prefix / "share/rangefs/workloads/close.toml"
    can_mount = os.access("/dev/fuse", os.R_OK | os.W_OK)
    overrides = [] if can_mount else ["--set", "close.batch_interface=library"]
    # The exit status reports a violation, a lost update or a failed call.
    run_program(
        prefix / "bin/rangefs-load", "run", workload, "--scale", "0.005", *overrides, cwd=tmp_path
    )


def test_manual_pages_cover_every_command(prefix):
    text = "".join(page.read_text() for page in prefix.glob("share/man/man*/*"))
    assert not re.search("@help|@version", text)
    for parent in ([], ["admin"]):
        help_text = run_program(prefix / "bin/rangefs", *parent, "--help")
        for name in re.findall(r"^  ([a-z-]+) ", help_text.split("Subcommands:")[1], re.MULTILINE):
            assert " ".join(["rangefs", *parent, name]).replace("-", "\\-") in text


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/fuse"), reason="needs to mount")
def test_mount_helper_mounts_once(prefix, server, client, tmp_path):
    mountpoint = tmp_path / "mount point"
    mountpoint.mkdir()
    command = [prefix / "sbin/mount.rangefs", server.address, mountpoint, "-n", "-o", "rw,_netdev"]
    run_program(*command)
    try:
        run_program(*command)
        (mountpoint / "ledger").write_text("posted")
    finally:
        run_program("umount", mountpoint)
    assert not os.path.ismount(mountpoint)
    assert client.open("ledger", "r").read(0, 100) == b"posted"
