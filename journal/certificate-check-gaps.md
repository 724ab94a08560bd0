# Four gaps in the checks of certificates

**Found by** an independent model tester of the wire protocol, the last two by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A 1,984-bit RSA key was accepted. | OpenSSL rounds its strength up to 112 bits. | The bits of each key in the chain are counted. | `wire/tls_short_rsa_key` |
| A revoked certificate's audit event had no subject. | The handshake kept only the reason. | It keeps the subject if an authority signed it. | `wire/revoked_certificate_audit_subject` |
| `CN=laptop-*,O=Firm` matched `,O=Firm` inside a value. | `*` matched the backslash of `\,`. | An escaped separator is matched as one character. | `SubjectMatchTest.SeparatorDoesNotMatchInsideAValue` |
| A DER list after a PEM list was ignored. | OpenSSL skips bytes between PEM objects. | Such a file is refused. | `CertificatesTest.DerListAfterAPemListFailsTheReload` |

**Cost.** Such keys and files must be replaced.

**Open.** The revocation of an authority that is not in `tls_ca` does not reach the listed ones below it: without its
certificate, the server does not know its serial number.
