#!/bin/bash
# One round of closes, each on a new store. A cgroup of its own limits the run's writes.
cd "$(dirname "$0")"; round=$(( $(cat round 2>/dev/null || echo 0) + 1 )); echo $round > round
device=$(cat /sys/block/vda/dev); group=/sys/fs/cgroup/blkio/rangefs-close; mkdir -p $group
run() { # NAME MIB_PER_SECOND
  local build=../build e= o=/var/tmp/out
  case $1 in old) build=../../start/build;; before) e=TRIAL_COPIES=1;; final) e=TRIAL_NO_PREPARE=1;; esac
  rm -rf $o; sync; echo "$device $(($2 << 20))" > $group/blkio.throttle.write_bps_device
  (echo $BASHPID > $group/cgroup.procs; exec env $e timeout 150 python3 sample.py $o.smp $build/rangefs-load run ../workloads/close.toml --server-cpus 0-9 --mount-cpus 10-13 --client-cpus 14-31 --output $o --set files.data_kib=128 --set seed=$((8100 + round)) --set duration_seconds=10) || tail -n 2 $o.smp.log
  echo "$1 $2 $(python3 line.py $o 2>&1 | tail -n 1 | sed 's/library.*desktops/desktops/; s/cores server/srv/; s/mount.*stolen/stolen/')" $(A=2.5 B=5 python3 show.py $o 2>/dev/null | grep -o '[0-9]*MB' | tr -d MB)
}
case $round in 1) a="old before final" b="old before final prepares";; 2) a="before final old" b="prepares final before old";; *) a="final old before" b="before final old prepares";; esac
for v in $a; do run $v 350; done; for v in $b; do run $v 0; done
rmdir $group
