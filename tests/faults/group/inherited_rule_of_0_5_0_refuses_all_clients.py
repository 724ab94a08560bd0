#!/usr/bin/env python3
"""An upgraded member refuses every client, because of a shared rule that only 0.5.0 accepts.

Only a, of 0.5.0, has a settings file. Its first rule has a subject with a stray space, which no
certificate matches. With --control the subject is well-formed.
"""

from group_harness import IS_CONTROL, PREVIOUS_PROGRAM, call_with_timeout, run_scenario


def run_test(group):
    subject = "CN=laptop,O=Firm" if IS_CONTROL else "CN=laptop, O=Firm"
    settings_path = group.directory / "rangefs.toml"
    settings_path.write_text(
        f'[[client]]\ncertificate = "{subject}"\n[[client]]\nnetwork = "127.0.0.0/8"\n'
    )
    group.write_config("abc")
    group.start_etcd()
    group.start_members("bc", PREVIOUS_PROGRAM)
    group.serve_options = [f"--config={settings_path}"]
    group.start_members("a", PREVIOUS_PROGRAM)
    group.move_primary("a")
    group.check_command("a", "admin", "reload")
    group.serve_options = []
    for name in "bc":
        group.stop_members(name)
        group.start_members(name)
        group.wait_for_primary("abc")
    group.stop_members("a")
    primary = group.wait_for_primary()
    outcome = call_with_timeout(lambda: group.connect_client().list_directory(), 20)
    health = " ".join(group.run_command(primary, "admin", "health").stdout.split())
    return (
        outcome == [] and (IS_CONTROL or subject in health),
        "the second rule admits the client, and health names the first",
        f"its listing gives {outcome}; health: {health}",
    )


run_scenario(run_test)
