#include "backup/restore.h"

#include <fmt/format.h>

#include "admin/admin_client.h"
#include "backup/backup_ancestry.h"
#include "backup/backup_view.h"
#include "backup/snapshot_service.h"
#include "replication/membership/replica_disk.h"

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

IoResult<> install_operations(SnapshotInstaller& installer, const OperationChunk& chunk) {
  XdrWriter encoding;
  encoding(chunk);
  encoding(compute_checksum(encoding.get_bytes()));
  return installer.install_chunk(encoding.get_bytes()).map([](bool) {});
}

IoResult<> install_chain(BackupChain& chain, SnapshotInstaller& installer, TransferReport& report) {
  BackupOmissions omissions;
  OperationWriter operations;
  OperationChunk chunk{.cursor = chain.get_newest().get_header()->cursor};
  const auto install_chunk = [&]() -> IoResult<> {
    chunk.operations = operations.get_bytes();
    RANGEFS_RETURN_IF_ERROR(install_operations(installer, chunk));
    ++chunk.index;
    operations.clear();
    return {};
  };
  const auto install_if_full = [&] {
    return operations.get_bytes().size() < kTargetChunkSize ? IoResult<>{} : install_chunk();
  };
  // From the first chunk on, a server refuses the directory until the restore is complete.
  RANGEFS_RETURN_IF_ERROR(install_chunk());
  RANGEFS_RETURN_IF_ERROR(chain.visit_rows([&](const MetadataKey& key, std::string_view value) {
    omissions.add_row(key, value);
    operations.put_row(key, value);
    if (const auto file = decode_file_row(key, value);
        file && file->type == FileType::kRegular && file->size > 0) {
      operations.truncate_data(file->file_id, file->size);
    }
    return install_if_full();
  }));
  RANGEFS_RETURN_IF_ERROR(chain.visit_data(nullptr, [&](const BackupRange& range) {
    omissions.add_range(range);
    if (range.is_lost) {
      installer.mark_lost_range(range.file_id, {range.offset, range.length});
    } else {
      operations.write_data(range.file_id, range.offset, range.data);
    }
    return install_if_full();
  }));
  chain.report_damage(report);
  omissions.report_lost_data(report);
  chunk.is_last = true;
  return install_chunk();
}

}  // namespace

IoResult<> verify_backups(const BackupPaths& backup_paths, TransferReport& report) {
  std::vector<BackupFile> files;
  for (const std::filesystem::path& path : backup_paths) {
    BackupOmissions omissions;
    const IoResult<> verified =
        BackupFile::open(path, make_byte_counter(report)).and_then([&](BackupFile&& file) {
          return files.emplace_back(std::move(file)).verify_contents(omissions);
        });
    if (!verified) report.add_problem(verified.error().message);
    omissions.report_lost_data(report);
  }
  if (files.empty()) return {};
  if (files.size() == 1 && files.front().get_header()) {
    const BackupAncestry ancestry = trace_ancestry(files.front());
    if (!ancestry.defect.empty() && report.get_problem_count() == 0) {
      return make_io_error(IoErrorKind::kInvalid, "{} cannot be restored: {}",
                           files.front().get_name(), ancestry.defect);
    }
    // The bases of a backup that comes through a pipe are probably compressed too.
    if (ancestry.reaches_full_backup() || !files.front().is_regular_file()) return {};
  }
  return BackupChain::check_files(std::move(files));
}

IoResult<> restore_store(const BackupPaths& backup_paths,
                         const std::filesystem::path& data_directory, TransferReport& report) {
  auto chain = open_chain(backup_paths, report, make_byte_counter(report));
  RANGEFS_RETURN_IF_ERROR(chain);
  if (!chain->get_newest().get_header()) {
    // Makes a server refuse the directory even if the backup's first chunk is unusable.
    RANGEFS_RETURN_IF_ERROR(create_installer(data_directory).and_then([](const auto& first) {
      return install_operations(*first, {});
    }));
  }
  const auto installer = create_installer(data_directory);
  RANGEFS_RETURN_IF_ERROR(installer);
  if (chain->get_newest().get_header()) return install_chain(*chain, **installer, report);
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
  const auto view = open_chain(backup_paths, report).and_then([&](BackupChain&& chain) {
    auto loaded = load_backup_view(chain, options.source_path);
    chain.report_damage(report);
    return loaded;
  });
  RANGEFS_RETURN_IF_ERROR(view);
  const AdminResult audited = call_admin_command(options.data_directory, kRestoreBackupCommandName,
                                                 {{"path", options.source_path},
                                                  {"to", options.target_path},
                                                  {"protocol_version", kRestoreProtocolVersion}});
  if (!audited) return make_io_error(IoErrorKind::kIo, "{}", audited.error());
  LiveRestoreOptions remote_options = options;
  remote_options.run_server_step = [&](const AdminJson& arguments) {
    return call_admin_command(options.data_directory, kRestoreStepCommandName, arguments);
  };
  return restore_live_tree(**view, remote_options, report);
}

IoResult<> restore_path_from_snapshot(const std::string& snapshot_name,
                                      const LiveRestoreOptions& options, TransferReport& report) {
  const AdminResult result = call_admin_command(options.data_directory, kRestoreCommandName,
                                                {{"snapshot", snapshot_name},
                                                 {"path", options.source_path},
                                                 {"to", options.target_path},
                                                 {"skip_volumes", report.skips_volumes()}},
                                                TransferReport::print_message);
  if (!result) return make_io_error(IoErrorKind::kIo, "{}", result.error());
  report.set_counts({result->at("files"), result->at("unchanged_files"),
                     result->at("written_bytes"), result->at("problems")});
  return {};
}

}  // namespace rangefs
