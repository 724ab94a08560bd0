/* The drain of a Linux client (src/state/linux_compat/queue_drain.h and host_drains.h).
 *
 * A killed program has left one change, anywhere between the slot queue and its reply. Its lock
 * passes on after a drain, or after the host has become overdue. The change must not land later.
 * Slot 0 carries the state manager's SEQUENCE, which bypasses the queue. The server restarts once.
 *
 * Each WITHOUT_* macro removes one safeguard. */

mtype = { QUEUED, IN_TRANSIT, DELAYED, REPLYING, ENDED };             /* The change. */
mtype = { IDLE, PROBING, AWAITS_QUEUE, AWAITS_SLOT, PENDING, AWAITS_REPLY }; /* The drain. */
mtype = { NONE, NO_SLOT_BUSY, SLOT_BUSY, TABLE_FULL };                /* What a SEQUENCE reports. */

/* The client. Other programs can fill the slot table, and a recovery blocks the slot queue. */
mtype change = ENDED, report = NONE;
bool has_begun, is_recovering;

/* The server. `is_overdue` and `is_retry_awaited` are durable. */
mtype step = IDLE;
bool is_slot_used, is_slot_awaited, has_change_slot, is_retry_awaited, is_overdue, has_restarted;
bool is_requested, has_passed_on, has_landed_late;

#define HAS_SLOT (change == IN_TRANSIT || change == REPLYING)

inline reset_drain() { step = IDLE; is_slot_used = false; is_slot_awaited = false }

inline receive_sequence() {
#ifdef WITHOUT_FRESH_SEQUENCE
  is_slot_used = true;
#endif
  if
  :: step == IDLE || step == PROBING -> skip
  :: step != IDLE && step != PROBING && !is_slot_used -> is_slot_used = true
  :: else ->
    if
#ifdef WITHOUT_FREE_SLOT
    :: step == AWAITS_QUEUE -> step = AWAITS_SLOT; is_slot_awaited = (report == SLOT_BUSY)
#else
    :: step == AWAITS_QUEUE && report != TABLE_FULL -> step = AWAITS_SLOT; is_slot_awaited = true
#endif
    :: else
    fi;
#ifdef WITHOUT_BUSY_SLOTS
    is_slot_awaited = is_slot_awaited && step != AWAITS_SLOT;
#endif
    is_slot_awaited = is_slot_awaited && report != NO_SLOT_BUSY;
    if
    :: step == AWAITS_SLOT && !is_slot_awaited -> step = PENDING
    :: else
    fi
  fi;
  report = NONE
}

active proctype host_and_server() {
  do
  /* The client. */
  :: atomic { !has_begun && !is_requested -> has_begun = true; change = QUEUED }
  :: atomic { change == DELAYED -> change = QUEUED }
  :: atomic { change == REPLYING -> change = ENDED }
  :: atomic { !is_recovering && change == QUEUED -> change = IN_TRANSIT }
  :: atomic { is_recovering -> is_recovering = false }
  /* Outside a recovery, a request waits for a slot only while the table is full. */
  :: atomic { report == NONE ->
       report = (change == QUEUED && !is_recovering -> TABLE_FULL :
                 (HAS_SLOT -> SLOT_BUSY : NO_SLOT_BUSY)) }
  /* BIND_CONN_TO_SESSION, once all slots are free. */
  :: atomic { !is_recovering && !HAS_SLOT && report == NONE -> is_recovering = true;
#ifndef WITHOUT_RESET_AT_BIND
       reset_drain()
#endif
     }

  /* The server. */
  :: atomic { report != NONE -> receive_sequence() }
  :: atomic { change == IN_TRANSIT ->
       is_slot_awaited = false; has_change_slot = true;
       if
       :: is_overdue -> change = REPLYING; is_retry_awaited = false
       :: !is_overdue -> change = REPLYING; is_retry_awaited = false; has_landed_late = has_passed_on
       :: change = DELAYED; is_retry_awaited = true
       fi }
  :: atomic { !is_requested -> is_requested = true }
  :: atomic { is_requested && step == IDLE -> step = PROBING; is_slot_used = false }
#ifdef WITHOUT_PROBE
  :: atomic { step == PROBING -> step = AWAITS_QUEUE }
#else
  :: atomic { step == PROBING && !is_recovering -> step = AWAITS_QUEUE }
#endif
#ifdef WITHOUT_PENDING_CHANGES
  :: atomic { step == PENDING ->
#else
  :: atomic { step == PENDING && !is_retry_awaited ->
#endif
       step = AWAITS_REPLY; is_slot_used = false;
#ifndef WITHOUT_REPLIES
       is_slot_awaited = has_change_slot
#endif
     }
  :: atomic { step == AWAITS_REPLY && !is_slot_awaited ->
       reset_drain(); is_overdue = false; has_passed_on = true }
  :: atomic { is_requested && !has_passed_on -> /* The host seems silent. */
       reset_drain(); has_passed_on = true;
#ifndef WITHOUT_OVERDUE
       is_overdue = true
#endif
     }
  /* A reply that the client has not received is lost, and it sends the change again. */
  :: atomic { !has_restarted -> has_restarted = true;
       reset_drain(); has_change_slot = false; report = NONE; is_recovering = true;
       change = (HAS_SLOT -> QUEUED : change);
#ifdef WITHOUT_DURABLE_OVERDUE
       is_overdue = false
#endif
     }
  od
}

ltl no_late_change { [] !has_landed_late }
