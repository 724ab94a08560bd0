# A library client waited for its own lease after a change of address

- **Found by:** An independent model tester of the access fixes. It was a regression, and was never released.
- **Symptom:** A client was suspended, and resumed at another address. Its next call was still waiting after 40 s.
- **Cause:** The protection of owner strings delays a new verifier from another address until the old lease has expired.
  The library takes a new verifier when it ends an idle session, also if the server never received that request.
- **Fix:** The delay does not apply to the library's client IDs, whose owner strings have a secret part.
- **Failed attempts:** A partition alone did not show it, because a probe detects that before the idle timeout.
- **Test:** `cluster/client_waits_after_address_change`.
- **Cost:** None.
