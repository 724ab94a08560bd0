# Listing a snapshot of a directory loads its whole history (part of 9.11, open)

A model's review of the limits found it by reading.

**How it shows.** A directory has 500 names of 248 bytes, all replaced between each two of 300 snapshots. Listing it in one snapshot raised the memory of a 0.5.0 server by 109 MiB, about 760 bytes for each of the 150,000 names. Four runs of the current server had 59 to 148 MiB.
Live files are unaffected. A million such names would take about 730 MiB.

**Cause.** `VersionArchive::read_history` reads and decodes all of a file's history, and the last 48 histories stay cached. Its records are differences from their predecessors, in the order of archiving, and have no index.

**Why it is open.** No fix was built. Decoding in parts and keeping only one position's rows would bound the memory of a listing, but not its time, and the sweep after a snapshot's deletion, a copy to a replica and `check` each need
all versions. A bound on both needs an index by position, which is a new format. A limit on names would refuse snapshots or changes in ordinary use.

**Case.** `store/snapshot_listing_loads_whole_history`.
