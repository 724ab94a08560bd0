# Deadlocks were not detected without a session at the root group

- **Found by:** An independent tester of the cluster.
- **Symptom:** Two programs locked two records of one volume in opposite orders, and both waited forever.
- **Cause:** Waits are reported to the root group. Without a session its features were unknown, so the report was
  dropped.
- **Fix:** A reply to DESCRIBE_NAMESPACE implies the feature, so the first report creates the session.
- **Test:** `cluster/deadlock_is_not_detected_in_a_cluster`.
- **Cost:** A client with a long lock wait has a session at the root group.
