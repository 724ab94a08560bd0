#pragma once

// The recall and the end of every kind of delegation (RFC 8881 section 10.4.4). Every function
// requires the file's mutex, which orders every grant against every recall.

#include <span>

#include "state/model/compound.h"
#include "wire/handoff_types.h"

namespace rangefs {

/// Asks the holder to give up `range`, which means the whole file unless it may keep ranges. Does
/// nothing if it has been asked.
void begin_recall(EventContext& context, FileState& file, const Delegation& delegation,
                  LockRange range = {});

/// When a call that has waited since `call_start_time` must stop waiting for the recall of `range`.
/// kNever if that recall is as old as the call, so that its own bound ends the wait.
/// Precondition: `begin_recall` of `range`.
LeaseTime get_call_deadline(const EventContext& context, const Recall& recall, LockRange range,
                            LeaseTime call_start_time);

/// Recalls every delegation of the file. These recalls revoke a holder whose lease has expired.
void recall_for_administrator(EventContext& context, FileState& file);

/// Resends the recall, marks it overdue, or wakes the requests that may now revoke its holder, as
/// time requires. Precondition: a recall has begun.
void check_recall(EventContext& context, FileState& file, const Delegation& delegation);

/// Takes back returned bytes of a range delegation, which ends with its last extent, and wakes the
/// requests that waited for them.
/// Returns false, and changes nothing, if the delegation is so fragmented that the client has
/// ignored a recall of all of it, unless `ranges` is the whole file.
bool release_ranges(EventContext& context, FileState& file, const Delegation& delegation,
                    std::span<const nfs::ByteRange> ranges);

/// Makes server locks of the client's locks, and replaces its write delegation with the kept
/// extents. Does nothing if that delegation has ended. After a failure it remains.
Status apply_handoff(EventContext& context, FileState& file, const Client& client,
                     const nfs::HandOverArgs& args);

/// Destroys the delegation and wakes the requests that waited for it.
void end_delegation(EventContext& context, FileState& file, const Delegation& delegation);

DelegationReport describe_delegation(const ServerState& server, const FileState& file,
                                     const Delegation& delegation);

}  // namespace rangefs
