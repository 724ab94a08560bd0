/*
 * Range delegations on two records of one file: grant, local locks, recall, return, cached reads,
 * revocation and restart, the handoff of the whole file in a callback's reply, and the upgrade from
 * ranges to the whole file. A set of records is a bit mask.
 *
 * The holder has one lock owner. It has at most one lock request, one numbered request (RANGE_GET,
 * FILE_GET, HAND_OVER, or LOCK_TRANSFER with RANGE_RETURN), one earlier attempt of such a request,
 * one READ of record 0 and one callback reply of each kind in flight, and they arrive in any order.
 * The reply with a handoff may also be lost or repeated. A RANGE_GET or FILE_GET may be sent at any
 * time, in the compound of another request, whose reply the server may not have cached.
 * A recall may arrive at any time,
 * which covers recalls that are early, late or repeated. Sequence numbers appear only as the fact
 * that a later request has overtaken a message.
 *
 * The visitor locks, gets and returns extents, and writes record 0 with or without a lock. Its
 * messages take no time: the races of a client with itself are those of the holder.
 *
 * To keep the search small, a run has two records, or one record with reads and writes, or two
 * records with handoffs and upgrades but only exclusive locks and extents.
 * delegation.pml covers leases and durable records in detail. Here they are atomic.
 *
 * Defining a WITHOUT_ macro removes one safeguard; spec/check expects each removal to fail.
 */

#define ALL (has_data -> 1 : 3)
#define CACHED 1
#define without(set, removed) ((set) & (3 ^ (removed)))
#define contains(set, subset) (without(subset, set) == 0)

mtype = { NONE, SHARED, EXCLUSIVE, UNLOCK, RETURN, UPGRADE, SENT, GRANTED, DENIED };

/* Locks or extents. `exclusive` is a subset of `any`. */
typedef Modes { unsigned any : 2; unsigned exclusive : 2 };
#define set_modes(m, mask, is_exclusive) \
  m.any = m.any | (mask); \
  m.exclusive = ((is_exclusive) -> m.exclusive | (mask) : without(m.exclusive, mask))
#define copy_modes(m, source, mask) m.any = source.any & (mask); m.exclusive = source.exclusive & (mask)
#define remove_modes(m, mask) m.any = without(m.any, mask); m.exclusive = without(m.exclusive, mask)
#define get_conflicts(m, is_exclusive) ((is_exclusive) -> m.any : m.exclusive)
#define are_conflicting(a, b) ((a.any & b.exclusive | a.exclusive & b.any) != 0)

bool has_data;
bool has_handoffs;

/* The holder. */
Modes table;                    /* The application's locks. */
Modes authority;
byte pending_recalls;
bool is_recovering;
bool is_within_deadline = true;
bool is_cached;
bool has_file;
bool is_handoff_unconfirmed;

/* The visitor, which uses record 0 only. The server knows all of this, except during its grace. */
Modes visitor_table;
Modes visitor_extents;

/* The holder's messages. */
mtype lock_request = NONE;      /* SHARED, EXCLUSIVE or UNLOCK */
mtype lock_status = NONE;
byte lock_mask;
mtype range_request = NONE;     /* SHARED or EXCLUSIVE for RANGE_GET, RETURN or UPGRADE */
mtype range_status = NONE;
byte returned_mask;
Modes range_payload;            /* The transferred locks, or the granted extents. */
bool is_change_listed;
byte callback_reply;
bool is_callback_reply_overtaken;
mtype old_request = NONE;       /* An attempt from a session that the holder has given up. */
byte old_returned_mask;
Modes old_payload;
bool is_old_request_overtaken;
mtype read_status = NONE;
bool may_store_read;
bool is_file_granted;           /* In the reply to UPGRADE. */
Modes handoff_locks;
byte handoff_kept_mask;
bool is_handoff_in_reply;
bool is_handoff_current;        /* It names the stateid that the server has. */

/* The server. */
Modes locks;                    /* The holder's. */
Modes extents;                  /* All records while the whole file is delegated. */
bool is_file_delegated;
bool has_session = true;
bool may_holder_reclaim;
bool may_visitor_reclaim;
bool is_revoked;
bool is_write_unsynced;
bool is_changed;                /* Since the version that the holder knows. */
bool is_changed_since_listing;  /* Since the version in the reply that is in flight. */
byte mask;                      /* A temporary value, which is 0 between steps. */

