# A killed program's second `Client` was not fenced (61.4)

**Found by.** A model tester.

**Symptom.** The program locked through one `Client` and wrote through another. Its delayed write landed after its successor's.

**Cause.** Each `Client` had a token of its own, and FENCE_DEAD matched only that.

**Fix.** The clients of a process share the secret half of their tokens, and each one's file lists the groups of all. While a
client has siblings, its file has format 4, and the successor sends FENCE_DEAD for every name with that secret. A `shut_down`
restores the former format, so that it proves the end of only that client. Two leads belong here: FENCE_DEAD now fails if a client
with the token has another principal, and it waits for executing requests also when it releases.

**Tried first.** One file and token for the whole process. Two cases of `LockEndTest` failed: a client that had given up its
shutdown kept its locks for the lease while a sibling lived. Matching by `process_tag`, as the tester proposed, would have revoked
that live sibling.

**Cost.** A killed program with several clients keeps its locks until all its groups have fenced it, or for the lease. A server of 0.5.0 fences only the named client.

**Tests.** `library/killed_program_writes_through_second_client`,
`DeadClientTest.ReleaseEndsTheWaitingRequestsOfEveryClientOfTheProcess`.
