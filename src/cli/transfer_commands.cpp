#include "cli/transfer_commands.h"

#include <CLI/CLI.hpp>

#include "admin/admin_command.h"
#include "backup/backup.h"
#include "backup/restore.h"
#include "backup/store_check.h"
#include "backup/tree_export.h"
#include "backup/tree_import.h"
#include "net/socket.h"

namespace rangefs {
namespace {

struct Arguments {
  std::filesystem::path data_directory;
  std::filesystem::path path;  ///< Outside the store.
  std::string store_path = "/";
  std::filesystem::path base_path;
  BackupPaths backup_paths;
  std::string snapshot_name;
  std::string restored_path;
  std::string target_path;
  bool overwrites_files = false;
  bool salvages = false;
  bool skips_data = false;
  bool skips_volumes = false;
};

using Command = IoResult<> (*)(const Arguments&, TransferReport&);

/// An unset shell variable must not select the root, or the default target.
std::string check_not_empty(const std::string& value) {
  return value.empty() ? "must not be empty" : "";
}

CLI::App* add_command(CLI::App& app, const std::shared_ptr<Arguments>& arguments, const char* name,
                      const char* description, const char* action, Command run_command) {
  CLI::App* command = app.add_subcommand(name, description);
  command->add_option("--data-dir", arguments->data_directory, "Data directory of the server")
      ->type_name("DIR")
      ->required();
  return command->callback([=] {
    raise_descriptor_limit();  // All backups of a chain are open at once.
    TransferReport report{action};
    report.set_skips_volumes(arguments->skips_volumes);
    if (const auto result = run_command(*arguments, report); !result) {
      const bool is_locked = result.error().kind == IoErrorKind::kLocked;
      TransferReport::print_message(result.error().message + (is_locked ? "; stop it first" : ""));
      throw CLI::RuntimeError{1};
    }
    fmt::print(stderr, "{}\n", report.format_summary());
    if (report.get_problem_count() > 0) throw CLI::RuntimeError{1};
  });
}

IoResult<> run_import(const Arguments& arguments, TransferReport& report) {
  return import_tree(
      {arguments.path, arguments.data_directory, arguments.store_path, arguments.overwrites_files},
      report);
}

IoResult<> run_export(const Arguments& arguments, TransferReport& report) {
  return export_tree(
      {arguments.data_directory, arguments.path, arguments.store_path, arguments.salvages}, report);
}

IoResult<> run_backup(const Arguments& arguments, TransferReport& report) {
  return create_backup(
      {arguments.data_directory, arguments.path, arguments.base_path, arguments.snapshot_name},
      report);
}

IoResult<> run_restore(const Arguments& arguments, TransferReport& report) {
  const LiveRestoreOptions options{arguments.data_directory, arguments.restored_path,
                                   arguments.target_path};
  if (arguments.backup_paths.empty()) {
    if (arguments.snapshot_name.empty()) throw CLI::RequiredError{"FILE or --snapshot"};
    return restore_path_from_snapshot(arguments.snapshot_name, options, report);
  }
  if (arguments.restored_path.empty()) {
    return restore_store(arguments.backup_paths, arguments.data_directory, report);
  }
  return restore_path_from_backup(arguments.backup_paths, options, report);
}

IoResult<> run_check(const Arguments& arguments, TransferReport& report) {
  if (!arguments.backup_paths.empty()) return verify_backups(arguments.backup_paths, report);
  return check_store(arguments.data_directory, !arguments.skips_data, report);
}

void add_schedule_commands(CLI::App& app) {
  const auto arguments = std::make_shared<AdminJson>(AdminJson::object());
  const auto build_arguments = [arguments] { return *arguments; };
  const auto add_option = [&](CLI::App* command, const char* name, const char* key,
                              const char* description) {
    return command->add_option_function<std::string>(
        name, [arguments, key](const std::string& value) { (*arguments)[key] = value; },
        description);
  };
  CLI::App* command = add_admin_subcommand(app, "set-snapshot-schedule",
                                           "Take a snapshot in each interval, and keep the newest",
                                           build_arguments);
  add_option(command, "NAME", "name", "The prefix of the snapshots' names")->required();
  add_option(command, "--every", "every", "The interval, such as 15m, 1h or 7d")->required();
  add_option(command, "--keep", "keep", "The number of snapshots to keep")->required();
  add_option(command, "--at", "at", "HH:MM in UTC at which an interval starts; default: 00:00");
  command = add_admin_subcommand(app, "remove-snapshot-schedule",
                                 "End a schedule, and keep its snapshots", build_arguments);
  add_option(command, "NAME", "name", "The schedule")->required();
}

void add_snapshot_commands(CLI::App& app) {
  const auto has_space = std::make_shared<bool>();
  add_admin_subcommand(app, "snapshots", "List the named snapshots and their schedules",
                       [has_space] {
                         return AdminJson{{"space", *has_space}};
                       })
      ->add_flag("--space", *has_space, "Measure the space that each holds; reads all histories");
  add_schedule_commands(app);
  const auto name = std::make_shared<std::string>();
  const auto build_arguments = [name] { return AdminJson{{"name", *name}}; };
  add_admin_subcommand(app, "create-snapshot",
                       "Keep the current contents of all files under a name", build_arguments)
      ->add_option("NAME", *name, "Letters, digits, '-', '_', '.' and ':'")
      ->required();
  add_admin_subcommand(app, "delete-snapshot", "Delete a snapshot, and free its space",
                       build_arguments)
      ->add_option("NAME", *name, "The snapshot")
      ->required();
  const auto until = std::make_shared<std::string>();
  CLI::App* retention = add_admin_subcommand(
      app, "retain-snapshot",
      "Refuse the deletion of a snapshot until a date; this cannot be undone", [name, until] {
        return AdminJson{{"name", *name}, {"until", *until}};
      });
  retention->add_option("NAME", *name, "The snapshot")->required();
  retention->add_option("--until", *until, "The last day, such as 2034-12-31, in UTC")->required();
  const auto path = std::make_shared<std::string>();
  add_admin_subcommand(app, "accept-partial-restore",
                       "Let clients use the files of an interrupted restore as they are",
                       [path] {
                         return AdminJson{{"path", *path}};
                       })
      ->add_option("PATH", *path, "A file or subtree within the store")
      ->check(check_not_empty)
      ->required();
}

}  // namespace

void add_transfer_commands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add_path = [&](CLI::App* command, const char* name, const char* description) {
    command->add_option(name, arguments->path, description)->type_name("")->required();
  };
  const auto add_volume_flag = [&](CLI::App* command) {
    command->add_flag("--skip-volumes", arguments->skips_volumes,
                      "Succeed although the volumes of other groups are left out");
  };

