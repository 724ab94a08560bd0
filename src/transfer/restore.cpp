#include "transfer/restore.h"

#include <fmt/format.h>

#include "admin/admin_client.h"
#include "replication/driver/replica_disk.h"
#include "transfer/backup_view.h"
#include "transfer/snapshot_service.h"

namespace rangefs {
namespace {

constexpr size_t kTargetChunkSize = size_t{4} << 20;

BackupFile::Observer make_byte_counter(TransferReport& report) {
  return [&report](std::string_view bytes) {
    report.add_bytes(bytes.size());
    return IoResult<>{};
  };
}

IoResult<BackupChain> open_chain(const BackupPaths& paths, TransferReport& report,
                                 const BackupFile::Observer& observer = {}) {
  auto chain = BackupChain::open(paths, observer);
  if (chain && paths.size() > 1) {
    report.print_note(fmt::format("using {}", fmt::join(chain->list_names(), ", ")));
  }
  return chain;
}

IoResult<std::unique_ptr<SnapshotInstaller>> create_installer(
    const std::filesystem::path& data_directory) {
  const auto disk = open_data_directory(data_directory);
  RANGEFS_RETURN_IF_ERROR(disk);
  const auto has_store = has_complete_store(**disk);
  RANGEFS_RETURN_IF_ERROR(has_store);
  if (*has_store || !check_not_group_member(data_directory)) {
    return make_io_error(IoErrorKind::kInvalid,
                         "{} already holds a store; restore into an empty directory",
                         data_directory.native());
  }
  return SnapshotInstaller::create(*disk, {}, SnapshotUse::kRestore);
}

IoResult<> install_chain(BackupChain& chain, SnapshotInstaller& installer) {
  OperationWriter operations;
  OperationChunk chunk{.cursor = chain.get_newest().get_header()->cursor};
  const auto install_chunk = [&]() -> IoResult<> {
    chunk.operations = operations.get_bytes();
    XdrWriter encoding;
    encoding(chunk);
    encoding(compute_checksum(encoding.get_bytes()));
    ++chunk.index;
    operations.clear();
    RANGEFS_RETURN_IF_ERROR(installer.install_chunk(encoding.get_bytes()));
    return {};
  };
  const auto install_if_full = [&] {
    return operations.get_bytes().size() < kTargetChunkSize ? IoResult<>{} : install_chunk();
  };
  // From the first chunk on, a server refuses the directory until the restore is complete.
  RANGEFS_RETURN_IF_ERROR(install_chunk());
  RANGEFS_RETURN_IF_ERROR(chain.visit_rows([&](const MetadataKey& key, std::string_view value) {
    operations.put_row(key, value);
    if (const auto file = decode_file_row(key, value);
        file && file->type == FileType::kRegular && file->size > 0) {
      operations.truncate_data(file->file_id, file->size);
    }
    return install_if_full();
  }));
  RANGEFS_RETURN_IF_ERROR(
      chain.visit_data(nullptr, [&](FileId file_id, uint64_t offset, std::string_view data) {
        operations.write_data(file_id, offset, data);
        return install_if_full();
      }));
  chunk.is_last = true;
  return install_chunk();
}

}  // namespace

IoResult<> verify_backups(const BackupPaths& backup_paths, TransferReport& report) {
  for (const std::filesystem::path& path : backup_paths) {
    const IoResult<> verified =
        BackupFile::open(path, make_byte_counter(report)).and_then([](BackupFile&& file) {
          return file.verify_contents();
        });
    if (!verified) report.add_problem(verified.error().message);
  }
  const bool can_read_again = std::all_of(backup_paths.begin(), backup_paths.end(),
                                          [](const auto& path) { return is_regular_file(path); });
  if (backup_paths.size() > 1 && can_read_again) {
    RANGEFS_RETURN_IF_ERROR(BackupChain::open(backup_paths));
  }
  return {};
}

IoResult<> restore_store(const BackupPaths& backup_paths,
                         const std::filesystem::path& data_directory, TransferReport& report) {
  auto chain = open_chain(backup_paths, report, make_byte_counter(report));
  RANGEFS_RETURN_IF_ERROR(chain);
  const auto installer = create_installer(data_directory);
  RANGEFS_RETURN_IF_ERROR(installer);
  if (chain->get_newest().get_header()) return install_chain(*chain, **installer);
  return chain->get_newest().visit_chunks([&](const OperationChunk&, std::string_view encoding) {
    return (*installer)->install_chunk(encoding).map([](bool) {});
  });
}

IoResult<> restore_path_from_backup(const BackupPaths& backup_paths,
                                    const LiveRestoreOptions& options, TransferReport& report) {
  const AdminResult health = call_admin_command(options.data_directory, "health");
  if (!health) return make_io_error(IoErrorKind::kIo, "{}", health.error());
  if (health->at("serving") != true) {
    return make_io_error(IoErrorKind::kInvalid, "this server is not the primary: run this there");
  }
  auto chain = open_chain(backup_paths, report);
  RANGEFS_RETURN_IF_ERROR(chain);
  const auto view = load_backup_view(*chain, options.source_path);
  RANGEFS_RETURN_IF_ERROR(view);
  return restore_live_tree(**view, options, report);
}

IoResult<> restore_path_from_snapshot(const std::string& snapshot_name,
                                      const LiveRestoreOptions& options, TransferReport& report) {
  const AdminResult result = call_admin_command(
      options.data_directory, kRestoreCommandName,
      {{"snapshot", snapshot_name}, {"path", options.source_path}, {"to", options.target_path}},
      TransferReport::print_message);
  if (!result) return make_io_error(IoErrorKind::kIo, "{}", result.error());
  report.set_counts({result->at("files"), result->at("unchanged_files"),
                     result->at("written_bytes"), result->at("problems")});
  return {};
}

}  // namespace rangefs
