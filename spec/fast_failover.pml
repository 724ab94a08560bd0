/*
 * What shortens a failover: the exit notice, replies that are held while the lease has lapsed, and
 * the list of leased directories that a primary logs at a switchover.
 *
 * Three members elect primaries as in failover.pml, without the logs. A member that has begun to
 * die keeps running for any time, as its other threads do. Any message may be late or lost.
 *
 * Defining a WITHOUT_ macro removes one safeguard; spec/check expects each removal to fail.
 */

#define MAX_EPOCH 3
#define NOBODY 3
#define single(n) (1 << (n))
#define contains(set, n) (((set) & single(n)) != 0)

byte etcd_epoch = 1;
byte primaries[MAX_EPOCH + 1];
byte epoch[3] = 1;      /* The latest that the member knows. */
bool is_primary[3];
bool is_promising[3];
byte leases[3];         /* The standbys whose leases the primary holds. */
byte released_epoch[3];
byte served_epoch[3];   /* In the memory that the member shares with its notifier. */
byte dying = NOBODY;
byte notice_epoch;      /* In flight, or 0. */
byte last_served_epoch;

/* One reply of member 0, from its computation to its transmission. */
mtype = { NONE, COMPUTED, HELD };
mtype reply = NONE;
byte reply_epoch;
bool is_reply_stale;
bool is_release_scheduled;
bool has_sent_stale_reply;

/* One directory, which only member 0 and the primary of epoch 2 lease. */
bool is_leased;
bool has_row;           /* The log says that the directory is not leased. */
bool must_wait[3];      /* The primary assumes a lease of a predecessor, or knows its own. */
bool has_changed_leased_directory;

#ifdef WITHOUT_FENCE
#define is_fenced(n) false
#else
#define is_fenced(n) (dying == n)
#endif
#define may_reply(n) (is_primary[n] && leases[n] != 0 && !is_fenced(n))

inline demote(n) {
  is_primary[n] = false;
  leases[n] = 0;
  must_wait[n] = false
}

proctype run_pair(byte self; byte peer) {
  do
  :: d_step { is_primary[self] && epoch[peer] == epoch[self] &&
              released_epoch[peer] != epoch[self] ->
              is_promising[peer] = true;
              leases[self] = leases[self] | single(peer) }
  /* A majority has left the previous epoch, and its promises have ended. */
  :: d_step { !is_primary[self] && primaries[epoch[self]] == self && dying != self &&
              served_epoch[self] != epoch[self] && released_epoch[self] != epoch[self] &&
              epoch[peer] == epoch[self] && !is_promising[self] && !is_promising[peer] ->
              is_primary[self] = true;
              must_wait[self] = !has_row
#ifndef WITHOUT_ERASING_THE_ROW
              ; has_row = false
#endif
              }
  /* A release reaches a member from the primary, or from another member. */
  :: d_step { released_epoch[peer] == epoch[self] && released_epoch[self] != epoch[self] ->
              released_epoch[self] = epoch[self];
              is_promising[self] = false }
  od
}

proctype run_member(byte self) {
  do
  /* A claim does not wait for the promise here: it can take effect long after it was sent. */
  :: d_step { !is_primary[self] && epoch[self] == etcd_epoch && etcd_epoch < MAX_EPOCH ->
              etcd_epoch++;
              primaries[etcd_epoch] = self }
  :: d_step { epoch[self] < etcd_epoch -> epoch[self] = etcd_epoch; demote(self) }
  :: d_step { is_promising[self] ->
              is_promising[self] = false;
              leases[0] = leases[0] & ~single(self);
              leases[1] = leases[1] & ~single(self);
              leases[2] = leases[2] & ~single(self) }
  :: d_step { may_reply(self) && served_epoch[self] != epoch[self] ->
              served_epoch[self] = epoch[self];
              if :: epoch[self] > last_served_epoch -> last_served_epoch = epoch[self] :: else fi }

  /* The notifier fences the member, and then reads the epoch. */
  :: d_step { dying == NOBODY ->
              dying = self;
#ifdef WITHOUT_SERVED_EPOCH
              notice_epoch = (primaries[epoch[self]] == self -> epoch[self] : 0)
#else
              notice_epoch = served_epoch[self]
#endif
              }
  :: d_step { notice_epoch != 0 && dying != self && !is_primary[self] &&
#ifndef WITHOUT_EPOCH_CHECK
              notice_epoch == epoch[self] &&
#endif
              released_epoch[self] != epoch[self] ->
              released_epoch[self] = epoch[self];
              is_promising[self] = false }

  /* A switchover. The row is the primary's last entry, and a successor may lack it. */
  :: d_step { is_primary[self] && served_epoch[self] == epoch[self] && epoch[self] == 1 ->
              has_row = (!must_wait[self] && etcd_epoch == 1);
              released_epoch[self] = epoch[self];
              demote(self) }
#ifdef WITHOUT_ENDING_REPLIES_FIRST
  :: d_step { may_reply(self) && !must_wait[self] -> has_row = true }
#endif
  :: d_step { may_reply(self) && served_epoch[self] == epoch[self] && epoch[self] < MAX_EPOCH ->
              is_leased = true;
              must_wait[self] = true }
  :: d_step { may_reply(self) && must_wait[self] -> is_leased = false; must_wait[self] = false }
  :: d_step { may_reply(self) && !must_wait[self] && is_leased ->
              has_changed_leased_directory = true }
  od
}

#define may_send (may_reply(0) && epoch[0] == reply_epoch)
#ifdef WITHOUT_CHECK_AT_RELEASE
#define may_release true
#else
#define may_release may_send
#endif

proctype run_connection() {
  do
  :: d_step { reply == NONE && is_primary[0] ->
              reply = COMPUTED;
              reply_epoch = epoch[0];
              is_reply_stale = last_served_epoch > epoch[0] }
  :: d_step { reply == COMPUTED && !may_send -> reply = HELD }
  /* The transport's timer sees a valid lease, and an event loop releases the output later. */
  :: d_step { may_reply(0) && !is_release_scheduled -> is_release_scheduled = true }
  :: d_step { (reply == COMPUTED && may_send) ||
              (reply == HELD && is_release_scheduled && may_release) ->
              is_release_scheduled = false;
              has_sent_stale_reply = has_sent_stale_reply || is_reply_stale;
              reply = NONE;
              reply_epoch = 0;
              is_reply_stale = false }
  od
}

init {
  atomic {
    run run_member(0); run run_pair(0, 1); run run_pair(0, 2);
    run run_member(1); run run_pair(1, 0); run run_pair(1, 2);
    run run_member(2); run run_pair(2, 0); run run_pair(2, 1);
    run run_connection()
  }
}

#define has_one_primary (may_reply(0) + may_reply(1) + may_reply(2) <= 1)

ltl no_stale_answer { [] (has_one_primary && !has_sent_stale_reply && !has_changed_leased_directory) }
