# The restore command of 0.4.0 kept a later ACL

- **Fault:** 67.8, found by the model tester "operator".
- **Cause:** A restore from a backup runs in the command, and the server accepted one that knows no ACLs.
- **Fix:** The command sends a protocol version, and the server refuses one without. That also refuses the command of 0.5.0, which has faults 67.1 to 67.3.
- **Test:** `operator/earlier_restore_keeps_later_acl`.
