#pragma once

// JSON forms of the protocol core's reports, shared by the commands and the audit log.

#include <string>

#include "admin/admin_request.h"
#include "state/model/inspection.h"

namespace rangefs {

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>{duration}.count();
}

/// A hash of the client ID, which is a secret: whoever knows it can use the client's state.
/// 16 hexadecimal digits, because JSON readers round 64-bit numbers.
std::string format_client_id(uint64_t client_id);

/// Returns `row` followed by the columns that identify `client`.
AdminJson append_client_columns(AdminJson row, const ClientName& client);

AdminJson describe_client(const ClientReport& client);
/// The length is null for a range without an end.
AdminJson append_range_columns(AdminJson row, LockRange range);

/// From a number of seconds. Bounded, so that adding it to a time point cannot overflow.
Duration get_duration_argument(const AdminJson& arguments, const char* name);

}  // namespace rangefs
