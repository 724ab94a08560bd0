# Small writes to a damaged block were discarded

**Found by.** An independent tester of the store.

**Symptom.** A block stayed unreadable after 1,000-byte writes had replaced all of it.

**Cause.** A partial write to an unreadable block was dropped when it was applied.

**Fix.** The block's retained record collects the bytes, with a bit mask. Once they cover the block up to the
end of the file, they replace it.

**Test.** `DamageTest.SmallWritesThatCoverADamagedBlockEndItsDamage`, `store/overwrite_in_parts_stays_lost`.
