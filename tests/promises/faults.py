"""The faults of a run. Each method returns after the affected processes have recovered."""

import contextlib
import os
import random
import shutil
import signal
import time

from checker import RECONNECT_SECONDS, TOLERANCE_SECONDS, Fault
from deployment import MOUNT_COUNT, WORKERS_PER_MOUNT, wait_until

# The default primary lease is 1 s.
FAILOVER_SECONDS = 1 + TOLERANCE_SECONDS
# The default standby timeout is 0.4 s.
LAG_SECONDS = 0.2


@contextlib.contextmanager
def stop_processes(*pids):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


class FaultInjector:
    def __init__(self, deployment):
        self.deployment = deployment
        self.network = deployment.network
        self.generator = random.Random(deployment.options.seed)
        self.short_seconds = deployment.options.lease_seconds * 0.3
        self.long_seconds = deployment.options.lease_seconds * 1.4
        self.faults = []
        self.volume = deployment.volumes[0]

    def list_actions(self):
        """Returns the names of the methods that apply to the topology, most in random order."""
        names = """stop_clients_briefly stop_clients_past_lease kill_clients kill_mount
            stop_clients_near_lease crash_server crash_server_during_grace crash_server_and_clients
            crash_server_while_clients_are_stopped stop_server_briefly stop_server_past_lease
            terminate_server crash_all_servers stop_all_servers partition_clients_briefly
            partition_clients_past_lease drop_replies_past_lease partition_server_briefly
            crash_server_while_clients_are_partitioned""".split()
        if self.is_single():
            names.remove("stop_all_servers")
        else:
            names += """switch_over stop_standby empty_standby_disk empty_primary_disk stop_etcd
                kill_etcd crash_primary_without_etcd partition_primary partition_primary_from_group
                partition_primary_from_standbys drop_packets_of_primary partition_standby
                partition_etcd""".split()
        if len(self.deployment.volumes) > 1:
            names.append("partition_clients_from_volume")
        names = self.generator.sample(names, len(names))
        if not self.is_single():
            names += ["empty_primary_disk_while_standby_lags", "crash_servers_while_standby_lags"]
        return names

    def run_action(self, name):
        self.volume = self.generator.choice(self.deployment.volumes)
        getattr(self, name)()

    @contextlib.contextmanager
    def record_fault(self, name, **members):
        fault = Fault(name, time.monotonic(), **members)
        self.faults.append(fault)
        yield
        fault.end = time.monotonic()

    @contextlib.contextmanager
    def record_server_fault(self, name, max_outage_seconds=float("inf")):
        """Yields the process ID of the server or primary, and afterwards waits for recovery."""
        if self.is_single():
            pid = self.deployment.server.pid
        else:
            self.primary = self.deployment.wait_for_primary(self.volume)
            self.members = self.deployment.list_members(self.volume)
            self.standby = self.generator.choice([m for m in self.members if m != self.primary])
            pid = self.find_pid(self.primary)
        with self.record_fault(name, volume=self.volume, max_outage_seconds=max_outage_seconds):
            yield pid
            if not self.is_single():
                self.deployment.wait_for_primary(self.volume)

    def find_pid(self, data_directory):
        return wait_until(lambda: self.deployment.find_pid(data_directory))

    def find_etcd_pid(self):
        return self.find_pid(self.deployment.etcd_directory)

    def kill_process(self, data_directory):
        pid = self.find_pid(data_directory)
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not os.path.exists(f"/proc/{pid}"))

    def restart_server(self, signal_number=signal.SIGKILL, down_seconds=0):
        """Ends the server or primary, and waits until the volume is served again."""
        if self.is_single():
            self.deployment.server.send_signal(signal_number)
            self.deployment.server.wait()
            time.sleep(down_seconds)
            self.deployment.start_server()
        else:
            pid = self.find_pid(self.deployment.wait_for_primary(self.volume, 2))
            os.kill(pid, signal_number)
            wait_until(lambda: not os.path.exists(f"/proc/{pid}"))
            self.deployment.wait_for_primary(self.volume, 2)

    def select_library_workers(self, count):
        indexes = range(MOUNT_COUNT * WORKERS_PER_MOUNT, self.deployment.options.worker_count)
        return self.generator.sample(indexes, count)

    @contextlib.contextmanager
    def stop_clients(self, may_revoke):
        """Stops one mount and six library clients."""
        clients = dict([self.generator.choice(list(self.deployment.mounts.items()))])
        for index in self.select_library_workers(6):
            name = self.deployment.worker_settings[index]["client"]
            clients[name] = self.deployment.workers[index]
        with contextlib.ExitStack() as stack:
            for name in clients:
                fault = self.record_fault("stop_client", client=name, may_revoke=may_revoke)
                stack.enter_context(fault)
            with stop_processes(*(process.pid for process in clients.values())):
                yield

    def stop_clients_briefly(self):
        with self.stop_clients(may_revoke=False):
            time.sleep(self.short_seconds)

    def stop_clients_past_lease(self):
        with self.stop_clients(may_revoke=True):
            time.sleep(self.long_seconds)

    def stop_clients_near_lease(self):
        """The clients resume between their own deadline and their revocation, or just after."""
        for fraction in 0.92, 1, 1.05:
            with self.stop_clients(may_revoke=True):
                time.sleep(self.deployment.options.lease_seconds * fraction)
            time.sleep(1)

    def kill_workers(self):
        mount_index = self.generator.randrange(MOUNT_COUNT * WORKERS_PER_MOUNT)
        for index in [mount_index, *self.select_library_workers(3)]:
            settings = self.deployment.worker_settings[index]
            with self.record_fault(
                "kill_worker",
                client=settings["client"],
                process=settings["process"],
                may_revoke=not settings["mount"],
            ):
                self.deployment.workers[index].kill()
                self.deployment.workers[index].wait()
            self.deployment.start_worker(index)

    def kill_clients(self):
        self.kill_workers()
        time.sleep(self.deployment.options.lease_seconds)

    def kill_mount(self):
        name, process = self.generator.choice(list(self.deployment.mounts.items()))
        with self.record_fault("kill_mount", client=name, may_revoke=True):
            process.kill()
            process.wait()
            self.deployment.start_mount(name)
        time.sleep(self.deployment.options.lease_seconds)

    def crash_server(self):
        with self.record_server_fault("crash_server", FAILOVER_SECONDS):
            self.restart_server()

    def terminate_server(self):
        with self.record_server_fault("terminate_server", FAILOVER_SECONDS):
            self.restart_server(signal.SIGTERM)

    def crash_server_during_grace(self):
        with self.record_server_fault("crash_server_during_grace"):
            with self.stop_clients(may_revoke=False):
                self.restart_server()
                if not self.is_single():
                    self.kill_process(self.deployment.wait_for_primary(self.volume, 2))
            for _ in range(4 * self.is_single()):
                time.sleep(self.generator.random() * 0.2)
                self.restart_server()

    def is_single(self):
        return self.deployment.options.topology == "single"

    def crash_server_and_clients(self):
        with self.record_server_fault("crash_server_and_clients"):
            self.kill_workers()
            self.restart_server()
        time.sleep(self.deployment.options.lease_seconds)

    def crash_server_while_clients_are_stopped(self):
        """The clients miss one grace period, and return in the next."""
        with self.record_server_fault("crash_server_while_clients_are_stopped"):
            with self.stop_clients(may_revoke=True):
                self.restart_server()
                time.sleep(self.long_seconds)
                self.restart_server()

    def stop_server_briefly(self):
        with self.record_server_fault("stop_server_briefly") as pid, stop_processes(pid):
            time.sleep(self.generator.uniform(0.5, 1.5))

    def stop_server_past_lease(self):
        max_outage_seconds = FAILOVER_SECONDS + self.long_seconds * self.is_single()
        with self.record_server_fault("stop_server_past_lease", max_outage_seconds) as pid:
            with stop_processes(pid):
                time.sleep(self.long_seconds)

    def stop_all_servers(self):
        with self.record_server_fault("stop_all_servers"):
            with stop_processes(*map(self.find_pid, self.members)):
                time.sleep(self.long_seconds)

    def crash_all_servers(self):
        with self.record_server_fault("crash_all_servers"):
            if self.is_single():
                return self.restart_server(down_seconds=self.long_seconds)
            for pid in list(map(self.find_pid, self.members)):
                os.kill(pid, signal.SIGKILL)
            time.sleep(1)

    def switch_over(self):
        for _ in range(3):
            with self.record_server_fault("switch_over", FAILOVER_SECONDS):
                if not self.deployment.run_admin(self.primary, "switchover"):
                    raise RuntimeError(f"switchover failed on {self.primary}")

    def stop_standby(self):
        with self.record_server_fault("stop_standby", FAILOVER_SECONDS):
            with stop_processes(self.find_pid(self.standby)):
                time.sleep(2 * FAILOVER_SECONDS)

    def empty_disk(self, member):
        self.kill_process(member)
        shutil.rmtree(member)
        self.find_pid(member)

    def empty_standby_disk(self):
        with self.record_server_fault("empty_standby_disk", FAILOVER_SECONDS):
            self.empty_disk(self.standby)

    def empty_primary_disk(self):
        with self.record_server_fault("empty_primary_disk", FAILOVER_SECONDS):
            self.empty_disk(self.primary)

    def kill_while_standby_lags(self, members):
        """The standby is then in sync according to etcd, but lacks the end of the log."""
        pids = list(map(self.find_pid, members))
        with self.network.drop_packets(self.get_hosts(self.primary), self.get_hosts(self.standby)):
            time.sleep(LAG_SECONDS)
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
            # The kernel would otherwise retransmit the dead primary's unacknowledged packets.
            time.sleep(RECONNECT_SECONDS)

    def empty_primary_disk_while_standby_lags(self):
        with self.record_server_fault("empty_primary_disk_while_standby_lags", FAILOVER_SECONDS):
            self.kill_while_standby_lags([self.primary])
            shutil.rmtree(self.primary)

    def crash_servers_while_standby_lags(self):
        with self.record_server_fault("crash_servers_while_standby_lags"):
            self.kill_while_standby_lags(self.members)

    def stop_etcd(self):
        with self.record_server_fault("stop_etcd", TOLERANCE_SECONDS):
            with stop_processes(self.find_etcd_pid()):
                time.sleep(self.long_seconds)

    def kill_etcd(self):
        with self.record_server_fault("kill_etcd", TOLERANCE_SECONDS):
            self.kill_process(self.deployment.etcd_directory)
            self.find_etcd_pid()
            time.sleep(1)

    def crash_primary_without_etcd(self):
        with self.record_server_fault("crash_primary_without_etcd"):
            with stop_processes(self.find_etcd_pid()):
                self.kill_process(self.primary)
                time.sleep(self.long_seconds)

    @contextlib.contextmanager
    def record_host_fault(self, name, may_revoke):
        """Yields a list with one client host, for whose clients it records the fault."""
        host = self.generator.choice(self.deployment.client_hosts)
        with contextlib.ExitStack() as stack:
            for client in self.deployment.list_clients(host):
                stack.enter_context(self.record_fault(name, client=client, may_revoke=may_revoke))
            yield [host]
            time.sleep(RECONNECT_SECONDS)

    def get_hosts(self, *members):
        return [self.deployment.server_hosts[member] for member in members]

    def partition_clients(self, duration, may_revoke):
        with self.record_host_fault("partition_client", may_revoke) as hosts:
            first_fault_index = len(self.faults) - len(self.deployment.list_clients(hosts[0]))
            with self.network.partition_hosts(hosts):
                start = time.monotonic()
                time.sleep(duration)
                for fault in self.faults[first_fault_index:]:
                    fault.isolation = [start, time.monotonic()]

    def partition_clients_briefly(self):
        self.partition_clients(self.short_seconds, may_revoke=False)

    def partition_clients_past_lease(self):
        self.partition_clients(self.long_seconds, may_revoke=True)

    def drop_replies_past_lease(self):
        with self.record_host_fault("drop_replies", may_revoke=True) as hosts:
            with self.network.drop_packets(self.network.list_other_hosts(hosts), hosts):
                time.sleep(self.long_seconds)

    def partition_clients_from_volume(self):
        server_hosts = self.get_hosts(*self.deployment.list_members(self.volume))
        with self.record_host_fault("partition_client", may_revoke=True) as hosts:
            with self.network.partition_hosts(hosts, server_hosts):
                time.sleep(self.long_seconds)

    def crash_server_while_clients_are_partitioned(self):
        """The clients keep granting locks under delegations that the new server does not know."""
        with self.record_server_fault("crash_server_while_clients_are_partitioned"):
            with self.record_host_fault("partition_client", may_revoke=True) as hosts:
                with self.network.partition_hosts(hosts):
                    self.restart_server()
                    time.sleep(self.long_seconds)

    def partition_server_briefly(self):
        with self.record_server_fault("partition_server_briefly"):
            members = (
                self.deployment.list_members(self.volume) if self.is_single() else [self.primary]
            )
            with self.network.partition_hosts(self.get_hosts(*members)):
                time.sleep(self.generator.uniform(0.5, 1.5))
            time.sleep(RECONNECT_SECONDS)

    def partition_primary(self):
        with self.record_server_fault("partition_primary", FAILOVER_SECONDS):
            with self.network.partition_hosts(self.get_hosts(self.primary)):
                time.sleep(self.long_seconds)

    def list_standby_hosts(self):
        return self.get_hosts(*(member for member in self.members if member != self.primary))

    def partition_primary_from_group(self):
        """Clients can still reach it."""
        with self.record_server_fault("partition_primary_from_group", FAILOVER_SECONDS):
            others = [*self.list_standby_hosts(), self.deployment.etcd_host]
            with self.network.partition_hosts(self.get_hosts(self.primary), others):
                time.sleep(self.long_seconds)

    def partition_primary_from_standbys(self):
        """Both sides can reach etcd."""
        with self.record_server_fault("partition_primary_from_standbys", FAILOVER_SECONDS):
            with self.network.partition_hosts(
                self.get_hosts(self.primary), self.list_standby_hosts()
            ):
                time.sleep(self.long_seconds)

    def drop_packets_of_primary(self):
        with self.record_server_fault("drop_packets_of_primary", FAILOVER_SECONDS):
            hosts = self.get_hosts(self.primary)
            with self.network.drop_packets(hosts, self.network.list_other_hosts(hosts)):
                time.sleep(self.long_seconds)

    def partition_standby(self):
        with self.record_server_fault("partition_standby", FAILOVER_SECONDS):
            with self.network.partition_hosts(self.get_hosts(self.standby)):
                time.sleep(self.long_seconds)

    def partition_etcd(self):
        with self.record_server_fault("partition_etcd", TOLERANCE_SECONDS):
            with self.network.partition_hosts([self.deployment.etcd_host]):
                time.sleep(self.long_seconds)

    def roll_back_disk(self):
        """Violates the durability assumption: a single server restarts on an old disk image."""
        data_directory = self.deployment.directory / "data"
        image_directory = self.deployment.directory / "image"
        with self.record_server_fault("roll_back_disk") as pid:
            with stop_processes(pid):
                ignore = shutil.ignore_patterns("*.sock")
                shutil.copytree(data_directory, image_directory, ignore=ignore)
            time.sleep(2)
            self.deployment.server.kill()
            self.deployment.server.wait()
            shutil.rmtree(data_directory)
            image_directory.rename(data_directory)
            self.deployment.start_server()
