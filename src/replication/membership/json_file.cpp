#include "replication/membership/json_file.h"

#include <fcntl.h>

#include "storage/file_io.h"

namespace rangefs {

IoResult<> write_json_file(const std::filesystem::path& path, const nlohmann::json& content) {
  const std::string temporary_path = path.native() + ".new";
  const std::string text = content.dump() + "\n";
  const auto file = open_path(temporary_path, O_WRONLY | O_CREAT | O_TRUNC);
  RANGEFS_RETURN_IF_ERROR(file);
  if (const auto written = write_fully(file->get(), 0, text); !written) {
    return make_system_error(written.error(), "write", temporary_path);
  }
  if (fsync(file->get()) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error(errno, "write", path.native());
  }
  return sync_path(path.parent_path());
}

}  // namespace rangefs
