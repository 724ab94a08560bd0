#pragma once

// The open, lock and delegation operations of RFC 8881. session_types.h describes the framing.

#include "wire/attributes.h"
#include "wire/session_types.h"

namespace rangefs::nfs {

struct Stateid {
  uint32_t seqid = 0;
  std::array<uint8_t, 12> other{};
  bool operator==(const Stateid&) const = default;
};

/// Special stateids (RFC 8881 section 8.2.3).
inline constexpr Stateid kAnonymousStateid{};
inline constexpr Stateid kCurrentStateid{.seqid = 1};
inline constexpr Stateid kInvalidStateid{.seqid = 0xffffffff};
inline constexpr Stateid kBypassStateid{
    0xffffffff, {255, 255, 255, 255, 255, 255, 255, 255, 255, 255, 255, 255}};

/// An open owner or a lock owner.
struct StateOwner {
  ClientId client_id = 0;
  std::string_view name;
};

struct ChangeInfo {
  bool is_atomic = false;
  uint64_t before = 0;
  uint64_t after = 0;
};

inline constexpr uint32_t kShareRead = 1;
inline constexpr uint32_t kShareWrite = 2;
inline constexpr uint32_t kShareBoth = 3;
inline constexpr uint32_t kWantMask = 0xff00;
inline constexpr uint32_t kWantReadDelegation = 0x100;
inline constexpr uint32_t kWantWriteDelegation = 0x200;
inline constexpr uint32_t kWantAnyDelegation = 0x300;
inline constexpr uint32_t kWantNoDelegation = 0x400;
inline constexpr uint32_t kWantCancel = 0x500;
inline constexpr uint32_t kWantSignalMask = 0x30000;

enum class CreateMode : uint32_t { kUnchecked = 0, kGuarded = 1, kExclusive = 2, kExclusive41 = 3 };

struct CreateHow {
  CreateMode mode = CreateMode::kUnchecked;
  Verifier verifier{};
  EncodedAttributes attributes;

  static void code_fields(auto& coder, auto& self) {
    coder(self.mode);
    if (self.mode > CreateMode::kExclusive41) return coder.fail();
    if (self.mode >= CreateMode::kExclusive) coder(self.verifier);
    if (self.mode != CreateMode::kExclusive) coder(self.attributes);
  }
};

enum class DelegationType : uint32_t { kNone = 0, kRead = 1, kWrite = 2, kNoneExtended = 3 };

enum class ClaimType : uint32_t {
  kName = 0,
  kPrevious = 1,
  kDelegateCurrent = 2,
  kDelegatePrevious = 3,
  kFilehandle = 4,
  kDelegateCurrentFilehandle = 5,
  kDelegatePreviousFilehandle = 6,
};

struct OpenClaim {
  ClaimType type = ClaimType::kFilehandle;
  std::string_view name;
  DelegationType previous_delegation = DelegationType::kNone;
  Stateid delegation_stateid;

  [[nodiscard]] bool has_name() const {
    return type == ClaimType::kName || type == ClaimType::kDelegateCurrent ||
           type == ClaimType::kDelegatePrevious;
  }
  [[nodiscard]] bool has_delegation_stateid() const {
    return type == ClaimType::kDelegateCurrent || type == ClaimType::kDelegateCurrentFilehandle;
  }
  static void code_fields(auto& coder, auto& self) {
    coder(self.type);
    if (self.type > ClaimType::kDelegatePreviousFilehandle) return coder.fail();
    if (self.type == ClaimType::kPrevious) coder(self.previous_delegation);
    if (self.has_delegation_stateid()) coder(self.delegation_stateid);
    if (self.has_name()) coder(self.name);
  }
};

struct OpenArgs {
  static constexpr Op kOp = Op::kOpen;
  uint32_t seqid = 0;
  uint32_t share_access = 0;  ///< kShare* and kWant* flags.
  uint32_t share_deny = 0;
  StateOwner owner;
  std::optional<CreateHow> create;
  OpenClaim claim;
};

/// why_no_delegation4.
enum class NoDelegationReason : uint32_t {
  kNotWanted = 0,
  kContention = 1,
  kResource = 2,
  kNotSupportedForType = 3,
  kWriteNotSupportedForType = 4,
  kUpgradeNotSupported = 5,
  kDowngradeNotSupported = 6,
  kCancelled = 7,
  kIsDirectory = 8,
};

struct AccessControlEntry {
  uint32_t type = 0;
  uint32_t flags = 0;
  uint32_t access_mask = 0;
  std::string_view who;
};

struct OpenDelegation {
  DelegationType type = DelegationType::kNone;
  Stateid stateid;
  bool is_recalled = false;
  uint32_t space_limit_type = 1;  ///< NFS_LIMIT_SIZE. Both union arms have 8 bytes.
  uint64_t space_limit = 0;
  AccessControlEntry permissions;
  NoDelegationReason reason = NoDelegationReason::kNotWanted;
  bool will_notify = false;

