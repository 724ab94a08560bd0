#pragma once

// COMPOUND framing and the client ID, session and callback operations of RFC 8881.
//
// A request is a CompoundHeader, then for each operation `Args::kOp` and its Args. A reply is a
// CompoundReplyHeader, then for each operation a ResultHeader and, on success, its Result if it has
// one. Views point into the message.

#include "wire/opcodes.h"
#include "wire/rpc.h"
#include "wire/status.h"
#include "wire/xdr.h"

namespace rangefs::nfs {

using ClientId = uint64_t;
using SessionId = std::array<uint8_t, 16>;
using Verifier = std::array<uint8_t, 8>;

/// NFS4_OPAQUE_LIMIT: the longest client, open or lock owner.
inline constexpr size_t kMaxOwnerSize = 1024;

struct CompoundHeader {
  std::string_view tag;
  uint32_t minor_version = 1;
  uint32_t operation_count = 0;
};

struct CallbackHeader {
  std::string_view tag;
  uint32_t minor_version = 1;
  uint32_t callback_ident = 0;
  uint32_t operation_count = 0;
};

/// Begins the reply to COMPOUND and to CB_COMPOUND.
struct CompoundReplyHeader {
  Status status = Status::kOk;
  std::string_view tag;
  uint32_t result_count = 0;
};

struct ResultHeader {
  Op op = Op::kIllegal;
  Status status = Status::kOk;
};

struct CallbackResultHeader {
  CallbackOp op = CallbackOp::kIllegal;
  Status status = Status::kOk;
};

inline constexpr uint32_t kExchangeSupportsReferrals = 0x1;
inline constexpr uint32_t kExchangeUseNonPnfs = 0x10000;
inline constexpr uint32_t kExchangeUpdateConfirmed = 0x40000000;
inline constexpr uint32_t kExchangeConfirmed = 0x80000000;
inline constexpr uint32_t kExchangeValidRequestFlags = 0x40070103;
inline constexpr uint32_t kExchangeSupportsFencing = 0x4;  ///< Only in minor version 2.

enum class StateProtection : uint32_t { kNone = 0, kMachineCredential = 1, kSsv = 2 };

struct ImplementationId {
  std::string_view domain;
  std::string_view name;
  int64_t date_seconds = 0;
  uint32_t date_nanoseconds = 0;
};

/// Decoding stops after `protection` unless it is kNone.
struct ExchangeIdArgs {
  static constexpr Op kOp = Op::kExchangeId;
  Verifier verifier{};
  std::string_view owner;
  uint32_t flags = 0;
  StateProtection protection = StateProtection::kNone;
  std::optional<ImplementationId> implementation;

  static void code_fields(auto& coder, auto& self) {
    coder(self.verifier, self.owner, self.flags, self.protection);
    if (self.protection == StateProtection::kNone) coder(self.implementation);
  }
};

struct ExchangeIdResult {
  ClientId client_id = 0;
  uint32_t sequence_id = 0;
  uint32_t flags = 0;
  StateProtection protection = StateProtection::kNone;
  uint64_t server_minor_id = 0;
  std::string_view server_major_id;
  std::string_view server_scope;
  std::optional<ImplementationId> implementation;
};

struct ChannelAttributes {
  uint32_t header_pad_size = 0;
  uint32_t max_request_size = 0;
  uint32_t max_response_size = 0;
  uint32_t max_cached_response_size = 0;
  uint32_t max_operations = 0;
  uint32_t max_requests = 0;
  std::optional<uint32_t> rdma_ird;
};

struct CallbackSecurity {
  AuthFlavor flavor = AuthFlavor::kNone;
  AuthSys sys;
  uint32_t gss_service = 0;
  std::string_view gss_server_handle;
  std::string_view gss_client_handle;

