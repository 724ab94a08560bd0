# Polls for a delegation walked every changed block of the file (60.5)

**Found by.** A model tester of load.

**Symptom.** After a write of 1 GiB to a file that 400 clients shared, a lock of another file took 6.6 to 22 s.

**Cause.** Each poll included a LIST_CHANGES, whose result a refused client discards. The server walked all changed blocks for it
under the file's mutex, 25 ms for each GiB, and every event loop blocked on that mutex.

**Fix.** A client without a delegation gets "the whole file" without a search. For the others, the search is exact for 16 blocks
for each range that the caller allows. After that, each changed block doubles the last range without a look at the blocks that it
adds. The work is then logarithmic in the length of a change. In the tester's case the longest lock of another file took 0.06 s.

**Cost.** After over 16 MiB of changes, a client may drop up to twice as much of its cache as has changed. One whose request for
ranges is refused drops all of it, if the file has changed.

**Tests.** `core/refused_delegations_walk_changed_blocks`, `RequestCostTest.ChangesAreListedOnlyForAClientWithADelegation`,
`BlockStoreTest.ListsALongChangeWithoutVisitingEachBlock`.

**Rejected.** A plain bound on the visited blocks reports the whole rest of the file as changed.
