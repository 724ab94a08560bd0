/*
 * Grant, recall, return, revocation, restart and reclaim for one record of one file, shared by
 * two clients. Each client has one request slot and one callback slot. Client 0 also has one WRITE
 * in flight. The server may crash any number of times.
 *
 * Time is the event "one lease passes without a message from this client". It ends the client's
 * deadline and the server's lease together, which is the latest that the deadline may end.
 *
 * Defining a WITHOUT_ macro removes one safeguard; spec/check expects each removal to fail.
 */

#define NOBODY 2
#define other (1 - client)

/* BOTH_SILENT takes too long for routine runs. */
#ifdef BOTH_SILENT
#define may_be_silent true
#else
#define may_be_silent (client == 0)
#endif

mtype = { NONE, OPEN, WANT_DELEGATION, LOCK, TRANSFER_LOCK, LOCKU, DELEGRETURN, CLOSE, RENEW,
          RECLAIM, RECLAIM_COMPLETE, OK, OK_DELEGATED, RETRY, BADSESSION, NO_GRACE };

/* Client state. */
bool has_open[2];
bool has_delegation[2];
bool is_returning[2];
bool has_lock[2];           /* The application's view. */
bool has_server_lock[2];    /* The lock was granted by, or transferred to, the server. */
bool is_within_deadline[2] = true;
mtype recovery_step[2] = NONE;

/* Network. */
mtype request[2] = NONE;
mtype reply[2] = NONE;
bool is_request_recent[2];  /* Sent less than one lease ago. */
bool reclaims_delegation[2];
bool reclaims_lock[2];
bool is_recall_in_flight;
bool is_write_in_flight[2];
bool has_old_seqid[2];      /* The stateid has changed since the WRITE was sent. */
bool has_old_session[2];    /* The session has ended since the WRITE was sent. */

/* Server memory. */
byte delegation_holder = NOBODY;
byte lock_holder = NOBODY;
bool is_recalling;
bool is_recall_acknowledged;
bool has_session[2] = true;
bool is_open[2];
bool is_expired[2];
bool may_reclaim[2];
bool record[2];             /* The client may hold state on the file. */
bool is_sync_required;
bool is_reply_deferred[2];  /* Until the next sync. */

/* Server disk. */
bool durable_record[2];

/* History, for the properties only. */
bool was_silent[2];         /* For a full lease, since the client last had no state. */
bool is_superseded[2];      /* The other client has held the lock since this one acquired it. */

#ifdef WITHOUT_CLIENT_DEADLINE
#define may_use_state(c) true
#else
#define may_use_state(c) is_within_deadline[c]
#endif
#define holds_lock(c) (has_lock[c] && may_use_state(c))
#define is_slot_free (request[client] == NONE)
#define is_ready (is_slot_free && recovery_step[client] == NONE)
#define is_grant_in_flight (reply[client] == OK_DELEGATED)

inline send_request(operation) {
  request[client] = operation;
  is_request_recent[client] = true
}

inline record_hold() {
  is_superseded[other] = is_superseded[other] || holds_lock(client) && has_lock[other]
}

inline release_in_application() {
  has_lock[client] = false;
  is_superseded[client] = false
}

inline end_delegation() {
  delegation_holder = NOBODY;
  is_recalling = false;
  is_recall_acknowledged = false;
  is_recall_in_flight = false
}

inline end_session(c) {
  has_session[c] = false;
  is_open[c] = false;
  is_expired[c] = false;
  has_old_session[c] = is_write_in_flight[c]
}

/* An expired client keeps its state until the other client needs the file. */
inline revoke_other_if_expired() {
  if
#ifdef WITHOUT_FULL_LEASE
  :: record[other] && (is_expired[other] || is_recalling) ->
#else
  :: record[other] && is_expired[other] ->
#endif
     end_session(other);
     may_reclaim[other] = false;
     record[other] = false;
#ifndef WITHOUT_DURABLE_REVOCATION
     is_sync_required = true;
#endif
     if :: lock_holder == other -> lock_holder = NOBODY :: else fi;
     if :: delegation_holder == other -> end_delegation() :: else fi
  :: else
  fi
}

inline offer_delegation() {
  if
  :: delegation_holder == NOBODY && !is_open[other] && !may_reclaim[other] ->
     delegation_holder = client;
     reply[client] = OK_DELEGATED
  :: else -> reply[client] = OK
  fi
}

#ifdef WITHOUT_GRACE
#define is_in_grace false
#else
#define is_in_grace may_reclaim[other]
#endif

inline execute_open() {
  revoke_other_if_expired();
#ifdef WITHOUT_GRANT_BLOCK_DURING_RECALL
  if :: is_recalling -> end_delegation() :: else fi;
#endif
  if
  :: is_in_grace -> reply[client] = RETRY
  :: !is_in_grace && delegation_holder == other -> is_recalling = true; reply[client] = RETRY
  :: else ->
     is_open[client] = true;
     record[client] = true;
#ifndef WITHOUT_DURABLE_RECORD
     is_sync_required = is_sync_required || !durable_record[client];
#endif
     offer_delegation()
  fi
}

