#!/usr/bin/env python3
"""An SMB client gets an oplock from Samba on a mount, and then holds the same lock as the library.

The share has the shipped settings, or Samba's defaults with --defaults. With --control the client
requests no oplock.
"""
import os
import socket
import sys

from impacket import smb3, smb3structs
from impacket.smbconnection import SMBConnection
from operator_harness import Agent, IS_CONTROL, Server, run_scenario, wait_until, write_file

SETTINGS_PATH = os.path.abspath("packaging/samba/rangefs.conf")
PORT = 445


def start_samba(workspace, share_path):
    state_path = workspace.get_path("samba")
    os.mkdir(state_path)
    directories = ("private dir", "lock directory", "state directory", "cache directory")
    lines = [
        "[global]",
        *(f"{name} = {state_path}" for name in (*directories, "pid directory", "ncalrpc dir")),
        f"log file = {state_path}/log",
        "interfaces = 127.0.0.1\nbind interfaces only = yes",
        "map to guest = bad user\nguest account = root",
        f"[ledgers]\npath = {share_path}\nread only = no\nguest ok = yes",
        "" if "--defaults" in sys.argv else f"include = {SETTINGS_PATH}",
    ]
    write_file(state_path + "/smb.conf", "\n".join(lines).encode())
    workspace.start_process(
        ["/usr/sbin/smbd", "--foreground", "--configfile", state_path + "/smb.conf"], "smbd.log"
    )

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", PORT)) == 0

    wait_until(is_listening, description="smbd listens")


def send_request(session, tree_id, command, request):
    packet = session.SMB_PACKET()
    packet["Command"], packet["TreeID"], packet["Data"] = command, tree_id, request
    reply = session.recvSMB(session.sendSMB(packet))
    reply.isValidAnswer(smb3.STATUS_SUCCESS)
    return reply["Data"]


def lock_first_record(session, tree_id):
    """Locks as a caching client does: without a request, if it gets an oplock."""
    create = smb3structs.SMB2Create()
    create["RequestedOplockLevel"] = 0 if IS_CONTROL else smb3structs.SMB2_OPLOCK_LEVEL_BATCH
    create["DesiredAccess"] = smb3structs.FILE_READ_DATA | smb3structs.FILE_WRITE_DATA
    create["ShareAccess"] = smb3structs.FILE_SHARE_READ | smb3structs.FILE_SHARE_WRITE
    create["CreateDisposition"] = smb3structs.FILE_OPEN
    create["Buffer"] = "ledger".encode("utf-16le")
    create["NameLength"] = len(create["Buffer"])
    reply = smb3structs.SMB2Create_Response(
        send_request(session, tree_id, smb3structs.SMB2_CREATE, create)
    )
    if reply["OplockLevel"] == 0:
        element = smb3structs.SMB2_LOCK_ELEMENT()
        element["Length"] = 4096
        element["Flags"] = smb3structs.SMB2_LOCKFLAG_EXCLUSIVE_LOCK
        lock = smb3structs.SMB2Lock()
        lock["LockCount"], lock["FileID"], lock["Locks"] = 1, reply["FileID"], element.getData()
        send_request(session, tree_id, smb3structs.SMB2_LOCK, lock)
    return reply["OplockLevel"]


def check_exclusion(workspace):
    server = Server(workspace, options=["--no-root-squash"]).start()
    mountpoint = workspace.start_mount(server.address)
    write_file(mountpoint + "/ledger", bytes(8192))
    start_samba(workspace, mountpoint)
    connection = SMBConnection("gateway", "127.0.0.1", sess_port=PORT)
    connection.login("", "")
    oplock_level = lock_first_record(connection.getSMBServer(), connection.connectTree("ledgers"))
    agent = Agent(workspace)
    agent.run_source(f"file = rangefs.Client('{server.address}').open('/ledger', 'r+')")
    results = [
        agent.try_source(f"file.lock({offset}, 4096, timeout=0)")[0] for offset in (0, 4096)
    ]
    return (
        results == ["LockConflictError", "ok"],
        "the library gets only the second record",
        f"oplock_level={oplock_level}; the library's locks: {results}",
    )


run_scenario(check_exclusion)
