# Old disk images elected each other

Found by an independent model tester of replica groups. Two of five members returned first with older images,
elected each other, and made three complete copies discard acknowledged writes.

**Cause.** A restarted member trusted any one in-sync peer as its witness.

**Fix.** It needs a verified peer, or a majority of the in-sync set. The primary also records its commit
position in etcd, and no shorter log is elected. The interval doubles from one lease to 10 minutes, because an
etcd without compaction keeps every value: one a second would fill its 2 GB in about two months. A majority of
images that are newer than that record still goes unnoticed.

**Tests.** `group/two_old_images_overwrite_current_copies`,
`GroupMemberTest.AMajorityOfOldImagesWaitsForTheRecordedPosition`

**Cost.** After a power loss, an in-sync set of four or five needs three members, and one of six or seven
needs four.