  static void code_fields(auto& coder, auto& self) {
    coder(self.type);
    if (self.type == DelegationType::kRead || self.type == DelegationType::kWrite) {
      coder(self.stateid, self.is_recalled);
      if (self.type == DelegationType::kWrite) coder(self.space_limit_type, self.space_limit);
      coder(self.permissions);
    } else if (self.type == DelegationType::kNoneExtended) {
      coder(self.reason);
      if (self.reason == NoDelegationReason::kContention ||
          self.reason == NoDelegationReason::kResource) {
        coder(self.will_notify);
      }
    } else if (self.type != DelegationType::kNone) {
      coder.fail();
    }
  }
};

inline constexpr uint32_t kOpenResultPosixLocks = 0x4;
inline constexpr uint32_t kOpenResultPreserveUnlinked = 0x8;
inline constexpr uint32_t kOpenResultMayNotifyLock = 0x20;

struct OpenResult {
  Stateid stateid;
  ChangeInfo change_info;
  uint32_t flags = 0;
  Bitmap attributes_set;
  OpenDelegation delegation;
};

/// The result is a Stateid.
struct OpenDowngradeArgs {
  static constexpr Op kOp = Op::kOpenDowngrade;
  Stateid stateid;
  uint32_t seqid = 0;
  uint32_t share_access = 0;
  uint32_t share_deny = 0;
};

/// The result is a Stateid.
struct CloseArgs {
  static constexpr Op kOp = Op::kClose;
  uint32_t seqid = 0;
  Stateid stateid;
};

/// The result is an OpenDelegation.
struct WantDelegationArgs {
  static constexpr Op kOp = Op::kWantDelegation;
  uint32_t want = kWantWriteDelegation;
  OpenClaim claim;
};

struct DelegReturnArgs {
  static constexpr Op kOp = Op::kDelegReturn;
  Stateid stateid;
};

enum class LockType : uint32_t { kRead = 1, kWrite = 2, kBlockingRead = 3, kBlockingWrite = 4 };

/// locker4. `stateid` is an open stateid for a new owner, and otherwise the owner's lock stateid.
struct Locker {
  bool is_new_owner = false;
  Stateid stateid;
  StateOwner owner;
  uint32_t unused_seqid = 0;

  static void code_fields(auto& coder, auto& self) {
    coder(self.is_new_owner);
    if (self.is_new_owner) coder(self.unused_seqid);
    coder(self.stateid, self.unused_seqid);
    if (self.is_new_owner) coder(self.owner);
  }
};

/// The result is a Stateid, or a LockDenied with status kDenied.
struct LockArgs {
  static constexpr Op kOp = Op::kLock;
  LockType type = LockType::kWrite;
  bool is_reclaim = false;
  uint64_t offset = 0;
  uint64_t length = 0;
  Locker locker;
};

struct LockDenied {
  uint64_t offset = 0;
  uint64_t length = 0;
  LockType type = LockType::kWrite;
  StateOwner owner;
};

/// Status kDenied is followed by a LockDenied.
struct LockTArgs {
  static constexpr Op kOp = Op::kLockT;
  LockType type = LockType::kWrite;
  uint64_t offset = 0;
  uint64_t length = 0;
  StateOwner owner;
};

/// The result is a Stateid.
struct LockUArgs {
  static constexpr Op kOp = Op::kLockU;
  LockType type = LockType::kWrite;
  uint32_t seqid = 0;
  Stateid stateid;
  uint64_t offset = 0;
  uint64_t length = 0;
};

/// The result is a std::vector<Status>.
struct TestStateidArgs {
  static constexpr Op kOp = Op::kTestStateid;
  std::vector<Stateid> stateids;
};

struct FreeStateidArgs {
  static constexpr Op kOp = Op::kFreeStateid;
  Stateid stateid;
};

struct CallbackRecallArgs {
  static constexpr CallbackOp kOp = CallbackOp::kRecall;
  Stateid stateid;
  bool truncate = false;
  std::string_view filehandle;
};

/// The result is an Attributes.
struct CallbackGetAttrArgs {
  static constexpr CallbackOp kOp = CallbackOp::kGetAttr;
  std::string_view filehandle;
  Bitmap mask;
};

struct CallbackNotifyLockArgs {
  static constexpr CallbackOp kOp = CallbackOp::kNotifyLock;
  std::string_view filehandle;
  StateOwner owner;
};

}  // namespace rangefs::nfs
