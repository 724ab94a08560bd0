"""The manual's procedures, and a model of the records and rules that must result."""

import itertools
import random
import shutil
import time

import rangefs
from group import TIMEOUT_SECONDS, get_address, wait_until
from load import COUNTER_PATH, Load, decode_counter

RECORD_SIZE = 4096
RECORD_KEYS = [(f"/ledgers/{file}", record) for file in range(4) for record in range(16)]
BACKUP_NAMES = ["sunday", "monday", "tuesday"]
RULE_TEXT = "[[client]]\nnetwork = '127.0.0.0/8'\npaths = ['/ledgers', '/load']"
CONFLICT_TEXT = "may have acknowledged writes that the primary lacks"
RULE_DELAY_SECONDS = 2
LEASE_SECONDS = 90
SHORT_LEASE_OPTIONS = ["--lease-seconds=10"]
PROCEDURE_NAMES = """rotate_backups restore_snapshot replace_member replace_disk kill_primary
    lose_etcd_data continue_with_last_copy restore_lost_group toggle_rules""".split()


def connect_client(addresses):
    return rangefs.Client(addresses, connect_timeout=TIMEOUT_SECONDS)


def check_records(client, expected_records):
    for (path, record), expected in expected_records.items():
        with client.open(path, "r") as file:
            actual = decode_counter(file.read(record * RECORD_SIZE, RECORD_SIZE))
        assert actual == expected, f"{path=}, {record=}: {actual=}, {expected=}"


