#pragma once

// The mutations of one regular file's data and size. The file's mutex must be held from the read of
// `metadata` until the object is destroyed.

#include "state/arbitration/io_access.h"
#include "state/linux_compat/stale_page_guard.h"
#include "state/mutation/mutation.h"

namespace rangefs {

/// Changes `range` of a file by the authority of `stateid`.
class DataMutation : public Mutation {
 protected:
  DataMutation(Compound& compound, FileState& file, const FileMetadata& metadata,
               const nfs::Stateid& stateid, LockRange range)
      : Mutation(compound), request_{file, metadata, stateid, nfs::kShareWrite, range} {}

  Status check_access() override;
  Status wait_for_conflicts() override;
  [[nodiscard]] std::array<FileId, 2> list_changed_files() const final {
    return {request_.file.id};
  }
  MutationEffects plan_effects() override;
  /// Call before the data changes.
  Status clear_set_id_bits(Store& store);

  const IoRequest request_;
  NamedState state_;  ///< Set by `check_access`.
};

class WriteMutation final : public DataMutation {
 public:
  WriteMutation(Compound& compound, FileState& file, const FileMetadata& metadata,
                const nfs::WriteArgs& args)
      : DataMutation(compound, file, metadata, args.stateid,
                     get_io_range(args.offset, args.data.size())),
        args_(args),
        data_(args.data.substr(0, kMaxIoSize)) {}

  /// Valid once the mutation is applied.
  [[nodiscard]] nfs::WriteResult get_result() const;

 private:
  Status wait_for_conflicts() override;
  MutationEffects plan_effects() override;
  NfsResult<LogPosition> change_store(Store& store) override;
  /// Whether `part` is the whole write, is stable, and changes neither the size nor the mode.
  [[nodiscard]] bool is_stable_overwrite(ByteSpan part) const;
  NfsResult<LogPosition> store_part(Store& store, ByteSpan part);

  const nfs::WriteArgs& args_;
  const std::string_view data_;  ///< The part of `args_.data` that is written.
  bool is_unstable_ = false;
};

class AllocateMutation final : public DataMutation {
 public:
  AllocateMutation(Compound& compound, FileState& file, const FileMetadata& metadata,
                   const nfs::Stateid& stateid, ByteSpan span)
      : DataMutation(compound, file, metadata, stateid,
                     get_io_range(std::max(span.offset, metadata.size), span.end - span.offset)),
        span_(span) {}

 private:
  NfsResult<LogPosition> change_store(Store& store) override;

  const ByteSpan span_;
};

class DeallocateMutation final : public DataMutation {
 public:
  DeallocateMutation(Compound& compound, FileState& file, const FileMetadata& metadata,
                     const nfs::Stateid& stateid, ByteSpan span)
      : DataMutation(compound, file, metadata, stateid,
                     get_io_range(span.offset, span.end - span.offset)),
        hole_{span.offset, std::min(span.end, metadata.size)} {}

 private:
  Status wait_for_conflicts() override;
  NfsResult<LogPosition> change_store(Store& store) override;
  [[nodiscard]] bool is_past_end_of_file() const { return hole_.offset >= hole_.end; }

  const ByteSpan hole_;  ///< Clipped to the file.
};

/// The truncation by an OPEN of an existing file, which has no stateid yet. The OPEN has checked
/// the share reservations.
class OpenTruncation final : public DataMutation {
 public:
  OpenTruncation(Compound& compound, FileState& file, const FileMetadata& metadata)
      : DataMutation(compound, file, metadata, nfs::kInvalidStateid, {}) {}

 private:
  Status check_access() override;
  Status wait_for_conflicts() override;
  MutationEffects plan_effects() override;
  NfsResult<LogPosition> change_store(Store& store) override;
};

}  // namespace rangefs
