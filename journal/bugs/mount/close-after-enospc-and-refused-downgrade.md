# Checks of a close after ENOSPC (1.8) and of a refused downgrade (2.7)

- **Close:** On a mount of a server on a 160 MiB tmpfs, a program wrote 1 MiB at a time until ENOSPC and
  closed the file. The server and the mount were then killed, and the store exported. The file was incomplete
  in 6 of 26 runs of 0.3.0, and in none of 26 of this version.
- **Downgrade:** `core/refused_downgrade_loses_locks` hides the lock limit from a client, so that the server
  answers a downgrade with NFS4ERR_NOSPC. The call waits, succeeds once other locks are released, and loses no
  lock.
