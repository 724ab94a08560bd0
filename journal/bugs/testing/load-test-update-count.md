# A test of the load generator depended on the speed of its host (10.6)

**Found by.** A full CI run of 0.3.0.

**Symptom.** `ReusesPopulatedFilesAndTheirUpdatedRecords` counted 70 updates and expected over 100.

**Cause.** A run schedules 300 operations in 0.5 s, half of them updates, and drops those that it has not started by
then. With each `sendto` delayed by 20 ms it left 110 unstarted and made 90 updates, twice; with none unstarted it made
148. Nothing was lost.

**Fix.** Each of the two stages runs until it has made over 100 updates. Every run must still pass the history check.

**Cost.** None.
