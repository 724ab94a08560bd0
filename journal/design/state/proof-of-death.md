# Releasing a killed program's locks

**Problem.** A library program that was killed and started again waited 88 s for its predecessor's lease.
A closed connection proves nothing: the program may be stopped, or behind a proxy that restarted.

| Option | Why not |
|---|---|
| A client owner from the host name and program name, as the kernel client has | Two live instances, or two clones, release each other's locks. |
| Send the boot ID, PID namespace and process ID; the successor looks in `/proc` | Two virtual machines that were resumed from one snapshot have the same boot ID. Each finds the other's processes missing. |
| Reuse the owner of a dead predecessor with a new verifier, which is standard NFS | One successor releases one predecessor, and needs to know which of 60 dead jobs had its file. |
| Each new client scans a directory of lock files | Quadratic: 3,000 processes that start on one machine would make nine million probes. |

**Chosen.** Each client creates a file in `/dev/shm` that holds a secret, and locks it with `flock`. The file's
name and the secret are in its client owner. A new client asks the server for the names of the clients of its
own host and user that have state but no connection, in the compound that negotiates the extensions, so the
usual empty answer costs no round trip. If it can lock such a file, it presents the secret, and the server revokes that client.
A request that has waited for half a second repeats the question, which covers a connection whose close the
server had not yet seen, and lets a running program continue when its neighbor is killed.

The proof is something that exists only where the process ran, and that the kernel releases:

- The file is created when the process starts, so a clone from an earlier image does not have it.
- It records the boot ID and its own inode and birth time, so a later copy is rejected.
- A clone of the *running* process shares its client ID and is unsafe anyway. The server still refuses while
  any connection of that client is open.
- A mapping holds the lock, not a descriptor. A program that closes all its descriptors would otherwise
  look dead. Forked children inherit the mapping, so all of them must have exited.
- The mount creates no file: its programs outlive it.

The list has only the public names. An earlier draft listed whole client owners, with which any client that
claims the same host name and user could have ended the others' locks.

The revocation follows the dead client's writes in the log and is durable before any conflicting grant, so those
writes are stable first. A request of the dead client that was parked could still run afterwards; now every
operation of a revoked client fails.

A container that is started again has a new `/dev/shm`, and a rebooted host an empty one. Both wait for the lease.

**A second file (12.10).** At an ordinary user's last logout, logind's `RemoveIPC` deletes all that the user has in `/dev/shm`, so a program that was killed later, or by
the logout itself, left no proof. Creating the file again would miss the second case. Moving it to `/var/tmp` would lose the proof for units with `PrivateTmp`, and for
read-only containers. So users from 1000 on, whom logind does not exempt, have one file in each directory. The boot ID already rejects a file from before a reboot, or from another
host that shares the directory. `library/proof_of_death_outlasts_logout` is the case.

**Measured.** From the successor's connect to holding the lock, in Python, 20 runs on a machine with a load of 35
to 50 on 32 cores: a median of 27 ms, and 81 ms at worst.
