/*
 * Failover between three replicas. One etcd key has the epoch, the primary, the voters and the
 * commit rule: a majority of the voters, or all of them.
 *
 * Each replica acts on its own, possibly outdated, copy of the key. Pauses and partitions need no
 * events: any step, including a compare-and-swap, may be delayed without bound. Processes restart.
 * One disk may be lost, or be replaced by an older image. Two disks may be replaced by older images
 * together, if the third has every committed entry. An image may have a shorter lease in its settings,
 * and so forget its promise. Replica 2 may be missing from the configuration of the others.
 *
 * A log is a bit mask: bit 2e is the record of epoch e, and bit 2e + 1 an entry of that epoch. So a
 * later tail is a greater number. The primary's disk is one more copy of the log in its memory.
 *
 * To clients a failover is a restart, which delegation.pml covers, provided that the properties
 * here hold: one primary serves at a time, and it has every committed entry.
 *
 * Defining a WITHOUT_ macro removes one safeguard; spec/check expects each removal to fail.
 */

/* Bounds the changes of the key, entries, restarts, lost disks and releases together. With
   4, the complete model has 50 million states and needs 8 GB, so CI checks it with 3. */
#ifndef MAX_EVENTS
#if defined(WITHOUT_EPOCH_RECORD) || defined(WITHOUT_FOLLOWER) || \
    defined(WITHOUT_COMPARING_BEFORE_CLAIM)
#define MAX_EVENTS 4
#else
#define MAX_EVENTS 3
#endif
#endif
/* Of the key. A log has room for the epochs 0 to 3. */
#define MAX_VERSION 3
#define may_add_event (event_count < MAX_EVENTS)

/* Sets of replicas are bit masks. */
#define ALL 7
#define NOBODY 3
#define single(n) (1 << (n))
#define contains(set, n) (((set) & single(n)) != 0)
#define has_two(set) (((set) & ((set) - 1)) != 0)
#define includes(set, subset) (((subset) & ~(set)) == 0)

typedef Key { unsigned epoch : 2; unsigned primary : 2; unsigned voters : 3; bit is_majority }

Key keys[MAX_VERSION + 1];
byte etcd_version;
byte view[3];
#define key(n) keys[view[n]]

byte disk_log[3];
byte memory_log[3];    /* Not 0 on a primary. */
byte acknowledged[3];  /* The replicas that have stored the primary's whole log. */
byte leases[3];        /* The standbys whose leases the primary holds. */
byte reporters[3];     /* The voters that have reported to a candidate. */
byte witnesses[3];     /* Those of them that were verified. */
byte established;      /* Primaries whose epoch record is committed. */
byte proposing;        /* Primaries that have changed the key, and do not know it yet. */
byte promising;        /* These have granted a lease that has not expired. */
byte forgotten_leases; /* A primary may hold a lease from an earlier process of these. */
byte unverified;       /* These have restarted, and may be older images of their disks. */
byte unconfirmed;      /* These have restarted, and may know an epoch that they had left. */
byte lost_disks;
byte released_epochs;
byte committed_log;
byte final_commit;     /* The committed log of an established primary that has stepped down. */
byte event_count;
bool has_disk_fault;
bool is_violated;
byte version_index;

#define is_primary(n) (memory_log[n] != 0)
#define is_up(n) (!contains(lost_disks | unconfirmed, n))
#define record(n) single(2 * key(n).epoch)
#define follows(n) (is_up(n) && key(n).epoch == key(self).epoch)

#define is_quorum_of(set, voters, is_majority) \
  ((is_majority) && has_two((set) & (voters)) || includes(set, voters))
#define is_quorum(set, version) is_quorum_of(set, keys[version].voters, keys[version].is_majority)
/* Whether `set` intersects every quorum. */
#define is_blocking(set) (!is_quorum(ALL & ~(set), view[self]))

#ifdef WITHOUT_COUNTING_PROPOSALS
#define satisfies_keys(set, n) is_quorum(set, view[n])
#else
#define satisfies_keys(set, n) \
  (is_quorum(set, view[n]) && (!contains(proposing, n) || is_quorum(set, view[n] + 1)))
#endif

#ifdef WITHOUT_LEASE_CHECK
#define is_serving(n) contains(established, n)
#else
#define is_serving(n) (contains(established, n) && satisfies_keys(leases[n] | single(n), n))
#endif

#if defined(WITHOUT_ACKNOWLEDGEMENTS)
#define holders(acknowledgers) (leases[self] | single(self))
#elif defined(WITHOUT_LEASE_OF_ACKNOWLEDGER)
#define holders(acknowledgers) (satisfies_keys(leases[self] | single(self), self) -> (acknowledgers) : 0)
#else
#define holders(acknowledgers) ((acknowledgers) & (leases[self] | single(self)))
#endif

