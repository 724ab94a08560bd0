# Volumes

**Problem.** One namespace over up to ten replica groups, with no node that every request passes.

**Map.** One JSON value in etcd, changed by compare-and-swap. A key per volume would scale further,
but "volumes do not overlap" would then need a transaction over a range. At the limit of 1,000
volumes the value stays far below etcd's request limit. Members poll it twice a second; a watch
through the HTTP gateway would add a streaming client to save at most 500 ms of an administrator's
time.

**The referral mark is stored, the location is not.** The first version decided "is this directory a
referral?" from the map alone. A new primary whose copy of the map was one poll old would have served
the junction as an empty directory: ENOENT for existing ledgers. The mark is now a bit of the stored
volume ID, and an unknown location gives NFS4ERR_DELAY.

**Creation has two steps**, root directory and then junction, each confirmed in etcd only after it is
replicated. No client can be referred to a directory that does not exist, and either primary can die
at any point.

**Membership is explicit.** Treating every group under one etcd prefix as one namespace needed no
configuration, but the root would have been whichever group started first, and two unrelated groups
with the default prefix would have been merged. A group names its `root_group`; the default is itself,
so any running group can become the root of a cluster without a restart.

**Left out.** Volumes do not nest and cannot be moved or removed. Moving needs NFS migration
(LEASE_MOVED and transfer of lock state), which is a second recovery path.
