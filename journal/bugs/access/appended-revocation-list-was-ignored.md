# An appended revocation list was silently ignored

- **Fault:** 68.5, found by the model tester "user".
- **Symptom:** A list that was appended with indentation, or as UTF-16, left the reload successful and the revoked certificate accepted.
- **Cause:** OpenSSL skips all text outside valid PEM objects.
- **Fix:** A file is refused if it has a NUL byte, or if the number of certificates or lists that it begins or ends differs from the number parsed. That covers `tls_ca` too.
- **Rejected:** Refusing all text between objects, which `openssl crl -text` and many bundles have.
- **Test:** `operator/appended_revocation_list_is_ignored`.
