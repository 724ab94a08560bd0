# An older image could lead a group that had just been rebuilt

Found by the model tester "election", as a lead. It was found by reading.

**Cause.** The first value of a rebuilt group has one voter, and had no commit position.

**Fix.** It has the durable position of that voter.

**Test.** `AnOldImageOfTheOnlyVoterOfARebuiltGroupDoesNotServe`.
