#pragma once

// The one path by which a request changes a file or a directory.

#include <array>
#include <vector>

#include "state/model/compound.h"

namespace rangefs {

/// What follows from a mutation, besides the change of the store.
struct MutationEffects {
  /// The file whose data or size changes. Its mutex is held.
  FileState* written_file = nullptr;
  LockRange written_range;
  bool may_resize = false;
  /// The reply does not wait until the change is durable.
  bool is_unstable = false;
  /// A removal, or a truncation to size 0. It is accepted even if the audit log is out of space.
  bool frees_space = false;
  std::vector<FileChange> audit_events;
  /// With `audit_events`: a file or directory whose change attribute the mutation advances.
  FileId changed_file_id = 0;
};

/// One change that a request asks for. Only `apply_mutation` calls the steps, in the order of their
/// declaration, and a step that fails or returns kSuspended ends the attempt. The object refers to
/// its constructor's arguments, so it lives for one attempt.
class Mutation {
 public:
  Mutation(const Mutation&) = delete;
  Mutation& operator=(const Mutation&) = delete;
  virtual ~Mutation() = default;

 protected:
  explicit Mutation(Compound& compound) : compound_(compound) {}

  /// Whether the caller may make the change. Starts no recall.
  virtual Status check_access() = 0;
  /// Returns kOk once no other client's state or cache conflicts with the change.
  virtual Status wait_for_conflicts() = 0;
  /// The existing files whose attributes or names change, padded with 0. Their mutexes are held.
  [[nodiscard]] virtual std::array<FileId, 2> list_changed_files() const = 0;
  virtual MutationEffects plan_effects() = 0;
  /// Returns the position that the reply depends on.
  virtual NfsResult<LogPosition> change_store(Store& store) = 0;
  /// Brings the protocol state in line with the changed store.
  virtual void update_state() {}

  Compound& compound_;

  friend Status apply_mutation(Mutation& mutation);
};

/// Checks the compound's deadline, the caller's access and the conflicts, changes the store, and
/// makes the reply wait until the change is durable and the mounts that cache the file know of it.
Status apply_mutation(Mutation& mutation);

}  // namespace rangefs
