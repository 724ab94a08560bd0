# A delegation outlived the reassignment of its volume (84.4)

**Found by.** A model tester of clusters.

**Symptom.** 5 s after `add-volume --reassign`, a program still got local locks on the abandoned copy of a file, and read its cached bytes.

**Cause.** The former group refused that volume's filehandles, but a holder sends none.

**Fix.** The server recalls all delegations in a newly abandoned volume, and one that is granted meanwhile. The holder's next lock call reaches the
server, and loses the file.

**Cost.** One visit of all open files at each reassignment.

**What remains.** `--reassign` does not wait for those recalls, so a holder that is cut off continues until its lease deadline (`--cut-off`, an expected failure). An owner of
a lock there learns of the reassignment only at its next call.

**Test.** `cluster/delegation_outlives_reassignment`.
