#!/usr/bin/env python3
"""One standby with an expired certificate keeps every new client and mount out of its group.

That standby has the first address. The primary and the other standby have valid certificates.

--control   the standby is stopped as well
"""

import subprocess
import time

import rangefs
from certificates import MEMBER_SETTINGS, Certificates
from cluster_harness import IS_CONTROL, PROGRAM, Cluster
from common import is_mounted, poll_until, report_scenario

VALIDITY_SECONDS = 5

cluster = Cluster(["main"])
certificates = Certificates(cluster)


def try_connect(paths):
    try:
        cluster.connect_client(tls=rangefs.TlsOptions(*paths)).close()
        return "connected"
    except OSError as error:
        return str(error)


def try_mount(paths):
    mountpoint = cluster.directory / "mount"
    mountpoint.mkdir()
    cluster.mountpoints.append(mountpoint)
    options = "tls_ca={},tls_cert={},tls_key={}".format(*paths)
    command = [PROGRAM, "mount", cluster.root.get_addresses(), mountpoint, "-o", options]
    process = cluster.start_process("mount", command, stdin=subprocess.DEVNULL)
    poll_until(lambda: is_mounted(mountpoint) or process.poll() is not None, 20)
    return "mounted" if is_mounted(mountpoint) else f"exit status {process.poll()}"


def check_new_clients():
    group = cluster.root
    standby = group.members[0]
    certificates.issue_certificate("desktop", "-subj /CN=desktop-17")
    cluster.start_cluster()
    group.move_primary(group.members[1])
    certificates.issue_certificate(
        "expiring", certificates.server_options, validity_seconds=VALIDITY_SECONDS
    )
    standby.settings_path.write_text(MEMBER_SETTINGS.replace("server.", "expiring."))
    standby.run_admin("reload").check_returncode()
    time.sleep(VALIDITY_SECONDS + 1)
    if IS_CONTROL:
        standby.stop_server()
    paths = certificates.list_client_paths("desktop")
    expected, actual = ("connected", "mounted"), (try_connect(paths), try_mount(paths))
    return actual == expected, expected, actual


report_scenario(check_new_clients, cluster)
