# On a kernel client, a lock guards only its own file (9.22 to 9.24)

**Found by** an independent model tester of the fence, with Linux 6.12. Each overwrote the next holder's data.

| ID | Cause | State |
|---|---|---|
| 9.22 | Linux writes back and refreshes only the locked file. | The server cannot see or flush the client's other pages. |
| 9.23 | A killed program's lock is released while Linux still retries its direct write to another file. | Not attempted. Delaying the LOCKU would delay all of that host's unlocks for the recall. |
| 9.24 | Linux repeats a RENAME or a SETATTR without a stateid in its new session. | Not attempted. The request looks like a new one. |

**Tests.** None. The scripts that showed them need the Linux client in a virtual machine.
