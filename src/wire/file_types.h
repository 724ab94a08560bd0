#pragma once

// The filehandle, directory, attribute and I/O operations of RFC 8881. session_types.h describes
// the framing.

#include "wire/attributes.h"
#include "wire/state_types.h"

namespace rangefs::nfs {

inline constexpr size_t kMaxFilehandleSize = 128;

template <Op kOpcode>
struct EmptyArgs {
  static constexpr Op kOp = kOpcode;
};
using PutRootFhArgs = EmptyArgs<Op::kPutRootFh>;
using GetFhArgs = EmptyArgs<Op::kGetFh>;  ///< The result is the filehandle as a string.
using SaveFhArgs = EmptyArgs<Op::kSaveFh>;
using RestoreFhArgs = EmptyArgs<Op::kRestoreFh>;
using LookupPArgs = EmptyArgs<Op::kLookupP>;
using ReadLinkArgs = EmptyArgs<Op::kReadLink>;  ///< The result is the target as a string.

template <Op kOpcode>
struct NameArgs {
  static constexpr Op kOp = kOpcode;
  std::string_view name;
};
using LookupArgs = NameArgs<Op::kLookup>;
using RemoveArgs = NameArgs<Op::kRemove>;  ///< The result is a ChangeInfo.
using LinkArgs = NameArgs<Op::kLink>;      ///< The result is a ChangeInfo.
using SecInfoArgs = NameArgs<Op::kSecInfo>;

struct SecInfoNoNameArgs {
  static constexpr Op kOp = Op::kSecInfoNoName;
  bool is_parent = false;
};

struct PutFhArgs {
  static constexpr Op kOp = Op::kPutFh;
  std::string_view filehandle;
};

inline constexpr uint32_t kAccessRead = 0x1;
inline constexpr uint32_t kAccessLookup = 0x2;
inline constexpr uint32_t kAccessModify = 0x4;
inline constexpr uint32_t kAccessExtend = 0x8;
inline constexpr uint32_t kAccessDelete = 0x10;
inline constexpr uint32_t kAccessExecute = 0x20;

struct AccessArgs {
  static constexpr Op kOp = Op::kAccess;
  uint32_t access = 0;
};

struct AccessResult {
  uint32_t supported = 0;
  uint32_t access = 0;
};

/// The result is an Attributes.
struct GetAttrArgs {
  static constexpr Op kOp = Op::kGetAttr;
  Bitmap mask;
};

/// The result is a Bitmap of the attributes set, after any status.
struct SetAttrArgs {
  static constexpr Op kOp = Op::kSetAttr;
  Stateid stateid;
  EncodedAttributes attributes;
};

template <Op kOpcode>
struct ComparisonArgs {
  static constexpr Op kOp = kOpcode;
  EncodedAttributes attributes;
};
using VerifyArgs = ComparisonArgs<Op::kVerify>;
using NVerifyArgs = ComparisonArgs<Op::kNVerify>;

struct CreateArgs {
  static constexpr Op kOp = Op::kCreate;
  FileKind type = FileKind::kDirectory;
  std::string_view symlink_target;
  DeviceNumber device;
  std::string_view name;
  EncodedAttributes attributes;

  static void code_fields(auto& coder, auto& self) {
    coder(self.type);
    if (self.type == FileKind::kSymlink) coder(self.symlink_target);
    if (self.type == FileKind::kBlockDevice || self.type == FileKind::kCharacterDevice) {
      coder(self.device);
    }
    coder(self.name, self.attributes);
  }
};

struct CreateResult {
  ChangeInfo change_info;
  Bitmap attributes_set;
};

struct RenameArgs {
  static constexpr Op kOp = Op::kRename;
  std::string_view source_name;
  std::string_view target_name;
};

struct RenameResult {
  ChangeInfo source_change_info;
  ChangeInfo target_change_info;
};

/// The result is a Verifier, then `true` and a DirectoryEntry for each entry, then `false`, then a
/// bool that is true at the end of the directory.
struct ReadDirArgs {
  static constexpr Op kOp = Op::kReadDir;
  uint64_t cookie = 0;
  Verifier cookie_verifier{};
  uint32_t directory_size_hint = 0;
  uint32_t max_size = 0;
  Bitmap mask;
};

struct DirectoryEntry {
  uint64_t cookie = 0;
  std::string_view name;
  Attributes attributes;
};

struct ReadArgs {
  static constexpr Op kOp = Op::kRead;
  Stateid stateid;
  uint64_t offset = 0;
  uint32_t count = 0;
};

struct ReadResult {
  bool is_end_of_file = false;
  std::string_view data;
};

enum class Stability : uint32_t { kUnstable = 0, kDataSync = 1, kFileSync = 2 };

struct WriteArgs {
  static constexpr Op kOp = Op::kWrite;
  Stateid stateid;
  uint64_t offset = 0;
  Stability stability = Stability::kFileSync;
  std::string_view data;
};

struct WriteResult {
  uint32_t count = 0;
  Stability committed = Stability::kUnstable;
  Verifier verifier{};
};

/// The result is a Verifier.
struct CommitArgs {
  static constexpr Op kOp = Op::kCommit;
  uint64_t offset = 0;
  uint32_t count = 0;
};

}  // namespace rangefs::nfs