/* History, for the properties only. */
bool is_cache_stale;
bool is_read_stale;

#ifdef WITHOUT_CLIENT_DEADLINE
#define may_use_state true
#else
#define may_use_state is_within_deadline
#endif

inline clear_lock_slot() {
  lock_request = NONE;
  lock_status = NONE;
  lock_mask = 0
}

inline clear_range_result() {
  remove_modes(range_payload, ALL);
  is_change_listed = false;
  is_file_granted = false;
  is_changed_since_listing = false
}

inline clear_range_slot() {
  range_request = NONE;
  range_status = NONE;
  returned_mask = 0;
  clear_range_result()
}

inline clear_old_request() {
  old_request = NONE;
  old_returned_mask = 0;
  remove_modes(old_payload, ALL);
  is_old_request_overtaken = false
}

inline clear_read() {
  read_status = NONE;
  may_store_read = false;
  is_read_stale = false
}

inline clear_unused_handoff() {
  if
  :: !is_handoff_unconfirmed && !is_handoff_in_reply ->
     remove_modes(handoff_locks, ALL);
     handoff_kept_mask = 0;
     is_handoff_current = false
  :: else
  fi
}

inline record_new_content() {
  is_cache_stale = is_cached;
  is_read_stale = read_status == GRANTED
}

/* ---- The holder's application ---- */

#ifdef WITHOUT_CONFIRMATION_BEFORE_LOCK
#define is_handoff_pending false
#else
#define is_handoff_pending is_handoff_unconfirmed
#endif
#ifdef WITHOUT_LOCK_PAUSE_DURING_RANGE_REQUEST
#define is_range_request_pending false
#else
#define is_range_request_pending (range_request != NONE)
#endif
#define may_send_lock \
  (lock_request == NONE && !is_recovering && !is_range_request_pending && !is_handoff_pending)
#ifdef WITHOUT_OWNER_CALL_ORDER
#define is_local(records, set) contains(set, records)
#else
#define is_local(records, set) contains(without(set, lock_mask), records)
#endif
#ifdef WITHOUT_IDLE_LOCKS_FOR_GET
#define has_no_lock_request true
#else
#define has_no_lock_request (lock_request == NONE)
#endif
#define may_send_get \
  (range_request == NONE && has_no_lock_request && !is_recovering && pending_recalls == 0 && \
   !has_file)

/* The application gives a lock up before the request is sent. */
inline send_lock(operation, records) {
  if
  :: operation == UNLOCK -> remove_modes(table, records)
  :: else
  fi;
  lock_request = operation;
  lock_status = SENT;
  lock_mask = records
}

#define LOCK_CALLS(records) \
  :: d_step { is_local(records, authority.exclusive) && may_use_state -> \
              set_modes(table, records, true) } \
  :: d_step { !has_handoffs && is_local(records, authority.any) && may_use_state -> \
              set_modes(table, records, false) } \
  :: d_step { is_local(records, authority.any) -> remove_modes(table, records) } \
  :: d_step { may_send_lock && !contains(authority.exclusive, records) -> \
              send_lock(EXCLUSIVE, records) } \
  :: d_step { !has_handoffs && may_send_lock && !contains(authority.any, records) && \
              (table.exclusive & records) == 0 -> send_lock(SHARED, records) } \
  :: d_step { may_send_lock && !contains(authority.any, records) && (table.any & records) != 0 -> \
              send_lock(UNLOCK, records) }

proctype run_application() {
  do
  LOCK_CALLS(1)
  LOCK_CALLS((has_data -> 1 : 2))
  LOCK_CALLS(ALL)
  :: d_step { !has_handoffs && may_send_get -> range_request = SHARED; range_status = SENT }
  :: d_step { may_send_get -> range_request = EXCLUSIVE; range_status = SENT }
  :: d_step { has_handoffs && may_send_get -> range_request = UPGRADE; range_status = SENT }
  /* A HAND_OVER alone. Every other numbered request starts with one while it is unconfirmed. */
  :: d_step { may_send_get && is_handoff_unconfirmed -> range_request = RETURN; range_status = SENT }
  :: d_step { has_data && (authority.any & CACHED) != 0 && may_use_state ->
              /* A cached read returns the server's current content. */
              assert(!is_cache_stale);
              if
              :: !is_cached && read_status == NONE -> read_status = SENT; may_store_read = true
              :: else
              fi }
  od
}

