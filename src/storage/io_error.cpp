#include "storage/io_error.h"

#include <cerrno>
#include <system_error>

namespace rangefs {

tl::unexpected<IoError> make_system_error(int error_number, std::string_view action,
                                          std::string_view path) {
  IoErrorKind kind = IoErrorKind::kIo;
  if (error_number == ENOSPC || error_number == EDQUOT) kind = IoErrorKind::kNoSpace;
  if (error_number == EAGAIN || error_number == EMFILE || error_number == ENFILE) {
    kind = IoErrorKind::kWouldBlock;
  }
  return make_io_error(kind, "cannot {} {}: {}", action, path,
                       std::generic_category().message(error_number));
}

}  // namespace rangefs
