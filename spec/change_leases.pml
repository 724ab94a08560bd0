/* Change leases (src/state/session/change_leases.h and src/posix/coherence/cache_coherence.h).
 *
 * A mount has a file open in the data group, and takes locks in the lock group. Other clients
 * resize that file. Every message can be delayed for ever, each group restarts once, and the
 * mount's lease in the data group can expire. A lock that the mount reports without asking the data
 * group must show every size from before its grant.
 *
 * Each WITHOUT_* macro removes one safeguard. */

#define MAX_VERSION 2
#define MAX_LIST_COUNT 3

/* The data group. `last_serial` counts its changes and recalls. */
byte version, last_serial, acknowledged_serial;
bool has_lease = true, is_recalling, is_mount_absent, has_data_group_restarted;

/* The lock group. */
bool has_notice, is_notice_confirmed, needs_session, has_lock_group_restarted;

/* The mount. `is_leased` stands for an unchanged lease serial since the start of an applied round,
 * and `is_round_valid` for the same since the start of the running one. */
byte kernel_version, listed_serial, list_count;
bool is_leased = true, is_round_running, is_round_valid, is_past_deadline, has_stale_size;

/* The network. */
bool has_list_request, has_list_reply, list_reply_has_lease, has_callback, has_answer;
bool has_grant, grant_has_notice, has_renewal, renewal_has_lease;
byte list_reply_version, list_reply_serial, grant_version;

inline raise_lease_serial() { is_leased = false; is_round_valid = false }

inline end_recall() {
  is_recalling = false; has_answer = false; has_callback = false; is_notice_confirmed = false
}

inline handle_data_group_reply(has_lease_flag) {
#ifndef WITHOUT_LEASE_FLAG
  if
  :: !has_lease_flag -> raise_lease_serial()
  :: else
  fi;
#endif
  is_past_deadline = false
}

#ifdef WITHOUT_WAIT_FOR_RECALL
#define MAY_CHANGE (!has_lease)
#else
#define MAY_CHANGE (!has_lease && !is_recalling)
#endif

#ifdef WITHOUT_ACKNOWLEDGED_LIST
#define MAY_GRANT_LEASE (!is_recalling)
#else
#define MAY_GRANT_LEASE (!is_recalling && acknowledged_serial == last_serial)
#endif

#ifdef WITHOUT_LEASE_DEADLINE
#define SKIPS_DATA_GROUP is_leased
#else
#define SKIPS_DATA_GROUP (is_leased && !is_past_deadline)
#endif

active proctype run_system() {
  do
  /* A change, and the recall before it. */
  :: d_step {
       has_lease && version < MAX_VERSION ->
       has_lease = false; is_recalling = true; has_callback = !is_mount_absent; last_serial++
     }
  :: d_step { MAY_CHANGE && version < MAX_VERSION -> version++; last_serial++ }
  :: d_step { has_callback -> has_callback = false; has_answer = true; raise_lease_serial() }
  :: d_step { is_recalling && !is_notice_confirmed -> has_notice = true; is_notice_confirmed = true }
  :: d_step { is_recalling && (has_answer || is_notice_confirmed) -> end_recall() }
  /* The mount's deadline passes first. It has no reply in flight that could still renew it. */
  :: d_step { !has_list_reply && !has_renewal -> is_past_deadline = true }
  :: d_step { is_recalling && is_past_deadline && !has_list_reply && !has_renewal -> end_recall() }
  :: d_step { !is_mount_absent && !has_renewal -> has_renewal = true; renewal_has_lease = has_lease }
  :: d_step { has_renewal -> has_renewal = false; handle_data_group_reply(renewal_has_lease) }

  /* A round. */
  :: d_step {
       !is_round_running && list_count < MAX_LIST_COUNT ->
       list_count++; is_round_running = true; is_round_valid = true; has_list_request = true
     }
  :: d_step {
       has_list_request && !is_mount_absent ->
       has_list_request = false; acknowledged_serial = listed_serial;
       has_lease = has_lease || MAY_GRANT_LEASE;
       has_list_reply = true; list_reply_has_lease = has_lease;
       list_reply_version = version; list_reply_serial = last_serial
     }
  :: d_step {
       has_list_reply ->
       has_list_reply = false; listed_serial = list_reply_serial;
       handle_data_group_reply(list_reply_has_lease)
     }
  :: d_step {
       is_round_running && !has_list_request && !has_list_reply ->
       is_round_running = false; kernel_version = list_reply_version;
#ifdef WITHOUT_SERIAL_FROM_ROUND_START
       is_leased = list_reply_has_lease
#else
       is_leased = is_leased || is_round_valid
#endif
     }

  /* A lock. The mount acknowledges a notice only after a reply that had it. */
  :: d_step {
       !has_grant && !needs_session ->
       has_grant = true; grant_has_notice = has_notice; grant_version = version
     }
  :: d_step {
       has_grant ->
       has_grant = false;
#ifndef WITHOUT_NOTICE_FLAG
       if
       :: grant_has_notice -> raise_lease_serial()
       :: else
       fi;
#endif
       has_stale_size = has_stale_size || (SKIPS_DATA_GROUP && kernel_version < grant_version)
     }
  :: d_step { has_notice && !has_grant -> raise_lease_serial(); has_notice = false }

  /* The restarts. Neither group stores a lease or a notice. */
  :: d_step {
       !has_lock_group_restarted ->
       has_lock_group_restarted = true; needs_session = true; has_notice = false
     }
  :: d_step {
       needs_session && !has_grant ->
       needs_session = false;
#ifndef WITHOUT_RECALL_AT_NEW_SESSION
       raise_lease_serial()
#endif
     }
  :: d_step {
       !has_data_group_restarted ->
       has_data_group_restarted = true; is_mount_absent = true; end_recall();
#ifdef WITHOUT_INHERITED_LEASE
       has_lease = false
#else
       has_lease = true
#endif
     }
  :: d_step {
       is_mount_absent && !has_list_reply && !has_renewal ->
       is_mount_absent = false; end_recall(); has_lease = true;
       last_serial = 0; acknowledged_serial = 0; listed_serial = 0;
#ifndef WITHOUT_RECALL_AT_RECLAIM
       raise_lease_serial()
#endif
     }
  od
}

ltl locks_show_current_sizes { [] !has_stale_size }
