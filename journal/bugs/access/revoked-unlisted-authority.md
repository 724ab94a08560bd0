# Revoking an authority outside `tls_ca` had no effect (9.8)

**Found by** an independent model tester of the wire protocol, by reading. A listed authority below the revoked one was still trusted.

**Cause.** A revocation list has only serial numbers, and the server lacked the certificate with that number.

**Fix.** `tls_crl` may hold such certificates, which are not trusted, but pass their revocation on. If a listed authority's issuer
is missing, and a list comes from neither that issuer nor an authority below it, loading fails and names the certificate to add.
Taking it from the client's chain would not do: the holder of a revoked key omits it.

**Test.** `wire/revoked_unlisted_authority`.

**Cost.** Such a configuration, such as two hierarchies with lists and without their roots, needs those certificates before it loads.
