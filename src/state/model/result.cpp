#include "state/model/result.h"

namespace rangefs {

Status convert_error(StoreError error) {
  switch (error) {
    case StoreError::kStale:
      return Status::kStale;
    case StoreError::kNotFound:
      return Status::kNoEnt;
    case StoreError::kExists:
      return Status::kExist;
    case StoreError::kNotDirectory:
      return Status::kNotDir;
    case StoreError::kIsDirectory:
      return Status::kIsDir;
    case StoreError::kNotEmpty:
      return Status::kNotEmpty;
    case StoreError::kInvalid:
      return Status::kInval;
    case StoreError::kCrossVolume:
      return Status::kXDev;
    case StoreError::kTooManyLinks:
      return Status::kMLink;
    case StoreError::kFileTooLarge:
      return Status::kFBig;
    case StoreError::kNoSpace:
      return Status::kNoSpc;
    case StoreError::kQuotaExceeded:
      return Status::kDQuot;
    case StoreError::kIo:
      return Status::kIo;
    case StoreError::kWouldBlock:
      return Status::kDelay;
  }
  return Status::kServerFault;
}

}  // namespace rangefs
