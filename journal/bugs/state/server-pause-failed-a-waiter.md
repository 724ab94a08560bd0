# A pause of the server failed the waiter of a silent holder

- **Found by:** Stopping all processes of each test for 450 ms at random times. It was the most frequent failure, and hit only tests that wait for a revocation.
- **Symptom:** The waiter got `EIO` just before the holder's lease expired. One pause of about 200 ms at any time during the wait sufficed, or 1 s with the default lease.
- **Cause:** A retry reports the age of its call in real time, and the server subtracts that from lease time, which omits pauses. The call then seemed older than its own recall,
  and got the bound of a call that was queued behind another.
- **Fix:** That comparison adds the time for which the server has paused since the recall began. A queued call can wait longer by at most that time. State: fixed.
- **Second fix:** The bound itself still included the pause. That mattered if the first attempt was over 100 ms late: with random delays of up to 200 ms around
  system calls, `ReopenThatWaitsForARecallDelaysNoOtherFile` failed in 2 of 60 runs. The pause now moves the call's start for both uses: 0 of 120.
- **Remains:** A pause between the client's first attempt and the start of the recall still counted toward the call's bound, until [a later fix](pause-before-a-recall-failed-a-waiter.md).
- **Rejected:** A history of pauses would convert every age exactly, but needs a lock that the tick shares with requests.
- **Tests:** `WaitBoundTest.APauseOfTheServerDoesNotFailTheWaiterOfASilentHolder`, `APauseOfTheServerDoesNotCountTowardTheBoundOfALateCall`.
