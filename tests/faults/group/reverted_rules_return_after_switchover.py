#!/usr/bin/env python3
"""`admin reload` confirms a return to the previous rules that no other member has.

Only a has a settings file. SIGHUP makes the export writable, which a commits to the log, and a
hands over. `admin reload` on a then makes it read-only again, all within one of a's exchanges with
etcd (1 s). The command succeeds at once, because those rules were copied earlier. a is then lost,
and the writable export stays in force.

With --control the last rules also have a new network, so that their text is new.
"""

import signal
import time

from group_harness import IS_CONTROL, call_with_timeout, run_scenario, wait_until


def write_rule(path, is_read_only, network="127.0.0.0/8"):
    path.write_text(f'[[client]]\nnetwork = "{network}"\nread_only = {is_read_only}\n')


def count_reloads(group):
    return group.read_log("a").count("reloaded the settings")


def revert_rule(group, settings_path):
    """Returns the output of the last reload, and the seconds since the exchange before SIGHUP."""
    group.move_primary("a")
    for is_read_only in "false", "true":
        write_rule(settings_path, is_read_only)
        group.check_command("a", "admin", "reload")  # Returns just after an exchange.
    start_time = time.monotonic()
    reload_count = count_reloads(group)
    write_rule(settings_path, "false")
    group.send_signal("a", signal.SIGHUP)
    wait_until(lambda: count_reloads(group) > reload_count, "the reload")
    group.run_command("a", "admin", "switchover")
    write_rule(settings_path, "true", "127.0.0.0/9" if IS_CONTROL else "127.0.0.0/8")
    return group.check_command("a", "admin", "reload").stdout, time.monotonic() - start_time


def run_test(group):
    settings_path = group.directory / "rangefs.toml"
    write_rule(settings_path, "false")
    group.write_config("abc")
    group.start_etcd()
    group.start_members("bc")
    group.serve_options = [f"--config={settings_path}"]
    group.start_members("a")
    for _ in range(10):
        reply, duration = revert_rule(group, settings_path)
        if duration < 0.9 or IS_CONTROL:
            break
    group.kill_processes("a")
    group.wait_for_primary()
    time.sleep(5)
    outcome = call_with_timeout(lambda: group.connect_client().make_directory("after"), 20)
    return (
        "Read-only" in str(outcome),
        "EROFS",
        f"mkdir gives {outcome or 'success'}; reload at {duration:.2f} s: {reply.split()}",
    )


run_scenario(run_test)
