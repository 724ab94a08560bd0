#pragma once

// Each target accepts any bytes, and aborts if a property is violated.

#include <string_view>

#include "state/model/inspection.h"

namespace rangefs {

/// Each form of an ACL must convert back to the same one, and no conversion may widen access.
/// Returns whether `input` gave a valid NFSv4 ACL.
bool fuzz_acls(std::string_view input);
/// Whatever decodes as a wire type must encode to bytes that decode to the same value.
void fuzz_decoders(std::string_view input);
/// The records of a stream must not depend on how the stream is split into reads.
void fuzz_framing(std::string_view input);
/// Recovery from a damaged log must report corruption, or restore a prefix of the writes.
void fuzz_log(std::string_view input);
/// Runs `input` as a script of requests, faults and restarts against a server with valid sessions.
/// Every reply must be well-formed, and no two owners may hold conflicting locks.
/// Returns the statistics of the last server instance.
ServerStatistics fuzz_server(std::string_view input);

}  // namespace rangefs
