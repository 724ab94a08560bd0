#!/usr/bin/env python3
"""`restore --path / --skip-volumes` restores nothing if a directory has since become a volume.

The snapshot has the empty directory /east, which add-volume then replaces. With --control the
snapshot follows add-volume.
"""


from cluster_harness import IS_CONTROL, run_program, run_scenario


def check_restore(cluster):
    client = cluster.connect_client()
    client.make_directory("/east")
    with client.open("/ledger", "x+") as ledger:
        ledger.write(0, b"before")
    if IS_CONTROL:
        cluster.add_volume("/east", "east")
    primary = cluster.root.wait_for_primary()
    primary.run_admin("create-snapshot", "daily").check_returncode()
    cluster.add_volume("/east", "east")
    with client.open("/ledger") as ledger:
        ledger.write(0, b"broken")
    result = run_program(
        "restore",
        "--snapshot=daily",
        "--path=/",
        "--skip-volumes",
        "--data-dir",
        primary.data_directory,
    )
    print(f"restore: exit code {result.returncode}: {' '.join(result.stderr.split())}")
    actual = client.open("/ledger").read(0, 6)
    return actual == b"before", b"before", actual


run_scenario(check_restore, ["main", "east"])
