# A killed process could not exit during an outage (4.6)

**Found by.** Earlier work on the mount.

**Cause.** The mount answered WRITE, FSYNC and FLUSH only after the server, and an exit sends a FLUSH for each
descriptor.

**Fix.** While the file's group is disconnected, a fatal signal ends those requests. A commit and an unlock continue
in the library. A write ends only if the library has not sent it, and is then never sent.

**Tests.** `mount/kill-does-not-end-close-during-outage` and `mount/kill-does-not-end-write-during-outage`, which
now also checks that the write has no effect.

**Open.** A change that has been sent (`--sent`) may still be in the network, and would take effect after its process
had been reaped. I took that for proof that no fix can exist, but a second model named two designs, of which neither was built. The server could refuse a change
after a deadline, which a kill would await. Or the mount could end the call, and keep the process's locks and later requests behind the change.

**Names and attributes.** `InterruptMonitor::send_change` gives the rule for writes to unsent changes of names and
attributes. `mount/kill-does-not-end-metadata-change-during-outage` failed without it, also with `--mkdir` and
`--rmdir`. A later change gave that rule to `ftruncate` and to the first request of a `fallocate`, and lets a fatal signal cancel
the `mknod` of a regular file as it does a creating open (`--ftruncate`, `--fallocate`, `--mknod`).

**Failed attempt for Python.** A prototype ran each call on a worker thread. A cached read of 4 KiB took 47 µs
instead of 2.9 µs on a busy host. Ctrl-C in a write still left `with file.lock(...)` only when the server returned,
because the release must wait for that write. The open case is `library/interrupt_ignored_in_write`.

**Cost.** Each of those requests is registered with the interrupt monitor.

**A race in the test.** `mount/kill-does-not-end-close-during-outage` failed if the mount's commit, 1 s after the write,
preceded the server's end. A proxy now drops that commit.

**A resize that stayed recorded.** A model tester found that a killed `ftruncate` or `fallocate` left its file marked as being resized, so an untraceable caller's next write
at a former size got one `EINTR`. The mark now ends before the reply (`mount/killed_resize_fails_later_write`).
