# Zero-padded numbers were read as octal

- **Fault:** 67.16, found by the model tester "user".
- **Cause:** CLI11 parses integers with base 0.
- **Fix:** The integer options of `serve`, `local-group`, `local-cluster` and `add-volume` lose their leading zeros first. `--uid 0500` had the same flaw.
- **Test:** `operator/zero_padded_option_is_octal`.
