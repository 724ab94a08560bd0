# Shared rules could fail to reach the group without an error (12.6, 9.7)

**Symptom.** With 3,000 rules, or with etcd down, `admin reload` exited with 0, and the next primary had the old rules.

**Cause.** A compare-and-swap carries the old and the new value, and etcd's default limit for a request is 1.5 MiB. Any
failure of the exchange reached only the log, and a field in the command's output.

**Options.**

| Option | Result |
|---|---|
| Only refuse large rules | One rule for each of 3,000 desktops is the intended use. |
| Compare only the revision | Doubles the limit, but revisions repeat after etcd loses its data. |
| Several keys | Needs a commit record and garbage collection, and every member reads all of it each second. |
| Compress values over 760 KiB, and refuse what still does not fit | Chosen. Smaller values keep the format that 0.4.0 reads. |

**Fix.** Besides that, the reload fails unless another server has saved the rules, and `health` reports a missing copy, a
failed exchange, and a member that cannot serve for lack of the rules. The wait grew from 5 to 10 s, since its end is now
an error and a copy takes up to three polls of 1 s.

Reading the code showed one more false confirmation. After a reload to rules B whose exchange failed, but may have reached
etcd, a reload back to A counted as copied at once. Each exchange of other rules now withdraws the confirmation first.

**No fix for SIGHUP.** Between a reload and the copy, the rules exist on one machine, so losing it loses them. A command
can hide that interval by not returning; a signal has no reply. Applying the rules only after the copy would not help:
the sender still could not tell, and a removed client would keep its access during an outage of etcd. So `health` shows
the interval.

**Tests.** `RulePublicationTest`, the case of 12.6, and those of 9.7 with `--etcd-outage` and `--sighup`, which fail on 0.4.0.
