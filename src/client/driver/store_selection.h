#pragma once

#include <map>
#include <optional>

#include "client/driver/server_greeting.h"

namespace rangefs::client {

/// Decides which store a client's configured addresses name. The address of a replaced member may
/// since have passed to another group. Performs no I/O. Not thread-safe.
class StoreSelection {
 public:
  explicit StoreSelection(std::vector<Endpoint> configured) : configured_(std::move(configured)) {}

  /// Ignores a server at another address than the configured ones.
  void record_answer(const ServerStream& server);
  [[nodiscard]] bool has_answer(const Endpoint& endpoint) const;
  /// Whether the addresses without an answer need not be asked.
  [[nodiscard]] bool is_decided() const;
  /// The store ID, which is empty if no member of a group has answered. A root group precedes the
  /// groups that have joined one, and then the store of the most addresses. No value after a tie,
  /// if two root groups answer, or if the only evidence is a minority of addresses in a group that
  /// is no root group.
  [[nodiscard]] std::optional<std::string> select_store() const;

 private:
  struct Candidate {
    bool is_root = false;
    size_t address_count = 0;  ///< Of the configured ones that answer for it, or that it lists.
    auto operator<=>(const Candidate&) const = default;
  };

  [[nodiscard]] std::map<std::string, Candidate> list_candidates() const;
  [[nodiscard]] bool has_several_root_groups() const;

  struct Answer {
    MemberList members;
    bool is_root = false;
  };

  std::vector<Endpoint> configured_;
  std::map<std::string, Answer> answers_;  // By address.
};

}  // namespace rangefs::client
