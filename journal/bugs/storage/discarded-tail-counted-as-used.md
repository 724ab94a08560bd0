# Overwrites on a nearly full disk got ENOSPC for a few milliseconds

- **Symptom:** `AcceptsRepeatedOverwritesThatExceedTheFreeSpace` failed in 7 of 100 runs on an overloaded host.
- **Wrong guess:** A refresh during a batch saw new blocks before the replaced ones counted as unused. With such refreshes ignored, 4 of 210 runs still failed.
  A log of the counters then showed 7 to 9 MB missing from their sum, which is what the pool allocates ahead.
- **Cause:** That space counts as available. When space was low, the pool stopped counting it first and punched it out afterwards, so a query between the two saw it nowhere.
- **Fix:** It counts until it has been punched out, and a query takes the larger of its sizes before and after `fstatvfs`. 0 of 360 runs failed at the same load.
