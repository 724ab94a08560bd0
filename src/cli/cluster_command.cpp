#include "cli/cluster_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <future>
#include <thread>

#include "admin/text_format.h"
#include "cli/decimal_option.h"
#include "cli/group/local_group.h"
#include "cli/group_command.h"
#include "cluster/cluster_admin.h"

namespace rangefs {
namespace {

constexpr std::chrono::seconds kVolumeTimeout{60};

struct ClusterArguments {
  std::filesystem::path group_config;
  bool prints_json = false;
  bool may_reassign = false;
  bool is_former_group_stopped = false;
  VolumeEntry volume;
  std::string mode = "1777";
};

struct LocalClusterArguments {
  LocalGroupOptions group;
  size_t group_count = 3;
};

void add_status_command(CLI::App& cluster, const std::shared_ptr<ClusterArguments>& arguments) {
  CLI::App* status = cluster.add_subcommand(
      "status", "Show groups and volumes; exit with status 1 if a group has a problem");
  status->add_flag("--json", arguments->prints_json, "Print JSON instead of tables");
  status->callback([arguments] {
    const AdminJson result = ClusterAdmin{arguments->group_config}.describe_cluster();
    fmt::print("{}",
               arguments->prints_json ? format_json(result, 2) + "\n" : format_tables(result));
    if (result.at("ok") != true) throw CLI::RuntimeError{1};
  });
}

void add_volume_command(CLI::App& cluster, const std::shared_ptr<ClusterArguments>& arguments) {
  CLI::App* command = cluster.add_subcommand("add-volume", "Put a new subtree on a replica group");
  VolumeEntry& volume = arguments->volume;
  command->add_option("PATH", volume.path, "A new or empty directory, from the root of the export")
      ->required();
  command->add_option("--group", volume.group, "The group that stores it")->required();
  command->add_option("--uid", volume.uid, "Owner of the directory")
      ->transform(strip_leading_zeros)
      ->capture_default_str();
  command->add_option("--gid", volume.gid, "Group of the directory")
      ->transform(strip_leading_zeros)
      ->capture_default_str();
  command->add_option("--mode", arguments->mode, "Octal mode of the directory")
      ->capture_default_str()
      ->check([](const std::string& mode) {
        const bool is_octal = !mode.empty() && mode.size() <= 4 &&
                              mode.find_first_not_of("01234567") == std::string::npos;
        return is_octal ? "" : "expected one to four octal digits";
      });
  CLI::Option* reassign =
      command->add_flag("--reassign", arguments->may_reassign,
                        "After etcd has lost the volume map: allow a path that another group held");
  command
      ->add_flag("--former-group-stopped", arguments->is_former_group_stopped,
                 "Do not wait for that group, because none of its members runs")
      ->needs(reassign);
  command->callback([arguments, command] {
    const Reassignment reassignment = arguments->is_former_group_stopped
                                          ? Reassignment::kFormerGroupStopped
                                      : arguments->may_reassign ? Reassignment::kConfirmed
                                                                : Reassignment::kRefused;
    arguments->volume.mode = std::stoul(arguments->mode, nullptr, 8);
    const VolumeEntry& requested = arguments->volume;
    const VolumeEntry added =
        ClusterAdmin{arguments->group_config}.add_volume(requested, kVolumeTimeout, reassignment);
    const auto is_ignored = [&](const char* option, uint32_t VolumeEntry::*field) {
      return command->count(option) > 0 && added.*field != requested.*field;
    };
    if (is_ignored("--uid", &VolumeEntry::uid) || is_ignored("--gid", &VolumeEntry::gid) ||
        is_ignored("--mode", &VolumeEntry::mode)) {
      throw std::runtime_error(
          fmt::format("volume {} is active, but it already existed with uid={} gid={} mode={:o}, "
                      "which add-volume does not change; use chown and chmod on a mount",
                      added.path, added.uid, added.gid, added.mode));
    }
    fmt::print("volume {} is active on group {}\n", arguments->volume.path,
               arguments->volume.group);
  });
}

void create_initial_volume(const LocalGroup& group, const std::string& group_name, size_t index) {
  ClusterAdmin admin{group.config_path};
  const TimePoint deadline = BootClock::now() + kVolumeTimeout;
  while (!admin.read_map().groups.contains(group_name) && BootClock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds{50});
  }
  admin.add_volume({.path = fmt::format("/volume{}", index), .group = group_name}, kVolumeTimeout);
}

void run_local_cluster(const LocalClusterArguments& arguments) {
  std::vector<LocalGroupOptions> groups(arguments.group_count, arguments.group);
  for (size_t index = 0; index < groups.size(); ++index) {
    LocalGroupOptions& group = groups[index];
    group.name = fmt::format("group{}", index);
    group.root_group = groups.front().name;
    group.directory /= group.name;
    if (group.first_nfs_port != 0) group.first_nfs_port += index * group.member_count;
  }
  run_local_groups(arguments.group.directory, groups, [&](const std::vector<LocalGroup>& started) {
    std::vector<std::future<void>> creations;
    creations.reserve(groups.size());
    for (size_t index = 0; index < groups.size(); ++index) {
      creations.push_back(std::async(std::launch::async, create_initial_volume, started[index],
                                     groups[index].name, index));
    }
    for (auto& creation : creations) creation.get();
  });
}

void add_local_cluster_command(CLI::App& app) {
  const auto arguments = std::make_shared<LocalClusterArguments>();
  CLI::App* command = app.add_subcommand(
      "local-cluster", "Run several groups, with /volume0, /volume1, ... on this machine");
  add_local_group_options(*command, arguments->group);
  command->add_option("--groups", arguments->group_count, "Number of groups")
      ->transform(strip_leading_zeros)
      ->check(CLI::Range(1, 32))
      ->capture_default_str();
  command->callback([arguments] { run_local_cluster(*arguments); });
}

}  // namespace

void add_cluster_command(CLI::App& app) {
  const auto arguments = std::make_shared<ClusterArguments>();
  CLI::App* cluster = app.add_subcommand("cluster", "Manage a namespace that spans replica groups");
  cluster->require_subcommand(1)->fallthrough();
  cluster
      ->add_option("--group-config", arguments->group_config,
                   "The group file of any group in the namespace")
      ->required();
  add_status_command(*cluster, arguments);
  add_volume_command(*cluster, arguments);
  cluster->add_subcommand("targets", "Print every member's metrics address for Prometheus file_sd")
      ->callback([arguments] {
        fmt::print("{}\n",
                   format_json(ClusterAdmin{arguments->group_config}.list_scrape_targets(), 2));
      });
  add_local_cluster_command(app);
  add_admin_target_option(
      app, "--cluster", "The primaries of this group file's namespace, read-only",
      [](const std::string& path) { return ClusterAdmin{path}.list_primaries(); })
      ->type_name("FILE");
}

}  // namespace rangefs
