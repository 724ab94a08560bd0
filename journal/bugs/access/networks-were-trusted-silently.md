# A network without TLS was trusted without a word

- **Fault:** E16, found by a model reviewer of the manual's limits.
- **Symptom:** With `allow_network` alone, every user of that network could claim any user ID. A monitor beyond loopback showed every name to every host.
- **Fix:** Both settings are refused without `require_tls` or `trust_allowed_networks`. The monitor has no TLS, so it shows names to other hosts only with the latter.
- **Decision:** Client rules alone do not suffice, because any user of a listed host can use its address.
- **Cost:** A server of 0.5.0 with such settings does not start until one of the two is set.
- **Tests:** `ConfigTest.ErrorsNameTheLineAndTheKey`, `LoopbackAndTrustedNetworksNeedNoTls`.