/* ---- The holder's library ---- */

inline receive_grant() {
#ifndef WITHOUT_CHANGE_LIST
  if
  :: is_change_listed && (authority.any & CACHED) == 0 ->
#ifndef WITHOUT_READ_INVALIDATION
     may_store_read = false;
#endif
     is_cached = false;
     is_cache_stale = false
  :: else
  fi;
#endif
  is_changed = is_changed_since_listing;
  has_file = is_file_granted;
  if :: has_file -> pending_recalls = 0 :: else fi;
#ifdef WITHOUT_PENDING_RECALLS_IN_GRANT
  copy_modes(authority, range_payload, ALL)
#else
  copy_modes(authority, range_payload, without(ALL, pending_recalls))
#endif
}

inline send_return() {
  range_request = RETURN;
  range_status = SENT;
  returned_mask = pending_recalls;
#ifndef WITHOUT_LOCK_TRANSFER
  copy_modes(range_payload, table, pending_recalls);
#endif
  /* The library's table has a lock until its LOCKU is answered. */
  if
  :: lock_request == UNLOCK -> range_payload.any = range_payload.any | lock_mask & pending_recalls
  :: else
  fi;
  pending_recalls = 0
}

inline receive_recall(records) {
  remove_modes(authority, records);
  if
#ifndef WITHOUT_PENDING_REPLY_DURING_RANGE_REQUEST
  :: range_request != NONE -> pending_recalls = pending_recalls | records
#endif
  :: (table.any & records) != 0 -> pending_recalls = pending_recalls | records
  :: else -> callback_reply = records
  fi
}

/* The reply pushes every lock, and keeps the records that are neither recalled nor locked. */
inline receive_file_recall(records) {
  has_file = false;
#ifndef WITHOUT_LOCKS_IN_HANDOFF
  copy_modes(handoff_locks, table, ALL);
#endif
#ifdef WITHOUT_HOLES_FOR_PUSHED_LOCKS
  handoff_kept_mask = without(ALL, records);
#else
  handoff_kept_mask = without(ALL, records | table.any);
#endif
  copy_modes(authority, authority, handoff_kept_mask);
  is_handoff_unconfirmed = true;
  is_handoff_in_reply = true;
  is_handoff_current = is_file_delegated
}

#ifdef WITHOUT_DURABLE_CHANGE_LIST
#define is_reply_deferred false
#else
#define is_reply_deferred (is_change_listed && is_write_unsynced)
#endif

proctype run_library() {
  do
  :: d_step { lock_status == GRANTED || lock_status == DENIED ->
              if
              :: lock_status == GRANTED && lock_request != UNLOCK ->
                 set_modes(table, lock_mask, lock_request == EXCLUSIVE)
              :: else
              fi;
              clear_lock_slot() }
  :: d_step { range_status == GRANTED && !is_reply_deferred ->
              if
              :: range_request != RETURN && (range_request != UPGRADE || is_file_granted) ->
                 receive_grant()
              :: else
              fi;
              is_handoff_unconfirmed = false;
              clear_unused_handoff();
              clear_range_slot() }
  :: d_step { pending_recalls != 0 && range_request == NONE &&
#ifndef WITHOUT_UNLOCK_BEFORE_RETURN
              lock_request != UNLOCK &&
#endif
              true -> send_return() }
  :: d_step { callback_reply == 0 && !is_recovering && !has_file -> receive_recall(1) }
  :: d_step { callback_reply == 0 && !is_recovering && !has_file && !has_data -> receive_recall(2) }
  :: d_step { has_file && !is_recovering && !is_handoff_in_reply -> receive_file_recall(1) }
  :: d_step { is_handoff_unconfirmed -> is_handoff_in_reply = true }
  :: d_step { read_status == GRANTED ->
              if
              :: may_store_read && (authority.any & CACHED) != 0 ->
                 is_cached = true;
                 is_cache_stale = is_read_stale
              :: else
              fi;
              clear_read() }
  /* The holder learns that its state is gone, and loses the messages in flight. */
  :: d_step { !has_session && !is_recovering ->
              is_recovering = true;
#ifndef WITHOUT_EXTENT_DROP_AT_RESTART
              if :: !has_file -> remove_modes(authority, ALL) :: else fi;
#endif
#ifdef WITHOUT_LOCK_RECLAIM_AFTER_HANDOFF
              has_file = has_file || is_handoff_unconfirmed;
#endif
              is_handoff_unconfirmed = false;
              is_handoff_in_reply = false;
              clear_unused_handoff();
              pending_recalls = 0;
              callback_reply = 0;
              is_callback_reply_overtaken = false;
              clear_lock_slot();
              clear_range_slot();
              clear_read() }
  od
}

