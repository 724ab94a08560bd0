# Readers of a file with scattered locks stalled all other files (70.6)

**Found by.** A model tester of the core's limits.

**Symptom.** 3,000 desktops asked for shared ranges between 120 record locks. A lock of another file took up to 4.8 s, and the readers
got 1,223 of 6,000 locks a second.

**Cause.** Each grant listed every extent of every delegation under the file's mutex, and searched all of them for an exclusive holder.

**Fix.** The table lists its exclusive delegations, and a shared grant visits only those. An exclusive grant is refused above 16,384
extents. The readers got 5,970 locks a second, and the other file's longest lock took 0.55 s on four shared cores. In a unit test, 100
readers take 27 ms of CPU time and 3,000 take 1,152 ms: 42 times as much for 30 times the job, mostly to insert their extents.

**Cost.** A writer among that many shared extents takes its locks at the server.

**Tests.** `core/fragmented_ranges_stall_other_files`, `FragmentedRangeCostTest`.
