#pragma once

#include "storage/store_view.h"

namespace rangefs {

/// SQLite applies the file with a database's name and such a suffix to the database at its next
/// open.
inline constexpr std::array<std::string_view, 2> kSqliteJournalSuffixes = {"-journal", "-wal"};

/// Whether the file starts with SQLite's header. False if that is unreadable.
[[nodiscard]] inline bool is_sqlite_database(const StoreView& view, const FileMetadata& file) {
  constexpr std::array<char, 16> kHeader{"SQLite format 3"};
  std::array<char, kHeader.size()> header{};
  return file.type == FileType::kRegular && file.size >= header.size() &&
         view.read_file_blocking(file.file_id, 0, header) && header == kHeader;
}

}  // namespace rangefs
