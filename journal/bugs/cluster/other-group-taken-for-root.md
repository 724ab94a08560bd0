# A client took another group for the root group (66.1)

**Found by.** A model tester.

**Symptom.** A former root member's address had passed to group east. A client with the old list locked its own `/ledger` there.

**Cause.** The first channel expected no store, and trusted every configured address.

**Fix.** `StoreSelection` compares the answers of the configured addresses. One answer suffices if its member list covers them. A
root group, which LIST_MEMBERS now names, precedes others; then the most addresses win; a tie fails. The client keeps that store,
in the connector and at EXCHANGE_ID, and merges no referral with another ID into the channel.

**Cost.** If the addresses are not those of the member list, as with proxies, `connect` also greets the others until a majority
agrees, and waits up to 0.4 s for each silent one. A list in which only reused addresses of another root group answer cannot be
recognized.

**Tests.** `cluster/former_root_address_in_another_group` in three variants, `StoreSelectionTest`.

## Most addresses in another root group

**Cause.** The majority decided between two root groups, and the client stopped asking once it had one. But two reused addresses
look exactly like two remaining members.

**Fix.** The client asks every address unless one member list covers them all, and fails if two root groups answer. A group of 0.5.0
counts as a root group. Answers with different stores are of one group if their member lists overlap, as during a restore.

**Cost.** A list with one reused address of another root group no longer connects. A silent address that no member lists delays each
`connect` by 0.4 s.

**No fix** exists without a new client setting, such as an expected store ID, if the client reaches only the other group (`--other-root --silent-root`): it gets the answers of a group that has
replaced its third member, with which it must connect. Its configuration holds nothing but the addresses.

**Tests.** The script with `--other-root`, `StoreSelectionTest.TwoRootGroupsSelectNothingAlsoIfOneHasMostAddresses`.
