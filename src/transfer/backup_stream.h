#pragma once

// A backup is the line "rangefs backup 1\n", then the chunks of a snapshot, each after its length
// as a 32-bit big-endian number. It is written and read sequentially, so it can go through a pipe.

#include <cstdio>

#include "storage/log_store.h"

namespace rangefs {

using StdioFile = std::unique_ptr<FILE, int (*)(FILE*)>;

/// Passes a backup of `store` to `write_bytes`, piece by piece. `write_bytes` also gets the
/// progress so far.
IoResult<> produce_backup(
    LogStore& store,
    absl::FunctionRef<IoResult<>(std::string_view bytes, const SnapshotProgress&)> write_bytes);

/// Consumes the first line of `input`, and fails unless it is that of a backup.
IoResult<> read_backup_header(FILE* input, std::string_view name);

/// Reads a backup to its end, and verifies each chunk before passing it to `visitor`. Fails if the
/// input is damaged or incomplete. `name` names the input in messages.
IoResult<> read_backup(FILE* input, std::string_view name,
                       absl::FunctionRef<IoResult<>(std::string_view chunk)> visitor);

/// The bytes that precede `chunk` in a backup.
std::string encode_backup_prefix(std::string_view chunk, bool is_first);

}  // namespace rangefs
