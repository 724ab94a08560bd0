# A restore wrote private data into another user's open file

- **Fault:** 67.3, found by the model tester "operator".
- **Symptom:** A user created the name of a deleted private file, kept it open, and read the restored data.
- **Cause:** Any file under the name was rewritten in place, if it had no other link.
- **Fix:** A file that is not the source's is rewritten only if it has the source's owner and admits nobody else whom the source does not. Otherwise the name gets a new file.
- **Rejected:** Always a new file. A program that saves by rename and keeps its file open would go on writing to a file without a name, where the manual promises that descriptors stay valid.
- **Test:** `operator/restore_fills_other_users_open_file`.
