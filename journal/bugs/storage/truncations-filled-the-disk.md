# Repeated truncations filled the disk

**Found by.** An independent tester of the store.

**Symptom.** Saving one 800 KiB file with `O_TRUNC` in a loop took 1.4 GiB in 5 s.

**Cause.** Each truncation queued a version for the eraser, which compares each block with all other versions
of the file, and so slowed down as the queue grew.

**Fix.** A truncation is deferred only if the file has no queued erasure. Otherwise the apply thread frees the
blocks itself, which paces the writer.

**Test.** `store/truncations_fill_disk`.
