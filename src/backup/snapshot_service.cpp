#include "backup/snapshot_service.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include "admin/file_paths.h"
#include "admin/server_slot.h"
#include "backup/live_restore.h"
#include "backup/snapshot_retention.h"
#include "backup/snapshot_schedules.h"
#include "backup/store_access.h"
#include "base/periodic_thread.h"
#include "storage/schema/tables.h"

namespace rangefs {
namespace {

using Reference = StoreSlot::Reference;

constexpr size_t kMaxNameLength = 64;
constexpr size_t kMaxChangedRangeCount = 1 << 16;
constexpr std::chrono::seconds kCommitTimeout{30};
constexpr std::chrono::seconds kProgressInterval{2};
constexpr std::chrono::seconds kScheduleCheckInterval{1};
constexpr std::chrono::seconds kRetentionClockInterval{60};

bool is_valid_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameLength && name.front() != '-' && name != "." &&
         name != ".." && std::all_of(name.begin(), name.end(), [](char character) {
           return absl::ascii_isalnum(character) ||
                  std::string_view{"-_.:"}.find(character) != std::string_view::npos;
         });
}

AdminJson describe_snapshot(const NamedSnapshot& snapshot) {
  return {{"name", snapshot.name},
          {"created", absl::FormatTime("%Y-%m-%dT%H:%M:%SZ",
                                       absl::FromUnixSeconds(snapshot.create_time.seconds),
                                       absl::UTCTimeZone())}};
}

tl::unexpected<std::string> describe_failure(StoreError error, std::string_view name) {
  return tl::make_unexpected(
      error == StoreError::kExists     ? fmt::format("the snapshot {} already exists", name)
      : error == StoreError::kNotFound ? fmt::format("there is no snapshot {}", name)
      : error == StoreError::kTooManyLinks
          ? fmt::format("there are {} snapshots already", LogStore::kMaxSnapshotCount)
      : error == StoreError::kNoSpace ? "the disk of the data directory is full"
                                      : "the store refused the change");
}

/// Returns `result` once `position` survives a crash and a failover.
AdminResult reply_when_durable(const Reference& reference, LogPosition position, AdminJson result) {
  const TimePoint deadline = BootClock::now() + kCommitTimeout;
  while (reference.store.get_durable_position() < position) {
    if (reference.stop_token.stop_requested() || BootClock::now() > deadline) {
      return tl::make_unexpected(
          "the change was not confirmed as durable; `rangefs admin snapshots` shows its outcome");
    }
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
  }
  return result;
}

IoResult<std::vector<SnapshotSpace>> measure_snapshots(const Reference& reference,
                                                       const AdminRequest& request) {
  // The monitoring listener serves this too.
  static std::mutex mutex;
  const std::unique_lock lock{mutex, std::try_to_lock};
  if (!lock) return make_io_error(IoErrorKind::kLocked, "another `snapshots --space` is running");
  TimePoint report_time = BootClock::now();
  uint64_t file_count = 0;
  return reference.store.measure_snapshots([&] {
    ++file_count;
    reference.store.yield_to_requests();
    if (reference.stop_token.stop_requested()) return false;
    if (BootClock::now() < report_time + kProgressInterval) return true;
    report_time = BootClock::now();
    return request.report_progress(fmt::format("measured {} files", file_count));
  });
}

AdminResult list_snapshots(const Reference& reference, const AdminRequest& request) {
  const bool has_space = request.arguments.value("space", false);
  const auto spaces =
      has_space ? measure_snapshots(reference, request) : std::vector<SnapshotSpace>{};
  if (!spaces) return tl::make_unexpected(spaces.error().message);
  AdminJson snapshots = AdminJson::array();
  for (const NamedSnapshot& snapshot : reference.store.list_named_snapshots()) {
    AdminJson row = describe_snapshot(snapshot);
    const auto retention_end = format_retention_end(reference.store, snapshot.position);
    row["retained_until"] = retention_end ? AdminJson(*retention_end) : AdminJson{};
    if (has_space) {
      // One that is not measured is newer than the command.
      const auto found = std::ranges::find(*spaces, snapshot.position, &SnapshotSpace::position);
      const SnapshotSpace space = found != spaces->end() ? *found : SnapshotSpace{};
      row.update({{"unique_bytes", space.unique_bytes}, {"held_bytes", space.held_bytes}});
    }
    snapshots.push_back(std::move(row));
  }
  return AdminJson{{"snapshots", std::move(snapshots)},
                   {"schedules", describe_snapshot_schedules(reference.store)}};
}

/// A snapshot has no restore marks, so a restore from it would make a mixed file lockable.
tl::expected<void, std::string> check_no_restore_marks(const ServerSlot& slot) {
  const auto attached = slot.get_server();
  if (!attached) return tl::make_unexpected(kNotServingMessage);
  const std::vector<FileId> file_ids = attached->server.list_restore_marks();
  if (file_ids.empty()) return {};
  const auto paths = attached->store.list_paths(file_ids.front());
  return tl::make_unexpected(fmt::format(
      "{} files, such as {}, are partly restored; complete their restore or replace them first",
      file_ids.size(), paths.empty() ? "" : paths.front()));
}

AdminResult create_snapshot(const AdminService& admin, const Reference& reference,
                            const AdminRequest& request) {
  const std::string name = request.arguments.at("name");
  if (!is_valid_name(name)) {
    return tl::make_unexpected(fmt::format(
        "a snapshot's name has 1 to {} letters, digits, '-', '_', '.' and ':', and does not start "
        "with '-'",
        kMaxNameLength));
  }
  RANGEFS_RETURN_IF_ERROR(admin.wait_for_resent_writes(request, reference.stop_token));
  RANGEFS_RETURN_IF_ERROR(check_no_restore_marks(admin.get_server_slot()));
  const auto snapshot = reference.store.create_named_snapshot(name);
  if (!snapshot) return describe_failure(snapshot.error(), name);
  // A restore may have begun since the first check.
  if (const auto checked = check_no_restore_marks(admin.get_server_slot()); !checked) {
    static_cast<void>(reference.store.delete_named_snapshot(name));
    return tl::make_unexpected(checked.error());
  }
  return reply_when_durable(reference, snapshot->position, describe_snapshot(*snapshot));
}

/// The commands that depend on the retention clock, which it advances while this server serves.
class RetentionService {
 public:
  explicit RetentionService(const StoreSlot& serving_slot) : serving_slot_(serving_slot) {}

