# `RWF_NOAPPEND` of an untraceable caller appends (3.10): a failed attempt

**Found by:** A model review of the manual's limits, which proposed a conditional append that fails with `EINTR`.

**Attempt:** With that, `mount/noappend-of-untraceable-caller-is-ignored --former-end` passed. But two untraceable programs that appended to one file through two mounts got `EINTR` from 2,533 of
20,959 plain `write` calls, against none of 26,417 without it. `mount/known-06-appends-from-another-pid-namespace` no longer ran to its end.

**Decision:** Undone, because it makes correct programs fail in ordinary use. The two calls send identical requests, so the fault stays open.
