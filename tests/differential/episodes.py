"""What happens between the steps of a program: faults, and calls that run at the same time."""

import concurrent.futures
import math
import os
import time

from agent import Failure
from comparison import GRACE_SECONDS, Mismatch, format_value
from program import RECORD_SIZE, SLOT_COUNT

EPISODE_NAMES = [
    "restart_server",
    "restart_during_steps",
    "append_concurrently",
    "rename_during_restart",
    "open_during_replacement",
    "fill_disk",
]
SLOT = SLOT_COUNT + 1
FILLER_SLOT = SLOT_COUNT + 2
OPEN_FILLER = ("open_file", FILLER_SLOT, "filler", os.O_RDWR | os.O_CREAT, 0o666)


class Episodes:
    def __init__(self, program, injector):
        self.program = program
        self.comparison = program.comparison
        self.run_call = program.run_call
        self.generator = program.generator
        self.agents = program.agents
        self.root = program.agents[0]
        self.injector = injector

    def run_episode(self, name):
        self.comparison.write_trace(name)
        getattr(self, name)()
        self.comparison.counts[name] += 1

    def run_with_restart(self, action):
        """Kills, stops or switches over the server a few milliseconds after `action` begins."""
        fault_names = ["crash_server", "crash_server", "terminate_server"]
        if not self.injector.is_single():
            fault_names.append("switch_over")
        name = self.generator.choice(fault_names)
        delay = self.generator.random() * 0.02
        self.comparison.write_trace(f"{name} in {delay:.3f} s")
        self.comparison.grace_end_time = math.inf

        def inject_fault():
            time.sleep(delay)
            self.injector.run_action(name)

        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            fault = executor.submit(inject_fault)
            result = action()
            fault.result()
        self.comparison.grace_end_time = time.monotonic() + GRACE_SECONDS
        return result

    def restart_server(self):
        self.run_with_restart(lambda: None)
        self.program.compare_trees()

    def restart_during_steps(self):
        self.run_with_restart(lambda: [self.program.run_step() for _ in range(60)])

    def run_concurrently(self, calls_by_agent):
        """Runs calls on rangefs alone, and requires that all succeed."""
        for agent, calls in calls_by_agent.items():
            agent.send_calls(calls)
        for agent, calls in calls_by_agent.items():
            for call, result in zip(calls, agent.receive_results()):
                if isinstance(result, Failure):
                    raise Mismatch(f"{agent.name} {format_value(call)}: got {result.name}")
            self.comparison.counts["concurrent calls"] += len(calls)

    def append_concurrently(self):
        """Without locks, the file must get each line once, and each process's lines in order."""
        self.run_call(self.root, "open_file", FILLER_SLOT, "journal", os.O_RDWR | os.O_CREAT, 0o666)
        agents = self.generator.sample(self.agents, 4)
        lines = {a: [f"{a.name} {index}\n".encode() for index in range(60)] for a in agents}
        calls = {}
        for agent in agents:
            has_flag = agent.is_library or self.generator.random() < 0.5
            self.run_call(
                agent, "open_file", SLOT, "journal", os.O_RDWR | os.O_APPEND * (not has_flag), 0
            )
            method = "RWF_APPEND" if has_flag else "pwrite"
            calls[agent] = [("write_data", SLOT, method, 0, line) for line in lines[agent]]
        if self.generator.random() < 0.5:
            self.run_with_restart(lambda: self.run_concurrently(calls))
        else:
            self.run_concurrently(calls)
        data = self.root.run_call(("read_data", FILLER_SLOT, "pread", 0, 1 << 20))
        expected_size = sum(len(line) for agent in agents for line in lines[agent])
        for agent in agents:
            prefix = f"{agent.name} ".encode()
            actual = [line for line in data.splitlines(keepends=True) if line.startswith(prefix)]
            if actual != lines[agent] or len(data) != expected_size:
                raise Mismatch(
                    f"concurrent appends: expected {expected_size} bytes with 60 lines of"
                    f" {agent.name} in order, got {len(data)} bytes with {len(actual)} lines"
                )
            self.run_call(agent, "close_file", SLOT)
        self.run_call(self.root, "close_file", FILLER_SLOT)
        self.run_call(self.root, "remove_path", "journal")

    def rename_during_restart(self):
        """Each process has its own names, so each call must succeed, also the one in flight."""
        calls = {}
        for agent in self.agents:
            first, second = f"{agent.name}.first", f"{agent.name}.second"
            cycle = [("make_directory", first, 0o777), ("rename_path", first, second)]
            calls[agent] = [*cycle, ("remove_path", second)] * 15
        self.run_with_restart(lambda: self.run_concurrently(calls))
        self.run_call(self.root, "list_directory", ".")

    def open_during_replacement(self):
        """A name that is only ever replaced can always be opened."""
        writer, *readers = self.generator.sample(self.agents, 4)
        replace_file = [
            ("open_file", SLOT, "next", os.O_RDWR | os.O_CREAT, 0o666),
            ("close_file", SLOT),
            ("rename_path", "next", "latest"),
        ]
        self.run_concurrently({writer: replace_file})
        open_file = [("open_file", SLOT, "latest", os.O_RDONLY, 0), ("close_file", SLOT)]
        self.run_concurrently({writer: replace_file * 40} | {r: open_file * 60 for r in readers})
        self.run_concurrently({writer: [("remove_path", "latest")]})

    def fill_disk(self):
        """A write may fail on a full disk. If it succeeds, then or later, the data is there."""
        agent = self.generator.choice(self.agents)
        methods = ["pwrite", "RWF_DSYNC"] + ["mapping", "msync"] * (not agent.is_library)
        method = self.generator.choice(methods)
        self.run_call(agent, "open_file", SLOT, "sparse", os.O_RDWR | os.O_CREAT, 0o666)
        self.run_call(agent, "set_size", SLOT, 32 * RECORD_SIZE)
        if not agent.is_library:
            self.run_call(agent, "map_file", SLOT)
        calls = [
            ("set_lock", SLOT, "ofd", "exclusive", 0, 0),
            ("write_data", SLOT, method, RECORD_SIZE, self.generator.randbytes(24 * RECORD_SIZE)),
            ("set_lock", SLOT, "ofd", "unlock", 0, 0),
        ]
        self.run_call(agent, *calls[0])
        self.write_filler()
        agent.send_calls(calls[1:])
        results = agent.receive_results()
        self.comparison.write_trace(f"{agent.name} {method} on a full disk = {results}")
        self.free_space()
        failures = {result.name for result in results if isinstance(result, Failure)}
        if failures - {"ENOSPC", "EIO"}:
            raise Mismatch(f"{agent.name} {method} on a full disk: got {failures}")
        if failures:
            self.comparison.counts["writes refused by a full disk"] += 1
            # The kernel reports a failed write-back once more, to the next sync of each open.
            agent.run_call(("sync_file", SLOT))
            for call in calls:
                self.run_call(agent, *call)
        else:
            agent.send_calls(calls[1:], is_reference=True)
            agent.receive_results()
        self.program.compare_trees()
        self.run_call(agent, "close_file", SLOT)
        self.run_call(agent, "remove_path", "sparse")

    def write_filler(self):
        self.run_concurrently({self.root: [OPEN_FILLER]})
        offset = 0
        for size in 1 << 20, 16 << 10:
            data = self.generator.randbytes(size)
            while isinstance(result := self.write_filler_data(offset, data), int):
                offset += result
            if result != Failure("ENOSPC"):
                raise Mismatch(f"writing {size} bytes at {offset}: expected ENOSPC, got {result}")

    def write_filler_data(self, offset, data):
        return self.root.run_call(("write_data", FILLER_SLOT, "RWF_DSYNC", offset, data))

    def free_space(self):
        """Removes the filler, and waits for the server to free its space in the background."""
        self.root.run_call(("close_file", FILLER_SLOT))
        self.run_concurrently({self.root: [("remove_path", "filler")]})
        deadline = time.monotonic() + GRACE_SECONDS
        while isinstance(result := self.write_probe(), Failure):
            if time.monotonic() > deadline:
                raise Mismatch(f"a write {GRACE_SECONDS} s after freeing space: got {result.name}")
            time.sleep(0.05)
        self.run_concurrently({self.root: [("remove_path", "filler")]})

    def write_probe(self):
        if failure := self.root.run_call(OPEN_FILLER):
            return failure
        result = self.write_filler_data(0, b"1" * (1 << 20))
        return self.root.run_call(("close_file", FILLER_SLOT)) or result