#ifdef WITHOUT_COMPARE_AND_SWAP
#define may_swap (may_add_event && is_up(self) && etcd_version < MAX_VERSION)
#else
#define may_swap (may_add_event && is_up(self) && etcd_version < MAX_VERSION && etcd_version == view[self])
#endif

/* Under commit on all, each voter has every committed entry. */
#define needs_all_voters (!key(self).is_majority || key(self).voters != ALL)
#ifdef WITHOUT_CATCH_UP
#define may_propose(new_voters, is_majority) true
#else
#define may_propose(new_voters, is_majority) \
  is_quorum_of(acknowledged[self] | (needs_all_voters -> key(self).voters : 0), new_voters, is_majority)
#endif

#ifdef WITHOUT_DISTRUSTING_RESTARTS
#define is_verified(n) true
#else
#define is_verified(n) (!contains(unverified, n))
#endif
#ifdef WITHOUT_ALL_VOTERS_AFTER_RESTART
#define have_all_reported(set) has_two(set)
#elif defined(WITHOUT_WAITING_FOR_UNCONFIGURED_VOTERS)
#define have_all_reported(set) includes((set) | lost_disks | single(2), key(self).voters)
#else
#define have_all_reported(set) includes((set) | lost_disks, key(self).voters)
#endif
#define is_elected (is_up(self) && !is_primary(self) && key(self).primary == self && \
                    !contains(released_epochs, key(self).epoch))
#ifdef WITHOUT_LEASE_WAIT
#define has_promise(n) false
#else
#define has_promise(n) contains(promising, n)
#endif
/* Otherwise this replica could restart, and return to the previous epoch. */
#ifdef WITHOUT_FOLLOWER
#define has_follower true
#else
#define has_follower (follows((self + 1) % 3) || follows((self + 2) % 3))
#endif
#ifdef WITHOUT_ELECTION_QUORUM
#define has_votes (!has_promise(self) && has_follower && is_verified(self))
#else
#define has_votes (!has_promise(self) && has_follower && \
                   (is_blocking(witnesses[self] | (is_verified(self) -> single(self) : 0)) || \
                    have_all_reported(reporters[self] | single(self))))
#endif

#ifdef WITHOUT_EPOCH_OF_FINAL_COMMIT
#define is_next_epoch true
#else
#define is_next_epoch (released_epochs == single(key(self).epoch) >> 1)
#endif
#ifdef WITHOUT_REACHING_FINAL_COMMIT
#define reaches_final_commit true
#else
#define reaches_final_commit (disk_log[self] >= final_commit)
#endif
#define has_final_commit (final_commit != 0 && is_next_epoch && reaches_final_commit && \
                          key(self).is_majority && has_follower)

inline demote(n) {
  memory_log[n] = 0;
  acknowledged[n] = 0;
  leases[n] = 0;
  reporters[n] = 0;
  witnesses[n] = 0;
  established = established & ~single(n);
  proposing = proposing & ~single(n)
}

/* A restarted process needs a new epoch, so no key names it as the primary. */
inline restart(n) {
  event_count++;
  unverified = unverified | single(n);
  unconfirmed = unconfirmed | single(n);
  view[n] = 0;
  for (version_index : 0 .. MAX_VERSION) {
    if :: keys[version_index].primary == n -> keys[version_index].primary = NOBODY :: else fi
  }
  version_index = 0;
  demote(n)
}

/* The replica learns the result only in a later step. */
inline swap_key(new_epoch, new_primary, new_voters, new_is_majority) {
  event_count++;
  etcd_version++;
  keys[etcd_version].epoch = new_epoch;
  keys[etcd_version].primary = new_primary;
  keys[etcd_version].voters = new_voters;
  keys[etcd_version].is_majority = new_is_majority
}

inline propose(new_voters, new_is_majority) {
  proposing = proposing | single(self);
  swap_key(key(self).epoch, self, new_voters, new_is_majority)
}

/* A later commit would only promise less, so each step that may allow one ends with this. */
inline commit_log() {
  if
  :: is_primary(self) && satisfies_keys(holders(acknowledged[self]), self) ->
     established = established | single(self);
     committed_log = committed_log | memory_log[self]
  :: else
  fi
}

inline adopt_key(version) {
  if :: keys[version].epoch != key(self).epoch -> demote(self) :: else fi;
  proposing = proposing & ~single(self);
  view[self] = version;
  commit_log()
}