  AdminResult retain_snapshot(const Reference& reference, const AdminRequest& request) {
    const std::string name = request.arguments.at("name");
    const auto position = retention_.retain_snapshot(
        reference.store, name, request.arguments.at("until"), BootClock::now());
    RANGEFS_RETURN_IF_ERROR(position);
    return reply_when_durable(
        reference, *position,
        {{"name", name}, {"retained_until", find_retention_end(reference.store, name)}});
  }

  AdminResult delete_snapshot(const Reference& reference, const AdminRequest& request) {
    const std::string name = request.arguments.at("name");
    retention_.advance_clock(reference.store, BootClock::now());
    const auto position = reference.store.delete_named_snapshot(name);
    if (!position && position.error() == StoreError::kInvalid) {
      return tl::make_unexpected(fmt::format("the snapshot {} is retained until {}", name,
                                             find_retention_end(reference.store, name)));
    }
    if (!position) return describe_failure(position.error(), name);
    return reply_when_durable(reference, *position, {{"deleted", name}});
  }

 private:
  static std::string find_retention_end(const LogStore& store, const std::string& name) {
    const LogPosition position = find_snapshot(store, name).value_or(NamedSnapshot{}).position;
    return format_retention_end(store, position).value_or("now");
  }

  const StoreSlot& serving_slot_;
  SnapshotRetention retention_;
  std::jthread thread_ = start_periodic_thread([this] {
    if (const auto reference = serving_slot_.acquire_store())
      retention_.advance_clock(reference->store, BootClock::now());
    return kRetentionClockInterval;
  });
};

/// Runs the schedules while this server serves.
class SnapshotScheduler {
 public:
  SnapshotScheduler(const AdminService& admin, const StoreSlot& serving_slot)
      : admin_(admin), serving_slot_(serving_slot) {}

  AdminResult change_schedule(bool is_removal, const Reference& reference,
                              const AdminRequest& request) {
    const std::string name = request.arguments.at("name");
    std::unique_lock lock{schedule_mutex_};
    const auto position = is_removal ? remove_snapshot_schedule(reference.store, name)
                                     : set_snapshot_schedule(reference.store, request.arguments);
    lock.unlock();
    RANGEFS_RETURN_IF_ERROR(position);
    return reply_when_durable(reference, *position,
                              {{"schedules", describe_snapshot_schedules(reference.store)}});
  }

  void add_warnings(Health& health) {
    const std::lock_guard lock{failure_mutex_};
    std::ranges::copy(failures_, std::back_inserter(health.warnings));
  }

 private:
  std::vector<std::string> run_schedules() {
    const auto reference = serving_slot_.acquire_store();
    if (!reference || reference->store.list_rows<SnapshotScheduleRow>().empty() ||
        is_waiting_for_resends())
      return {};
    const std::lock_guard lock{schedule_mutex_};
    return run_snapshot_schedules(reference->store, [&](const std::string& name) {
      const AdminRequest request{{{"name", name}}, [](const std::string&) { return true; }};
      return create_snapshot(admin_, *reference, request).map([](const AdminJson&) {});
    });
  }

