# A reload returned before another server had its rules

**Found by** earlier work, and reproduced by an independent model tester of the cluster. etcd and the publisher were
lost just after a reload, and the older rules applied again.

**Cause.** Members poll etcd once a second, and nothing waited for them.

**Fix.** A member that has saved a publication writes its time to `/client-rules-copy/GROUP`. `admin reload` waits
for that for up to 5 s, and reports `rules_copied`.

**Test.** `cluster/known_21_rule_change_is_lost`.

**Cost.** The command waits for up to three polls in a group. Members of 0.3.0 confirm nothing. SIGHUP has no reply,
and so does not wait.

**No fix exists for the rest.** If the publisher's disk and etcd are lost before any other server has the rules, no copy of
them exists. The publisher could keep the old rules until they are copied, but then no client could be shut out during an outage
of etcd. `--etcd-outage` is the open case.

**Failed attempt to wait for recalls.** `admin reload` waited for a second, and then until no delegation was recalled. A library client
that had lost its rule still read its cached byte after the reload. Its connection is closed, so no recall reaches it. Only a wait
for a whole lease would cover it.
