# Getting a recall to a live holder

**Problem.** A callback held its slot until it was answered, and a recall was not repeated while its callback
existed. Reading that against RFC 8881 sections 2.10.6.2 and 18.46.3 gave ten cases, of which nine failed as
tests. In most, a holder that renewed its lease got neither the recall nor a flag, so its waiter got
`EIO` after a lease.

| Case | Before | Now |
|---|---|---|
| The client abandons a session without destroying it, as our library does after a sequence error | The recall stayed on the old slot. The flag was set only on the old session. | It moves to a session that works. |
| The client answers NFS4ERR_BADSESSION on the old session | Each retry chose the first session again. | That session is used last. |
| A half-open connection, or a dropped callback | Nothing, for ever. | After 5 s (a third of a short lease), CB_PATH_DOWN and a move. BIND_CONN_TO_SESSION retransmits. |
| An RPC error, or any other error of CB_SEQUENCE | Retries without a flag. | The flag, and retries. |
| NFS4ERR_SEQ_FALSE_RETRY | Retries on the same broken slot. | BACKCHANNEL_FAULT. |
| NFS4ERR_DELAY from CB_SEQUENCE | The slot was freed, so another callback could get the first one's cached reply. | The slot is kept and the same call is sent again. |

**Closing the connection at the timeout** would be the RFC's way to earn a retransmission. It was rejected
because the same connection carries the client's requests, and a desktop that is only slow would have to
reconnect in the middle of a recall storm. The flag costs it one BIND_CONN_TO_SESSION.

**A moved callback leaves a copy in its slot.** The RFC makes the slot unusable until that call is
retransmitted and answered. The first design shared one object between both slots. Its reply handler would then
run twice, and the stuck slot would have suppressed the periodic resend that Linux needs.

**A wrong turn.** Refusing new delegations while the backchannel is unresponsive seemed prudent. It
starved a client that returns delegations promptly but is late with its callback replies, and an overdue
recall already stops new grants.