inline execute_lock() {
  revoke_other_if_expired();
  if
  :: lock_holder == other || (is_in_grace && delegation_holder != client) -> reply[client] = RETRY
  :: else -> lock_holder = client; reply[client] = OK
  fi
}

inline execute_reclaim() {
  has_session[client] = true;
  if
#ifndef WITHOUT_RECLAIM_CHECK
  :: !may_reclaim[client] && (reclaims_lock[client] || has_open[client]) -> reply[client] = NO_GRACE
#endif
  :: else ->
     if
     :: has_open[client] && delegation_holder == other ||
        reclaims_delegation[client] && is_open[other] ||
        reclaims_lock[client] && lock_holder == other -> reply[client] = NO_GRACE
     :: else ->
        is_open[client] = has_open[client];
        if :: reclaims_delegation[client] -> delegation_holder = client :: else fi;
        if :: reclaims_lock[client] -> lock_holder = client :: else fi;
        reply[client] = OK
     fi
  fi
}

inline execute_request() {
  is_expired[client] = false;
  reply[client] = OK;
  if
  :: request[client] == OPEN -> execute_open()
  :: request[client] == WANT_DELEGATION -> offer_delegation()
  :: request[client] == LOCK || request[client] == TRANSFER_LOCK -> execute_lock()
  :: request[client] == LOCKU ->
     if :: lock_holder == client -> lock_holder = NOBODY :: else fi;
     has_old_seqid[client] = is_write_in_flight[client]
  :: request[client] == DELEGRETURN ->
     if :: delegation_holder == client -> end_delegation() :: else fi;
     has_old_seqid[client] = is_write_in_flight[client]
  :: request[client] == CLOSE -> is_open[client] = false; record[client] = false
  :: request[client] == RECLAIM -> execute_reclaim()
  :: request[client] == RECLAIM_COMPLETE ->
     may_reclaim[client] = false;
     record[client] = is_open[client]
  :: else
  fi;
  is_reply_deferred[client] = is_sync_required
}

inline lose_state() {
  /* Retention: state is lost only after a full lease of silence. */
  assert(was_silent[client]);
  release_in_application();
  has_server_lock[client] = false;
  has_open[client] = false;
  has_delegation[client] = false;
  is_returning[client] = false
}

inline receive_reply() {
  if
  :: reply[client] == BADSESSION -> recovery_step[client] = RECLAIM
  :: else ->
     if
     :: reply[client] == NO_GRACE -> lose_state()
     :: reply[client] == RETRY -> assert(request[client] != TRANSFER_LOCK || is_superseded[client])
     :: else ->
        if
        :: request[client] == OPEN -> has_open[client] = true
        :: request[client] == LOCK -> has_server_lock[client] = true; has_lock[client] = true
        :: request[client] == TRANSFER_LOCK -> has_server_lock[client] = true
        :: request[client] == DELEGRETURN ->
           has_delegation[client] = false;
           is_returning[client] = false
        :: else
        fi;
        if :: reply[client] == OK_DELEGATED -> has_delegation[client] = true :: else fi
     fi;
     if
     :: request[client] == RECLAIM -> recovery_step[client] = RECLAIM_COMPLETE
     :: request[client] == RECLAIM_COMPLETE -> recovery_step[client] = NONE
     :: else
     fi;
#ifdef WITHOUT_DEADLINE_FROM_SEND_TIME
     is_within_deadline[client] = true;
#else
     is_within_deadline[client] = is_within_deadline[client] || is_request_recent[client];
#endif
     record_hold();
     if
     :: !has_open[client] && is_request_recent[client] -> was_silent[client] = false
     :: else
     fi
  fi;
  request[client] = NONE;
  reply[client] = NONE;
  is_request_recent[client] = false;
  reclaims_delegation[client] = false;
  reclaims_lock[client] = false
}

/* The application and the requests that it causes. */
proctype run_application(byte client) {
  do
  :: d_step { is_ready && !has_open[client] -> send_request(OPEN) }
  :: d_step { is_ready && !is_returning[client] -> send_request(RENEW) }
  :: d_step { is_ready && has_open[client] && !has_delegation[client] ->
              send_request(WANT_DELEGATION) }
  :: d_step { is_ready && has_open[client] && !has_delegation[client] && !has_lock[client] ->
              send_request(LOCK) }
  :: d_step { is_ready && has_open[client] && !has_delegation[client] && !has_lock[client] &&
              !is_write_in_flight[client] ->
              has_open[client] = false;
              send_request(CLOSE) }
  :: d_step { has_delegation[client] && !has_lock[client] && may_use_state(client) &&
#ifndef WITHOUT_LOCAL_GRANT_STOP
              !is_returning[client] &&
#endif
              true -> has_lock[client] = true; record_hold() }
  :: d_step { has_lock[client] && !has_server_lock[client] && request[client] != TRANSFER_LOCK ->
              release_in_application() }
  :: d_step { is_ready && has_server_lock[client] ->
              release_in_application();
              has_server_lock[client] = false;
              send_request(LOCKU) }
  :: d_step { client == 0 && holds_lock(client) && !is_write_in_flight[client] &&
              recovery_step[client] == NONE ->
              is_write_in_flight[client] = true;
              has_old_session[client] = !has_session[client] }
  od
}

