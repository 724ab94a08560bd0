# Copied directories formed a group (7.2, partly open)

Found by an independent model tester of the group fixes. Two of three members returned with images that were newer than the
commit position in etcd. They elected a primary, and the third member's later writes were lost.

**Cause.** Any majority of the in-sync set counted as proof that a restarted disk is current.

**Fix.** `replica-group.json` holds the change time of `replica.json` and the birth time of `log`, which no copying tool can set. A
directory where they differ counts as copied until it has caught up with a primary, or become one. A majority of only such
directories waits for the whole in-sync set.

**Failed attempt.** A rollback of the device or file system restores those times too. I made every restarted majority wait for
the whole set. `recent_images_lose_later_writes --block-level` then passed, but `known_39_two_members_after_quorum_commit --control`
failed: after a plain power loss with one dead machine, the group never served. That is the more common fault, so I undid it.

The two members and etcd have the same bytes in both cases, so no rule can serve in one and wait in the other. Only a write to
etcd before each acknowledgement would separate them, and a group must commit while etcd is down.

**Tests.** `group/recent_images_lose_later_writes`, also with `--overwrite`, and
`GroupMemberTest.AMajorityServesAfterAPowerLossUnlessAllItsDisksAreCopies`. `--block-level` is the open case.
`AbandonedHistoryTest` rolled back two members by copying, and now starts an empty third one for that step.

**Cost.** After a move or `chown` of their directories, members that all restart together need the whole in-sync set once.
