#include "wire/status.h"

#include <fmt/core.h>

namespace rangefs::nfs {

std::string format_status(Status status) {
  switch (status) {
#define RANGEFS_FORMAT_STATUS(name, value) \
  case Status::k##name:                    \
    return #name " (" #value ")";
    RANGEFS_NFS_STATUSES(RANGEFS_FORMAT_STATUS)
#undef RANGEFS_FORMAT_STATUS
  }
  return fmt::format("unknown status ({})", static_cast<uint32_t>(status));
}

}  // namespace rangefs::nfs
