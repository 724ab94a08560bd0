# A cluster command failed while etcd stalled (7.10)

**Found by** a run of the fault tests at a load near 200: in `cluster_admin_asks_a_replaced_primary`, `cluster status` printed nothing. Its error was not kept.

**Cause.** The command read the volume map with a member's timeout of 2 s, but a member repeats its request twice a second, and the command did not.
With etcd stopped for 3 s, `status` and `add-volume` both fail with nothing on standard output. By reading, that is the command's only such exit once it has
read its group file; that it was the cause of the one failure is inferred.

**Fix.** A command gives etcd's endpoints 15 s together. The older script now shows the command's error.

**Cost.** With three endpoints, a silent one delays a command by 5 s instead of 2 s.

**Test.** `cluster/cluster_command_fails_while_etcd_stalls`
