# A new primary served a client that a reload had removed (68.12)

Found by the model tester "recovery". A standby missed a reload while it lacked etcd, and took over before its next poll.

**Cause.** The rules counted as known from the first exchange on.

**Fix.** Before it serves, a new primary reads the rules' keys from the etcd endpoint that answers first. Unless they are the applied ones,
it holds its replies until an exchange that began later.

**Rejected.** A full exchange at each takeover. Its thread uses one endpoint at a time, and would wait 1 s for the etcd on the machine that
has just died.

**Cost.** One etcd read in each takeover, or two in a group that is not the root. After a change of the rules that the member has missed, up
to 1 s. A new primary without etcd does not serve.

**Test.** `group/takeover_uses_outdated_rules`.
