# Certificates for host names failed on referrals

- **Found by:** An independent tester of the cluster.
- **Symptom:** With TLS, opens in other groups hung.
- **Cause:** Referrals had only numeric addresses, which the certificates did not name.
- **Fix:** A group with a certificate also publishes its host names, after the addresses that Linux needs.
- **Test:** `cluster/tls_host_names_fail_on_referrals`.
- **Cost:** Such a client first fails a handshake at each numeric address.
