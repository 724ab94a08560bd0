# Four gaps in the checks of certificates

**Found by** an independent model tester of the wire protocol, the last two by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A 1,984-bit RSA key was accepted. | OpenSSL rounds its strength up to 112 bits. | The bits of each key in the chain are counted. | `wire/tls_short_rsa_key` |
| A revoked certificate's audit event had no subject. | The handshake kept only the reason. | It keeps the subject if an authority signed it. | `wire/revoked_certificate_audit_subject` |
| `CN=laptop-*,O=Firm` matched `,O=Firm` inside a value. | `*` matched the backslash of `\,`. | An escaped separator is matched as one character. | `SubjectMatchTest.SeparatorDoesNotMatchInsideAValue` |
| A DER list after a PEM list was ignored. | OpenSSL skips bytes between PEM objects. | Such a file is refused. | `CertificatesTest.DerListAfterAPemListFailsTheReload` |

**Cost.** Such keys and files must be replaced.

**Open.** A certificate with a compressed EC point is refused (9.9). The handshake runs in GnuTLS, which must parse the
peer's key to check its signature, and `gnutls_pubkey_import` of 3.7.9 fails on such a key.

**Rejected attempt.** A hook before CertificateVerify replaced the peer's certificate inside GnuTLS with an uncompressed copy, and
restored it for the check of the chain. `wire/known_57_compressed_ec_point` passed. But that writes to the library's private,
constant data in the middle of authentication, which is riskier than a clear refusal. A sound fix moves the handshake back to OpenSSL.
