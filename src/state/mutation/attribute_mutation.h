#pragma once

#include "state/mutation/data_mutations.h"

namespace rangefs {

struct RequestedUpdate {
  MetadataUpdate update;
  bool has_client_time = false;       ///< Setting a time other than the present requires ownership.
  uint32_t umask = 0;                 ///< Only for a new file.
  bool has_only_permissions = false;  ///< It sets nothing but the mode, the owner and the group.
};

/// SETATTR, SETXATTR and REMOVEXATTR, of a file of any type. It takes the steps of a DataMutation
/// only if it sets the size. For a directory, the namespace mutex must be held as well as the
/// file's.
class AttributeMutation final : public DataMutation {
 public:
  AttributeMutation(Compound& compound, FileState& file, const FileMetadata& metadata,
                    const nfs::Stateid& stateid, const RequestedUpdate& requested)
      : DataMutation(compound, file, metadata, stateid, {requested.update.size.value_or(0)}),
        update_(requested.update),
        has_client_time_(requested.has_client_time),
        has_only_permissions_(requested.has_only_permissions) {}

 private:
  Status check_access() override;
  Status wait_for_conflicts() override;
  MutationEffects plan_effects() override;
  NfsResult<LogPosition> change_store(Store& store) override;
  void update_state() override;
  /// Whether it would only advance the change time, and by less than a clock tick.
  [[nodiscard]] bool is_redundant() const;

  MetadataUpdate update_;
  const bool has_client_time_;
  const bool has_only_permissions_;
};

}  // namespace rangefs
