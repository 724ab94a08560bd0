# A member bound its loopback alias (7.15, fixed)

An independent model tester of replica groups saw it once: with host names in group.toml, a group on Debian hosts had no primary.

**Cause.** Debian's `/etc/hosts` maps a host's own name to 127.0.1.1. Each member bound that address, which no other host reaches.
By reading, the primary also put it into the group's referrals.

**Fix.** Without `member.listen`, a member whose name resolves only to loopback binds all interfaces, unless its peers are on
loopback too. Referrals have the name instead of that address.

**Test.** `group/own_name_resolves_to_loopback`

**Cost.** The replication port, which requires the group's secret, is then open on every interface.
