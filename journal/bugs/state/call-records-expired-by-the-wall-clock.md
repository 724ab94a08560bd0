# A step of the wall clock expired call records

- **Found by:** A search of the source for decisions that depend on wall-clock times.
- **Cause:** A record was erased when its time was 15 days behind `CLOCK_REALTIME`. After a step of that size, as when a server starts with
  a wrong date, a client that had lost a reply to a restart was told that its call had not run, and repeated it.
- **Fix:** Records have a clock of their own, which starts at the newest stored record and advances with lease time. The row is unchanged.
- **Other option:** Expire what one process has seen unchanged for 15 days. A server that restarts every two weeks would never expire anything.
- **Cost:** Downtime does not count, so records last longer. A start reads the table once.
- **Test:** `CallRecordsExpireByTheirAgeAndNotByTheWallClock`.
