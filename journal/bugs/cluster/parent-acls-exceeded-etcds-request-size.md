# ACLs above volumes made the map too large for etcd

**Found by** a model tester of the code's assumptions (66.9).

**Symptom.** At 785,745 bytes of map, every ACL change above a volume failed with `EIO`, also the removal of a user.

**Cause.** The compare-and-swap sends the old and the new value, and etcd takes 1.5 MiB.

**Fix.** A map of over 760 KiB is compressed, like the shared rules. Once the compressed map has half that size, or its text 8 MiB, an ACL change that adds
entries fails at once with `ENOSPC`, and `add-volume` fails. The other half is for changes that add nothing.

**Cost.** Release 0.5.0 cannot read a compressed map. It could not change one of that size either.

**Test.** `cluster/parent_acls_exceed_etcd_request_size`, and `VolumeMapTest.AFullMapRefusesOnlyGrowth`.
