#pragma once

#include "wire/witness_types.h"

namespace rangefs::client {

/// Other clients' recovery entries that a restart of the server may lose (docs/delegations.md).
class WitnessedEntries {
 public:
  /// Returns false, and adds nothing, if nfs::kMaxWitnessedEntryCount entries are not yet durable.
  bool add_entry(const nfs::ServerEpoch& epoch, const nfs::CallbackWitnessArgs& args) {
    std::erase_if(report_.entries, [&](const nfs::ReportedEntry& reported) {
      return reported.epoch == epoch && reported.entry.position <= args.durable_position;
    });
    if (report_.entries.size() >= nfs::kMaxWitnessedEntryCount) return false;
    report_.entries.push_back({epoch, args.entry});
    return true;
  }
  [[nodiscard]] const nfs::ReportWitnessedArgs& get_report() const { return report_; }
  /// Call with the result of a report. No entry may have been added since it was sent.
  void clear_entries() { report_.entries.clear(); }

 private:
  nfs::ReportWitnessedArgs report_;
};

}  // namespace rangefs::client