/* ---- The server's side of the holder's requests ---- */

#define get_visitor_conflicts(m, is_exclusive) \
  (may_visitor_reclaim -> 0 : get_conflicts(m, is_exclusive))
#if defined(WITHOUT_RECALL_OF_OWN_EXTENTS)
#define own_extents 0
#elif defined(WITHOUT_RECALL_OF_OWN_SHARED_EXTENTS)
#define own_extents get_conflicts(extents, lock_request == EXCLUSIVE)
#else
#define own_extents extents.any
#endif
#define must_lock_wait (may_visitor_reclaim || \
  (((is_file_delegated -> 0 : own_extents) | \
    get_conflicts(visitor_extents, lock_request == EXCLUSIVE)) & lock_mask) != 0)

inline execute_lock() {
  lock_status = GRANTED;
  if
  :: lock_request == UNLOCK -> remove_modes(locks, lock_mask)
  :: lock_request != UNLOCK &&
     (get_conflicts(visitor_table, lock_request == EXCLUSIVE) & lock_mask) != 0 ->
     lock_status = DENIED
  :: else -> set_modes(locks, lock_mask, lock_request == EXCLUSIVE)
  fi
}

inline execute_get(kind) {
  mask = ALL;
#ifndef WITHOUT_GRACE_FOR_GRANTS
  if :: may_visitor_reclaim -> mask = 0 :: else fi;
#endif
#ifndef WITHOUT_HOLES_FOR_LOCKS
  mask = without(mask, get_visitor_conflicts(visitor_table, kind == EXCLUSIVE));
#endif
#ifndef WITHOUT_HOLES_FOR_EXTENTS
  mask = without(mask, get_visitor_conflicts(visitor_extents, kind == EXCLUSIVE));
#endif
  if
  :: kind == SHARED ->
#ifndef WITHOUT_HOLES_FOR_OWN_EXCLUSIVE_LOCKS
     mask = without(mask, locks.exclusive);
#endif
     mask = without(mask, extents.exclusive)
  :: else
  fi;
  set_modes(extents, mask, kind == EXCLUSIVE);
#ifndef WITHOUT_LOCK_ABSORPTION
  remove_modes(locks, mask);
#endif
  mask = 0
}

#define is_file_unused_by_visitor \
  (!may_visitor_reclaim && visitor_table.any == 0 && visitor_extents.any == 0)

inline delegate_file() {
  is_file_delegated = true;
  set_modes(extents, ALL, true)
}

inline execute_handoff() {
  if
#ifndef WITHOUT_HANDOFF_STATEID_CHECK
  :: !is_handoff_current
#endif
  :: else ->
     is_handoff_current = false;
     is_file_delegated = false;
#ifndef WITHOUT_HANDOFF_SEQUENCE
     is_callback_reply_overtaken = callback_reply != 0;
#endif
     locks.any = locks.any | handoff_locks.any & extents.any;
     locks.exclusive = locks.exclusive | handoff_locks.exclusive & extents.any;
     copy_modes(extents, extents, handoff_kept_mask)
  fi
}