  static void code_fields(auto& coder, auto& self) {
    coder(self.flavor);
    if (self.flavor == AuthFlavor::kSys) {
      coder(self.sys);
    } else if (self.flavor == AuthFlavor::kGss) {
      coder(self.gss_service, self.gss_server_handle, self.gss_client_handle);
    } else if (self.flavor != AuthFlavor::kNone) {
      coder.fail();
    }
  }
};

inline constexpr uint32_t kSessionBindBackchannel = 0x2;
inline constexpr uint32_t kSessionValidFlags = 0x7;

struct CreateSessionArgs {
  static constexpr Op kOp = Op::kCreateSession;
  ClientId client_id = 0;
  uint32_t sequence_id = 0;
  uint32_t flags = 0;
  ChannelAttributes fore_channel;
  ChannelAttributes back_channel;
  uint32_t callback_program = 0;
  std::vector<CallbackSecurity> callback_security;
};

struct CreateSessionResult {
  SessionId session_id{};
  uint32_t sequence_id = 0;
  uint32_t flags = 0;
  ChannelAttributes fore_channel;
  ChannelAttributes back_channel;
};

struct BackchannelCtlArgs {
  static constexpr Op kOp = Op::kBackchannelCtl;
  uint32_t callback_program = 0;
  std::vector<CallbackSecurity> callback_security;
};

enum class ChannelDirection : uint32_t {
  kFore = 1,
  kBack = 2,
  kBoth = 3,  ///< In a request: CDFC4_FORE_OR_BOTH.
  kBackOrBoth = 7,
};

struct BindConnToSessionArgs {
  static constexpr Op kOp = Op::kBindConnToSession;
  SessionId session_id{};
  ChannelDirection direction = ChannelDirection::kBoth;
  bool use_rdma = false;
};
using BindConnToSessionResult = BindConnToSessionArgs;

struct DestroySessionArgs {
  static constexpr Op kOp = Op::kDestroySession;
  SessionId session_id{};
};

struct DestroyClientidArgs {
  static constexpr Op kOp = Op::kDestroyClientid;
  ClientId client_id = 0;
};

struct ReclaimCompleteArgs {
  static constexpr Op kOp = Op::kReclaimComplete;
  bool is_one_file_system = false;
};

struct SequenceArgs {
  static constexpr Op kOp = Op::kSequence;
  SessionId session_id{};
  uint32_t sequence_id = 0;
  uint32_t slot_id = 0;
  uint32_t highest_slot_id = 0;
  bool cache_this = false;
};

inline constexpr uint32_t kSequenceCbPathDown = 0x1;
inline constexpr uint32_t kSequenceExpiredAllStateRevoked = 0x8;
inline constexpr uint32_t kSequenceExpiredSomeStateRevoked = 0x10;
inline constexpr uint32_t kSequenceAdminStateRevoked = 0x20;
inline constexpr uint32_t kSequenceRecallableStateRevoked = 0x40;
inline constexpr uint32_t kSequenceRestartReclaimNeeded = 0x100;
inline constexpr uint32_t kSequenceCbPathDownSession = 0x200;
inline constexpr uint32_t kSequenceBackchannelFault = 0x400;

struct SequenceResult {
  SessionId session_id{};
  uint32_t sequence_id = 0;
  uint32_t slot_id = 0;
  uint32_t highest_slot_id = 0;
  uint32_t target_highest_slot_id = 0;
  uint32_t status_flags = 0;
};

/// Private: EXCHANGE_ID, CREATE_SESSION, and SEQUENCE on slot 0 of the new session. A server that
/// reports its member name has it (member_list.h).
struct ResumeSessionArgs {
  static constexpr Op kOp = Op::kResumeSession;
  ExchangeIdArgs exchange;
  CreateSessionArgs create;  ///< Its client ID and sequence ID are ignored.
};

struct ResumeSessionResult {
  SequenceResult sequence;
  ExchangeIdResult exchange;
  CreateSessionResult create;
};

struct ReferringCall {
  uint32_t sequence_id = 0;
  uint32_t slot_id = 0;
};

struct ReferringCallList {
  SessionId session_id{};
  std::vector<ReferringCall> calls;
};

struct CallbackSequenceArgs {
  static constexpr CallbackOp kOp = CallbackOp::kSequence;
  SessionId session_id{};
  uint32_t sequence_id = 0;
  uint32_t slot_id = 0;
  uint32_t highest_slot_id = 0;
  bool cache_this = false;
  std::vector<ReferringCallList> referring_calls;
};

struct CallbackSequenceResult {
  SessionId session_id{};
  uint32_t sequence_id = 0;
  uint32_t slot_id = 0;
  uint32_t highest_slot_id = 0;
  uint32_t target_highest_slot_id = 0;
};

}  // namespace rangefs::nfs
