/* The root group's registry of Linux clients (src/cluster/drain_exchange.h and host_registry.h).
 *
 * A host starts to use one group, and unlocks in another. The unlock's drain must include the first
 * group if the host has begun a change there. That group's lists can be delayed and reordered. It
 * fails over once, and its replaced primary keeps running. The root group restarts once,
 * with the list that it has made durable, or without one after a restore or an upgrade.
 *
 * Each WITHOUT_* macro removes one safeguard. */

#define LIST_COUNT 3

/* The host's group. Each primary, 0 or 1, has its own hosts and its own connection to the root. */
bool has_host[2], is_registered[2], has_change;
byte primary, connected_root[2], list_count;

/* The lists, in the order of their creation. A list's version is its primary and its index. */
mtype = { UNSENT, IN_TRANSIT, APPLIED, ENDED };
mtype list_state[LIST_COUNT] = UNSENT;
bool list_has_host[LIST_COUNT];
byte list_primary[LIST_COUNT], list_root[LIST_COUNT];
#define VERSION(index) (1 + list_primary[index] * LIST_COUNT + index)

/* The root group. A `registry_version` of 0 means that this instance has received no list. */
byte root, registry_version;
bool has_list, registry_has_host, has_durable_list, has_durable_host, has_missed_change;

#ifdef WITHOUT_LEASE_CHECK
#define MAY_SEND(sender) (sender <= primary)
#else
#define MAY_SEND(sender) (sender == primary)
#endif

#ifdef WITHOUT_UNLISTED_GROUPS
#define IS_GROUP_NAMED registry_has_host
#else
#define IS_GROUP_NAMED (registry_has_host || !has_list)
#endif

#ifdef WITHOUT_DURABLE_LIST
#define MAY_CONFIRM(index) (list_state[index] == APPLIED)
#else
#define MAY_CONFIRM(index) \
  (list_state[index] == APPLIED && list_root[index] == root && (has_durable_host || !list_has_host[index]))
#endif

inline send_list(sender) {
  list_state[list_count] = IN_TRANSIT; list_has_host[list_count] = has_host[sender];
  list_primary[list_count] = sender; list_root[list_count] = connected_root[sender]; list_count++
}

inline apply_list(index) {
  list_state[index] = APPLIED; has_list = true;
  if
#ifdef WITHOUT_VERSIONS
  :: true -> registry_version = VERSION(index); registry_has_host = false
#else
  :: VERSION(index) > registry_version -> registry_version = VERSION(index); registry_has_host = false
  :: else
#endif
  fi;
  registry_has_host = registry_has_host || list_has_host[index]
}

inline confirm_list(index) {
  list_state[index] = ENDED;
  is_registered[list_primary[index]] = is_registered[list_primary[index]] || list_has_host[index]
}

#define MAY_APPLY(index) (list_state[index] == IN_TRANSIT && list_root[index] == root)

active proctype run_system() {
  do
  :: d_step { !has_host[primary] -> has_host[primary] = true }
#ifdef WITHOUT_REGISTRATION
  :: d_step { has_host[primary] -> has_change = true }
#else
  :: d_step { is_registered[primary] -> has_change = true }
#endif
  :: d_step { connected_root[0] != root -> connected_root[0] = root }
  :: d_step { connected_root[1] != root -> connected_root[1] = root }
  :: d_step { list_count < LIST_COUNT && MAY_SEND(0) -> send_list(0) }
  :: d_step { list_count < LIST_COUNT && MAY_SEND(1) -> send_list(1) }
  :: d_step { MAY_APPLY(0) -> apply_list(0) }
  :: d_step { MAY_APPLY(1) -> apply_list(1) }
  :: d_step { MAY_APPLY(2) -> apply_list(2) }
  :: d_step { MAY_CONFIRM(0) -> confirm_list(0) }
  :: d_step { MAY_CONFIRM(1) -> confirm_list(1) }
  :: d_step { MAY_CONFIRM(2) -> confirm_list(2) }
  /* The host's row is durable before the reply to its CREATE_SESSION. */
  :: d_step { primary == 0 -> primary = 1; has_host[1] = has_host[0] }
  :: d_step { has_list -> has_durable_list = true; has_durable_host = registry_has_host }
  :: d_step { root == 0 -> root = 1; registry_version = 0; has_list = has_durable_list;
              registry_has_host = has_durable_host }
  :: d_step { root == 0 -> root = 1; registry_version = 0; has_list = false; registry_has_host = false }
  :: d_step { has_change && !IS_GROUP_NAMED -> has_missed_change = true }
  od
}

ltl drains_include_each_used_group { [] !has_missed_change }
