# Transient read errors destroyed files

**Found by.** Earlier work had reasoned it, and an independent tester of the store reproduced it, also through
the scrub and `rangefs check`.

**Symptom.** One second of read errors during a write left 2,520 of 2,560 blocks unreadable for good.

**Cause.** An edit that could not read an index node replaced its children with lost pointers, and freed the
node. A partial write did the same to its block.

**Fix.** The lost pointer now names a record in `RetainedBlocks`, which keeps the unreadable block and
everything below it allocated, and is part of checkpoints. The repairer restores the pointers once the block
is readable, and erases a file's records when no version needs them. An append to a history reads its nodes
before it changes anything. Two designs were rejected unbuilt: stalling the apply thread lets one bad sector
stop all files, and any retry limit loses data in a longer outage.

**Test.** `RandomDamageTest.ReadErrorsThatEndLoseNothing`, `DamageTest.ChangesDuringAReadOutage*`, and the
fault cases `store/known_01_transient_read_error`, `store/scrub_destroys_data` and
`store/check_destroys_data`.

**Cost.** Version 0.3.0 cannot read a checkpoint that has such records. Each partly written unreadable block
takes 4.6 KiB of memory until it is restored.
