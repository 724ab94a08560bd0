#pragma once

// ONC RPC version 2 (RFC 5531): message headers, credentials and record marking.

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <string>
#include <string_view>

#include "wire/xdr.h"

namespace rangefs {

inline constexpr uint32_t kRpcVersion = 2;
inline constexpr uint32_t kNfsProgram = 100003;
inline constexpr uint32_t kNfsVersion = 4;
inline constexpr uint32_t kCallbackVersion = 1;
inline constexpr uint32_t kNullProcedure = 0;
inline constexpr uint32_t kCompoundProcedure = 1;
/// Largest READ or WRITE payload.
inline constexpr uint32_t kMaxIoSize = 1 << 20;
/// Largest RPC message, without its record marker.
inline constexpr uint32_t kMaxRecordSize = kMaxIoSize + 8192;
/// Body of the reply verifier that accepts an AUTH_TLS probe (RFC 9289 section 4.1).
inline constexpr std::string_view kStartTlsVerifier = "STARTTLS";

enum class MessageType : uint32_t { kCall = 0, kReply = 1 };
enum class AuthFlavor : uint32_t { kNone = 0, kSys = 1, kGss = 6, kTls = 7 };
enum class AcceptStatus : uint32_t {
  kSuccess = 0,
  kProgramUnavailable = 1,
  kProgramMismatch = 2,
  kProcedureUnavailable = 3,
  kGarbageArguments = 4,
  kSystemError = 5,
};
enum class ReplyStatus : uint32_t { kAccepted = 0, kDenied = 1 };
enum class RejectStatus : uint32_t { kRpcMismatch = 0, kAuthError = 1 };
enum class AuthStatus : uint32_t { kOk = 0, kBadCredential = 1, kTooWeak = 5 };

struct OpaqueAuth {
  AuthFlavor flavor = AuthFlavor::kNone;
  std::string_view body;
};

/// The body of an AUTH_SYS credential.
struct AuthSys {
  static constexpr size_t kMaxGroupCount = 16;

  uint32_t stamp = 0;
  std::string_view machine_name;
  uint32_t uid = 0;
  uint32_t gid = 0;
  boost::container::static_vector<uint32_t, kMaxGroupCount> groups;

  static void code_fields(XdrWriter& writer, const AuthSys& self);
  static void code_fields(XdrReader& reader, AuthSys& self);
};

/// Begins every message.
struct MessagePrefix {
  uint32_t xid = 0;
  MessageType type = MessageType::kCall;
};

/// Follows the prefix of a call.
struct CallHeader {
  uint32_t rpc_version = kRpcVersion;
  uint32_t program = kNfsProgram;
  uint32_t version = kNfsVersion;
  uint32_t procedure = kCompoundProcedure;
  OpaqueAuth credential;
  OpaqueAuth verifier;
};

/// Follows the prefix of a reply. The default value is a successful reply.
struct ReplyHeader {
  ReplyStatus status = ReplyStatus::kAccepted;
  OpaqueAuth verifier;
  AcceptStatus accept_status = AcceptStatus::kSuccess;
  RejectStatus reject_status = RejectStatus::kAuthError;
  AuthStatus auth_status = AuthStatus::kOk;
  uint32_t lowest_version = 0;
  uint32_t highest_version = 0;

  [[nodiscard]] bool is_success() const {
    return status == ReplyStatus::kAccepted && accept_status == AcceptStatus::kSuccess;
  }
  static void code_fields(auto& coder, auto& self) {
    coder(self.status);
    if (self.status == ReplyStatus::kAccepted) {
      coder(self.verifier, self.accept_status);
      if (self.accept_status != AcceptStatus::kProgramMismatch) return;
    } else {
      coder(self.reject_status);
      if (self.reject_status == RejectStatus::kAuthError) {
        coder(self.auth_status);
        return;
      }
    }
    coder(self.lowest_version, self.highest_version);
  }
};

inline constexpr size_t kRecordMarkerSize = 4;

/// Empties `writer`, then writes a placeholder record marker and the message prefix.
void begin_record(XdrWriter& writer, uint32_t xid, MessageType type);
/// Sets the record marker and returns the bytes to send.
std::string_view finish_record(XdrWriter& writer);

/// Splits a byte stream into RPC messages (RFC 5531 section 11). Copies only messages that are
/// fragmented or span two inputs, and holds no more memory than the bytes received.
class RecordAssembler {
 public:
  enum class Outcome : uint8_t { kRecord, kNeedsInput, kTooLarge };

  /// Consumes bytes from the front of `input`. On kRecord, `record` is one message without its
  /// marker, valid until the next call or until the bytes of `input` are overwritten. Call until
  /// kNeedsInput, which also frees the buffer. kTooLarge (above kMaxRecordSize) is final.
  Outcome take_record(std::string_view& input, std::string_view& record);

  /// Bytes of an incomplete message.
  [[nodiscard]] size_t get_buffered_size() const { return buffer_.size() + marker_size_; }

 private:
  std::string buffer_;
  uint32_t marker_ = 0;
  uint32_t marker_size_ = 0;
  uint32_t remaining_size_ = 0;
  bool is_buffer_returned_ = false;
};

}  // namespace rangefs
