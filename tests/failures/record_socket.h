#pragma once

#include <optional>
#include <string>
#include <vector>

#include "wire/rpc.h"

namespace rangefs {

/// Sends `record` after a record marker. Returns false if the connection has ended.
bool write_record(int socket, std::string_view record);

/// Returns the records that the available input completes, or nothing if the connection has ended.
std::optional<std::vector<std::string>> read_records(int socket, RecordAssembler& assembler);

}  // namespace rangefs
