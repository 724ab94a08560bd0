"""Hosts in private network namespaces, joined by a bridge, whose packets can be dropped."""

import contextlib
import ctypes
import os
import subprocess
import time

CLONE_NEWNET = 0x40000000
# Nothing outside the namespaces can reach these addresses.
SUBNET = "192.0.2.0/24"
UNUSED_MAC_ADDRESS = "02:00:00:00:00:00"


class Host:
    def __init__(self, address, device, namespace_process=None):
        self.address = address
        self.device = device
        self.namespace_process = namespace_process

    def wrap_command(self, *command):
        """Returns a command that becomes `command` on this host, with the same process ID."""
        if not self.namespace_process:
            return list(command)
        return ["nsenter", f"--net=/proc/{self.namespace_process.pid}/ns/net", *command]

    def run_ip(self, *lines):
        command = self.wrap_command("ip", "-batch", "-")
        subprocess.run(command, input="\n".join(lines), text=True, check=True)


class Network:
    def __init__(self):
        """Moves the calling thread, and what it starts later, to the namespace of the bridge."""
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "cannot create a network namespace")
        self.hub = Host("192.0.2.1", "bridge0")
        self.hosts = [self.hub]
        self.hub.run_ip(
            "link set lo up",
            # Otherwise the bridge's address changes with each new port.
            "link add name bridge0 address 02:00:00:00:00:01 type bridge",
            f"address add {self.hub.address}/24 dev bridge0",
            "link set bridge0 up",
        )

    def add_host(self):
        # The process ends with its input, so also when the caller is killed.
        process = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        while os.readlink(f"/proc/{process.pid}/ns/net") == os.readlink("/proc/thread-self/ns/net"):
            time.sleep(0.001)
        index = len(self.hosts) + 1
        host = Host(f"192.0.2.{index}", "eth0", process)
        self.hosts.append(host)
        self.hub.run_ip(
            f"link add name port{index} type veth peer name eth0 netns {process.pid}",
            f"link set port{index} master bridge0 up",
        )
        host.run_ip("link set lo up", f"address add {host.address}/24 dev eth0", "link set eth0 up")
        return host

    def list_other_hosts(self, hosts):
        return [host for host in self.hosts if host not in hosts]

    @contextlib.contextmanager
    def drop_packets(self, senders, receivers):
        """Silently drops what `senders` send to `receivers`."""
        for sender in senders:
            entries = (f"{host.address} dev {sender.device}" for host in receivers)
            sender.run_ip(*(f"neighbor replace {e} lladdr {UNUSED_MAC_ADDRESS}" for e in entries))
        try:
            yield
        finally:
            for sender in senders:
                sender.run_ip(
                    *(f"neighbor delete {h.address} dev {sender.device}" for h in receivers)
                )

    @contextlib.contextmanager
    def partition_hosts(self, first_hosts, second_hosts=None):
        """By default, separates `first_hosts` from all others."""
        second_hosts = second_hosts or self.list_other_hosts(first_hosts)
        with self.drop_packets(first_hosts, second_hosts):
            with self.drop_packets(second_hosts, first_hosts):
                yield

    def remove_hosts(self):
        for host in self.hosts[1:]:
            host.namespace_process.stdin.close()
            host.namespace_process.wait()
