"""Imitates systemd-logind on a D-Bus daemon of its own. No host is suspended."""

import ctypes
import os
import select

from harness import wait_until, write_file

SERVICE = b"org.freedesktop.login1"
OBJECT = b"/org/freedesktop/login1"
INTERFACE = b"org.freedesktop.login1.Manager"
BUS_CONFIGURATION = """<busconfig><listen>{address}</listen><policy context="default">
<allow own="*"/><allow send_destination="*"/><allow receive_sender="*"/></policy></busconfig>"""

systemd = ctypes.CDLL("libsystemd.so.0")


class FakeLogind:
    """Processes that start after the constructor use this bus as the system bus."""

    def __init__(self, workspace):
        self.workspace = workspace
        self.socket_path = workspace.get_path("bus")
        self.bus = ctypes.c_void_p()
        self.inhibitors = []
        os.environ["DBUS_SYSTEM_BUS_ADDRESS"] = f"unix:path={self.socket_path}"

    def start_bus(self):
        path = self.workspace.get_path("bus.conf")
        address = os.environ["DBUS_SYSTEM_BUS_ADDRESS"]
        write_file(path, BUS_CONFIGURATION.format(address=address).encode())
        self.daemon = self.workspace.spawn_process(
            ["dbus-daemon", "--nofork", f"--config-file={path}"], "dbus"
        )
        wait_until(lambda: systemd.sd_bus_open_system(ctypes.byref(self.bus)) >= 0)
        assert systemd.sd_bus_request_name(self.bus, SERVICE, ctypes.c_uint64(0)) >= 0

    def stop_bus(self):
        self.daemon.terminate()
        self.daemon.wait()
        systemd.sd_bus_close_unref(self.bus)

    def accept_inhibitors(self):
        """Answers the pending calls of Inhibit. Returns whether any inhibitor is held."""
        call = ctypes.c_void_p()
        while systemd.sd_bus_process(self.bus, ctypes.byref(call)) > 0:
            if call and systemd.sd_bus_message_is_method_call(call, INTERFACE, b"Inhibit") > 0:
                read_end, write_end = os.pipe()
                systemd.sd_bus_reply_method_return(call, b"h", write_end)
                systemd.sd_bus_flush(self.bus)
                os.close(write_end)
                self.inhibitors.append(read_end)
        return len(select.select(self.inhibitors, [], [], 0)[0]) < len(self.inhibitors)

    def announce_sleep(self, is_starting):
        """Before a sleep, returns once every inhibitor is released, as logind does."""
        systemd.sd_bus_emit_signal(
            self.bus, OBJECT, INTERFACE, b"PrepareForSleep", b"b", int(is_starting)
        )
        systemd.sd_bus_flush(self.bus)
        if is_starting:
            wait_until(lambda: not self.accept_inhibitors(), 5, "the release of all inhibitors")
