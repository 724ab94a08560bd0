#pragma once

#include "wire/file_types.h"

namespace rangefs::nfs {

/// Encodes one COMPOUND call as an RPC record.
class CompoundBuilder {
 public:
  /// Discards the previous call and keeps its buffer.
  void begin_call(uint32_t xid, const OpaqueAuth& credential, uint32_t minor_version = 1) {
    begin_record(writer_, xid, MessageType::kCall);
    writer_(CallHeader{.credential = credential}, CompoundHeader{.minor_version = minor_version});
    count_offset_ = writer_.get_size() - 4;
    operation_count_ = 0;
  }
  template <typename... Args>
  void add_operations(const Args&... args) {
    (writer_(Args::kOp, args), ...);
    operation_count_ += sizeof...(Args);
  }
  /// The record with its marker, valid until the next call of any method.
  std::string_view finish_call() {
    writer_.set_word(count_offset_, operation_count_);
    return finish_record(writer_);
  }
  [[nodiscard]] uint32_t get_operation_count() const { return operation_count_; }
  [[nodiscard]] size_t get_size() const { return writer_.get_size(); }

 private:
  XdrWriter writer_;
  size_t count_offset_ = 0;
  uint32_t operation_count_ = 0;
};

}  // namespace rangefs::nfs
