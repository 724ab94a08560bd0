#pragma once

// The operations of NFSv4.2 on sparse files (RFC 7862 sections 15.1, 15.4 and 15.11).

#include "wire/state_types.h"

namespace rangefs::nfs {

template <Op kOperation>
struct SpaceArgs {
  static constexpr Op kOp = kOperation;
  Stateid stateid;
  uint64_t offset = 0;
  uint64_t length = 0;
};
using AllocateArgs = SpaceArgs<Op::kAllocate>;
using DeallocateArgs = SpaceArgs<Op::kDeallocate>;

enum class DataContent : uint32_t { kData = 0, kHole = 1 };

struct SeekArgs {
  static constexpr Op kOp = Op::kSeek;
  Stateid stateid;
  uint64_t offset = 0;
  DataContent content = DataContent::kData;
};

struct SeekResult {
  bool is_end_of_file = false;
  uint64_t offset = 0;
};

}  // namespace rangefs::nfs
