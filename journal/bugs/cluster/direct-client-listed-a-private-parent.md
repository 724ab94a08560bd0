# A direct client listed a private directory above volumes

**Found by** a model tester of clusters (66.11).

**Symptom.** A user who could not read `/clients` got its volumes' names from their group.

**Cause.** The group enforced only the search permission of the root group's directories, and was told only of those that restrict it.

**Fix.** The map has each parent that not everyone may search and list, and READDIR checks it.

**Cost.** A change that withdraws read access there also waits for the groups below.

**Test.** `cluster/direct_client_lists_private_parent`.
