# Any client with a restore's name could read a partly restored file (85.20)

**Found by.** A model tester of the operator's tools, by reading. Another model reproduced it.

**Symptom.** After a killed restore, an ordinary user's client named `rangefs restore-v2` read the file, where others got `EIO`.

**Cause.** The mark tested only the client's name. The two other exemptions of a restore also required root.

**Fix.** All three use `is_restore_call`, which requires both.

**Cost.** None.

**Test.** `operator/client_with_restore_name_reads_mixed_file`.
