# A start without the data disk made a new store (12.5)

- **Symptom:** The server initialized the empty mount point and reported good health. Running clients saw another server scope, and
  dropped their locks. What new clients wrote vanished when the disk returned.
- **Options for the server:** `RequiresMountsFor=` needs the path in the unit, and misses a disk that is mounted by hand. Requiring an explicit
  initialization breaks `serve` on an empty directory. Nothing in the data directory can help, because it is what is absent.
- **Fix, server:** `store_id_file` records the store's ID at the first start. The unit passes a file in a second state directory, since
  the first is the default data directory. A member needs none: etcd has its store's ID, and an empty member copies that store.
- **Fix, client:** After a rangefs server, another scope at the root counts as an outage, and the event says why. Failing the calls would
  end the locks that the real store still holds. Volumes keep their rule, because the root group names their stores.
- **Cost:** After a store is replaced on purpose, clients wait until they are restarted. The Linux kernel client and libraries
  of 0.4.0 rely on the server's refusal alone.
- **Tests:** `operator/absent_data_disk_ends_locks`, also with `--service`, and `operator/service_refuses_other_store`.
