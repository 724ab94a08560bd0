#pragma once

// Tells a mount which of its open files other clients have changed. A new size sets a flag in the
// mount's replies, and so reaches it with its next grant. If the mount can read the file, that also
// sends a callback, as does new data in a watched file, and the writer's reply waits until the
// mount has updated its kernel's size and dropped its cached pages.

#include "state/model/compound.h"
#include "wire/change_types.h"

namespace rangefs {

/// How long a writer waits for a mount that has pages of the file.
inline constexpr Duration kChangeAcknowledgementTimeout = std::chrono::seconds{1};

/// Call before the compound changes the data of `file`, whose mutex stays held until it has.
void report_change(Compound& compound, FileState& file, bool may_resize);

/// The bits of wire/change_types.h for SEQUENCE's status flags. Requires `client.mutex`.
uint32_t get_change_flags(const ServerState& server, const Client& client);

// No mutex may be held for the functions below.

/// Returns false if the watcher has acknowledged the change, or has failed to do so in time.
/// Otherwise arranges for `action` to run then.
bool defer_until_acknowledged(EventContext& context, const TriggeredWatch& watch,
                              std::function<void(EventContext&)> action);

Status acknowledge_changes(EventContext& context, Client& client, uint64_t serial);

NfsResult<nfs::ListChangedFilesResult> list_changed_files(EventContext& context, Client& client,
                                                          const nfs::ListChangedFilesArgs& args);

}  // namespace rangefs