  /// A snapshot's name must have the time at which it is taken.
  [[nodiscard]] bool is_waiting_for_resends() const {
    return !admin_.wait_for_resent_writes({{}, [](const std::string&) { return false; }});
  }

  const AdminService& admin_;
  const StoreSlot& serving_slot_;
  std::mutex schedule_mutex_;
  std::mutex failure_mutex_;
  std::vector<std::string> failures_;
  std::jthread thread_ = start_periodic_thread([this] {
    std::vector<std::string> failures = run_schedules();
    const std::lock_guard lock{failure_mutex_};
    failures_ = std::move(failures);
    return kScheduleCheckInterval;
  });
};

bool exceeds_quota(QuotaStore& store, const AdminJson& arguments) {
  auto fits =
      store.check_quotas(arguments.at("file_id"), arguments.value("growth_bytes", uint64_t{0}));
  if (const auto owner = arguments.find("new_owner"); fits && owner != arguments.end()) {
    fits = store.check_user_quota(owner->at("uid"),
                                  {owner->at("byte_count"), owner->at("file_count")});
  }
  return !fits && fits.error() == StoreError::kQuotaExceeded;
}

AdminResult run_restore_step(const ServerSlot& slot, bool serves_root,
                             const VolumePathLister& list_volume_paths, const Reference& reference,
                             const AdminRequest& request) {
  if (request.arguments.contains("waits_until_applied")) {
    // The available space does not count the writes that are only in the log.
    const auto view = reference.store.open_view();
    if (!view) return tl::make_unexpected(view.error().message);
  }
  const bool is_query = !request.arguments.contains("file_id");
  const auto volume_paths =
      is_query && list_volume_paths ? list_volume_paths() : std::vector<std::string>{};
  const auto attached = slot.get_server();
  if (!attached) return tl::make_unexpected(kNotServingMessage);
  if (is_query) {
    const auto snapshots = reference.store.list_named_snapshots();
    return AdminJson{{"marked_files", attached->server.list_restore_marks()},
                     {"available_bytes", reference.store.get_space_usage().available_bytes},
                     {"last_snapshot_position", snapshots.empty() ? 0 : snapshots.back().position},
                     {"volume_paths", volume_paths},
                     {"serves_root", serves_root}};
  }
  const bool is_marked = request.arguments.at("is_marked");
  // A truncation would succeed, and the writes after it would not.
  if (is_marked && reference.store.get_space_usage().available_bytes == 0) {
    return describe_failure(StoreError::kNoSpace, {});
  }
  if (exceeds_quota(reference.store, request.arguments) &&
      (!attached->server.revoke_orphan_holders(BootClock::now()) ||
       exceeds_quota(reference.store, request.arguments))) {
    return tl::make_unexpected("the restore would exceed a quota; see `rangefs admin quotas`");
  }
  if (!attached->server.set_restore_mark(request.arguments.at("file_id"), is_marked,
                                         request.arguments.value("client_name", ""))) {
    return tl::make_unexpected("the restore has lost its lock of the file; repeat it");
  }
  return AdminJson::object();
}

/// Erases the marks of the files at or below the path.
AdminResult accept_partial_restore(const ServerSlot& slot, const Reference& reference,
                                   const AdminRequest& request) {
  const std::string path = request.arguments.at("path");
  const auto names = split_store_path(path);
  if (!names) return tl::make_unexpected(names.error().message);
  std::string prefix = "/";
  for (const std::string& name : *names) prefix += name + "/";
  size_t file_count = 0;
  {
    const auto attached = slot.get_server();
    if (!attached) return tl::make_unexpected(kNotServingMessage);
    for (const FileId file_id : attached->server.list_restore_marks()) {
      bool is_selected = false;
      reference.store.visit_paths(file_id, prefix.size(), [&](std::string link_path) {
        is_selected = link_path.append("/").starts_with(prefix);
        return !is_selected;
      });
      if (!is_selected) continue;
      if (!attached->server.set_restore_mark(file_id, false)) {
        return tl::make_unexpected(
            fmt::format("a restore of {} is running", find_path(reference.store, file_id)));
      }
      ++file_count;
    }
  }
  if (file_count == 0)
    return tl::make_unexpected(fmt::format("{} has no partly restored file", path));
  return reply_when_durable(reference, reference.store.get_last_position(),
                            {{"accepted_files", file_count}});
}

using StoreHandler = std::function<AdminResult(const Reference&, const AdminRequest&)>;

AdminResult restore_from_snapshot(const std::filesystem::path& data_directory,
                                  const StoreHandler& run_step, const Reference& reference,
                                  const AdminRequest& request) {
  LogStore& store = reference.store;
  const auto view = store.open_view(request.arguments.at("snapshot").get<std::string>());
  if (!view) return tl::make_unexpected(view.error().message);
  const std::stop_source cancellation;
  const std::stop_callback on_stop(reference.stop_token, [&] { cancellation.request_stop(); });
  TransferReport report{"restored", [&](const std::string& line) {
                          if (!request.report_progress(line)) cancellation.request_stop();
                        }};
  report.set_skips_volumes(request.arguments.value("skip_volumes", false));
  const auto list_changes =
      [&](const FileMetadata& file) -> std::optional<std::vector<DataExtent>> {
    // A block that has not changed since the snapshot may be damaged.
    std::string buffer(std::min<uint64_t>(kCopyBufferSize, file.size + kBlockSize), '\0');
    const auto check_cancellation = [&](uint64_t, std::string_view) {
      return cancellation.stop_requested() ? tl::make_unexpected(IoError{}) : IoResult<>{};
    };
    if (!visit_file_data(store, file.file_id, buffer, check_cancellation)) return std::nullopt;
    auto ranges = store.list_changed_ranges(file.file_id, file.change, kMaxChangedRangeCount);
    return ranges ? std::optional{std::move(*ranges)} : std::nullopt;
  };
  const IoResult<> restored = restore_live_tree(
      **view,
      {data_directory, request.arguments.at("path"), request.arguments.at("to"), list_changes,
       [&](const AdminJson& arguments) { return run_step(reference, {arguments}); },
       [&] {
         if (!request.report_progress("")) cancellation.request_stop();
         return cancellation.stop_requested();
       }},
      report);
  if (!restored) return tl::make_unexpected(restored.error().message);
  const TransferCounts counts = report.get_counts();
  return AdminJson{{"files", counts.file_count},
                   {"unchanged_files", counts.unchanged_file_count},
                   {"written_bytes", counts.byte_count},
                   {"problems", counts.problem_count}};
}

}  // namespace

