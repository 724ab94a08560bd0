# A rule with paths cost links times depth for each request (9.3)

**Found by** reading, during the fix of the memory of path lists. With 1,000 links at depth 600, 200 GETATTRs took 7.0 s
of the server's CPU time.

**Cause.** The check built the whole path of each link.

**Fix.** Only as many bytes as the rule's longest subtree decide. `visit_paths` cuts paths to that size, and remembers each
ancestor's for the rest of the call. The same requests take 0.04 s, against 0.02 s at depth 1.

**Test.** `wire/deep_links_slow_path_rules`.

**Cost.** None. The time is still linear in the links and their distinct ancestors.
