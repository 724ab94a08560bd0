/* Reclaim bounds of one file with two records (docs/architecture.md).
 *
 * The log is explicit, so a crash loses any suffix that is not durable. A client's lock, or its
 * range delegation, is requested, granted, reported, given up and released in separate steps. A
 * client may stay absent for any time after a crash. The server may shrink bounds at any time.
 *
 * Each WITHOUT_* macro removes one safeguard. */

#define CLIENT_COUNT 2
#define MAX_CRASH_COUNT 2
#define MAX_UNSYNCED_COUNT 3

/* A set of (client, record) pairs has one bit for each. */
#define BIT(c, r) (1 << (2 * (c) + (r)))
#define ALL(c) (3 << (2 * (c)))
#define OTHER(c, r) BIT(1 - (c), r)

/* Both clients have opened the file, so their bounds start as the whole file. */
byte bounds = 15, durable_bounds = 15;
chan unsynced = [MAX_UNSYNCED_COUNT] of { byte }; /* `bounds` after each entry that is not durable. */

/* The server's memory. A position is the number of syncs until it is durable. */
byte waiting, locked, delegated, unreported;
byte unresolved; /* The bounds that the previous instance left. */
byte widening_position[CLIENT_COUNT], reply_position[CLIENT_COUNT];

/* The records that each client may use: under a lock, or under a delegation. */
byte held;
bool must_reclaim[CLIENT_COUNT];

byte crash_count;
bool has_refused_reclaim;

#define HAS_LOG_SPACE (len(unsynced) < MAX_UNSYNCED_COUNT)
#define GRANTED (locked | delegated)
#define IS_IDLE(c) (!must_reclaim[c] && ((waiting | unreported) & ALL(c)) == 0)

#ifdef WITHOUT_GRACE_FOR_LOCKS
#define BLOCKS_LOCK(pair) false
#else
#define BLOCKS_LOCK(pair) ((unresolved & (pair)) != 0)
#endif
#ifdef WITHOUT_HOLES_FOR_BOUNDS
#define BLOCKS_RANGE(pair) false
#else
#define BLOCKS_RANGE(pair) ((unresolved & (pair)) != 0)
#endif
#ifdef WITHOUT_DELEGATED_BYTES_IN_BOUNDS
#define NEEDED(c) ((locked | waiting) & ALL(c))
#else
#define NEEDED(c) ((GRANTED | waiting) & ALL(c))
#endif
#ifdef WITHOUT_BOUNDS_KEPT_DURING_RECLAIM
#define MAY_SHRINK(c) true
#else
#define MAY_SHRINK(c) (!must_reclaim[c])
#endif

inline widen_bounds(c, pair) {
  if
  :: (bounds & (pair)) == 0 ->
     bounds = bounds | (pair);
     unsynced!bounds;
     widening_position[c] = len(unsynced);
#ifndef WITHOUT_DURABLE_WIDENING
     reply_position[c] = widening_position[c]
#endif
  :: else ->
#ifndef WITHOUT_WAIT_FOR_EARLIER_WIDENING
     reply_position[c] = widening_position[c];
#endif
     skip
  fi
}

inline advance_position(position) { position = (position > 0 -> position - 1 : 0) }

inline sync_entry() {
  unsynced?durable_bounds;
  advance_position(widening_position[0]);
  advance_position(widening_position[1]);
  advance_position(reply_position[0]);
  advance_position(reply_position[1])
}

active [2 * CLIENT_COUNT] proctype record_user() {
  byte c = _pid / 2, own = BIT(_pid / 2, _pid % 2), other = OTHER(_pid / 2, _pid % 2);
end:
  do
  :: d_step { /* A LOCK arrives, and widens the bounds while it waits. */
       IS_IDLE(c) && (GRANTED & own) == 0 && HAS_LOG_SPACE ->
       waiting = waiting | own;
       widen_bounds(c, own);
       skip
     }
  :: d_step { (waiting & own) != 0 -> waiting = waiting & ~own; reply_position[c] = 0 } /* Timeout */
  :: d_step {
       (waiting & own) != 0 && (GRANTED & other) == 0 && !BLOCKS_LOCK(other) ->
       waiting = waiting & ~own;
       locked = locked | own;
       unreported = unreported | own
     }
  :: d_step {
       IS_IDLE(c) && (GRANTED & (own | other)) == 0 && !BLOCKS_RANGE(other) && HAS_LOG_SPACE ->
       delegated = delegated | own;
       unreported = unreported | own;
       widen_bounds(c, own);
       skip
     }
  :: d_step {
       (unreported & own) != 0 && reply_position[c] == 0 ->
       unreported = unreported & ~own;
       held = held | own
     }
  :: d_step { (held & own) != 0 -> held = held & ~own } /* Before it sends the release. */
  :: d_step {
       (GRANTED & ~held & ~unreported & own) != 0 ->
       locked = locked & ~own;
       delegated = delegated & ~own
     }
  :: d_step { /* A lock in a range is reclaimed as a server lock. */
       must_reclaim[c] && (held & ~locked & own) != 0 ->
       has_refused_reclaim = has_refused_reclaim || (unresolved & own) == 0 || (GRANTED & other) != 0;
       locked = locked | own
     }
  od
}

active [CLIENT_COUNT] proctype client() {
  byte c = _pid - 2 * CLIENT_COUNT;
end:
  do
  :: d_step {
       MAY_SHRINK(c) && (bounds & ALL(c) & ~NEEDED(c)) != 0 && HAS_LOG_SPACE ->
       bounds = bounds & (~ALL(c) | NEEDED(c));
       unsynced!bounds
     }
  :: d_step { /* RECLAIM_COMPLETE */
       must_reclaim[c] && (held & ~locked & ALL(c)) == 0 ->
       must_reclaim[c] = false;
       unresolved = unresolved & ~ALL(c)
     }
  od
}

active proctype server() {
end:
  do
  :: d_step { nempty(unsynced) -> sync_entry() }
  :: d_step {
       crash_count < MAX_CRASH_COUNT ->
       crash_count++;
       bounds = durable_bounds;
       do
       :: nempty(unsynced) -> sync_entry() /* Only to reset the positions. */
       :: empty(unsynced) -> break
       od;
       durable_bounds = bounds;
       unresolved = bounds;
       waiting = 0; locked = 0; delegated = 0; unreported = 0;
       must_reclaim[0] = true;
       must_reclaim[1] = true
     }
  od
}

ltl locks_are_exclusive_and_reclaimed {
  [] ((held & (held >> 2)) == 0 && !has_refused_reclaim)
}
