# A rule that could never match was accepted, so a wider one applied

- **Fault:** 68.6, found by the model tester "user".
- **Cause:** Only two wrong forms of a subject were recognized.
- **Fix:** A pattern must follow the grammar that OpenSSL prints: known attribute types, no stray spaces, and escapes for special and non-ASCII characters. That also refuses Windows' `S=` and `E=`.
- **Rejected:** Normalizing the forms. `O=Firm, Ltd` may be one value or two attributes, and a guess could widen a rule.
- **Remains:** A well-formed subject that no certificate has, as with its attributes reversed, cannot be told from a client that has not connected yet.
- **Tests:** `RuleParserTest`, `operator/rule_with_stray_space_is_skipped`.
