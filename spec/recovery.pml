/* Recovery records of one file, with the wildcard records of 0.3.0 (docs/architecture.md).
 *
 * The log is explicit, so a crash loses any suffix that is not durable. A request and its reply are
 * one step, except that an open or a delegation can wait for the log. delegation.pml and ranges.pml
 * model the messages of a recall. Permissions are not modeled.
 *
 * Each WITHOUT_* macro removes one safeguard. */

#define CLIENT_COUNT 3
#define MAX_CRASH_COUNT 2
#define MAX_OPEN_COUNT 3
#define NOBODY 255

/* Bits of the recovery records. */
#define ENTRY(c) (1 << (c))
#define WILDCARD(c) (8 << (c))
#define ENTRIES 7
#define WILDCARDS 56
#define FILE_IS_LISTED 64
#define UNDELEGATED_MARK 128
#define IS_SINGLE(bits) ((bits) == 1 || (bits) == 2 || (bits) == 4)

/* Client 0 starts with the delegation. */
byte records = 1, durable_records = 1;
chan unsynced = [20] of { byte }; /* `records` after each mutation that is not durable. */

/* The server's memory. A position is the number of syncs until it is durable. */
byte holders = 1, writer = 0, lock_owner = NOBODY;
byte unresolved; /* Records of the previous instance. */
bool is_covered, may_have_locks;
byte release_position, mark_position, wildcard_position[CLIENT_COUNT], reply_position[CLIENT_COUNT];
byte awaits_open, awaits_delegation;

/* What the clients believe, one bit each. */
byte has_open = 1, has_lock, has_delegation = 1, must_reclaim;

byte crash_count, open_count;
bool has_refused_reclaim;

#define IS_IN_GRACE ((unresolved & ENTRIES) != 0 || may_have_locks)
#define IS_READY(c) (((must_reclaim | awaits_open | awaits_delegation) & ENTRY(c)) == 0)
#define LOCKERS (has_lock | has_delegation)

#ifdef WITHOUT_SOLE_HOLDER
#define HAS_ONE_HOLDER true
#else
#define HAS_ONE_HOLDER IS_SINGLE(holders)
#endif
#ifdef WITHOUT_DURABLE_RELEASE
#define IS_RELEASE_DURABLE true
#else
#define IS_RELEASE_DURABLE (release_position == 0)
#endif

inline change_records(added, removed) {
  if
  :: ((records | (added)) & ~(removed)) != records ->
     records = (records | (added)) & ~(removed);
     unsynced!records
  :: else
  fi
}

inline advance_position(position) { position = (position > 0 -> position - 1 : 0) }

inline sync_mutation() {
  unsynced?durable_records;
  advance_position(release_position);
  advance_position(mark_position);
  for (index : 0 .. CLIENT_COUNT - 1) {
    advance_position(wildcard_position[index]);
    advance_position(reply_position[index])
  }
  index = 0
}

/* No later reply is sent before the log is durable. */
inline raise_barrier() {
  do
  :: nempty(unsynced) -> sync_mutation()
  :: empty(unsynced) -> break
  od;
  skip
}

inline resolve_recovery(c) {
  if
  :: (unresolved & (ENTRY(c) | WILDCARD(c))) != 0 ->
     change_records(0, WILDCARD(c));
     if
     :: (unresolved & ~holders & ENTRY(c)) != 0 -> change_records(0, ENTRY(c)); raise_barrier()
     :: else
     fi;
     unresolved = unresolved & ~(ENTRY(c) | WILDCARD(c))
  :: else
  fi;
  if
  :: is_covered && (unresolved & WILDCARDS) == 0 ->
     change_records(0, FILE_IS_LISTED);
     raise_barrier();
     is_covered = false;
     may_have_locks = false
  :: else
  fi;
  must_reclaim = must_reclaim & ~ENTRY(c)
}

inline drop_state(c) {
  holders = holders & ~ENTRY(c);
  has_open = has_open & ~ENTRY(c);
  has_lock = has_lock & ~ENTRY(c);
  has_delegation = has_delegation & ~ENTRY(c);
  awaits_open = awaits_open & ~ENTRY(c);
  awaits_delegation = awaits_delegation & ~ENTRY(c);
  reply_position[c] = 0;
  writer = (writer == c -> NOBODY : writer);
  lock_owner = (lock_owner == c -> NOBODY : lock_owner)
}

inline open_file(c) {
  open_count++;
  change_records(ENTRY(c), 0);
  reply_position[c] = len(unsynced);
  if
  :: writer != NOBODY && !is_covered && HAS_ONE_HOLDER && IS_RELEASE_DURABLE &&
     mark_position == 0 ->
     if
     :: (records & WILDCARD(c)) == 0 ->
        change_records(WILDCARD(c), 0);
#ifndef WITHOUT_DURABLE_WILDCARD
        wildcard_position[c] = len(unsynced)
#endif
     :: else
     fi;
     reply_position[c] = (wildcard_position[c] == 0 -> 0 : reply_position[c])
  :: else
  fi;
  holders = holders | ENTRY(c);
  awaits_open = awaits_open | ENTRY(c)
}

