#pragma once

// What reads and writes have in common: the division of one call into concurrent requests.

#include "client/model/file_state.h"
#include "client/session/errors.h"

namespace rangefs::client {

inline constexpr uint64_t kMaxFileOffset = std::numeric_limits<int64_t>::max();

[[nodiscard]] inline std::string_view view_data(std::span<const std::byte> data) {
  return {reinterpret_cast<const char*>(data.data()), data.size()};
}

/// True while no other client can change the `size` bytes at `offset`. `size` must be positive.
[[nodiscard]] inline bool may_cache_bytes(const CoreState& core, const FileState& file,
                                          uint64_t offset, uint64_t size) {
  return core.may_cache(file, {offset, offset + size - 1});
}

/// One read or write call. Its streams take consecutive chunks until none is left.
struct Transfer {
  OpenReference open;
  uint64_t offset = 0;
  size_t size = 0;  ///< A read lowers it at the end of the file.

  FilePin pin;
  size_t next_position = 0;
  size_t stream_count = 0;
  std::optional<Error> error;
};

class TransferStream : public Request {
 public:
  /// `transfer` must outlive the stream.
  TransferStream(CoreState& core, Transfer& transfer);

  bool encode(CallBuilder& builder) final;
  void handle_reply(Reply& reply) final;
  void handle_failure(const Error& error) final;

 protected:
  /// Returns true if it has arranged to submit the stream later, instead of sending the chunk now.
  virtual bool defer_chunk() { return false; }
  /// Appends the operation for `size` bytes at `position` of the transfer.
  virtual void encode_chunk(CallBuilder& builder, size_t position, uint32_t size) = 0;
  /// Returns the number of bytes transferred, or nothing if the result is a failure or is invalid.
  virtual std::optional<size_t> decode_chunk(Reply& reply, size_t position, uint32_t size) = 0;
  /// Follows each `encode_chunk` at least once, whatever became of the request.
  virtual void end_attempt() = 0;
  /// Whether the chunk, whose `decode_chunk` has failed with `status`, is sent again.
  [[nodiscard]] virtual bool needs_retry(nfs::Status status) const { return is_transient(status); }
  virtual void handle_stream_end() {}
  /// Called on the stream that ends last.
  virtual void complete_transfer() = 0;

  /// For the end of `encode_chunk`, whose `decode_chunk` must then read all its results. Appends a
  /// request of the PiggybackQueue, unless the chunk could delay it for long.
  void encode_piggyback(CallBuilder& builder, LockKind access);
  /// Continues after `size` bytes of the current chunk.
  void advance_stream(size_t size);
  [[nodiscard]] size_t get_position() const { return position_; }
  [[nodiscard]] uint32_t get_attempt_size() const { return attempt_size_; }

  CoreState& core_;
  FileState& file_;

 private:
  /// Returns false if this stream has nothing more to do.
  bool select_chunk();
  void finish_stream();

  Transfer& transfer_;
  CombinedRequests piggyback_;
  size_t position_ = 0;
  size_t end_position_ = 0;
  uint32_t attempt_size_ = 0;
};

/// Submits the streams of `transfer`, whose size must be positive.
template <typename Stream, typename Call>
void start_transfer(CoreState& core, Call transfer) {
  constexpr size_t kMaxStreamCount = 8;
  const auto call = std::make_shared<Call>(std::move(transfer));
  call->pin = FilePin{core, call->open->file};
  const size_t chunk_count = (call->size - 1) / core.session.get_max_io_size() + 1;
  for (size_t index = 0; index < std::min(chunk_count, kMaxStreamCount); ++index) {
    core.session.submit(std::make_shared<Stream>(core, call));
  }
}

}  // namespace rangefs::client
