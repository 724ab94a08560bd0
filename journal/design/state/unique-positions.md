# A log position names one state

## Problem

Incremental backups, snapshots for replicas, block repair and clients' caches all ask "has this log passed
through position P?", and then transfer only what changed after P. A position is an epoch and an index. A
single server started each epoch at a random index. A group started at 0, because etcd makes epochs unique.

That holds only while etcd's value lasts. A group rebuilt from a copy that had missed epoch 2 used epoch 2
again. Once it had written as many entries as the abandoned history, that history's positions counted as its
own. `AbandonedHistoryTest` showed both results: a returning member kept ten abandoned records and missed
new ones, and an increment was chained to the abandoned base.

## Options

| Option | Verdict |
|---|---|
| Compare the cursor's history hash | The store knows the hash only for positions that are still in its log. |
| A new store ID at each rebuild | Every filehandle changes, and a returning member copies everything. It misses the rollback of all machines with etcd, where no rebuild happens. |
| Send the start of the epoch with each position | Exact, but it changes the backup header, the manifest, the repair request and the change attribute, and each user must remember the check. |
| **Make the positions differ** | Built. No format changes, and every user of positions is covered at once. |

## Three parts

The first idea was the single server's random index alone. It has 38 bits, so an abandoned position falls
into the new epoch with probability n / 2^38 after n mutations: 0.4% after a day at 12,000 a second. That is
too likely for a procedure that the manual recommends.

1. A bootstrap from existing data skips a random 4,096 to 8,191 epochs, as a restore does. The new history
   is then also later than the abandoned one, so it wins "the longest log" at the next loss of etcd.
2. A single server's epochs start in the third quarter of the indexes and a group's in the first. A copy that
   is served alone cannot know that it was in a group, and needs no skip this way.
3. The random index remains for what nothing can detect: all disks and etcd rolled back together. There the
   probability above still applies, for the one epoch that repeats.

The skip also repaired an ordering fault. Members adopted the state with the highest version, and a rebuilt
group counts from 1, so a member that had kept running brought the old state back. States now compare by
epoch first.
