/* The release of a killed program's locks (src/client/core/dead_client_release.cpp).
 *
 * The program has a lock in one group, and sends changes to another, which the network can delay
 * and which its successor may never reach. No change may land after the lock has passed on.
 *
 * Each WITHOUT_* macro removes one safeguard. */

#define WINDOW 2
#define MAX_TIME 8
#define NO_DEADLINE 255

byte now;

/* The program, and its instance file. */
bool is_alive = true, has_window = true, is_recorded_as_bounded = true;
bool has_change;
byte change_deadline;

/* The successor, and the groups. */
byte proof_time;
bool has_proof, is_fenced, has_passed_on, has_landed_late;

#ifdef WITHOUT_WAIT_FOR_WINDOW
#define HAS_WINDOW_PASSED true
#else
#define HAS_WINDOW_PASSED (now >= proof_time + WINDOW)
#endif

active proctype run_system() {
  do
  :: d_step { now < MAX_TIME -> now++ }
  :: d_step {
       is_alive && !has_change ->
       has_change = true;
#ifdef WITHOUT_DEADLINE
       change_deadline = NO_DEADLINE
#else
       change_deadline = (has_window -> now + WINDOW : NO_DEADLINE)
#endif
     }
  /* A slow link. The record and the end of the window are two steps, and a kill can part them. */
  :: d_step { is_alive && is_recorded_as_bounded -> is_recorded_as_bounded = false }
#ifdef WITHOUT_RECORD_BEFORE_CHANGE
  :: d_step { is_alive && has_window -> has_window = false }
#else
  :: d_step { is_alive && has_window && !is_recorded_as_bounded -> has_window = false }
#endif
  :: d_step {
       has_change ->
       has_change = false;
       has_landed_late = has_landed_late || (has_passed_on && !is_fenced && now < change_deadline)
     }
  :: d_step { is_alive -> is_alive = false }
  :: d_step { !is_alive && !has_proof -> has_proof = true; proof_time = now }
  :: d_step { has_proof && !is_fenced -> is_fenced = true }
  :: d_step {
       has_proof && (is_fenced || (is_recorded_as_bounded && HAS_WINDOW_PASSED)) ->
       has_passed_on = true
     }
  od
}

ltl no_change_lands_late { [] !has_landed_late }
