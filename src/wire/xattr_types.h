#pragma once

// Extended attributes (RFC 8276 section 8.4). A name is that of Linux without `kUserXattrPrefix`.

#include "wire/state_types.h"

namespace rangefs::nfs {

inline constexpr std::string_view kUserXattrPrefix = "user.";
/// With the prefix, Linux's limit of 255 bytes.
inline constexpr size_t kMaxXattrNameSize = 250;

inline constexpr uint32_t kAccessXattrRead = 0x40;
inline constexpr uint32_t kAccessXattrWrite = 0x80;
inline constexpr uint32_t kAccessXattrList = 0x100;

/// The result is the value as a string.
struct GetXattrArgs {
  static constexpr Op kOp = Op::kGetXattr;
  std::string_view name;
};

enum class XattrCondition : uint32_t { kEither = 0, kCreate = 1, kReplace = 2 };

/// The result is a ChangeInfo.
struct SetXattrArgs {
  static constexpr Op kOp = Op::kSetXattr;
  XattrCondition condition = XattrCondition::kEither;
  std::string_view name;
  std::string_view value;
};

struct ListXattrsArgs {
  static constexpr Op kOp = Op::kListXattrs;
  uint64_t cookie = 0;
  uint32_t max_size = 0;  ///< Of the encoded result.
};

struct ListXattrsResult {
  uint64_t cookie = 0;
  std::vector<std::string_view> names;
  bool is_end = false;
};

/// The result is a ChangeInfo.
struct RemoveXattrArgs {
  static constexpr Op kOp = Op::kRemoveXattr;
  std::string_view name;
};

}  // namespace rangefs::nfs
