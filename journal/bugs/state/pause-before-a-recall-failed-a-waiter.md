# A pause of the server before a recall failed its waiter

**Found by.** Earlier work, which [left it open](server-pause-failed-a-waiter.md).

**Symptom.** If the server paused between a call's start and the recall that it caused, the call got `EIO` before the silent
holder's lease ended.

**Cause.** A call reports its age in real time. The server corrected it only for the pauses since the recall began.

**Fix.** `PauseHistory` keeps the last 1,024 intervals that lease time omitted, and SET_CALL_AGE subtracts those within the age.
That replaces the correction. A tick takes its mutex only after a pause, and a request only if it is older than 20 ms.

**Cost.** None measured.

**Tests.** `WaitBoundTest.APauseBeforeTheRecallDoesNotCountTowardTheBoundOfACall`, and the two earlier tests of pauses.