inline execute_numbered_request(request, records, transferred) {
  is_callback_reply_overtaken = callback_reply != 0;
  if
  :: is_file_delegated
  :: request == UPGRADE ->
     if
     :: extents.any != 0 && is_file_unused_by_visitor ->
#ifndef WITHOUT_LOCK_ABSORPTION_IN_UPGRADE
        remove_modes(locks, ALL);
#endif
        delegate_file()
     :: else
     fi
  :: request == RETURN ->
     locks.any = locks.any | transferred.any & extents.any;
     locks.exclusive = locks.exclusive | transferred.exclusive & extents.any;
     remove_modes(extents, records)
  :: else -> execute_get(request)
  fi
}

inline execute_reclaim() {
  if
  :: is_revoked ->
     remove_modes(table, ALL);
     if :: has_file -> remove_modes(authority, ALL) :: else fi;
     has_file = false;
     is_revoked = false
  :: !is_revoked && has_file -> assert(visitor_table.any == 0); delegate_file()
  :: else ->
     /* Retention: a reclaim never meets a conflict. */
     assert(!are_conflicting(table, visitor_table) && !are_conflicting(table, visitor_extents));
     copy_modes(locks, table, ALL)
  fi;
  has_session = true;
  may_holder_reclaim = false;
  is_recovering = false
}

proctype run_server() {
  do
  :: d_step { has_session && lock_status == SENT && (lock_request == UNLOCK || !must_lock_wait) ->
              execute_lock() }
  :: d_step { has_session && range_status == SENT ->
              is_old_request_overtaken = old_request != NONE;
#ifndef WITHOUT_HANDOFF_IN_REQUEST
              if :: is_handoff_unconfirmed -> execute_handoff() :: else fi;
#endif
              execute_numbered_request(range_request, returned_mask, range_payload);
              if
              :: range_request != RETURN ->
                 copy_modes(range_payload, extents, ALL);
                 is_file_granted = range_request == UPGRADE && is_file_delegated;
                 is_change_listed = is_changed
              :: else -> returned_mask = 0; remove_modes(range_payload, ALL)
              fi;
              range_status = GRANTED }
  :: d_step { old_request != NONE ->
              if
#ifndef WITHOUT_REQUEST_SEQUENCE_CHECK
              :: is_old_request_overtaken
#endif
              :: else -> execute_numbered_request(old_request, old_returned_mask, old_payload)
              fi;
              clear_old_request() }
  :: d_step { callback_reply != 0 ->
              if
#ifndef WITHOUT_CALLBACK_SEQUENCE_CHECK
              :: is_callback_reply_overtaken
#endif
              :: is_file_delegated
              :: else -> remove_modes(extents, callback_reply)
              fi;
              callback_reply = 0;
              is_callback_reply_overtaken = false }
  :: d_step { is_handoff_in_reply && has_session ->
              execute_handoff();
              is_handoff_in_reply = false;
              clear_unused_handoff();
              skip }
  :: d_step { is_handoff_in_reply -> is_handoff_in_reply = false; clear_unused_handoff(); skip }
  /* An OPEN grants the file. It is not numbered, and the holder drops its cache. */
  :: d_step { has_handoffs && has_session && may_send_get && !is_handoff_unconfirmed &&
              (extents.any | locks.any) == 0 && is_file_unused_by_visitor && !is_write_unsynced ->
              delegate_file();
              has_file = true;
              set_modes(authority, ALL, true);
              may_store_read = false;
              is_cached = false;
              is_cache_stale = false }
  /* The holder answers the recall of a stateid that it does not know with DELEGRETURN. */
  :: d_step { is_file_delegated && !has_file &&
#ifndef WITHOUT_KNOWN_STATEID_AFTER_HANDOFF
              !is_handoff_unconfirmed &&
#endif
#ifndef WITHOUT_DEFERRED_RETURN_DURING_UPGRADE
              range_request != UPGRADE &&
#endif
              true ->
              is_file_delegated = false;
              is_handoff_current = false;
              remove_modes(extents, ALL) }
  :: d_step { has_session && read_status == SENT -> read_status = GRANTED }
  :: d_step { is_recovering -> execute_reclaim() }
  od
}

/* ---- The visitor ---- */

