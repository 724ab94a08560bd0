#!/usr/bin/env python3
"""Random changes and snapshots, with kills during compactions, are compared with a model.

--previous-release creates the store with 0.4.0. --small-disk fills the disk in some rounds.
--disk-faults ends rounds with a failed write or sync. --control stops the server with SIGTERM.
"""
import contextlib
import copy
import os
import random
import shutil
import struct
import sys
import threading
import time

import store_harness
from store_harness import (IS_CONTROL, MIB, NOSPC, DiskFaults, NfsError, Server, get_free_bytes,
                           pack_putfh, pack_write, run_scenario)

FILE_COUNT, WRITER_COUNT, BLOCK_COUNT, BLOCK_SIZE = 2400, 4, 24, 4096
DURATION = float(os.environ.get("DURATION", 80))
BATCH_SIZE = 6


def make_block(tag):
    return struct.pack(">Q", tag) * (BLOCK_SIZE // 8)


def apply_change(tags, change):
    kind, index, tag = change
    if kind == "write":
        return tags[:index] + (0,) * (index - len(tags)) + (tag,) + tags[index + 1:]
    if kind == "truncate":
        return tags[:index] + (0,) * (index - len(tags))
    return tuple(0 if index <= other < index + 3 else old for other, old in enumerate(tags))


def run_writer(server, writer_index, handles, model, pending, stop_event, counts):
    with contextlib.suppress(OSError):
        client = server.connect()
        while not stop_event.is_set():
            file_indexes = random.sample(range(writer_index, FILE_COUNT, WRITER_COUNT), BATCH_SIZE)
            kind = random.choices(["write", "truncate", "deallocate"], [30, 1, 1])[0]
            changes = {
                file_index: (kind, random.randrange(BLOCK_COUNT), random.getrandbits(63) + 1)
                for file_index in file_indexes[: BATCH_SIZE if kind == "write" else 1]
            }
            for file_index, change in changes.items():
                states = pending.setdefault(file_index, {model[file_index]})
                states |= {apply_change(state, change) for state in states}
            handle, offset = handles[file_indexes[0]], changes[file_indexes[0]][1] * BLOCK_SIZE
            try:
                if kind == "truncate":
                    client.set_size(handle, offset)
                elif kind == "deallocate":
                    client.deallocate_range(handle, offset, 3 * BLOCK_SIZE)
                else:
                    operations = []
                    for file_index, (_, index, tag) in changes.items():
                        operations += [
                            pack_putfh(handles[file_index]),
                            pack_write(index * BLOCK_SIZE, make_block(tag)),
                        ]
                    client.call(operations)
            except NfsError as error:
                counts[error.status] = counts.get(error.status, 0) + 1
                if error.status != NOSPC:
                    return
                for file_index in changes:
                    tags = parse_tags(client.read_data(handles[file_index], 0, MIB))
                    assert tags in pending[file_index], f"file_index={file_index} after NOSPC"
                    model[file_index] = tags
                    del pending[file_index]
                continue
            for file_index, change in changes.items():
                model[file_index] = apply_change(model[file_index], change)
                del pending[file_index]
            counts["changes"] = counts.get("changes", 0) + len(changes)


def parse_tags(data):
    blocks = [data[offset:offset + BLOCK_SIZE] for offset in range(0, len(data), BLOCK_SIZE)]
    tags = [int.from_bytes(block[:8], "big") for block in blocks]
    return tuple(tag if block == make_block(tag) else -1 for tag, block in zip(tags, blocks))


def find_difference(server, handles, model, pending):
    client = server.connect()
    for file_index, handle in enumerate(handles):
        tags = parse_tags(client.read_data(handle, 0, MIB))
        if tags not in pending.pop(file_index, {model[file_index]}):
            return f"file_index={file_index} has {tags}, not {model[file_index]}"
        model[file_index] = tags
    return None


def get_name(file_index):
    return f"{file_index:0200}"


def run(workspace):
    disk = workspace.mount_tmpfs(1400)
    data_directory = disk + "/data"
    faults = DiskFaults(workspace) if "--disk-faults" in sys.argv else None
    options = ["--log-size-mib", "16", "--threads", "2", "--no-root-squash"]
    server = Server(workspace, data_directory, options, faults and faults.environment)
    program = store_harness.PROGRAM
    if "--previous-release" in sys.argv:
        store_harness.PROGRAM = os.path.dirname(program) + "/releases/0.4.0/build/rangefs"
    client = server.start().connect()
    handles = [client.create_file(get_name(index)) for index in range(FILE_COUNT)]
    client.end_client_id()
    model, pending, counts, snapshots = [()] * FILE_COUNT, {}, {}, {}
    expected = "every acknowledged change, and a store that passes `check`"
    deadline, round_index = time.monotonic() + DURATION, 0
    while time.monotonic() < deadline:
        round_index += 1
        if random.random() < 0.5:
            server.run_admin("create-snapshot", f"round{round_index}")
            snapshots[f"round{round_index}"] = copy.copy(model)
        if len(snapshots) > 2:
            name = random.choice(list(snapshots))
            server.run_admin("delete-snapshot", name)
            del snapshots[name]
        stop_event = threading.Event()
        threads = [
            threading.Thread(
                target=run_writer, args=(server, index, handles, model, pending, stop_event, counts)
            )
            for index in range(WRITER_COUNT)
        ]
        for thread in threads:
            thread.start()
        time.sleep(random.uniform(0.5, 2))
        if "--small-disk" in sys.argv and round_index % 2 == 0:
            with open(disk + "/ballast", "wb") as ballast, contextlib.suppress(OSError):
                size = get_free_bytes(disk) - random.choice([0, 1, 20, 40]) * MIB
                os.posix_fallocate(ballast.fileno(), 0, size)
        if faults:
            path_suffix = random.choice(["metadata.new", "metadata.new", "metadata", "log"])
            calls = random.choice([faults.WRITE, faults.SYNC])
            faults.set_rule(0, calls, path_suffix, random.choice([5, 28]), 2, per_million=400000)
        round_deadline = time.monotonic() + 3
        while time.monotonic() < round_deadline and server.process.poll() is None:
            if not faults and os.path.exists(data_directory + "/metadata.new"):
                time.sleep(random.choice([0, 0.005, 0.02, 0.1, 0.5]))
                break
            time.sleep(0.001)
        server.stop() if IS_CONTROL else server.kill()
        if os.path.exists(data_directory + "/metadata.new"):
            counts["interrupted_compactions"] = counts.get("interrupted_compactions", 0) + 1
        stop_event.set()
        for thread in threads:
            thread.join()
        if faults:
            counts["faults"] = counts.get("faults", 0) + faults.get_hit_count(0)
            faults.clear_rule(0)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(disk + "/ballast")
        if round_index >= 2:
            store_harness.PROGRAM = program
        if round_index % 3 == 0 and (result := server.run_command("check")).returncode != 0:
            return False, expected, f"round_index={round_index}: {result.stdout}"
        if difference := find_difference(server.start(), handles, model, pending):
            return False, expected, f"round_index={round_index}: {difference}"
    print(f"round_count={round_index} {counts} {os.path.getsize(data_directory + '/metadata')}")
    backup_path = workspace.path + "/backup"
    result = server.run_command("backup", backup_path)
    assert result.returncode == 0, result.stdout
    server.stop()
    result = server.run_command("check")
    print(result.stdout)
    if result.returncode != 0:
        return False, expected, result.stdout
    server.start()
    for name, snapshot_model in snapshots.items():
        for file_index in random.sample(range(FILE_COUNT), 25):
            target = f"{name}-{file_index}"
            result = server.run_command(
                "restore", "--snapshot", name, "--path", "/" + get_name(file_index), "--to",
                "/" + target,
            )
            assert result.returncode == 0, result.stdout
            client = server.connect()
            tags = parse_tags(client.read_data(client.lookup_name(target), 0, MIB))
            if tags != snapshot_model[file_index]:
                return False, expected, f"snapshot {name} differs at file_index={file_index}"
    server.stop()
    shutil.rmtree(data_directory)
    result = server.run_command("restore", backup_path)
    assert result.returncode == 0, result.stdout
    client = server.start().connect()
    handles = [client.lookup_name(get_name(index)) for index in range(FILE_COUNT)]
    difference = find_difference(server, handles, model, {})
    return difference is None, expected, difference or expected


random.seed(1)
run_scenario(run)
