# A delegation that was granted during a rename escaped `paths`

**Found by** a model that read the rename's review, and reproduced by another (77.2).

**Symptom.** One client opened files while another renamed them out of its `paths`. 140 of 1,424 and 492 of 5,496 racing opens kept their
delegation. Locks and cached reads succeeded, and writes were refused. A rename of the parent directory did not show it (0 of 5,127).

**Cause.** The open checked the path, the rename then reviewed the file's holders and found none, and only then the open granted the delegation.

**Fix.** Every operation that can grant a delegation reviews the file afterwards, as a reclaim already did. Either the rename sees the holder,
or the review sees the new path. A client with access to everything skips the review.

**Test.** `operator/delegation_escapes_rename`. It races the two calls and does not force their order, so it is a load case.
