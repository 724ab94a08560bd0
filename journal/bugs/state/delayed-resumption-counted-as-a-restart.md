# A delayed RESUME_SESSION counted as its client's restart

One of a million simulator schedules, seed 71841759, revoked a client that had never been silent.

A client sent RESUME_SESSION, lost that connection, and later had a new verifier. The request arrived 4.6 s late. The server took its old verifier for a restart,
and revoked the live client at once. With a delegation, that client would have gone on granting locks until its next reply.

The standard calls are safe from this: a late EXCHANGE_ID only creates an unconfirmed client, and nobody sends its CREATE_SESSION. Combining both into one request, to save a round trip
after a failover, removed that handshake.

In the simulator a killed client's successor has the same owner. In the library the owner is random for each client, but the verifier changes when a session is destroyed and created again,
as for an idle group of a cluster. So the fault needs a delay across that; it was not reproduced with processes.

| Option | Result |
|---|---|
| Refuse only a lower verifier | The library's verifiers increase, but the protocol does not order them. |
| **RESUME_SESSION never replaces a client with another verifier** | Used. The library already continues with the separate calls after any error, which costs two round trips in that rare case. |

An absent client's record has no verifier of the library, so the check does not cover it. The request would then have to reach a server that recovered a record made after the request's connection.

By reading, no schedule does that. The library sends RESUME_SESSION only on a connection whose server has announced that it
serves, and that instance closes all its connections when it ends. So the request reaches no later instance. If it reaches its own
while the record is still absent, the client has not returned there under any verifier, and has no state under a later one.
