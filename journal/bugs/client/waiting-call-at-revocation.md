# A waiting call failed at a revocation that lost nothing (45.3)

**Symptom.** A client without locks waited for a lock or a recall when an administrator revoked it. The call failed with `kLockLost`.

**Cause.** A parked operation of a revoked client gets `NFS4ERR_EXPIRED`, which the request took for the loss of its file. Any other call learns of the revocation
from SEQUENCE, and is sent again after the reclaim.

**Fix.** The session treats such a reply as lost. The reclaim then decides what is lost, and call records show whether a change was made. It cannot loop, because SEQUENCE
refuses a revoked client. `NFS4ERR_DELAY` from the server would cover only parked operations: after a change, it would repeat that change.

**Test.** `TheWaitingCallsOfARevokedClientWithoutLocksContinue`.
