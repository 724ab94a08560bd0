#pragma once

#include <filesystem>

#include "backup/transfer_report.h"

namespace rangefs {

/// Checks a store that no server is using. Replays its log as a server would, verifies every
/// checksum, the directory tree and the free-space map, and with `reads_data` verifies every data
/// block. Repairs nothing. Fails if the store cannot be opened; other findings are problems in
/// `report`.
IoResult<> check_store(const std::filesystem::path& data_directory, bool reads_data,
                       TransferReport& report);

}  // namespace rangefs