  CLI::App* command = add_command(app, arguments, "import",
                                  "Copy a tree into a stopped server's store; repeat it to resume",
                                  "imported", run_import);
  add_path(command, "SOURCE", "Directory whose contents are copied");
  command->add_option("--into", arguments->store_path, "Directory within the store")
      ->type_name("PATH")
      ->check(check_not_empty)
      ->capture_default_str();
  command->add_flag("--overwrite", arguments->overwrites_files,
                    "Replace files whose size, modification time, mode or owner differs");

  command = add_command(app, arguments, "export", "Write a stopped server's files as a plain tree",
                        "exported", run_export);
  add_path(command, "OUTPUT", "Empty or new directory");
  command->add_option("--from", arguments->store_path, "Directory within the store")
      ->type_name("PATH")
      ->check(check_not_empty)
      ->capture_default_str();
  command->add_flag("--salvage", arguments->salvages,
                    "If the log is corrupt, export without the changes from the damage on");
  add_volume_flag(command);

  command = add_command(app, arguments, "backup",
                        "Write a consistent backup of a running or stopped server", "backed up",
                        run_backup);
  add_path(command, "FILE", "Backup file, or - for standard output");
  command->add_option("--base", arguments->base_path, "Write only what changed since this backup")
      ->type_name("FILE");
  command->add_option("--snapshot", arguments->snapshot_name, "Back up this named snapshot")
      ->type_name("NAME")
      ->check(check_not_empty);
  add_volume_flag(command);

  command = add_command(app, arguments, "restore",
                        "Restore a path on a running server, or fill an empty data directory",
                        "restored", run_restore);
  CLI::Option* files = command->add_option("FILE", arguments->backup_paths,
                                           "A backup with its bases, or - for standard input");
  CLI::Option* path = command
                          ->add_option("--path", arguments->restored_path,
                                       "Restore only this file or subtree, in place")
                          ->type_name("PATH")
                          ->check(check_not_empty);
  command->add_option("--to", arguments->target_path, "Restore it under this path instead")
      ->type_name("PATH")
      ->check(check_not_empty)
      ->needs(path);
  command->add_option("--snapshot", arguments->snapshot_name, "Restore from this named snapshot")
      ->type_name("NAME")
      ->check(check_not_empty)
      ->needs(path)
      ->excludes(files->type_name(""));
  add_volume_flag(command);

  command = add_command(app, arguments, "check", "Verify a stopped server's store, or a backup",
                        "checked", run_check);
  CLI::Option* data_directory = command->get_option("--data-dir")->required(false);
  command->add_option("--backup", arguments->backup_paths, "Backup files, or - for standard input")
      ->type_name("FILE")
      ->excludes(data_directory);
  command->add_flag("--skip-data", arguments->skips_data, "Do not read the contents of files")
      ->needs(data_directory);
  command->require_option(1, 2);
  add_snapshot_commands(app);
}

}  // namespace rangefs
