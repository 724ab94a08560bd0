# A refusal at a limit cost a client all its locks (2.7)

**Found by.** An independent model tester of the core.

**Symptom.** A downgrade at `max_locks_per_client`, or scans of a fragmented file, ended in a lock loss with no fault.

**Cause.** The server refused requests that give something up, and the client took the refusal for lost state. A
downgrade had the limit of a new lock. Scan windows added extents past the count at which returns are refused.

**Fix.** A downgrade has the limit of an unlock, four times as high. Grants stop at 256 extents in all.

**Tests.** The cases of 2.7.

**Cost.** A scan of a very fragmented file takes more locks at the server.
