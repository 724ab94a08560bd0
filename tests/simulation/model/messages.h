#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>

#include "wire/file_types.h"

namespace rangefs::simulation {

/// The parts of an RPC message that the simulator checks or traces.
struct MessageSummary {
  uint32_t xid = 0;
  bool is_call = false;
  nfs::Status status = nfs::Status::kOk;  ///< Of a reply.
  bool has_witnessed_entry = false;       ///< Of a callback.
  bool renews_lease = false;              ///< A reply that starts with a successful SEQUENCE.
  std::string recalled_state;             ///< The `other` field of the stateid in a CB_RECALL.
  std::vector<nfs::ReferringCallList> referring_calls;
};

/// `record` has no record marker.
MessageSummary summarize_message(std::string_view record, bool is_from_server);

struct OperationSummary {
  nfs::Op op = nfs::Op::kIllegal;
  std::string description;
};

struct CompoundSummary {
  size_t operation_count_offset = 0;
  nfs::SequenceArgs sequence;
  bool asks_for_new_lock = false;
  /// Ends early after a namespace operation, whose arguments are not decoded.
  std::vector<OperationSummary> operations;

  [[nodiscard]] size_t count_operations(nfs::Op op) const {
    return std::count_if(operations.begin(), operations.end(),
                         [op](const OperationSummary& operation) { return operation.op == op; });
  }
};

/// `record` is a COMPOUND call without its record marker.
CompoundSummary summarize_compound(std::string_view record);

/// For traces: the operations of a request, or the status of a reply.
std::string describe_message(std::string_view record, bool is_from_server);

}  // namespace rangefs::simulation
