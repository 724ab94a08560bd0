/* Opens that are answered before their recovery entry is durable, because the holder of the file's
 * delegation has witnessed that entry (docs/delegations.md). One file, with one lock.
 *
 * The log is explicit, so a crash loses any suffix that is not durable. A request and its reply are
 * one step, except that an open waits for the log or for its witness, and a report for the log.
 * delegation.pml and ranges.pml model the messages of a recall.
 *
 * Each WITHOUT_* macro removes one safeguard. */

#define CLIENT_COUNT 3
/* Each run explores one of these. With -DFULL it has them all. */
mtype = { TWO_CRASHES, NEW_DELEGATIONS, NARROW_BOUNDS, MODE_CHANGES, HOST_VISITOR };
mtype scope;
#ifdef FULL
#define HAS(feature) true
#else
#define HAS(feature) (scope == feature)
#endif
#define MAX_CRASH_COUNT (HAS(TWO_CRASHES) || HAS(HOST_VISITOR) -> 2 : 1)
#define MAX_OPEN_COUNT 2
#define NOBODY 255
#define BIT(c) (1 << (c))
#define IS_SINGLE(bits) ((bits) == 1 || (bits) == 2 || (bits) == 4)

/* Bits of the durable state. */
#define ENTRY(c) (1 << (c))
#define NARROW(c) (8 << (c)) /* The entry's reclaim bounds exclude the lock. */
#define VISITOR(c) (64 << (c))
#define WITNESS(c) (512 << (c))
#define RESERVED 4096 /* The file waits for every visitor. */
#define FORBIDDEN 8192 /* The file's mode refuses new opens. */
#define ALL_OF(c) (ENTRY(c) | NARROW(c) | VISITOR(c) | WITNESS(c))
#define ENTRIES 7
#define VISITORS 448
#define COVERING(bits) ((bits) & ~((bits) >> 3) & ENTRIES)

/* Client 0 starts with the delegation, and client 1 with a durable visitor record. */
short records, durable_records;
chan unsynced = [24] of { short }; /* `records` after each mutation that is not durable. */

/* The server's memory. A position is the number of syncs until it is durable. */
byte holders = 1, writer = 0, lock_owner = NOBODY;
short unresolved; /* Records of the previous instance. WITNESS(c) until c has reported. */
byte release_position, mode_position;
byte entry_position[CLIENT_COUNT], visitor_position[CLIENT_COUNT], witness_position[CLIENT_COUNT];
byte awaits_open, is_confirmed, awaits_report_reply, report_position[CLIENT_COUNT];
byte offered_witness[CLIENT_COUNT] = NOBODY; /* By visitor: the receiver of its CB_WITNESS. */

/* What the clients believe, one bit each. */
byte has_open = 1, has_lock, has_delegation = 1, must_reclaim, must_report;
byte notes[CLIENT_COUNT];      /* By witness: the visitors whose entries it has witnessed. */
byte lost_notes[CLIENT_COUNT]; /* Those of them whose positions are not in the server's log. */

/* With HOST_VISITOR, client 1 is on the server's host, whose memory then has its entry. */
bool has_host_note, has_lost_host_note, is_host_memory_incomplete;
byte host_recovery_position;

byte crash_count, open_count, mode_change_count;
bool has_refused_reclaim, has_lost_witness;
byte has_ever_opened = 1;

#define IS_IN_GRACE (COVERING(unresolved) != 0 || (unresolved & RESERVED) != 0)
#define IS_METADATA_IN_GRACE ((unresolved & (ENTRIES | RESERVED)) != 0)
#define IS_READY(c) (((must_reclaim | awaits_open) & BIT(c)) == 0)
#define LOCKERS (has_lock | has_delegation)

