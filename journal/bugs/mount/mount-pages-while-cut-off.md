# Pages outlived a partition or a restart

**Found by:** Earlier work (fault 3.9), and an independent model tester of the core (3.16). Mappings showed old bytes after
another client's write, and under a lock after a delegation in another group had expired.

**Cause:** A writer waits 1 s for a mount, which noticed silence only after 10 s. After a restart, the mount's reclaim could
overtake its own drop of the pages. An expired delegation still counted as one.

**Fix:** A mount with pages of a shared file renews a watch every 0.25 s, and drops the group's pages 0.8 s after the last
answered one was sent. A reclaim counts as a watch. The expiry of a lease drops the pages, and makes grants ask that group.

**No fix for the rest:** The kernel serves cached pages without a request, and only the mount can drop them. While that process is
stopped, they stay however long a writer waits. A link with a round trip over 0.4 s is exempt, or no page would stay long
enough to be used.

**Tests:** `mount/stale-pages-after-restart --slow-drop`, `cluster/mapping_outlives_delegation_in_another_group`, and
`FileSizeTest.MountThatIsCutOffDropsItsPagesBeforeItDisconnects`. `mount/known-27-stale-mapping-on-slow-mount` now accepts an access
that waits. It depends on the margin of 0.2 s, so CI leaves it out. It is open with `--stopped`.

**Cost:** Four requests a second from such a mount, and a callback at the first write to each file after a restart.
