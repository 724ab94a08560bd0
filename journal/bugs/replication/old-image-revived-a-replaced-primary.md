# Without etcd, an old image gave a replaced primary its lease back (84.7)

**Found by** a model that read the election, and reproduced by a model tester. 0.5.0 does the same.

**Symptom.** While a third member was added to a pair, the standby took over with it. It then returned as an image with the earlier group.toml while etcd was down,
and the cut-off former primary served stale data and acknowledged writes.

**Cause.** Without etcd, a restarted member accepts a state once all other members vouch for it. Neither configuration had the member that knew the later epoch.

**Fix.** Heartbeats carry the configured names, and those that the sender has seen only in its peers' configurations. A restarted member that does not list one of them waits for etcd.
The former primary must have seen the name, because the standby could take over only after it had caught up with it. A member forgets a name after two reads of etcd during which no peer has it.

**Cost.** About 30 bytes in each heartbeat. While members' configurations differ and etcd is down, a restarted standby may not reconnect. Members of 0.5.0 send no names.
The Spin model has a fixed set of members, and was not changed.

**Tests.** `group/old_image_revives_replaced_primary`, `AStandbyThatHasForgottenANewMemberDoesNotRejoinWithoutEtcd`