/* A primary that hears from the new process of `peer` drops the lease of the previous one. */
inline drop_forgotten_lease() {
  if
  :: contains(forgotten_leases, peer) && !contains(promising, peer) ->
     leases[self] = leases[self] & ~single(peer)
  :: else
  fi
}

/* What replica `self`, as primary or candidate, does with replica `peer`. */
proctype run_pair(byte self; byte peer) {
  do
  :: d_step { is_primary(self) &&
#ifndef WITHOUT_EPOCH_CHECK
              follows(peer) &&
#endif
              is_up(peer) ->
              promising = promising | single(peer);
              leases[self] = leases[self] | single(peer);
              commit_log() }
  /* The standby's log becomes a copy, which discards what an earlier primary did not commit. */
  :: d_step { is_primary(self) && follows(peer) ->
              disk_log[peer] = memory_log[self];
#ifndef WITHOUT_DROPPING_LEASE_OF_PREVIOUS_PROCESS
              drop_forgotten_lease();
#endif
              unverified = unverified & ~single(peer);
              acknowledged[self] = acknowledged[self] | single(peer);
              commit_log() }
  /* A stream can deliver a batch after its standby has left the epoch. */
  :: d_step { is_primary(self) && is_up(peer) && !is_primary(peer) && is_verified(peer) &&
              key(peer).epoch > key(self).epoch && disk_log[peer] >= record(self) &&
              includes(memory_log[self], disk_log[peer]) ->
              disk_log[peer] = memory_log[self];
              acknowledged[self] = acknowledged[self] | single(peer);
              commit_log() }
  /* It has the entries of earlier epochs, but not the epoch record yet. */
  :: d_step { is_primary(self) && follows(peer) && disk_log[peer] < record(self) ->
              disk_log[peer] = memory_log[self] & (record(self) - 1);
#ifdef WITHOUT_EPOCH_RECORD
              if
              :: satisfies_keys(holders(single(self) | single(peer)), self) ->
                 committed_log = committed_log | disk_log[peer]
              :: else
              fi
#endif
            }
  /* `peer` joins or leaves the voters. */
  :: d_step { is_primary(self) && may_swap &&
#ifndef WITHOUT_TWO_COPIES
              has_two(key(self).voters ^ single(peer)) &&
#endif
              may_propose(key(self).voters ^ single(peer), key(self).is_majority) ->
              propose(key(self).voters ^ single(peer), key(self).is_majority) }
  /* A claim waits for nothing here: the key can change long after any check. */
  :: d_step { !is_primary(self) && may_swap && contains(key(self).voters, peer) &&
#ifndef WITHOUT_VOTER_CHECK
              contains(key(self).voters, self) &&
#endif
#ifndef WITHOUT_KEEPING_VOTERS_IN_CLAIM
              needs_all_voters &&
#endif
#ifndef WITHOUT_COMPARING_BEFORE_CLAIM
              (is_verified(self) || is_verified(peer) && disk_log[peer] <= disk_log[self] ||
               includes(single(self) | single(peer) | lost_disks, key(self).voters)) &&
#endif
              true ->
              swap_key(key(self).epoch + 1, self, single(self) | single(peer), key(self).is_majority) }
  /* A primary claims the next epoch for its successor, and serves until it adopts that key. */
  :: d_step { is_primary(self) && may_swap && contains(key(self).voters, peer) ->
              swap_key(key(self).epoch + 1, peer,
                       (needs_all_voters && is_verified(peer) && key(self).voters == ALL ->
                          ALL & ~single(self) : key(self).voters),
                       key(self).is_majority) }
  /* Under commit on all, the promise of one verified voter ends the previous epoch. */
  :: d_step { is_elected && contains(key(self).voters & ~lost_disks, peer) &&
#ifndef WITHOUT_COMPARING_LOGS
              disk_log[peer] <= disk_log[self] &&
#endif
              (needs_all_voters && !has_promise(self) &&
#ifndef WITHOUT_WITNESS_LEASE_WAIT
               is_verified(self) &&
#endif
               true ||
#ifndef WITHOUT_VOTER_LEAVING_EPOCH
               follows(peer) &&
#endif
#ifndef WITHOUT_VOTER_LEASE_WAIT
               !has_promise(peer) &&
#endif
               !is_primary(peer)) ->
              reporters[self] = reporters[self] | single(peer);
              witnesses[self] = witnesses[self] | (is_verified(peer) -> single(peer) : 0) }
  /* Without etcd, the two others confirm the key of `peer` to a restarted replica. */
  :: d_step { contains(unconfirmed, self) && lost_disks == 0 &&
              key(3 - self - peer).epoch <= key(peer).epoch &&
#ifndef WITHOUT_CONFIRMED_PEERS
              unconfirmed == single(self) &&
#endif
              disk_log[self] < 4 * record(peer) ->
              unconfirmed = unconfirmed & ~single(self);
              view[self] = view[peer] }
  :: d_step { self < peer && !has_disk_fault && event_count + 2 <= MAX_EVENTS &&
              committed_log != 1 && keys[etcd_version].voters == ALL &&
              includes(disk_log[3 - self - peer], disk_log[self] | disk_log[peer]) ->
              has_disk_fault = true;
              restart(self);
              restart(peer);
              disk_log[self] = 1;
              disk_log[peer] = 1 }
  od
}

