#pragma once

// How this project's clients tell administrators which program they act for. These are ordinary
// names to other servers, and no decision of the server rests on them.
//
//   client owner   "PROGRAM on HOST pid PID ..."
//   lock owner     "pid PID owner ID[ uid UID PROGRAM]"
//   machine name   "HOST[ pid PID uid UID PROGRAM]"

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace rangefs::nfs {

struct ProcessDescription {
  uint32_t process_id = 0;  ///< 0 if unknown.
  std::optional<uint32_t> uid;
  std::string program;
};

/// " uid UID PROGRAM", or nothing if the user is unknown.
std::string format_process_details(const ProcessDescription& process);
/// For a lock owner or a machine name.
ProcessDescription parse_process_name(std::string_view name);
ProcessDescription parse_client_owner(std::string_view owner);
/// Whether `owner` has the form of the library's, which ends in at least 64 secret random bits.
bool has_owner_secret(std::string_view owner);

}  // namespace rangefs::nfs
