# One version of the private extensions

**Problem.** 21 feature bits were tested at 56 sites, although releases sent only four combinations. Two paths of the server
existed only for libraries before 0.4.0: LEASE_DIRECTORY, and the upgrade of ranges by a recall.

**Constraint.** A 0.4.0 client tests each bit of the answer, and a 0.4.0 server answers with the bits that it was sent. So the
mask stays on the wire. `kExtensionsVersion1` is the 18 bits that every 0.4.0 library sends, and three bits remain options. Release
0.3.0 lacks only bit 21, which is how the server tells it.

| Option for an earlier client | Result |
|---|---|
| Refuse its EXCHANGE_ID, by the implementation name | It would lose its locks at the server's upgrade. |
| Fail EXTENSIONS (chosen) | It continues as it does against any standard server. |

Those libraries ignore the status of EXTENSIONS and print nothing, so no error can reach their user. The upgrade step is in the
server's log and in the audit event `outdated_client`, once a minute for each host.

**Wrong guess.** That the lease table could simply be deleted. CACHE_DIRECTORY used its 100 ms hold-off after another client's
change, which remains as `DirectoryHoldoffTable`.

**Tests.** `ExtensionNegotiationTest`, `wire/outdated_client_is_told_to_upgrade`, and
`mount/mount-of-previous-release-shares-file`, which runs a real 0.4.0 mount and server.
