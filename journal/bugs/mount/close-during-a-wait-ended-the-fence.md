# A close during a lock wait left its process unfenced (4.23)

**Found by.** An independent model tester of the mount.

**Symptom.** One thread closed a duplicate while another waited in `F_SETLKW`. After the loss of that lock, the
process overwrote the next holder's data.

**Cause.** The FLUSH removed the fence's record of the owner, and the grant did not restore it.

**Fix.** Each grant records its owner again.

**Test.** `mount/close-during-lock-wait-ends-fence`.

**Cost.** A table lookup for each grant.
