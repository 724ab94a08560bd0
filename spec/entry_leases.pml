/* Entry leases (src/state/model/entry_lease_table.h and src/mount/names/listed_entry_cache.h).
 *
 * A mount lists a directory and leases one of its files, again and again. Any client changes that
 * file. The grant, the recall and its answer can be delayed, reordered or lost, and the server
 * restarts once. A lookup must never find a version that a change has replaced.
 *
 * Each WITHOUT_* macro removes one safeguard. */

#define LEASE 2
#define MAX_TIME 6
#define MAX_SERIAL 2

byte now, version;

/* The mount. A grant belongs to the listing for which it was requested. */
byte send_time, cached_version, cache_expiry;
bool is_requesting, is_request_of_listing, has_found_old_version;

/* The network. Recalls and answers are indexed by the serial of their lease. */
bool has_request, has_grant, has_recall[MAX_SERIAL], has_answer[MAX_SERIAL];
byte granted_version;

/* The server. */
byte serial_count, expiry[MAX_SERIAL], inherited_expiry;
bool is_recalled[MAX_SERIAL], has_restarted;

#ifdef WITHOUT_WAIT_FOR_ANSWER
#define HAS_ENDED(serial) (expiry[serial] <= now || is_recalled[serial])
#else
#define HAS_ENDED(serial) (expiry[serial] <= now)
#endif

inline send_recall(serial) { is_recalled[serial] = true; has_recall[serial] = true }

inline receive_recall(serial) {
  has_recall[serial] = false;
  has_answer[serial] = true;
  cache_expiry = 0;
#ifndef WITHOUT_VOIDED_GRANT
  is_request_of_listing = false;
#endif
}

inline receive_answer(serial) { has_answer[serial] = false; expiry[serial] = 0 }

active proctype run_system() {
  do
  :: d_step { now < MAX_TIME -> now++ }
  :: d_step {
       !is_requesting && serial_count < MAX_SERIAL ->
       is_requesting = true; is_request_of_listing = true; has_request = true; send_time = now
     }
  :: d_step {
       has_request ->
       has_request = false; has_grant = true; granted_version = version;
       expiry[serial_count] = now + LEASE; serial_count++
     }
  :: d_step {
       has_grant ->
       has_grant = false; is_requesting = false;
#ifdef WITHOUT_SEND_TIME
       send_time = now;
#endif
       if
       :: is_request_of_listing -> cached_version = granted_version; cache_expiry = send_time + LEASE
       :: else
       fi
     }
  :: d_step { now < cache_expiry && cached_version != version -> has_found_old_version = true }
  :: d_step { now < expiry[0] && !is_recalled[0] -> send_recall(0) }
  :: d_step { now < expiry[1] && !is_recalled[1] -> send_recall(1) }
  :: d_step { has_recall[0] -> receive_recall(0) }
  :: d_step { has_recall[1] -> receive_recall(1) }
  :: d_step { has_answer[0] -> receive_answer(0) }
  :: d_step { has_answer[1] -> receive_answer(1) }
  :: d_step { version < 2 && HAS_ENDED(0) && HAS_ENDED(1) && inherited_expiry <= now -> version++ }
  :: d_step {
       !has_restarted ->
       has_restarted = true; expiry[0] = 0; expiry[1] = 0;
#ifndef WITHOUT_INHERITED_LEASES
       inherited_expiry = now + LEASE;
#endif
     }
  od
}

ltl lookups_are_current { [] !has_found_old_version }
