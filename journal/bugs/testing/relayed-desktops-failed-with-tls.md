# The close failed with TLS unless the server's certificate named 127.0.0.1

**Found by.** A model that ran [the close with TLS](../../measurements/the-close-at-the-limits.md) on separate machines.

**Symptom.** `rangefs-load` exited with 2: `127.0.0.1:18699: TLS: certificate verify failed (IP address mismatch)`.

**Cause.** A desktop that stops reading connects through a relay in its own process, and verified the relay's address.

**Fix.** It expects the host of the server's first address. The library has one `server_name` for all addresses, so a group's members must share that name.

**Test.** `RunTest.ARelayedDesktopVerifiesTheHostOfTheServer`, which fails without the fix.
