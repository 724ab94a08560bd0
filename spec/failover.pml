/*
 * Failover between three replicas, with the epoch, primary and in-sync set in one etcd key.
 *
 * The log is one entry. Each replica acts on its own, possibly outdated, copy of the key.
 * Pauses and partitions need no events: any step, including a compare-and-swap, may be delayed
 * without bound. One disk may be lost, or be replaced by an older image. Two of three
 * in-sync disks may also be replaced by older images together.
 *
 * To clients a failover is a restart, which delegation.pml covers, provided that the properties
 * here hold: one primary serves at a time, and it has every committed entry.
 *
 * Defining a WITHOUT_ macro removes one safeguard; spec/check expects each removal to fail.
 */

#ifndef MAX_VERSION
#define MAX_VERSION 3
#endif

/* Sets of replicas are bit masks. */
#define ALL 7
#define NOBODY 3
#define single(n) (1 << (n))
#define contains(set, n) (((set) & single(n)) != 0)
#define has_two(set) (((set) & ((set) - 1)) != 0)

typedef Key { byte version; byte epoch; byte primary; byte in_sync }

Key etcd;
Key view[3];

bool is_primary[3];
bool is_promising[3];  /* It has granted a lease, and that has not expired. */
byte leases[3];        /* The standbys whose leases the primary holds. */
byte caught_up[3];     /* The standbys that have acknowledged the primary's whole log. */
byte joining[3];
byte restarted;        /* These may be older images of their disks. */
byte released_epochs;
byte has_entry;
byte lost_disks;
bool is_committed;

#ifdef WITHOUT_COUNTING_JOINERS
#define required(n) (view[n].in_sync & ~single(n))
#else
#define required(n) ((view[n].in_sync | joining[n]) & ~single(n))
#endif

#ifdef WITHOUT_LEASE_CHECK
#define is_serving(n) is_primary[n]
#else
#define is_serving(n) (is_primary[n] && (required(n) & ~leases[n]) == 0)
#endif

#ifdef WITHOUT_TWO_COPIES
#define is_large_enough(set) true
#else
#define is_large_enough(set) has_two(set)
#endif

#define is_up(n) !contains(lost_disks, n)
#ifdef WITHOUT_COMPARE_AND_SWAP
#define may_swap (is_up(self) && etcd.version < MAX_VERSION)
#else
#define may_swap (is_up(self) && etcd.version < MAX_VERSION && etcd.version == view[self].version)
#endif
#define follows(n) (is_up(n) && view[n].epoch == view[self].epoch)

#define is_acknowledged ((required(self) & ~caught_up[self]) == 0)

/* The in-sync replicas in `set` whose logs are no longer than this one's. */
#define witnesses(set) \
  ((set) & view[self].in_sync & ~lost_disks & (contains(has_entry, self) -> ALL : ~has_entry))
#ifdef WITHOUT_DISTRUSTING_RESTARTS
#define verified(set) witnesses(set)
#else
#define verified(set) (witnesses(set) & ~restarted)
#endif
#ifdef WITHOUT_WHOLE_IN_SYNC_SET
#define have_all_reported(set) has_two(witnesses(set))
#else
#define have_all_reported(set) (witnesses(set) == (view[self].in_sync & ~lost_disks))
#endif
#define is_confirmed(set) (verified(set) != 0 || have_all_reported(set))

#ifdef WITHOUT_COMPARING_BEFORE_CLAIM
#define may_claim(set) true
#else
#define may_claim(set) is_confirmed(set)
#endif

inline set_key(key, new_version, new_epoch, new_primary, new_in_sync) {
  key.version = new_version;
  key.epoch = new_epoch;
  key.primary = new_primary;
  key.in_sync = new_in_sync
}

inline demote(n) {
  is_primary[n] = false;
  leases[n] = 0;
  caught_up[n] = 0;
  joining[n] = 0
}

/* A restarted process needs a new epoch, so no state names it as the primary. */
inline roll_back(n) {
  restarted = restarted | single(n);
  has_entry = has_entry & ~single(n);
  if :: etcd.primary == n -> etcd.primary = NOBODY :: else fi;
  view[n].primary = NOBODY;
  demote(n)
}

/* The replica learns the result only in a later step. */
inline swap_key(new_epoch, new_in_sync) {
  set_key(etcd, etcd.version + 1, new_epoch, self, new_in_sync)
}

