# A chain of callbacks kept the background thread from its sockets (61.7)

**Found by.** A model tester.

**Symptom.** A callback that retried a nonblocking lock stopped replies, recalls and renewals for 81 s.

**Cause.** The limit of four batches of callbacks exempted the background thread.

**Fix.** That thread too sets its timer and polls after four batches.

**Cost.** Two system calls for every four batches of such a chain.

**Tests.** `library/callback_chain_starves_client_thread`.