#ifdef WITHOUT_DURABLE_RELEASE
#define IS_RELEASE_DURABLE true
#else
#define IS_RELEASE_DURABLE (release_position == 0)
#endif
#ifdef WITHOUT_DURABLE_MODE
#define IS_MODE_DURABLE true
#else
#define IS_MODE_DURABLE (mode_position == 0)
#endif
#ifdef WITHOUT_DURABLE_VISITOR_RECORD
#define IS_VISITOR_DURABLE(c) true
#else
#define IS_VISITOR_DURABLE(c) (visitor_position[c] == 0)
#endif
#ifdef WITHOUT_DURABLE_WITNESS_RECORD
#define IS_WITNESS_DURABLE(c) true
#else
#define IS_WITNESS_DURABLE(c) (witness_position[c] == 0)
#endif
#ifdef WITHOUT_DURABLE_WITNESS_ENTRY
#define IS_ENTRY_DURABLE(c) true
#else
#define IS_ENTRY_DURABLE(c) (entry_position[c] == 0)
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
  advance_position(mode_position);
  advance_position(host_recovery_position);
  for (index : 0 .. CLIENT_COUNT - 1) {
    advance_position(entry_position[index]);
    advance_position(visitor_position[index]);
    advance_position(witness_position[index]);
    advance_position(report_position[index])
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

/* Precedes the erasure of the entry of a witness that has not reported. */
inline store_reservation(c) {
#ifndef WITHOUT_STORED_RESERVATION
  change_records(((unresolved & WITNESS(c)) != 0 && (unresolved & ENTRY(c)) != 0 &&
                  (unresolved & VISITORS) != 0 -> RESERVED : 0), 0);
#endif
  skip
}

inline resolve_recovery(c) {
#ifndef WITHOUT_RESERVATION
  unresolved = unresolved | ((unresolved & WITNESS(c)) != 0 && (unresolved & ENTRY(c)) != 0 &&
                             (unresolved & VISITORS) != 0 -> RESERVED : 0);
#endif
  has_lost_witness = has_lost_witness || (unresolved & WITNESS(c)) != 0;
  change_records(0, unresolved & (WITNESS(c) | VISITOR(c)));
  if
  :: (unresolved & ~holders & ENTRY(c)) != 0 -> change_records(0, ENTRY(c) | NARROW(c))
  :: else
  fi;
  unresolved = unresolved & ~ALL_OF(c);
  if
  :: (unresolved & VISITORS) == 0 -> change_records(0, RESERVED); unresolved = unresolved & ~RESERVED
  :: else
  fi;
  must_reclaim = must_reclaim & ~BIT(c)
}

inline drop_state(c) {
  holders = holders & ~BIT(c);
  has_open = has_open & ~BIT(c);
  has_lock = has_lock & ~BIT(c);
  has_delegation = has_delegation & ~BIT(c);
  awaits_open = awaits_open & ~BIT(c);
  is_confirmed = is_confirmed & ~BIT(c);
  offered_witness[c] = NOBODY;
  writer = (writer == c -> NOBODY : writer);
  lock_owner = (lock_owner == c -> NOBODY : lock_owner)
}

inline open_file(c) {
  open_count++;
  has_ever_opened = has_ever_opened | BIT(c);
  change_records(ENTRY(c), NARROW(c));
  entry_position[c] = len(unsynced);
  if
  :: writer != NOBODY ->
     if
     :: (records & VISITOR(c)) == 0 -> change_records(VISITOR(c), 0); visitor_position[c] = len(unsynced)
     :: else
     fi;
     if
     :: IS_VISITOR_DURABLE(c) && IS_RELEASE_DURABLE && IS_MODE_DURABLE &&
        (records & WITNESS(writer)) != 0 && IS_WITNESS_DURABLE(writer) && IS_ENTRY_DURABLE(writer) ->
        if
        :: HAS(HOST_VISITOR) && c == 1 && host_recovery_position == 0 ->
           has_host_note = true;
           is_confirmed = is_confirmed | BIT(c)
        :: else -> offered_witness[c] = writer
        fi;
#ifdef WITHOUT_ACKNOWLEDGEMENT
        is_confirmed = is_confirmed | BIT(c)
#endif
     :: else
     fi
  :: else
  fi;
  holders = holders | BIT(c);
  awaits_open = awaits_open | BIT(c)
}

inline add_recovered_entry(c) {
  change_records(ENTRY(c), NARROW(c));
  unresolved = unresolved | ENTRY(c)
}

inline report_notes(c) {
  for (other : 0 .. CLIENT_COUNT - 1) {
    if
    :: (lost_notes[c] & BIT(other)) != 0 && (unresolved & VISITOR(other)) != 0 &&
       (unresolved & ENTRY(c)) != 0 && (unresolved & ENTRY(other)) == 0 ->
#ifndef WITHOUT_REPORTED_ENTRIES
       add_recovered_entry(other);
#endif
       skip
    :: else
    fi
  }
  other = 0;
#ifndef WITHOUT_DURABLE_REPORT
  report_position[c] = (lost_notes[c] != 0 -> len(unsynced) : 0);
#endif
  unresolved = unresolved & ~WITNESS(c);
  must_report = must_report & ~BIT(c);
  awaits_report_reply = awaits_report_reply | BIT(c)
}

inline reclaim_state(c) {
#ifndef WITHOUT_RECLAIM_BEFORE_REPORT
  if
  :: (unresolved & ENTRY(c)) == 0 && (unresolved & VISITOR(c)) != 0 && IS_IN_GRACE &&
     (records & FORBIDDEN) == 0 ->
     add_recovered_entry(c)
  :: else
  fi;
#endif
  has_refused_reclaim = has_refused_reclaim || (unresolved & ENTRY(c)) == 0 ||
                        (LOCKERS & ~COVERING(unresolved) & BIT(c)) != 0;
  holders = holders | BIT(c);
  lock_owner = ((has_lock & BIT(c)) != 0 -> c : lock_owner);
  writer = ((has_delegation & BIT(c)) != 0 -> c : writer)
}

proctype client(byte c) {
  byte index, other;
end:
  do
  :: d_step {
       IS_READY(c) && (holders & BIT(c)) == 0 && !IS_METADATA_IN_GRACE &&
       (records & FORBIDDEN) == 0 && open_count < MAX_OPEN_COUNT -> open_file(c)
     }
  :: d_step {
       offered_witness[c] != NOBODY -> /* CB_WITNESS and its reply */
       notes[offered_witness[c]] = notes[offered_witness[c]] | BIT(c);
       offered_witness[c] = NOBODY;
       is_confirmed = is_confirmed | BIT(c)
     }
  :: d_step {
       (awaits_open & BIT(c)) != 0 && (entry_position[c] == 0 || (is_confirmed & BIT(c)) != 0) ->
       has_open = has_open | BIT(c);
       awaits_open = awaits_open & ~BIT(c);
       is_confirmed = is_confirmed & ~BIT(c);
       offered_witness[c] = NOBODY
     }
  :: d_step {
       /* The server grants a delegation. Its reply can be late, so it is a separate step. */
       HAS(NEW_DELEGATIONS) && (must_reclaim & BIT(c)) == 0 && holders == BIT(c) &&
       writer == NOBODY && lock_owner == NOBODY && !IS_METADATA_IN_GRACE && (records & NARROW(c)) == 0 ->
       writer = c;
       if
       :: (records & WITNESS(c)) == 0 -> change_records(WITNESS(c), 0); witness_position[c] = len(unsynced)
       :: else
       fi
     }
  :: d_step {
       IS_READY(c) && writer == c && (has_delegation & BIT(c)) == 0 && release_position == 0 ->
       has_delegation = has_delegation | BIT(c)
     }
  :: d_step {
       (must_reclaim & BIT(c)) == 0 && writer == c ->
       writer = NOBODY;
       has_delegation = has_delegation & ~BIT(c)
     }
  :: d_step {
       IS_READY(c) && (holders & BIT(c)) != 0 && writer == NOBODY && lock_owner == NOBODY &&
       !IS_IN_GRACE && (records & NARROW(c)) == 0 ->
       lock_owner = c;
       has_lock = has_lock | BIT(c)
     }
  :: d_step { IS_READY(c) && lock_owner == c -> lock_owner = NOBODY; has_lock = has_lock & ~BIT(c) }
  :: d_step {
       HAS(NARROW_BOUNDS) && c == 1 && IS_READY(c) && (holders & BIT(c)) != 0 && writer != c &&
       lock_owner != c && (records & NARROW(c)) == 0 -> change_records(NARROW(c), 0); skip
     }
  :: d_step {
       (c == 0 || HAS(NEW_DELEGATIONS) || HAS(NARROW_BOUNDS)) && IS_READY(c) &&
       (holders & BIT(c)) != 0 -> /* CLOSE */
       drop_state(c);
       change_records(0, ENTRY(c) | NARROW(c));
       release_position = len(unsynced)
     }
  :: d_step {
       HAS(MODE_CHANGES) && c == 0 && IS_READY(c) && !IS_METADATA_IN_GRACE &&
       mode_change_count < 2 && (writer == NOBODY || writer == c) -> /* chmod */
       mode_change_count++;
       change_records(FORBIDDEN, records & FORBIDDEN);
       mode_position = len(unsynced)
     }
  :: d_step { c == 1 && (records & ~unresolved & VISITOR(c)) != 0 -> change_records(0, VISITOR(c)); skip }
  :: d_step { (must_report & BIT(c)) != 0 -> report_notes(c) }
  :: d_step { /* The report times out, and is repeated in another session. */
       (awaits_report_reply & BIT(c)) != 0 && report_position[c] > 0 ->
#ifdef WITHOUT_DURABLE_REPEATED_REPORT
       report_position[c] = 0
#else
       report_position[c] = len(unsynced)
#endif
     }
  :: d_step {
       (awaits_report_reply & BIT(c)) != 0 && report_position[c] == 0 ->
       awaits_report_reply = awaits_report_reply & ~BIT(c);
       lost_notes[c] = 0
     }
  :: d_step {
       (must_reclaim & ~must_report & ~awaits_report_reply & has_open & ~holders & BIT(c)) != 0 ->
       reclaim_state(c)
     }
  :: d_step {
       (must_reclaim & ~must_report & ~awaits_report_reply & (~has_open | holders) & BIT(c)) != 0 ->
       /* RECLAIM_COMPLETE, after replies that waited for their entries */
       if
       :: (holders & ~durable_records & BIT(c)) != 0 -> raise_barrier()
       :: else
       fi;
       resolve_recovery(c)
     }
  :: d_step {
       /* The client is dead, or its lease has expired. */
       (HAS(TWO_CRASHES) || HAS(NEW_DELEGATIONS) || HAS(HOST_VISITOR)) &&
       ((has_open | must_reclaim) & BIT(c)) != 0 ->
       drop_state(c);
       notes[c] = 0;
       lost_notes[c] = 0;
       must_report = must_report & ~BIT(c);
       awaits_report_reply = awaits_report_reply & ~BIT(c);
       for (other : 0 .. CLIENT_COUNT - 1) {
         offered_witness[other] = (offered_witness[other] == c -> NOBODY : offered_witness[other])
       }
       other = 0;
       store_reservation(c);
       change_records(0, ALL_OF(c));
       raise_barrier();
       resolve_recovery(c)
     }
  od
}

inline restore_host_entries() {
#ifndef WITHOUT_HOST_ENTRIES
  if
  :: has_lost_host_note && (unresolved & VISITOR(1)) != 0 && (unresolved & ENTRY(1)) == 0 ->
     add_recovered_entry(1)
  :: else
  fi;
#endif
#ifndef WITHOUT_HOST_RESERVATION
  if
  :: is_host_memory_incomplete && (unresolved & VISITORS) != 0 &&
     (COVERING(unresolved) & unresolved >> 9) != 0 ->
     change_records(RESERVED, 0);
     unresolved = unresolved | RESERVED;
     has_lost_witness = true
  :: else
  fi;
#endif
#ifndef WITHOUT_DURABLE_HOST_RECOVERY
  host_recovery_position = len(unsynced);
#endif
  skip
}

inline crash_server(loses_host_memory) {
  crash_count++;
  is_host_memory_incomplete =
      loses_host_memory || (is_host_memory_incomplete && host_recovery_position > 0);
  has_lost_host_note = !loses_host_memory && ((has_host_note && entry_position[1] > 0) ||
                                              (has_lost_host_note && host_recovery_position > 0));
  has_host_note = false;
  for (witness : 0 .. CLIENT_COUNT - 1) {
    for (index : 0 .. CLIENT_COUNT - 1) {
      lost_notes[witness] =
          lost_notes[witness] | (entry_position[index] > 0 -> notes[witness] & BIT(index) : 0)
    }
    notes[witness] = 0;
    offered_witness[witness] = NOBODY
  }
  witness = 0;
  records = durable_records;
  raise_barrier(); /* Only to reset the positions. */
  durable_records = records;
  holders = 0; writer = NOBODY; lock_owner = NOBODY;
  awaits_open = 0; is_confirmed = 0; awaits_report_reply = 0;
  unresolved = records & ~FORBIDDEN;
  must_reclaim = ENTRIES & (records | records >> 6 | records >> 9 | has_open);
  must_report = must_reclaim;
  if
  :: (records & VISITORS) == 0 -> change_records(0, RESERVED); unresolved = unresolved & ~RESERVED
  :: else
  fi;
  restore_host_entries()
}

init {
  byte index, witness;
  atomic {
#ifndef FULL
    if
    :: scope = TWO_CRASHES
    :: scope = NEW_DELEGATIONS
    :: scope = NARROW_BOUNDS
    :: scope = MODE_CHANGES
    :: scope = HOST_VISITOR
    fi;
#endif
    records = ENTRY(0) | WITNESS(0) | VISITOR(1);
    durable_records = records;
    run client(0); run client(1); run client(2)
  }
end:
  do
  :: d_step { nempty(unsynced) -> sync_mutation() }
  :: d_step { crash_count < MAX_CRASH_COUNT -> crash_server(false); skip }
  :: d_step { HAS(HOST_VISITOR) && crash_count < MAX_CRASH_COUNT -> crash_server(true); skip }
  od
}

/* The last term: unless a witness is lost, the file waits only for clients that have opened it. */
ltl locks_are_exclusive_and_reclaimed {
  [] ((LOCKERS == 0 || IS_SINGLE(LOCKERS)) && !has_refused_reclaim &&
      (unresolved & ENTRIES & ~has_ever_opened) == 0 &&
      (has_lost_witness || (unresolved & RESERVED) == 0))
}
