#pragma once

#include <deque>
#include <map>

#include "base/unique_fd.h"
#include "wire/compound_builder.h"

namespace rangefs {

/// A blocking NFSv4.1 client for tests that need exact requests or statuses. It has a backchannel
/// but answers no callback. Not thread-safe. Throws std::runtime_error if the connection fails.
class WireClient {
 public:
  struct Reply {
    nfs::Status status = nfs::Status::kOk;
    std::string results;  ///< From the result of the first operation after the LOOKUP.
  };

  /// With one slot, the server parks no request and answers at once.
  explicit WireClient(const std::string& address, uint32_t slot_count = 1);

  /// Sends SEQUENCE, PUTROOTFH, LOOKUP of `name` and `arguments`, without waiting.
  template <typename... Args>
  void send_request(uint32_t slot_id, std::string_view name, const Args&... arguments) {
    begin_call(slot_id);
    builder_.add_operations(nfs::PutRootFhArgs{}, nfs::LookupArgs{name}, arguments...);
    finish_call();
  }
  Reply receive_reply();

  /// Opens the file for reading and writing. Throws on failure.
  nfs::OpenResult open_file(std::string_view name, uint32_t want);
  /// Opens the file, requests an exclusive lock without waiting and closes the file.
  /// Returns the first status that is not kOk, if any.
  nfs::Status probe_lock(std::string_view name, uint64_t offset, uint64_t length);

  static nfs::LockArgs make_lock(const nfs::Stateid& open_stateid, uint64_t offset,
                                 uint64_t length);

 private:
  void begin_call(std::optional<uint32_t> slot_id);
  void finish_call();
  /// Calls an operation that needs no session.
  template <typename Result, typename Args>
  Result call_alone(const Args& arguments);

  UniqueFd socket_;
  RecordAssembler assembler_;
  std::deque<std::string> records_;
  nfs::CompoundBuilder builder_;
  uint32_t xid_ = 0;
  nfs::SessionId session_id_{};
  std::map<uint32_t, uint32_t> sequence_ids_;
};

}  // namespace rangefs