/* What replica `self`, as primary or candidate, does with replica `peer`. */
proctype run_pair(byte self; byte peer) {
  do
  :: d_step { is_primary[self] &&
#ifndef WITHOUT_EPOCH_CHECK
              follows(peer) &&
#endif
              is_up(peer) ->
              is_promising[peer] = true;
              leases[self] = leases[self] | single(peer) }
  /* The standby's log becomes a copy, which discards what an earlier primary did not commit. */
  :: d_step { is_primary[self] && follows(peer) ->
              has_entry = has_entry & ~single(peer) |
                          (contains(has_entry, self) -> single(peer) : 0);
              caught_up[self] = caught_up[self] | single(peer) }
  :: d_step { is_primary[self] && may_swap &&
              contains(view[self].in_sync, peer) &&
              is_large_enough(view[self].in_sync & ~single(peer)) ->
              swap_key(view[self].epoch, view[self].in_sync & ~single(peer)) }
  :: d_step { is_primary[self] && may_swap &&
#ifndef WITHOUT_CATCH_UP
              contains(caught_up[self], peer) &&
#endif
              !contains(view[self].in_sync, peer) ->
              joining[self] = single(peer);
              swap_key(view[self].epoch, view[self].in_sync | single(peer)) }
  :: d_step { self < peer && lost_disks == 0 && restarted == 0 && is_committed &&
              etcd.in_sync == ALL ->
              roll_back(self);
              roll_back(peer) }
  /* A claim does not wait for the lease here: the key can change long after the check. */
  :: d_step { !is_primary[self] && may_swap &&
#ifndef WITHOUT_IN_SYNC_CHECK
              contains(view[self].in_sync, self) &&
#endif
              may_claim(single(self) | single(peer)) &&
              contains(view[self].in_sync, peer) ->
              swap_key(view[self].epoch + 1, single(self) | single(peer)) }
  od
}

proctype run_replica(byte self) {
  do
  :: d_step { is_up(self) && etcd.version > view[self].version ->
              if :: etcd.epoch != view[self].epoch -> demote(self) :: else fi;
              joining[self] = 0;
              set_key(view[self], etcd.version, etcd.epoch, etcd.primary, etcd.in_sync) }
  :: d_step { is_up(self) && !is_primary[self] &&
#ifndef WITHOUT_COMPARING_BEFORE_PROMOTION
              is_confirmed(ALL) &&
#endif
#ifndef WITHOUT_LEASE_WAIT
              !is_promising[self] &&
#endif
              view[self].primary == self && !contains(released_epochs, view[self].epoch) ->
              is_primary[self] = true }
  /* A primary, or a candidate whose promise has expired, gives up its epoch. One suffices. */
  :: d_step { is_up(self) && view[self].primary == self &&
#ifndef WITHOUT_WAIT_BEFORE_RELEASE
              !is_promising[self] &&
#endif
              released_epochs == 0 && etcd.version < MAX_VERSION ->
              released_epochs = single(view[self].epoch);
              demote(self) }
  :: d_step { is_promising[self] && contains(released_epochs, view[self].epoch) ->
              is_promising[self] = false }
  /* The primary's copy of a lease ends no later than the standby's. */
  :: d_step { is_promising[self] ->
              is_promising[self] = false;
              leases[0] = leases[0] & ~single(self);
              leases[1] = leases[1] & ~single(self);
              leases[2] = leases[2] & ~single(self) }
  :: d_step { is_serving(self) && !contains(has_entry, self) ->
              has_entry = has_entry | single(self);
              caught_up[self] = 0 }
  :: d_step { is_serving(self) &&
#ifndef WITHOUT_ACKNOWLEDGEMENTS
              is_acknowledged &&
#endif
              contains(has_entry, self) ->
              is_committed = true }
  :: d_step { lost_disks == 0 && restarted == 0 -> roll_back(self) }
  :: d_step { lost_disks == 0 && restarted == 0 ->
              lost_disks = single(self);
              has_entry = has_entry & ~single(self);
              demote(self) }
  od
}

init {
  atomic {
    set_key(etcd, 0, 0, 0, ALL);
    set_key(view[0], 0, 0, 0, ALL);
    set_key(view[1], 0, 0, 0, ALL);
    set_key(view[2], 0, 0, 0, ALL);
    run run_replica(0); run run_pair(0, 1); run run_pair(0, 2);
    run run_replica(1); run run_pair(1, 0); run run_pair(1, 2);
    run run_replica(2); run run_pair(2, 0); run run_pair(2, 1)
  }
}

#define is_complete(n) (!is_serving(n) || contains(has_entry, n))
#define has_one_primary (is_serving(0) + is_serving(1) + is_serving(2) <= 1)
#define is_durable (has_entry != 0 && is_complete(0) && is_complete(1) && is_complete(2))

ltl one_complete_primary { [] (has_one_primary && (!is_committed || is_durable)) }
