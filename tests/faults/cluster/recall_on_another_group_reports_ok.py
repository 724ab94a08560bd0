#!/usr/bin/env python3
"""On a group other than the root, `recall /clients` reports "ok" and recalls nothing.

/clients/east is on group east. A file in /clients/west, on group west, is delegated. With
--control the command runs on the root group.
"""


from cluster_harness import IS_CONTROL, run_scenario


def check_recall(cluster):
    cluster.add_volume("/clients/east", "east")
    cluster.add_volume("/clients/west", "west")
    ledger = cluster.connect_client().open("/clients/west/ledger", "x+")
    ledger.lock().release()
    result = (
        cluster.groups["main" if IS_CONTROL else "east"]
        .wait_for_primary()
        .run_admin("recall", "/clients")
    )
    return (
        result.returncode != 0 or not ledger.is_delegated,
        "exit code 1, or no delegation left below /clients",
        (
            f"exit code {result.returncode}; is_delegated={ledger.is_delegated}; output:"
            f" {' '.join(result.stdout.split())}"
        ),
    )


run_scenario(check_recall, ["main", "east", "west"])
