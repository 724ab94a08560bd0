#include "backup/backup_chain.h"

#include <boost/icl/interval_set.hpp>

namespace rangefs {
namespace {

using Interval = boost::icl::right_open_interval<uint64_t>;
using IntervalSet = boost::icl::interval_set<uint64_t, std::less, Interval>;

bool is_older(const BackupFile& first, const BackupFile& second) {
  const auto get_age = [](const BackupFile& file) {
    return std::pair{file.get_header().value_or(BackupHeader{}).cursor.position,
                     file.get_create_time()};
  };
  return get_age(first) < get_age(second);
}

HistoryPoint get_history_point(const BackupFile& file) {
  HistoryPoint point{.position = file.get_header().value_or(BackupHeader{}).cursor.position};
  if (!file.get_epoch_ids().empty()) point.last_id = file.get_epoch_ids().back();
  return point;
}

/// After the rollback of a data directory, positions do not tell which backup is the newest. The
/// times only add refusals: where the epoch IDs prove nothing, and within one epoch, which a server
/// that is restored with its memory continues. Requires that the rows have been read.
IoResult<> check_is_newest(const BackupFile& newest, const std::vector<BackupFile>& unused_files) {
  const HistoryPoint newest_point = get_history_point(newest);
  for (const BackupFile& file : unused_files) {
    const HistoryPoint point = get_history_point(file);
    const Ancestry ancestry = find_ancestry(point, newest.get_epoch_ids(), newest_point.position);
    if (ancestry == Ancestry::kAncestor && point.last_id != newest_point.last_id) continue;
    const bool is_later = file.get_create_time() > newest.get_create_time();
    if (!is_later && ancestry != Ancestry::kDiverged) continue;
    return make_io_error(IoErrorKind::kInvalid,
                         "{} {} {} but does not continue it; name only one of them, with its bases",
                         file.get_name(), is_later ? "was taken after" : "may be newer than",
                         newest.get_name());
  }
  return {};
}

}  // namespace

IoResult<BackupChain> BackupChain::open(const std::vector<std::filesystem::path>& paths,
                                        const BackupFile::Observer& observer) {
  std::vector<BackupFile> files;
  for (const std::filesystem::path& path : paths) {
    auto file = BackupFile::open(path, observer);
    RANGEFS_RETURN_IF_ERROR(file);
    files.push_back(std::move(*file));
  }
  auto chain = select_files(files);
  RANGEFS_RETURN_IF_ERROR(chain);
  for (BackupFile& file : files) {
    // Reads the epoch IDs. Damage to a backup that is not needed prevents no restore.
    static_cast<void>(file.visit_rows([](const auto&...) { return IoResult<>{}; }));
    // A newer backup could follow this one.
    RANGEFS_RETURN_IF_ERROR(file.skip_contents());
  }
  chain->unused_files_ = std::move(files);
  return chain;
}

IoResult<> BackupChain::check_files(std::vector<BackupFile> files) {
  auto chain = select_files(files);
  RANGEFS_RETURN_IF_ERROR(chain);
  return check_is_newest(chain->get_newest(), files);
}

IoResult<BackupChain> BackupChain::select_files(std::vector<BackupFile>& files) {
  auto next = std::max_element(files.begin(), files.end(), is_older);
  for (const BackupFile& file : files) {
    // Only the wall clock could tell its order.
    if (!file.get_header() && files.size() > 1) {
      return make_io_error(
          IoErrorKind::kInvalid,
          "{} has format version 1 and is complete; name it alone, or leave it out",
          file.get_name());
    }
    if (file.get_header() && next->get_header() &&
        file.get_header()->store_id != next->get_header()->store_id) {
      return make_io_error(IoErrorKind::kInvalid, "{} and {} are backups of different stores",
                           file.get_name(), next->get_name());
    }
  }
  BackupChain chain;
  while (true) {
    const BackupFile& file = chain.files_.emplace_back(std::move(*next));
    files.erase(next);
    const uint64_t base_id = file.get_header().value_or(BackupHeader{}).base_backup_id;
    if (base_id == 0) return chain;
    next = std::find_if(files.begin(), files.end(), [&](const BackupFile& other) {
      return other.get_header() && other.get_header()->backup_id == base_id;
    });
    if (next == files.end()) {
      return make_io_error(IoErrorKind::kInvalid,
                           "{} is incremental; also name the backup that was its --base",
                           file.get_name());
    }
  }
}

std::vector<std::string> BackupChain::list_names() const {
  std::vector<std::string> names;
  names.reserve(files_.size());
  for (const BackupFile& file : files_) names.push_back(file.get_name());
  return names;
}

void BackupChain::report_damage(TransferReport& report) const {
  for (const BackupFile& file : files_) {
    if (!file.get_data_status()) report.print_note(file.get_data_status().error().message);
  }
}

IoResult<> BackupChain::visit_rows(StoreView::RowVisitor visitor) {
  RANGEFS_RETURN_IF_ERROR(
      files_.front().visit_rows([&](const MetadataKey& key, std::string_view value) {
        if (const auto file = decode_file_row(key, value)) size_limits_[key.id] = file->size;
        return visitor(key, value);
      }));
  return check_is_newest(files_.front(), unused_files_);
}

IoResult<> BackupChain::limit_sizes(BackupFile& base) {
  const auto newer_limits = std::exchange(size_limits_, {});
  return base.visit_rows([&](const MetadataKey& key, std::string_view value) {
    if (const auto file = decode_file_row(key, value); file && newer_limits.contains(key.id)) {
      size_limits_[key.id] = std::min(file->size, newer_limits.at(key.id));
    }
    return IoResult<>{};
  });
}

IoResult<> BackupChain::visit_data(const FileIdSet* file_ids, BackupFile::RangeVisitor visitor) {
  absl::flat_hash_map<FileId, IntervalSet> newer_ranges;
  for (BackupFile& file : files_) {
    if (&file != &files_.front()) RANGEFS_RETURN_IF_ERROR(limit_sizes(file));
    RANGEFS_RETURN_IF_ERROR(
        file.visit_ranges(file_ids, [&](const BackupRange& range) -> IoResult<> {
          const uint64_t end_offset =
              std::min(range.offset + range.length, size_limits_[range.file_id]);
          if (end_offset <= range.offset) return {};
          const Interval interval{range.offset, end_offset};
          IntervalSet& newer = newer_ranges[range.file_id];
          if (!range.data.empty() || range.is_lost) {
            IntervalSet parts{interval};
            for (auto [overlap, end] = newer.equal_range(interval); overlap != end; ++overlap) {
              parts -= *overlap;
            }
            for (const Interval& part : parts) {
              const auto data = range.is_lost
                                    ? std::string_view{}
                                    : range.data.substr(part.lower() - range.offset, length(part));
              RANGEFS_RETURN_IF_ERROR(
                  visitor({range.file_id, part.lower(), length(part), data, range.is_lost}));
            }
          }
          if (&file != &files_.back()) newer += interval;
          return {};
        }));
  }
  return {};
}

}  // namespace rangefs