inline reclaim_state(c) {
  if
  :: (unresolved & ENTRY(c)) == 0 && (unresolved & WILDCARD(c)) != 0 && is_covered &&
     (has_delegation & ENTRY(c)) == 0 ->
     change_records(ENTRY(c), 0);
     if
     :: IS_IN_GRACE -> unresolved = unresolved | ENTRY(c)
     :: else -> raise_barrier()
     fi
  :: else -> has_refused_reclaim = has_refused_reclaim || (unresolved & ENTRY(c)) == 0
  fi;
  holders = holders | ENTRY(c);
  if
  :: (has_lock & ENTRY(c)) != 0 ->
     has_refused_reclaim = has_refused_reclaim || (unresolved & ENTRY(c)) == 0;
     lock_owner = c
  :: (has_delegation & ENTRY(c)) != 0 -> writer = c; may_have_locks = false
  :: else ->
#ifdef WITHOUT_DELEGATION_AS_PROOF
     may_have_locks = false;
#endif
     skip
  fi
}

active [CLIENT_COUNT] proctype client() {
  byte c = _pid, index;
end:
  do
  :: d_step {
       IS_READY(c) && (holders & ENTRY(c)) == 0 && !IS_IN_GRACE && open_count < MAX_OPEN_COUNT ->
       open_file(c)
     }
  :: d_step {
       ((awaits_open | awaits_delegation) & ENTRY(c)) != 0 && reply_position[c] == 0 ->
       has_open = has_open | ENTRY(c);
       has_delegation = has_delegation | (awaits_delegation & ENTRY(c));
       awaits_open = awaits_open & ~ENTRY(c);
       awaits_delegation = awaits_delegation & ~ENTRY(c)
     }
  :: d_step {
       IS_READY(c) && holders == ENTRY(c) && writer == NOBODY && lock_owner == NOBODY &&
       !IS_IN_GRACE ->
       writer = c;
       if
       :: (records & UNDELEGATED_MARK) != 0 ->
          change_records(0, UNDELEGATED_MARK);
#ifndef WITHOUT_DURABLE_MARK_ERASURE
          mark_position = len(unsynced)
#endif
       :: else
       fi;
       reply_position[c] = release_position;
       awaits_delegation = awaits_delegation | ENTRY(c)
     }
  :: d_step {
       IS_READY(c) && writer == c -> writer = NOBODY; has_delegation = has_delegation & ~ENTRY(c)
     }
  :: d_step {
       IS_READY(c) && (holders & ENTRY(c)) != 0 && writer == NOBODY && lock_owner == NOBODY &&
       !IS_IN_GRACE ->
       lock_owner = c;
       has_lock = has_lock | ENTRY(c)
     }
  :: d_step { IS_READY(c) && lock_owner == c -> lock_owner = NOBODY; has_lock = has_lock & ~ENTRY(c) }
  :: d_step {
       IS_READY(c) && (holders & ENTRY(c)) != 0 -> /* CLOSE */
       drop_state(c);
       change_records(0, ENTRY(c));
       release_position = len(unsynced);
       change_records((IS_SINGLE(holders) && writer == NOBODY -> UNDELEGATED_MARK : 0), 0);
       skip
     }
  :: d_step { (records & ~unresolved & WILDCARD(c)) != 0 -> change_records(0, WILDCARD(c)); skip }
  :: d_step { (must_reclaim & has_open & ~holders & ENTRY(c)) != 0 -> reclaim_state(c); skip }
  :: d_step { (must_reclaim & (~has_open | holders) & ENTRY(c)) != 0 -> resolve_recovery(c) }
  :: d_step {
       (has_open & ENTRY(c)) != 0 -> /* The client is dead, or its lease has expired. */
       drop_state(c);
       change_records(0, ENTRY(c) | WILDCARD(c));
       raise_barrier();
       resolve_recovery(c)
     }
  od
}

active proctype server() {
  byte index;
end:
  do
  :: d_step { nempty(unsynced) -> sync_mutation() }
  :: d_step {
       crash_count < MAX_CRASH_COUNT ->
       crash_count++;
       records = durable_records;
       raise_barrier(); /* Only to reset the positions. */
       durable_records = records;
       holders = 0; writer = NOBODY; lock_owner = NOBODY; awaits_open = 0; awaits_delegation = 0;
       must_reclaim = ENTRIES & (records | records >> CLIENT_COUNT | has_open);
       unresolved = records & (ENTRIES | WILDCARDS);
       is_covered = (records & WILDCARDS) != 0 &&
                    (IS_SINGLE(records & (ENTRIES | UNDELEGATED_MARK)) ||
                     (records & FILE_IS_LISTED) != 0);
       may_have_locks = is_covered;
#ifdef WITHOUT_GRACE_FOR_COVERED_FILES
       may_have_locks = false;
#endif
#ifndef WITHOUT_STORED_FILE_LIST
       change_records((is_covered -> FILE_IS_LISTED : 0), (is_covered -> 0 : FILE_IS_LISTED));
#endif
       if
       :: (records & UNDELEGATED_MARK) != 0 -> change_records(0, UNDELEGATED_MARK); raise_barrier()
       :: else
       fi;
       skip
     }
  od
}

ltl locks_are_exclusive_and_reclaimed {
  [] ((LOCKERS == 0 || IS_SINGLE(LOCKERS)) && !has_refused_reclaim)
}
