# A failed write of the log mark's copy was ignored (12.8)

- **Found by:** Reading.
- **Cause:** `write_log_mark_copy` returned nothing, because "an older mark is still true". That is so, but the reply then
  no longer waits for a mark, and damage to its frame passes for a torn write again (5.7). A failed open of the file was ignored too, for
  the whole life of the process. And no mark followed the replay, although a standby acknowledges the replayed frames.
- **Options:** Falling back to `log.mark` would keep the server running, but another thread writes older offsets to that file.
  Stopping is what every other failed sync does.
- **Fix:** A failure stops the store before the reply. Each start writes the mark, which also allocates its block.
- **Cost:** A directory without that file, which only releases before 0.4.0 leave, needs one free block to start.
- **What failed:** The first fix opened an existing mark without `O_CREAT`, which skipped the change of its owner after an import by root.
- **Test:** `CommitFaultTest.AFailedSyncStopsTheServerWithoutAReply/MarkCopy`.
