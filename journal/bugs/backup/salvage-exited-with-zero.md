# `export --salvage` exited with 0 after it dropped writes (6.34)

- **Found by:** An independent model tester, as an unconfirmed lead.
- **Symptom:** Only a log line told of the loss.
- **Cause:** The store ignored the corruption without telling the command.
- **Fix:** The export opens the store normally first, and reports a problem if only the salvage succeeds.
  State: fixed.
- **Tests:** The salvage test in `tests/transfer/tree_test.cpp`, which expected status 0.
- **Cost:** A corrupt log is read twice.
