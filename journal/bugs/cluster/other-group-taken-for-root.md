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