proctype run_replica(byte self) {
  do
  :: d_step { !contains(lost_disks, self) && (etcd_version > view[self] || !is_up(self)) ->
              unconfirmed = unconfirmed & ~single(self);
              adopt_key(etcd_version) }
  :: d_step { !is_primary(self) && may_swap && contains(key(self).voters, self) ->
              swap_key(key(self).epoch + 1, self, key(self).voters, key(self).is_majority) }
  :: d_step { is_elected && (has_votes || has_final_commit) ->
              demote(self);
              unverified = unverified & ~single(self);
              memory_log[self] = disk_log[self] | record(self) }
  /* A primary, or a candidate that has its votes, gives up its epoch. One suffices. */
  :: d_step { released_epochs == 0 && may_add_event &&
#ifdef WITHOUT_VOTES_BEFORE_RELEASE
              (is_primary(self) || is_elected && !has_promise(self) && has_follower) ->
#else
              (is_primary(self) || is_elected && has_votes) ->
#endif
              event_count++;
              final_commit = (contains(established, self) -> committed_log : 0);
              released_epochs = single(key(self).epoch);
              demote(self) }
  :: d_step { contains(promising, self) && is_up(self) &&
              (contains(released_epochs, key(self).epoch) ||
               key(self).primary == self && contains(released_epochs << 1, key(self).epoch)) ->
              promising = promising & ~single(self) }
  /* The primary's copy of a lease ends no later than the standby's. */
  :: d_step { contains(promising | forgotten_leases, self) ->
              promising = promising & ~single(self);
              forgotten_leases = forgotten_leases & ~single(self);
              leases[0] = leases[0] & ~single(self);
              leases[1] = leases[1] & ~single(self);
              leases[2] = leases[2] & ~single(self) }
  :: d_step { is_serving(self) && may_add_event && memory_log[self] < 2 * record(self) ->
              event_count++;
              memory_log[self] = memory_log[self] | 2 * record(self);
              acknowledged[self] = 0 }
  :: d_step { is_primary(self) ->
              disk_log[self] = memory_log[self];
              acknowledged[self] = acknowledged[self] | single(self);
              commit_log() }
  :: d_step { is_primary(self) && may_swap &&
              may_propose(key(self).voters, !key(self).is_majority) ->
              propose(key(self).voters, !key(self).is_majority) }
  :: d_step { may_add_event && is_up(self) -> restart(self) }
  :: d_step { may_add_event && !has_disk_fault && disk_log[self] != 1 ->
              has_disk_fault = true;
              restart(self);
              disk_log[self] = 1;
              promising = promising & ~single(self);
              forgotten_leases = (contains(leases[0] | leases[1] | leases[2], self) -> single(self) : 0) }
  :: d_step { may_add_event && !has_disk_fault ->
              event_count++;
              has_disk_fault = true;
              lost_disks = single(self);
              disk_log[self] = 0;
              demote(self) }
  od
}

#define is_complete(n) (!is_serving(n) || includes(memory_log[n], committed_log))
#define has_one_primary (is_serving(0) + is_serving(1) + is_serving(2) <= 1)
#define is_durable includes(disk_log[0] | disk_log[1] | disk_log[2], committed_log)

/* The invariant is too long for Spin's translator of formulas. */
proctype check_invariant() {
  d_step { !(has_one_primary && is_durable && is_complete(0) && is_complete(1) && is_complete(2)) ->
           is_violated = true }
}

init {
  atomic {
    if :: keys[0].is_majority = true :: skip fi;
    keys[0].voters = ALL;
    disk_log[0] = 1; disk_log[1] = 1; disk_log[2] = 1;
    memory_log[0] = 1;
    acknowledged[0] = ALL;
    established = 1;
    committed_log = 1;
    run check_invariant();
    run run_replica(0); run run_pair(0, 1); run run_pair(0, 2);
    run run_replica(1); run run_pair(1, 0); run run_pair(1, 2);
    run run_replica(2); run run_pair(2, 0); run run_pair(2, 1)
  }
}

ltl one_complete_primary { [] !is_violated }
