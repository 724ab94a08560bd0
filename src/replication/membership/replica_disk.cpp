#include "replication/membership/replica_disk.h"

#include <spdlog/spdlog.h>

#include <random>

#include "replication/core/group_options.h"
#include "replication/membership/json_file.h"

namespace rangefs {
namespace {

constexpr uint32_t kIdentityFormatVersion = 1;

struct Identity {
  uint32_t format_version = kIdentityFormatVersion;
  std::string group;
  uint64_t disk_id = 0;
  bool has_joined = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Identity, format_version, group, disk_id, has_joined)

/// The default Identity if the file does not exist.
IoResult<Identity> read_identity(const std::filesystem::path& directory) {
  return read_json_file<Identity>(directory / kIdentityFileName);
}

}  // namespace

uint64_t generate_random_id() {
  std::random_device device;
  // JSON readers that use doubles represent integers up to 2^53 exactly.
  return std::uniform_int_distribution<uint64_t>(1, uint64_t{1} << 53)(device);
}

IoResult<std::unique_ptr<ReplicaDisk>> ReplicaDisk::open(
    const std::filesystem::path& directory, const std::string& group, StoreOptions options,
    const std::filesystem::path& store_id_file) {
  auto id_file = StoreIdFile::read(store_id_file);
  RANGEFS_RETURN_IF_ERROR(id_file);
  if (check_not_group_member(directory)) RANGEFS_RETURN_IF_ERROR(begin_membership_end(directory));
  auto disk = open_data_directory(directory);
  RANGEFS_RETURN_IF_ERROR(disk);
  const auto identity = read_identity(directory);
  RANGEFS_RETURN_IF_ERROR(identity);
  if (identity->has_joined && identity->group != group) {
    return make_io_error(IoErrorKind::kInvalid, "{} belongs to group {}, not to group {}",
                         directory.string(), identity->group, group);
  }
  auto record = read_member_record(directory);
  RANGEFS_RETURN_IF_ERROR(record);
  std::unique_ptr<ReplicaDisk> replica(new ReplicaDisk);
  replica->record_ = std::move(*record);
  replica->expected_store_id_ = id_file->get_store_id();
  replica->store_id_file_ = *id_file;
  replica->directory_ = directory;
  replica->group_ = group;
  replica->options_ = std::move(options);
  replica->options_.role = StoreRole::kStandby;
  replica->disk_ = std::move(*disk);
  replica->state_.disk_id = identity->disk_id;
  replica->has_joined_ = identity->has_joined;
  RANGEFS_RETURN_IF_ERROR(replica->reopen_store());
  if (!id_file->get_store_id().empty() && replica->get_state().is_empty()) {
    spdlog::warn("{}. This member only joins a group with the recorded store",
                 id_file->describe_absence(fmt::format("{} has no data", directory.native())));
  }
  if (identity->disk_id == 0) {
    RANGEFS_RETURN_IF_ERROR(replica->write_identity(generate_random_id(), false));
  }
  return replica;
}

DiskState ReplicaDisk::get_state() const {
  const std::lock_guard lock(mutex_);
  DiskState state = state_;
  state.expected_store_id = expected_store_id_;
  state.lacks_snapshot_space = lacks_snapshot_space_;
  if (store_) {
    state.durable_position = store_->get_local_durable_position();
    const LogPosition position = store_->get_last_position();
    state.tail = {get_epoch(position), position};
    state.is_promoted = is_promoted_;
    const PoolSpace space = store_->get_pool_space();
    state.is_out_of_space = store_->get_space_usage().available_bytes == 0 && !space.is_at_limit;
    state.pool_used_bytes = space.used_bytes;
    state.pool_capacity_bytes = space.capacity_bytes;
    state.is_pool_stalled = space.is_stalled;
    state.is_standalone = !has_joined_ && !state.is_empty();
  }
  return state;
}

void ReplicaDisk::set_repair_source(RepairSource source) {
  repair_source_ = std::move(source);
  if (store_) store_->set_repair_source(repair_source_);
}

void ReplicaDisk::close_store() {
  if (store_) store_->stop();  // Ends the waits of the slot's users.
  slot_.detach_store();
  std::unique_ptr<LogStore> store;  // Destroyed without the mutex.
  DiskState state = get_state();
  state.is_ready = false;
  const std::lock_guard lock(mutex_);
  state_ = std::move(state);
  store = std::move(store_);
  is_promoted_ = false;
}

IoResult<> ReplicaDisk::reopen_store() {
  close_store();
  auto store = LogStore::open(disk_, options_);
  if (!store) {
    const IoErrorKind kind = store.error().kind;
    if (!has_joined_ ||
        (kind != IoErrorKind::kIncompleteSnapshot && kind != IoErrorKind::kCorrupt)) {
      return tl::make_unexpected(store.error());
    }
    if (!is_store_unusable_) {
      spdlog::warn("{}; this member needs a snapshot from the primary", store.error().message);
    }
  }
  is_store_unusable_ = !store;
  // Without the mutex, which a running source takes.
  if (store) (*store)->set_repair_source(repair_source_);
  std::unique_lock record_lock(record_mutex_);
  const std::string recorded_store_id = record_.store_id;
  record_lock.unlock();
  std::unique_lock lock(mutex_);
  state_ = {.is_ready = true, .disk_id = state_.disk_id};
  if (store) {
    store_ = std::move(*store);
    slot_.attach_store(*store_);
    state_.store_id = format_store_id(*store_);
  } else if (store.error().kind == IoErrorKind::kCorrupt) {
    state_.is_damaged = true;
    state_.damaged_store_id = recorded_store_id;
  }
  lock.unlock();
  if (get_state().is_empty()) return {};
  return has_joined_ ? record_store_id() : store_id_file_.record_store(directory_, *store_);
}

IoResult<> ReplicaDisk::record_store_id() {
  RANGEFS_RETURN_IF_ERROR(store_id_file_.record_store(directory_, *store_));
  return update_record([&](MemberRecord& record) {
    if (std::exchange(record.store_id, state_.store_id) == state_.store_id) return;
    record.state_epoch = record.state_version = record.committed_position = 0;
  });
}

Duration ReplicaDisk::get_previous_lease() const {
  const std::lock_guard lock(record_mutex_);
  // Versions up to 0.3.0 recorded none.
  if (has_joined_ && record_.lease_milliseconds == 0) return GroupTiming::kMaxLease;
  return std::chrono::milliseconds{record_.lease_milliseconds};
}

IoResult<> ReplicaDisk::record_settings(const std::filesystem::path& group_config_path,
                                        Duration lease) {
  return update_record([&](MemberRecord& record) {
    record.group_config_path = group_config_path;
    record.lease_milliseconds = std::chrono::ceil<std::chrono::milliseconds>(lease).count();
  });
}

GroupProgress ReplicaDisk::get_recorded_progress() const {
  const DiskState state = get_state();
  const std::lock_guard lock(record_mutex_);
  if (state.is_empty() || state.is_standalone || record_.store_id != state.store_id) return {};
  return {record_.state_epoch, record_.state_version, record_.committed_position};
}

IoResult<> ReplicaDisk::record_progress(const GroupProgress& progress) {
  return update_record([&](MemberRecord& record) {
    record.state_epoch = progress.epoch;
    record.state_version = progress.version;
    record.committed_position = progress.committed_position;
  });
}

IoResult<> ReplicaDisk::update_record(absl::FunctionRef<void(MemberRecord&)> change) {
  const std::lock_guard lock(record_mutex_);
  MemberRecord record = record_;
  change(record);
  if (record != record_) RANGEFS_RETURN_IF_ERROR(write_member_record(directory_, record));
  record_ = std::move(record);
  return {};
}

IoResult<> ReplicaDisk::promote_store(Epoch epoch) {
  if (!has_joined_) RANGEFS_RETURN_IF_ERROR(write_identity(state_.disk_id, true));
  RANGEFS_RETURN_IF_ERROR(record_store_id());
  const std::lock_guard lock(mutex_);
  is_promoted_ = true;
  return store_->promote(epoch);
}

IoResult<bool> ReplicaDisk::rewind_log(LogPosition position) {
  close_store();
  const IoResult<> rewound = rewind_store(*disk_, position, options_);
  if (rewound) {
    spdlog::info("discarded the uncommitted end of the log");
  } else {
    spdlog::warn("cannot discard the uncommitted end of the log: {}", rewound.error().message);
  }
  return reopen_store().map([&] { return rewound.has_value(); });
}

IoResult<std::unique_ptr<SnapshotInstaller>> ReplicaDisk::create_installer(bool needs_full_copy) {
  close_store();
  // Discarding the files takes a checkpoint. The store allocates its reserve again when it opens.
  if (needs_full_copy) RANGEFS_RETURN_IF_ERROR(disk_->resize_reserve(0));
  auto installer = SnapshotInstaller::create(disk_, options_);
  if (installer && needs_full_copy) (*installer)->request_full_copy();
  return installer;
}

IoResult<> ReplicaDisk::discard_identity() {
  RANGEFS_RETURN_IF_ERROR(write_identity(generate_random_id(), true));
  const std::lock_guard lock(mutex_);
  state_ = {.is_ready = true, .disk_id = state_.disk_id};
  return {};
}

IoResult<> ReplicaDisk::write_identity(uint64_t disk_id, bool has_joined) {
  const Identity identity{.group = group_, .disk_id = disk_id, .has_joined = has_joined};
  RANGEFS_RETURN_IF_ERROR(write_json_file(directory_ / kIdentityFileName, identity));
  const std::lock_guard lock(mutex_);
  state_.disk_id = disk_id;
  has_joined_ = has_joined;
  return {};
}

tl::expected<void, std::string> check_not_group_member(
    const std::filesystem::path& data_directory) {
  const auto identity = read_identity(data_directory);
  if (!identity) return tl::make_unexpected(identity.error().message);
  if (!identity->has_joined) return {};
  return tl::make_unexpected(fmt::format(
      "{} belongs to the replica group {}: pass --group-config and --node. To serve it alone "
      "instead, stop the whole group, check that this copy was in sync, and delete the group's "
      "etcd key and {}",
      data_directory.string(), identity->group, (data_directory / kIdentityFileName).string()));
}

}  // namespace rangefs