#ifdef WITHOUT_GRACE_FOR_LOCKS
#define is_grace_over (!may_visitor_reclaim)
#else
#define is_grace_over (!may_visitor_reclaim && !may_holder_reclaim)
#endif
#define is_free_for_visitor(is_exclusive) (is_grace_over && \
  ((get_conflicts(locks, is_exclusive) | get_conflicts(extents, is_exclusive)) & CACHED) == 0)
#ifdef WITHOUT_GRACE_FOR_WRITES
#define is_write_in_grace false
#else
#define is_write_in_grace (may_holder_reclaim && visitor_table.exclusive == 0)
#endif
#ifdef WITHOUT_RECALL_FOR_WRITES
#define is_write_recalling false
#else
#define is_write_recalling ((extents.any & CACHED) != 0)
#endif

proctype run_visitor() {
  do
  :: d_step { !has_handoffs && (is_free_for_visitor(false) || visitor_extents.any != 0) ->
              set_modes(visitor_table, CACHED, false) }
  :: d_step { is_free_for_visitor(true) || visitor_extents.exclusive != 0 ->
              set_modes(visitor_table, CACHED, true) }
  :: d_step { visitor_table.any != 0 -> remove_modes(visitor_table, ALL) }
  :: d_step { !has_handoffs && is_free_for_visitor(false) ->
              set_modes(visitor_extents, CACHED, false) }
  :: d_step { is_free_for_visitor(true) -> set_modes(visitor_extents, CACHED, true) }
  :: d_step { visitor_extents.any != 0 || may_visitor_reclaim ->
              remove_modes(visitor_extents, ALL);
              may_visitor_reclaim = false }
  :: d_step { has_data && !may_visitor_reclaim && !is_write_in_grace && !is_write_recalling ->
              record_new_content();
              is_write_unsynced = true;
              is_changed = true;
              is_changed_since_listing = range_status == GRANTED && range_request != RETURN }
  od
}

/* ---- Faults ---- */

inline end_session() {
  has_session = false;
  is_file_delegated = false;
  is_handoff_current = false;
  remove_modes(locks, ALL);
  remove_modes(extents, ALL);
  clear_old_request()
}

proctype run_environment() {
  do
  :: d_step { is_write_unsynced -> is_write_unsynced = false }
  :: d_step { !is_revoked ->
              is_within_deadline = false;
              end_session();
              may_holder_reclaim = false;
              is_revoked = true }
  :: d_step { !is_within_deadline && has_session -> is_within_deadline = true }
  /* A crash. It undoes a write that is not synced, and leaves no trace in the change history. */
  :: d_step { if :: is_reply_deferred -> range_status = SENT :: else fi;
              if :: is_write_unsynced -> record_new_content() :: else fi;
              is_write_unsynced = false;
              end_session();
              may_holder_reclaim = !is_revoked;
              may_visitor_reclaim = true }
  /* A grant shared its compound, and its result is lost or cannot be found in the reply. */
  :: d_step { range_status == GRANTED && range_request != RETURN ->
#ifdef WITHOUT_REPETITION_OF_COMBINED_REQUEST
              clear_range_slot()
#else
              clear_range_result();
              range_status = SENT
#endif
            }
  /* The holder repeats a numbered request in a new session. The first attempt may still arrive. */
  :: d_step { has_session && range_status == SENT && old_request == NONE ->
              old_request = range_request;
              old_returned_mask = returned_mask;
              copy_modes(old_payload, range_payload, ALL) }
  od
}

init {
  atomic {
    if :: has_handoffs = true :: has_data = true :: skip fi;
    run run_application(); run run_library(); run run_server(); run run_visitor();
    run run_environment()
  }
}

#define is_exclusion_kept (!may_use_state || !are_conflicting(table, visitor_table))

/* When nothing is in flight, the server has exactly the locks outside the holder's extents. */
#define is_idle (has_session && lock_request == NONE && range_request == NONE && \
                 pending_recalls == 0 && !is_handoff_unconfirmed)
#define has_exact_locks (locks.any == without(table.any, extents.any) && \
                         locks.exclusive == without(table.exclusive, extents.exclusive))

ltl exclusion_without_leaks { [] (is_exclusion_kept && (!is_idle || has_exact_locks)) }