/* Delegation return and recovery, which do not depend on the application. */
proctype run_client(byte client) {
  do
  :: d_step { is_ready && is_returning[client] ->
              if
#ifndef WITHOUT_LOCK_TRANSFER
              :: has_lock[client] && !has_server_lock[client] -> send_request(TRANSFER_LOCK)
#endif
              :: else ->
#ifndef WITHOUT_FINAL_DELEGRETURN
                 /* From here on the delegation is not reclaimed, even if no reply arrives. */
                 has_delegation[client] = false;
#endif
                 send_request(DELEGRETURN)
              fi }
  :: d_step { is_slot_free && recovery_step[client] != NONE ->
              if
              :: recovery_step[client] == RECLAIM ->
                 reclaims_delegation[client] = has_delegation[client];
                 reclaims_lock[client] = has_server_lock[client];
                 is_returning[client] = is_returning[client] && has_delegation[client]
              :: else
              fi;
              send_request(recovery_step[client]) }
  :: d_step { reply[client] != NONE && !is_reply_deferred[client] -> receive_reply() }
  od
}

proctype run_server(byte client) {
  do
  :: d_step { request[client] != NONE && reply[client] == NONE ->
              if
              :: !has_session[client] && request[client] != RECLAIM -> reply[client] = BADSESSION
              :: else -> execute_request()
              fi }
  od
}

/* Client 0 waits for the referring call. Client 1 may stop waiting, as Linux does after 500 ms. */
proctype run_backchannel(byte client) {
  do
  :: d_step { is_recalling && delegation_holder == client && !is_recall_in_flight &&
              !is_recall_acknowledged -> is_recall_in_flight = true }
  :: d_step { is_recall_in_flight &&
#ifndef WITHOUT_REFERRING_CALLS
              (!is_grant_in_flight || client == 1) &&
#endif
              delegation_holder == client ->
              is_recall_in_flight = false;
              if
              :: has_delegation[client] ->
                 is_returning[client] = true;
                 is_recall_acknowledged = true
              :: else ->
                 /* A client that waits never rejects the recall of a grant in flight. */
                 assert(!is_grant_in_flight || client == 1);
#ifdef WITHOUT_RECALL_RETRY
                 is_recall_acknowledged = true;
#endif
#ifdef WITHOUT_RETENTION_ON_RECALL_ERROR
                 end_delegation()
#endif
              fi }
  od
}

proctype run_disk() {
  do
  :: d_step { is_sync_required || record[0] != durable_record[0] ||
              record[1] != durable_record[1] ->
              durable_record[0] = record[0];
              durable_record[1] = record[1];
              is_sync_required = false;
              is_reply_deferred[0] = false;
              is_reply_deferred[1] = false }
  od
}

inline restart_for_client(c) {
  end_session(c);
  record[c] = durable_record[c];
  may_reclaim[c] = durable_record[c];
  if :: is_reply_deferred[c] -> reply[c] = NONE :: else fi;
  is_reply_deferred[c] = false
}

/* Faults, and the arrival of a WRITE, which may be delayed without bound. */
proctype run_environment(byte client) {
  do
  :: d_step { may_be_silent ->
              is_within_deadline[client] = false;
              is_request_recent[client] = false;
              is_expired[client] = true;
              was_silent[client] = true }
  :: d_step { client == 0 ->
              restart_for_client(0);
              restart_for_client(1);
              end_delegation();
              lock_holder = NOBODY;
              is_sync_required = false }
  /* The reply was lost in the crash, and the client resends the request. */
  :: d_step { !has_session[client] && reply[client] != NONE && !is_reply_deferred[client] ->
              reply[client] = NONE }
  :: d_step { is_write_in_flight[client] ->
              if
#ifndef WITHOUT_SESSION_CHECK
              :: has_old_session[client]
#endif
#ifndef WITHOUT_SEQID_CHECK
              :: has_old_seqid[client]
#endif
              /* Fencing: no WRITE is applied under the other client's lock. */
              :: else -> assert(!holds_lock(other))
              fi;
              is_write_in_flight[client] = false;
              has_old_session[client] = false;
              has_old_seqid[client] = false }
  od
}

init {
  atomic {
    run run_disk();
    run run_application(0); run run_client(0); run run_server(0);
    run run_backchannel(0); run run_environment(0);
    run run_application(1); run run_client(1); run run_server(1);
    run run_backchannel(1); run run_environment(1)
  }
}

/* A lock that the other client has held in between never becomes usable again. */
ltl exclusion { [] (!(holds_lock(0) && holds_lock(1)) &&
                    !(holds_lock(0) && is_superseded[0]) && !(holds_lock(1) && is_superseded[1])) }

/* Checked under weak fairness. */
ltl recall_completes { [] (is_recalling -> <> !is_recalling) }
