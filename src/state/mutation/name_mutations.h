#pragma once

// The mutations of directory entries. The namespace mutex must be held from the lookups that give a
// constructor its arguments until the object is destroyed.

#include <boost/container/static_vector.hpp>

#include "state/mutation/mutation.h"

namespace rangefs {

/// A name in a directory that the caller may search.
struct DirectoryEntry {
  const FileMetadata& directory;
  std::string_view name;
};

/// Whether `file`, an entry of `directory`, is a volume's root or above another group's volume. Its
/// rename gets kPerm, because after kXDev `mv` would copy its files and remove them.
[[nodiscard]] bool is_fixed_by_volume_map(const Compound& compound, const FileMetadata& directory,
                                          const FileMetadata& file);

/// CREATE, and an OPEN that creates.
class CreateMutation final : public Mutation {
 public:
  CreateMutation(Compound& compound, DirectoryEntry entry, const NewFile& file)
      : Mutation(compound), entry_(entry), file_(file) {}

  /// Valid once the mutation is applied.
  [[nodiscard]] const FileMetadata& get_created_file() const { return created_file_; }

 private:
  Status check_access() override;
  Status wait_for_conflicts() override;
  [[nodiscard]] std::array<FileId, 2> list_changed_files() const override { return {}; }
  MutationEffects plan_effects() override { return {}; }
  NfsResult<LogPosition> change_store(Store& store) override;

  DirectoryEntry entry_;
  NewFile file_;
  FileMetadata created_file_;
};

/// Changes the names of existing files, and so recalls their delegations.
class NameMutation : public Mutation {
 public:
  /// For kNameDryRun: checks the access and waits for the recalls, but changes nothing.
  Status recall_only();

 protected:
  using Mutation::Mutation;

  /// Locks each file whose names change, once no delegation of it can remain.
  virtual Status lock_files() = 0;
  /// The conflicts that remain after `lock_files`.
  virtual Status wait_for_other_conflicts() = 0;
  Status wait_for_conflicts() final;
  [[nodiscard]] std::array<FileId, 2> list_changed_files() const final {
    return {files_.front()->id, files_.size() > 1 ? files_.back()->id : 0};
  }
  /// Appends to `files_`.
  Status lock_file(FileId file_id);
  /// Fails if an open of one of `files_` denies writing.
  Status check_share_reservations();

  boost::container::static_vector<LockedFile, 2> files_;
};

class LinkMutation final : public NameMutation {
 public:
  LinkMutation(Compound& compound, DirectoryEntry entry, const FileMetadata& file)
      : NameMutation(compound), entry_(entry), file_(file) {}

 private:
  Status check_access() override;
  Status lock_files() override { return lock_file(file_.file_id); }
  Status wait_for_other_conflicts() override;
  MutationEffects plan_effects() override { return {}; }
  NfsResult<LogPosition> change_store(Store& store) override;

  DirectoryEntry entry_;
  const FileMetadata& file_;
};

class RemoveMutation final : public NameMutation {
 public:
  RemoveMutation(Compound& compound, DirectoryEntry entry, const FileMetadata& file)
      : NameMutation(compound), entry_(entry), file_(file) {}

 private:
  Status check_access() override;
  Status lock_files() override { return lock_file(file_.file_id); }
  Status wait_for_other_conflicts() override;
  MutationEffects plan_effects() override;
  NfsResult<LogPosition> change_store(Store& store) override;
  void update_state() override;

  DirectoryEntry entry_;
  const FileMetadata& file_;
};

class RenameMutation final : public NameMutation {
 public:
  /// `replaced_file` is the one at `target`, or null. It is not `file`.
  RenameMutation(Compound& compound, DirectoryEntry source, const FileMetadata& file,
                 DirectoryEntry target, const FileMetadata* replaced_file)
      : NameMutation(compound),
        source_(source),
        file_(file),
        target_(target),
        replaced_file_(replaced_file) {}

 private:
  Status check_access() override;
  Status lock_files() override;
  Status wait_for_other_conflicts() override;
  MutationEffects plan_effects() override;
  NfsResult<LogPosition> change_store(Store& store) override;
  void update_state() override;

  DirectoryEntry source_;
  const FileMetadata& file_;
  DirectoryEntry target_;
  const FileMetadata* replaced_file_;
};

}  // namespace rangefs