class Procedures:
    def __init__(self, group, seed):
        self.group = group
        self.generator = random.Random(seed)
        self.values = itertools.count(1)
        self.records = {}
        self.backup_chains = {}
        self.has_rules = False
        group.start_empty_etcd()
        group.start_members(*group.members)
        group.wait_for_primary()
        with connect_client(group.list_addresses()) as client:
            for path in "/ledgers", "/load", "/private":
                client.make_directory(path)
        self.write_records(len(RECORD_KEYS))
        self.load = Load(group.list_addresses())

    def select_member(self):
        return self.generator.choice(self.group.members)

    def write_records(self, count=6):
        with connect_client(self.group.list_addresses()) as client:
            for path, record in self.generator.sample(RECORD_KEYS, count):
                value = self.records[path, record] = next(self.values)
                with client.open(path, "c+") as file:
                    file.write(record * RECORD_SIZE, value.to_bytes(RECORD_SIZE, "little"))

    def is_private_path_refused(self):
        with connect_client(self.group.list_addresses()) as client:
            try:
                client.open("/private/payroll", "c+").close()
            except (PermissionError, FileNotFoundError):
                return True
        return False

    def check_state(self, member):
        self.group.move_primary(member)
        assert self.is_private_path_refused() == self.has_rules, f"{self.has_rules=}"
        with connect_client(get_address(member)) as client:
            check_records(client, self.records)
            self.load.check_progress(client)

    def run_procedure(self, name):
        self.write_records()
        getattr(self, name)()
        self.check_state(self.select_member())

    def take_backup(self, name, base=None):
        """A backup may be refused only if it would replace its own base. Otherwise it restores."""
        group = self.group
        base_chain = self.backup_chains[base] if base else []
        options = [f"--base={group.directory / base}"] if base else []
        min_counter = self.load.acknowledged_value
        result = group.run_command(
            group.wait_for_primary(), "backup", group.directory / name, *options
        )
        if result.returncode != 0:
            assert name in base_chain, result
            return
        self.backup_chains[name] = [name, *base_chain]

        server = next(group.member_numbers)
        if group.run_command(server, "restore", group.directory / name).returncode != 0:
            paths = [group.directory / part for part in set(self.backup_chains[name])]
            group.check_command(server, "restore", *paths)
        else:
            self.backup_chains[name] = [name]
        group.start_server(server)
        with connect_client(get_address(server)) as client:
            check_records(client, self.records)
            with client.open(COUNTER_PATH, "r") as file:
                assert decode_counter(file.read(0, 8)) >= min_counter
        group.stop_member(server)
        shutil.rmtree(group.get_data_directory(server))

    def rotate_backups(self):
        for _ in range(5):
            self.write_records()
            base = self.generator.choice([None, *self.backup_chains, *self.backup_chains])
            self.take_backup(self.generator.choice(BACKUP_NAMES), base)

    def restore_snapshot(self):
        group = self.group
        group.check_command(group.wait_for_primary(), "admin", "create-snapshot", "before")
        records = dict(self.records)
        self.write_records()
        primary = self.select_member()
        group.move_primary(primary)
        group.check_command(primary, "restore", "--snapshot=before", "--path=/ledgers")
        group.check_command(primary, "admin", "delete-snapshot", "before")
        self.records = records

    def replace_member(self):
        group = self.group
        new_member = next(group.member_numbers)
        group.members.append(new_member)
        group.write_config()
        group.restart_members(*group.members[:-1])
        group.start_members(new_member)
        group.wait_for_primary()
        group.stop_member(group.members.pop(0))
        group.wait_for_primary()
        group.write_config()
        group.restart_members(*group.members)
        self.check_state(new_member)

    def replace_disk(self):
        member = self.select_member()
        self.group.kill_processes(member)
        shutil.rmtree(self.group.get_data_directory(member))
        self.group.start_members(member)

    def kill_primary(self):
        member = self.group.wait_for_primary()
        self.group.kill_processes(member)
        self.write_records()
        self.group.start_members(member)

    def lose_etcd_data(self):
        self.group.kill_processes("etcd", *self.group.members)
        self.group.start_empty_etcd()
        self.group.start_members(*self.group.members)

    def continue_with_last_copy(self):
        """The last copy is out of date, and a member with the lost writes must be emptied."""
        group = self.group
        survivor, returning, lost = self.generator.sample(group.members, 3)
        self.load.stop_clients()
        group.stop_member(survivor)
        records = dict(self.records)
        for member in lost, returning:
            group.move_primary(member)
            self.write_records()
        self.take_backup(BACKUP_NAMES[0])

        group.kill_processes("etcd", returning, lost)
        old_disk = group.get_data_directory(returning).rename(group.directory / "old-disk")
        shutil.rmtree(group.get_data_directory(lost))
        group.start_empty_etcd()
        group.start_members(*group.members)
        self.records = records
        self.load = Load(group.list_addresses())
        for member in self.generator.sample(group.members, self.generator.randint(1, 3)):
            group.move_primary(member)
            self.write_records()
        self.take_backup(BACKUP_NAMES[1], BACKUP_NAMES[0])

        group.stop_member(returning)
        shutil.rmtree(group.get_data_directory(returning))
        old_disk.rename(group.get_data_directory(returning))
        group.start_members(returning)
        wait_until(
            lambda: CONFLICT_TEXT in group.run_command(returning, "admin", "group").stdout,
            f"m{returning} to report its log conflict",
        )
        group.stop_member(returning)
        shutil.rmtree(group.get_data_directory(returning))
        group.start_members(returning)
        self.check_state(returning)

    def restore_lost_group(self):
        """The grace period is the longer of the backup's lease and the restored member's.

        Both are short here. No client has a short lease during a failover.
        """
        group = self.group
        self.load.stop_clients()
        primary = group.wait_for_primary()
        group.restart_members(primary, options=SHORT_LEASE_OPTIONS)
        group.move_primary(primary)
        self.take_backup(BACKUP_NAMES[0])
        records = dict(self.records)
        self.write_records()
        self.take_backup(BACKUP_NAMES[1], BACKUP_NAMES[0])

        group.kill_processes(*group.members)
        for member in group.members:
            shutil.rmtree(group.get_data_directory(member))
        group.delete_etcd_key()
        restored_member = self.select_member()
        group.check_command(restored_member, "restore", group.directory / BACKUP_NAMES[0])
        for member in group.members:
            options = SHORT_LEASE_OPTIONS if member == restored_member else []
            group.start_members(member, options=options)
        self.records = records
        # A restored store accepts no lock or write until its source's leases have ended.
        wait_until(
            lambda: group.get_state(group.wait_for_primary()) == "serving",
            "the end of the grace period",
            LEASE_SECONDS + TIMEOUT_SECONDS,
        )
        self.load = Load(group.list_addresses())
        self.write_records()
        self.take_backup(BACKUP_NAMES[2], BACKUP_NAMES[1])
        self.check_state(group.wait_for_primary())

        self.load.stop_clients()
        group.restart_members(restored_member)
        self.load = Load(group.list_addresses())

    def load_rules(self, member, text):
        self.group.get_settings_path(member).write_text(text)
        self.group.check_command(member, "admin", "reload")

    def toggle_rules(self):
        """Rules are withdrawn through the primary, since their publisher may have been replaced."""
        self.load_rules(self.group.wait_for_primary(), RULE_TEXT)
        self.has_rules = not self.has_rules
        if not self.has_rules:
            time.sleep(RULE_DELAY_SECONDS)
            for member in self.group.members:
                self.load_rules(member, "")
        time.sleep(RULE_DELAY_SECONDS)
        wait_until(lambda: self.is_private_path_refused() == self.has_rules, "the changed rules")
        time.sleep(RULE_DELAY_SECONDS)