void add_snapshot_commands(AdminService& admin, const std::filesystem::path& data_directory,
                           const StoreSlot& serving_slot, bool serves_root,
                           const VolumePathLister& list_volume_paths) {
  const auto add_command = [&](const char* name, AdminAccess access, auto handler) {
    admin.add_command(
        name, access, [&serving_slot, handler](const AdminRequest& request) -> AdminResult {
          const auto reference = serving_slot.acquire_store();
          if (!reference)
            return tl::make_unexpected("this server is not the primary: run this there");
          return handler(*reference, request);
        });
  };
  add_command("snapshots", AdminAccess::kReadOnly, list_snapshots);
  add_command("create-snapshot", AdminAccess::kPrivileged,
              std::bind_front(create_snapshot, std::cref(admin)));
  const auto retention = std::make_shared<RetentionService>(serving_slot);
  add_command("delete-snapshot", AdminAccess::kPrivileged,
              std::bind_front(&RetentionService::delete_snapshot, retention));
  add_command("retain-snapshot", AdminAccess::kPrivileged,
              std::bind_front(&RetentionService::retain_snapshot, retention));
  // The handlers own it, and it has nothing to do once the slot is empty.
  const auto scheduler = std::make_shared<SnapshotScheduler>(admin, serving_slot);
  add_command("set-snapshot-schedule", AdminAccess::kPrivileged,
              std::bind_front(&SnapshotScheduler::change_schedule, scheduler, false));
  add_command("remove-snapshot-schedule", AdminAccess::kPrivileged,
              std::bind_front(&SnapshotScheduler::change_schedule, scheduler, true));
  admin.add_health_source(std::bind_front(&SnapshotScheduler::add_warnings, scheduler));
  add_command("accept-partial-restore", AdminAccess::kPrivileged,
              std::bind_front(accept_partial_restore, std::cref(admin.get_server_slot())));
  const StoreHandler run_step = std::bind_front(
      run_restore_step, std::cref(admin.get_server_slot()), serves_root, list_volume_paths);
  add_command(kRestoreStepCommandName, AdminAccess::kInternal, run_step);
  admin.add_command(
      kRestoreBackupCommandName, AdminAccess::kPrivileged,
      [](const AdminRequest& request) -> AdminResult {
        if (request.arguments.value("protocol_version", 0) < kRestoreProtocolVersion) {
          return tl::make_unexpected("use the restore command of this server's version");
        }
        return AdminJson::object();
      });
  add_command(kRestoreCommandName, AdminAccess::kPrivileged,
              std::bind_front(restore_from_snapshot, data_directory, run_step));
}

}  // namespace rangefs
