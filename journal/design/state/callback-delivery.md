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

## Late replies

A range recall's reply carries a result, which a CB_RECALL's does not, and three of the rules above threw it away
or delayed it. A holder that answered after more than a third of a lease never returned anything:

- The flag made it bind again, the retransmission got a new XID, and the reply to the original was then
  unknown. A slot now keeps one XID for all transmissions, on any connection that was bound to the session.
- The copy in a moved callback's slot had no reply handler. It now has one for range recalls, whose replies are
  ordered by the client's sequence numbers and so may be applied twice.
- A second range was recalled only after the reply for the first, so an answer after 0.6 leases made the
  second request wait for 1.2. Each new range now has its own callback at once.

**Who may revoke.** The file's timer revoked any expired client with an unanswered recall. But the server also
recalls to offer the whole file, after a late return, and for requests that have since given up, so a client lost
its locks in all files without any conflict. The timer now only wakes the parked requests, and they revoke. An
administrator's recall counts as such a request.
