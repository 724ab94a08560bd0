#pragma once

// The only way to change a file or a name. `submit_mutation` gives a call its MutationToken, and
// CallBuilder accepts a modifying operation only from a token.

#include "client/fencing/write_fence.h"

namespace rangefs::client {

/// The permission for one mutation, which the WriteFence counts as pending until `end_mutation`.
class MutationToken {
 public:
  /// Fails if the client is fenced, or was at `mutation.stamp`, or if `mutation.open` is not
  /// writable.
  [[nodiscard]] static Result<MutationToken> begin_mutation(CoreState& core,
                                                            const Mutation& mutation);
  /// Call it once, for one copy, when no request of the mutation is in flight or after an abort.
  void end_mutation() const { fence_->remove_mutation(serial_); }

  /// If the client has been fenced since the mutation began, the session fails the request instead
  /// of sending it.
  void add_operation(CallBuilder& builder, const auto& args) const {
    builder.add_mutation(args, !fence_->permits_mutation(stamp_));
  }
  /// Orders the client's mutations by their start.
  [[nodiscard]] uint64_t get_serial() const { return serial_; }

 private:
  MutationToken(WriteFence& fence, FenceStamp stamp, uint64_t serial)
      : fence_(&fence), stamp_(stamp), serial_(serial) {}

  WriteFence* fence_;
  FenceStamp stamp_;
  uint64_t serial_;
};

/// Begins `mutation` and calls `submit(token, done)`, which submits its requests. `done` ends the
/// mutation and calls `callback`. If the mutation is refused, only `callback` runs.
template <typename T>
void submit_mutation(CoreState& core, const Mutation& mutation, Callback<T> callback,
                     const auto& submit) {
  const Result<MutationToken> token = MutationToken::begin_mutation(core, mutation);
  if (!token) return callback(tl::make_unexpected(token.error()));
  submit(*token, Callback<T>{[token = *token, callback = std::move(callback)](Result<T> result) {
    token.end_mutation();
    callback(std::move(result));
  }});
}

}  // namespace rangefs::client
