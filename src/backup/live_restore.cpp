#include "backup/live_restore.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <future>
#include <mutex>
#include <set>
#include <thread>

#include "admin/admin_socket.h"
#include "backup/live_file.h"
#include "backup/sqlite_files.h"
#include "backup/store_access.h"
#include "base/path_syntax.h"
#include "state/model/server_options.h"
#include "storage/blocks/block_map.h"
#include "storage/format.h"
#include "storage/quota_types.h"
#include "wire/xattr_types.h"

namespace rangefs {
namespace {

/// Concurrent files share the server's syncs.
constexpr size_t kWorkerCount = 32;
constexpr uint64_t kDataBytesPerIndexByte = 100;
/// A replaced block stays allocated until the block map merges its recent entries into the tree.
constexpr uint64_t kMaxUnmergedBytes = BlockMap::kMaxRecentLimit * kBlockSize;
/// Recent entries are in the checkpoint, for which the store keeps four times its size free.
constexpr uint64_t kUnmergedBytesPerCheckpointByte = 8;
/// One owner for all locks, so that two links to a file do not conflict.
constexpr client::LockRequest kWholeFileLock{.owner = {.id = 1}, .timeout = client::kNoWait};

/// Of a regular file that exists on the server.
enum class RewriteState : uint8_t {
  kNone,  ///< There is no such file, or a step has failed.
  kNeedsSpace,
  kPlanned,
  kDeferred,  ///< Refused beside other rewrites, before any change. It is tried again alone.
  kComplete,
};

struct Entry {
  Entry* parent = nullptr;
  std::string name;
  std::string path;  ///< On the server. Empty for the root.
  FileMetadata source;
  bool is_ancestor = false;  ///< Above the restored path: created if it is missing, else unchanged.
  bool is_created = false;
  std::optional<client::Node> node;
  client::File file;
  /// The file that the name has, if other names need its contents. The name then gets a new file.
  std::optional<client::Node> unlinked_node;
  client::File unlinked_file;
  Entry* first_link =
      nullptr;  ///< An entry of the same source file that this one becomes a link to.
  RewriteState rewrite_state = RewriteState::kNone;
  std::optional<std::vector<DataExtent>> changes;  ///< See `copy_differences`.
  uint64_t needed_bytes = 0;                       ///< Of free space, for the rewrite.
  uint64_t growth_bytes = 0;                       ///< Of its quotas, at most.
  bool is_different = false;
  bool has_source_contents = false;     ///< `node` is no directory, and has the source's data.
  bool may_have_temporary_node = true;  ///< Of an interrupted restore.
  bool is_marked = false;               ///< By this restore.
  /// A directory that could not get its permissions. Nothing below it is restored.
  bool is_unprotected = false;
  bool is_source_incomplete =
      false;  ///< The existing file is kept, and a new one gets another name.

  [[nodiscard]] const std::optional<client::Node>& get_named_node() const {
    return node ? node : unlinked_node;
  }
};

class LiveRestore {
 public:
  LiveRestore(const StoreView& source, const LiveRestoreOptions& options, client::Client& client,
              std::string client_name, TransferReport& report,
              const std::atomic<bool>& is_cancelled)
      : source_(source),
        options_(options),
        client_(client),
        client_name_(std::move(client_name)),
        report_(report),
        is_cancelled_(is_cancelled) {}

  IoResult<> restore_tree() {
    RANGEFS_RETURN_IF_ERROR(plan_path());
    if (is_referral(entries_.back().source)) {
      return make_volume_error(options_.source_path);
    }
    // The deque grows meanwhile.
    for (size_t index = entries_.size() - 1; index < entries_.size(); ++index) {
      RANGEFS_RETURN_IF_ERROR(plan_children(entries_[index]));
    }
    for (const Entry& entry : entries_) planned_paths_.insert(entry.path);
    plan_links();
    if (report_.get_problem_count() == 0) run_in_parallel(&LiveRestore::lock_file);
    if (report_.get_problem_count() == 0) run_in_parallel(&LiveRestore::check_plan);
    if (report_.get_problem_count() == 0) run_in_parallel(&LiveRestore::check_sqlite_journals);
    if (const auto loaded = load_server_state(); !loaded && !is_cancelled_) {
      report_.add_problem(loaded.error().message);
    }
    if (report_.get_problem_count() > 0) {
      run_in_parallel(&LiveRestore::close_file);
      return make_io_error(IoErrorKind::kInvalid, "nothing was restored");
    }
    for (const std::string& path : damaged_paths_) {
      report_.add_problem(
          fmt::format("the snapshot or backup is damaged at {}, which was not restored", path));
    }
    for (const std::string& path : omitted_volume_paths_) report_.add_omitted_volume(path);
    for (const std::string& path : kept_paths_) {
      report_.print_note(fmt::format("{} is kept, although the snapshot or backup lacks it", path));
    }
    for (Entry& entry : entries_) run_step(&LiveRestore::protect_directory, entry);
    run_in_parallel(&LiveRestore::remove_leftover_node);
    run_in_parallel(&LiveRestore::plan_rewrite);
    rewrite_files();  // Before new files take the space.
    for (Entry& entry : entries_) run_step(&LiveRestore::check_has_space, entry);
    for (Entry& entry : entries_) run_step(&LiveRestore::create_directory, entry);
    run_in_parallel(&LiveRestore::restore_file);
    run_in_parallel(&LiveRestore::create_link);
    run_in_parallel(&LiveRestore::finish_rewrite);
    run_in_parallel(&LiveRestore::finish_directory);
    run_in_parallel(&LiveRestore::close_file);
    return {};
  }

 private:
  using Step = IoResult<> (LiveRestore::*)(Entry&);

  static bool is_directory(const Entry& entry) { return entry.source.type == FileType::kDirectory; }

  static tl::unexpected<IoError> make_source_error(std::string_view path) {
    return make_io_error(IoErrorKind::kCorrupt,
                         "the snapshot or backup is damaged at {}; nothing was restored",
                         path.empty() ? "/" : path);
  }

  IoResult<> add_entry(Entry* parent, const std::string& name, FileId source_id) {
    const std::string path = parent != nullptr ? parent->path + "/" + name : "";
    const auto source = source_.get_metadata(source_id);
    if (!source) return make_source_error(path);
    entries_.push_back({parent, name, path, *source});
    return {};
  }

  /// Adds the entries from the server's root down to the restored path.
  IoResult<> plan_path() {
    const auto components = resolve_view_path(source_, options_.source_path);
    RANGEFS_RETURN_IF_ERROR(components);
    const auto source = source_.get_metadata(components->back().file_id);
    for (const std::string& path : {options_.source_path, options_.target_path}) {
      if (source && source->type != FileType::kDirectory && requires_directory(path)) {
        return make_io_error(IoErrorKind::kInvalid,
                             "the path {} names a directory, but the restored file is not one; end "
                             "the path with the file's name",
                             path);
      }
    }
    const bool is_in_place = options_.target_path.empty();
    const auto names = split_store_path(is_in_place ? options_.source_path : options_.target_path);
    RANGEFS_RETURN_IF_ERROR(names);
    const auto get_source_id = [&](size_t depth) {
      if (depth == names->size()) return components->back().file_id;
      return is_in_place ? (*components)[depth].file_id : kRootFileId;
    };
    const auto root = convert_result(client_.resolve_path("/"));
    RANGEFS_RETURN_IF_ERROR(root);
    RANGEFS_RETURN_IF_ERROR(add_entry(nullptr, "", get_source_id(0)));
    Entry* entry = &entries_.back();
    RANGEFS_RETURN_IF_ERROR(set_node(*entry, *root));
    for (size_t depth = 1; depth <= names->size(); ++depth) {
      if (!entry->node && !is_in_place) {
        return make_io_error(IoErrorKind::kInvalid, "the server has no directory {}", entry->path);
      }
      entry->is_ancestor = true;
      RANGEFS_RETURN_IF_ERROR(add_entry(entry, (*names)[depth - 1], get_source_id(depth)));
      entry = &entries_.back();
      if (!entry->parent->node) continue;
      auto node = client_.lookup(entry->parent->node->handle, entry->name);
      if (!node && get_errno(node.error()) == ENOENT) continue;
      RANGEFS_RETURN_IF_ERROR(convert_result(node));
      RANGEFS_RETURN_IF_ERROR(set_node(*entry, *node));
    }
    return {};
  }

  static tl::unexpected<IoError> make_volume_error(std::string_view path) {
    return make_io_error(IoErrorKind::kInvalid, "{} is a volume of another group; restore it there",
                         path);
  }

  static bool is_remote_volume(const client::Node& node) {
    return node.handle.bytes.empty() || node.handle.group_index != 0;
  }

  static IoResult<> set_node(Entry& entry, const client::Node& node) {
    if (is_remote_volume(node)) {
      return make_volume_error(entry.path);
    }
    if (static_cast<FileType>(node.attributes.type) != entry.source.type) {
      return make_io_error(IoErrorKind::kInvalid,
                           "{} exists as another type of file; rename or remove it",
                           entry.path.empty() ? "/" : entry.path);
    }
    entry.node = node;
    return {};
  }

  IoResult<> plan_children(Entry& directory) {
    if (!is_directory(directory)) return {};
    absl::flat_hash_map<std::string, client::Node> nodes;
    for (uint64_t cookie = 0; directory.node;) {
      const auto page = convert_result(client_.read_directory(directory.node->handle, cookie));
      RANGEFS_RETURN_IF_ERROR(page);
      for (const client::DirectoryEntry& child : page->entries) nodes[child.name] = child.node;
      if (page->is_last) break;
      cookie = page->entries.back().cookie;
    }
    const auto children = source_.list_directory(directory.source.file_id, 0, SIZE_MAX);
    if (!children) {
      damaged_paths_.push_back(directory.path + "/");
      return {};
    }
    const size_t first_index = entries_.size();
    for (const StoredEntry& child : *children) {
      const auto node = nodes.extract(child.name);
      // The import of an earlier release can have stored a name that no client can use.
      if (child.name.size() > NAME_MAX || !add_entry(&directory, child.name, child.file_id)) {
        damaged_paths_.push_back(directory.path + "/" + child.name);
        continue;
      }
      Entry& entry = entries_.back();
      if (is_referral(entry.source) || (node && is_remote_volume(node.mapped()))) {
        omitted_volume_paths_.push_back(entry.path);
        entries_.pop_back();
      } else if (node) {
        const auto matched = set_node(entry, node.mapped());
        if (!matched) report_.add_problem(matched.error().message);
      }
    }
    for (size_t index = first_index; index < entries_.size(); ++index) {
      Entry& entry = entries_[index];
      entry.may_have_temporary_node = nodes.erase(get_temporary_name(entry)) > 0;
    }
    for (const auto& [name, node] : nodes) kept_paths_.insert(directory.path + "/" + name);
    return {};
  }

  [[nodiscard]] IoResult<AdminJson> run_server_step(const AdminJson& arguments) const {
    if (options_.is_stop_requested()) return make_io_error(IoErrorKind::kIo, "interrupted");
    return options_.run_server_step(arguments).map_error([](const std::string& message) {
      return IoError{IoErrorKind::kIo, message};
    });
  }

  /// Call it once the files are locked, so that no other restore changes their marks.
  IoResult<> load_server_state() {
    const auto state = run_server_step(AdminJson::object());
    RANGEFS_RETURN_IF_ERROR(state);
    for (const AdminJson& file_id : state->at("marked_files"))
      marked_ids_.insert(file_id.get<FileId>());
    available_bytes_ = state->at("available_bytes");
    last_snapshot_position_ = state->at("last_snapshot_position");
    const auto volume_paths = state->value("volume_paths", std::set<std::string>{});
    for (const Entry& entry : entries_) {
      if (entry.node || !volume_paths.contains(entry.path)) continue;
      return make_io_error(
          IoErrorKind::kInvalid,
          "the root directory of the volume {} is missing; run `rangefs cluster add-volume` first",
          entry.path);
    }
    return state->at("serves_root") == true ? IoResult<>{} : check_is_within_volumes();
  }

  /// Clients reach only the volumes of a group that does not serve the root.
  [[nodiscard]] IoResult<> check_is_within_volumes() const {
    for (const Entry& entry : entries_) {
      if (entry.node && (entry.is_ancestor || options_.target_path.empty())) continue;
      const auto& node = entry.node ? entry.node : entry.parent->node;
      if (node && node->attributes.volume_id == entries_.front().node->attributes.volume_id) {
        return make_io_error(
            IoErrorKind::kInvalid,
            "{} is outside the volumes of this group, where no client can reach it",
            entry.path.empty() ? "/" : entry.path);
      }
    }
    return {};
  }

  [[nodiscard]] IoResult<> set_mark(const Entry& entry, bool is_marked,
                                    AdminJson arguments = AdminJson::object()) const {
    arguments["file_id"] = entry.node->attributes.file_id;
    arguments["is_marked"] = is_marked;
    arguments["client_name"] = client_name_;
    return run_server_step(arguments).map([](const AdminJson&) {});
  }

  /// Adds what the rewrite of `entry` needs of quotas to that of the running rewrites, or subtracts
  /// it if `sign` is -1. Returns the sums that concern `entry`, as arguments for `set_mark`.
  AdminJson add_pending_usage(const Entry& entry, bool changes_owner, int64_t sign) {
    const std::scoped_lock lock{pending_mutex_};
    AdminJson arguments = AdminJson::object();
    pending_growth_bytes_ += sign * entry.growth_bytes;
    if (entry.growth_bytes > 0) arguments["growth_bytes"] = pending_growth_bytes_;
    QuotaUsage& usage = pending_usages_by_uid_[entry.source.uid];
    usage.byte_count += sign * (changes_owner ? entry.source.space_used : entry.growth_bytes);
    if (!changes_owner) return arguments;
    usage.file_count += sign;
    arguments["new_owner"] = {{"uid", entry.source.uid},
                              {"byte_count", usage.byte_count},
                              {"file_count", usage.file_count}};
    return arguments;
  }

  /// Whether the name still has the file that it has in the source.
  [[nodiscard]] bool has_source_file(const Entry* entry) const {
    // A filehandle ends with the file's ID and generation.
    const std::string identity = encode_xdr(entry->source.file_id, entry->source.generation);
    return (options_.target_path.empty() || options_.target_path == options_.source_path) &&
           entry->node->handle.bytes.ends_with(identity);
  }

  /// Whether each user who may have opened the server's file has that access to the source too.
  static bool admits_only_source_users(const Entry& entry) {
    constexpr uint32_t kNonOwnerBits = 077;
    const FileMetadata& source = entry.source;
    const client::Attributes& current = entry.node->attributes;
    const uint32_t mode = current.mode & kNonOwnerBits;
    return current.uid == source.uid &&
           (mode == 0 || (current.gid == source.gid && (mode & ~source.mode) == 0 &&
                          current.access_acl == source.acls.access_acl.format_text()));
  }

  /// Of the entries that are links to one file on the server, the one whose source that file takes.
  /// Null if it is another file than each source, and has a link that the restore must not change,
  /// or a descriptor of it could give the restored data to another user.
  [[nodiscard]] Entry* select_writer(const std::vector<Entry*>& links) const {
    const client::Node& node = *links.front()->node;
    for (Entry* entry : links) {
      if (has_source_file(entry)) return entry;
    }
    const bool is_rewritable =
        links.size() >= node.attributes.link_count && admits_only_source_users(*links.front());
    return is_rewritable ? links.front() : nullptr;
  }

  /// Each file on the server gets one writer, and a missing link joins a file that is restored.
  void plan_links() {
    absl::flat_hash_map<std::string, std::vector<Entry*>> entries_by_handle;
    absl::flat_hash_map<FileId, Entry*> entries_by_source;
    for (Entry& entry : entries_) {
      if (is_directory(entry) || !entry.node) continue;
      entries_by_handle[entry.node->handle.bytes].push_back(&entry);
      if (has_source_file(&entry)) entries_by_source.try_emplace(entry.source.file_id, &entry);
    }
    for (const auto& [handle, links] : entries_by_handle) {
      Entry* writer = select_writer(links);
      if (writer != nullptr &&
          entries_by_source.try_emplace(writer->source.file_id, writer).first->second != writer) {
        writer = nullptr;  // Its name becomes a link to the other writer of that source.
      }
      for (Entry* entry : links) {
        if (entry == writer) continue;
        if (writer != nullptr && writer->source.file_id == entry->source.file_id) {
          entry->first_link = writer;
        } else {
          entry->unlinked_node = std::exchange(entry->node, std::nullopt);
        }
      }
    }
    for (Entry& entry : entries_) {
      if (is_directory(entry) || entry.node) continue;
      const auto [first, is_first] = entries_by_source.try_emplace(entry.source.file_id, &entry);
      if (!is_first) entry.first_link = first->second;
    }
  }

  void run_step(Step step, Entry& entry) {
    if (is_cancelled_ || (entry.parent != nullptr && !entry.parent->node)) return;
    if (const IoResult<> result = (this->*step)(entry); !result && !is_cancelled_) {
      report_.add_problem(fmt::format("{}: {}", entry.path, result.error().message));
    }
  }

  void run_in_parallel(Step step) {
    std::atomic<size_t> next_index = 0;
    std::vector<std::jthread> workers(std::min(kWorkerCount, entries_.size()));
    for (std::jthread& worker : workers) {
      worker = std::jthread([&] {
        for (size_t index = 0; (index = next_index++) < entries_.size();) {
          run_step(step, entries_[index]);
        }
      });
    }
  }

  IoResult<> lock_file(Entry& entry) {
    const auto& node = entry.get_named_node();
    if (entry.source.type != FileType::kRegular || !node ||
        (entry.node && entry.first_link != nullptr)) {
      return {};
    }
    auto file = client_.open_handle(node->handle, {.first_lock = kWholeFileLock});
    if (!file && get_errno(file.error()) == EAGAIN) {
      return make_io_error(IoErrorKind::kInvalid,
                           "it is locked, or in a grace period; `rangefs admin locks` and `rangefs "
                           "admin grace` show the clients");
    }
    return convert_result(file).map([&](const client::File& opened) {
      (entry.node ? entry.file : entry.unlinked_file) = opened;
    });
  }

  /// The current attributes of the file that the plan has for `entry`, if that still has its name.
  IoResult<client::Attributes> check_name(const Entry& entry) {
    const auto node = client_.lookup(entry.parent->node->handle, entry.name);
    if (!node && get_errno(node.error()) != ENOENT) RANGEFS_RETURN_IF_ERROR(convert_result(node));
    if (node && node->handle.bytes == entry.get_named_node()->handle.bytes) return node->attributes;
    return make_io_error(IoErrorKind::kInvalid,
                         "{} was renamed or removed during the restore; repeat it", entry.path);
  }

  /// Names are resolved before the files are locked, so a lock's holder may have changed them.
  IoResult<> check_plan(Entry& entry) {
    if (entry.parent == nullptr || !entry.get_named_node()) return {};
    const auto attributes = check_name(entry);
    RANGEFS_RETURN_IF_ERROR(attributes);
    if (is_directory(entry) ||
        attributes->link_count == entry.get_named_node()->attributes.link_count) {
      return {};
    }
    return make_io_error(IoErrorKind::kInvalid, "its links changed during the restore; repeat it");
  }

  /// Whether the source has a file that is not empty under `path` with `suffix`.
  [[nodiscard]] bool has_source_data(std::string path, std::string_view suffix) const {
    path.erase(path.find_last_not_of('/') + 1).append(suffix);
    const auto components = resolve_view_path(source_, path);
    return components &&
           source_.get_metadata(components->back().file_id).value_or(FileMetadata{}).size > 0;
  }

  /// A database is consistent only with the journal that it had at the same time.
  IoResult<> check_sqlite_journals(Entry& entry) {
    if (entry.parent == nullptr || !is_sqlite_database(source_, entry.source)) return {};
    for (const std::string_view suffix : kSqliteJournalSuffixes) {
      const std::string name = entry.name + std::string{suffix};
      if (name.size() > NAME_MAX || planned_paths_.contains(entry.path + std::string{suffix}))
        continue;
      if (entry.parent->is_ancestor && has_source_data(options_.source_path, suffix)) {
        return make_io_error(
            IoErrorKind::kInvalid,
            "this SQLite database was in use, and is incomplete without {}{}; restore "
            "its directory, perhaps with --to",
            options_.source_path, suffix);
      }
      const auto node = client_.lookup(entry.parent->node->handle, name);
      if (!node && get_errno(node.error()) == ENOENT) continue;
      RANGEFS_RETURN_IF_ERROR(convert_result(node));
      if (node->attributes.size == 0) continue;
      return make_io_error(IoErrorKind::kInvalid,
                           "SQLite would apply the later {} to the restored database; move that "
                           "file away, or restore the database under another name with --to",
                           name);
    }
    return {};
  }

  /// Call it before each change. A lock does not prevent a rename, of the file or of a directory
  /// above it.
  IoResult<> check_path(const Entry& entry) {
    for (const Entry* part = &entry; part->parent != nullptr; part = part->parent) {
      if (part->parent->is_unprotected) {
        return make_io_error(IoErrorKind::kIo,
                             "it was not restored, because the owner, mode and ACL of {}/ could "
                             "not be set",
                             part->parent->path);
      }
      if (part->get_named_node()) RANGEFS_RETURN_IF_ERROR(check_name(*part));
    }
    return {};
  }

  /// A repeated restore uses the same name, and so removes what an interrupted one has left.
  static std::string get_temporary_name(const Entry& entry) {
    return fmt::format(".rangefs-restore-{:016x}", compute_checksum(entry.name));
  }

  IoResult<> remove_temporary_node(const Entry& entry) {
    const client::Handle& parent = entry.parent->node->handle;
    const std::string name = get_temporary_name(entry);
    const auto file = client_.open_at(parent, name, {.first_lock = kWholeFileLock});
    if (!file && get_errno(file.error()) == ENOENT) return {};
    if (!file && get_errno(file.error()) == EAGAIN) {
      return make_io_error(IoErrorKind::kInvalid, "another restore is creating it");
    }
    return convert_result(client_.remove(parent, name));
  }

  /// `create_temporary_node` covers the names that are missing.
  IoResult<> remove_leftover_node(Entry& entry) {
    if (entry.parent == nullptr || !entry.node || !entry.may_have_temporary_node) return {};
    return remove_temporary_node(entry);
  }

  IoResult<client::Node> create_temporary_node(
      const Entry& entry,
      absl::FunctionRef<client::Result<client::Node>(const std::string& name)> create_node) {
    const std::string name = get_temporary_name(entry);
    const auto node = create_node(name);
    if (node || get_errno(node.error()) != EEXIST) return convert_result(node);
    RANGEFS_RETURN_IF_ERROR(remove_temporary_node(entry));
    return convert_result(create_node(name));
  }

  IoResult<> rename_temporary_node(const Entry& entry, const std::string& name) {
    const client::Handle& parent = entry.parent->node->handle;
    const auto renamed = std::make_shared<std::promise<client::Result<void>>>();
    auto future = renamed->get_future();
    client_.rename_async(
        parent, get_temporary_name(entry), parent, name, {},
        [renamed](const client::Result<void>& outcome) { renamed->set_value(outcome); },
        {.no_replace = !entry.unlinked_node || name != entry.name});
    return convert_result(future.get());
  }

  client::Result<client::Node> create_node(Entry& entry, const std::string& name) {
    const client::Handle& parent = entry.parent->node->handle;
    const FileMetadata& source = entry.source;
    entry.is_created = true;
    if (source.type != FileType::kRegular) {
      return client_.create_node(parent, name,
                                 {static_cast<client::FileType>(source.type), 0700,
                                  source_.read_symlink(source.file_id).value_or(""),
                                  source.device_major, source.device_minor});
    }
    client::OpenOptions options{
        .creation = client::Creation::kCreateNew, .mode = 0600, .first_lock = kWholeFileLock};
    auto file = client_.open_at(parent, name, options);
    // Only a server-wide grace period applies to a new file, and it prevents the creation too.
    if (!file && file.error().code == client::ErrorCode::kRetryLater) {
      if (!has_waited_for_grace_.exchange(true)) {
        report_.print_note("waiting for the server's grace period to end");
      }
      options.first_lock->timeout = client::kWaitForever;
      file = client_.open_at(parent, name, options);
    }
    RANGEFS_RETURN_IF_ERROR(file);
    entry.file = *file;
    return file->get_node();
  }

  /// Gives a new node its data and attributes, and then its name.
  IoResult<> create_complete_node(Entry& entry) {
    const auto node = create_temporary_node(
        entry, [&](const std::string& name) { return create_node(entry, name); });
    RANGEFS_RETURN_IF_ERROR(node);
    entry.node = *node;
    std::string name = entry.name;
    const auto outcome = entry.source.type == FileType::kRegular
                             ? restore_data(entry, [] { return IoResult<>{}; })
                             : CopyOutcome{};
    if (outcome && (outcome->has_wrong_data || entry.is_source_incomplete)) {
      const std::string suffix = fmt::format(".incomplete-{}", node->attributes.file_id);
      name = name.substr(0, NAME_MAX - suffix.size()) + suffix;
      report_.print_note(
          fmt::format("the intact data of {} is in {}/{}", entry.path, entry.parent->path, name));
    }
    auto result = outcome.and_then([&](CopyOutcome) { return restore_attributes(entry, true); })
                      .and_then([&] { return rename_temporary_node(entry, name); });
    if (!result)
      static_cast<void>(client_.remove(entry.parent->node->handle, get_temporary_name(entry)));
    if (!result || name != entry.name) entry.node.reset();
    return result;
  }

  IoResult<> create_directory(Entry& entry) {
    if (!is_directory(entry) || entry.node) return {};
    RANGEFS_RETURN_IF_ERROR(check_path(entry));
    // A repeated restore does not correct the owner and mode of an ancestor.
    if (entry.is_ancestor) return create_complete_node(entry);
    return convert_result(create_node(entry, entry.name)).map([&](const client::Node& node) {
      entry.node = node;
    });
  }

  /// A replaced block is freed unless a snapshot has it. One that differs from the source's version
  /// of the same file is newer than the source.
  [[nodiscard]] uint64_t estimate_needed_bytes(const Entry& entry, uint64_t written_bytes) const {
    uint64_t byte_count = round_up_to_block(written_bytes);
    if (last_snapshot_position_ <= (has_source_file(&entry) ? source_.get_cursor().position : 0)) {
      const uint64_t used_bytes = entry.source.space_used;
      const uint64_t growth_bytes =
          used_bytes - std::min(used_bytes, entry.node->attributes.space_used);
      byte_count = std::min(byte_count, growth_bytes + kMaxUnmergedBytes);
    }
    return byte_count + byte_count / kDataBytesPerIndexByte +
           std::min(byte_count, kMaxUnmergedBytes) / kUnmergedBytesPerCheckpointByte;
  }

  /// Selects the next batch of rewrites. Returns false if no file fits.
  bool reserve_space() {
    bool has_batch = false;
    for (Entry& entry : entries_) {
      if (entry.rewrite_state != RewriteState::kNeedsSpace || entry.needed_bytes > available_bytes_)
        continue;
      available_bytes_ -= entry.needed_bytes;
      entry.rewrite_state = RewriteState::kPlanned;
      has_batch = true;
    }
    return has_batch;
  }

  /// Works in batches, because a rewrite can take less than its estimate, or free space.
  void rewrite_files() {
    for (TimePoint deadline; !is_cancelled_;) {
      if (reserve_space()) {
        // The marks stay until the last change, so an interruption leaves no readable files of
        // two versions.
        run_in_parallel(&LiveRestore::mark_file);
        run_in_parallel(&LiveRestore::rewrite_file);
        for (Entry& entry : entries_) {
          if (entry.rewrite_state == RewriteState::kDeferred)
            run_step(&LiveRestore::rewrite_file, entry);
        }
        deadline = BootClock::now() + kFreeSpaceTimeout;
      } else if (BootClock::now() < deadline) {
        std::this_thread::sleep_for(kFreeSpacePollInterval);
      } else {
        return;
      }
      if (std::ranges::count(entries_, RewriteState::kNeedsSpace, &Entry::rewrite_state) == 0)
        return;
      const auto state = run_server_step({{"waits_until_applied", true}});
      if (!state) return report_.add_problem(state.error().message);
      available_bytes_ = state->at("available_bytes");
    }
  }

  IoResult<> check_has_space(Entry& entry) {
    if (entry.rewrite_state != RewriteState::kNeedsSpace) return {};
    return make_io_error(
        IoErrorKind::kNoSpace,
        "the disk of the data directory is too full: the file needs {} bytes, and {} remain",
        entry.needed_bytes, available_bytes_);
  }

  IoResult<> plan_rewrite(Entry& entry) {
    if (entry.source.type != FileType::kRegular || !entry.node || entry.first_link != nullptr)
      return {};
    RANGEFS_RETURN_IF_ERROR(load_changes(entry));
    const auto outcome = compare_contents(source_, entry.source, entry.file,
                                          entry.node->attributes.size, entry.changes, report_);
    RANGEFS_RETURN_IF_ERROR(outcome);
    if (outcome->has_wrong_data) {
      entry.is_source_incomplete = true;
      entry.unlinked_node = std::exchange(entry.node, std::nullopt);
      std::swap(entry.file, entry.unlinked_file);
      return {};
    }
    entry.is_different = outcome->has_changed;
    // A range from `fallocate` looks like a hole, but counts already.
    const client::Attributes& current = entry.node->attributes;
    const uint64_t dense_bytes = round_up_to_block(std::max(current.size, entry.source.size));
    entry.growth_bytes =
        std::min(outcome->growth_bytes, dense_bytes - std::min(dense_bytes, current.space_used));
    entry.needed_bytes = estimate_needed_bytes(entry, outcome->written_bytes);
    // The rewrite reports the damage.
    entry.rewrite_state = entry.is_different || outcome->has_source_damage
                              ? RewriteState::kNeedsSpace
                              : RewriteState::kComplete;
    return {};
  }

  IoResult<> mark_file(Entry& entry) {
    if (entry.rewrite_state != RewriteState::kPlanned || !entry.is_different) return {};
    IoResult<> marked = set_mark(entry, true);
    entry.is_marked = marked.has_value();
    if (!marked) entry.rewrite_state = RewriteState::kNone;
    return marked;
  }

  IoResult<> rewrite_file(Entry& entry) {
    const bool is_alone = entry.rewrite_state == RewriteState::kDeferred;
    if (entry.rewrite_state != RewriteState::kPlanned && !is_alone) return {};
    entry.rewrite_state = RewriteState::kNone;
    bool has_changed = false;
    bool is_refused = false;
    // The server refuses the mark if its disk has filled meanwhile, or if the quotas of the file
    // and of its earlier owner cannot take the growth of all rewrites that have begun. That sum is
    // only an upper bound: it includes other trees, and blocks that are already written.
    const bool changes_owner = entry.node->attributes.uid != entry.source.uid;
    const AdminJson pending_usage = add_pending_usage(entry, changes_owner, 1);
    const auto begin_change = [&] {
      IoResult<> marked = set_mark(entry, true, pending_usage);
      is_refused = !marked;
      if (marked) entry.is_marked = has_changed = true;
      return marked;
    };
    const auto outcome =
        check_path(entry).and_then([&] { return restore_data(entry, begin_change); });
    // Before other files take the owner's quota. `finish_rewrite` repeats it and reports a failure.
    if (outcome && has_changed && changes_owner) static_cast<void>(restore_permissions(entry));
    add_pending_usage(entry, changes_owner, -1);
    if (is_refused && !is_alone) {
      entry.rewrite_state = RewriteState::kDeferred;
      return {};
    }
    if (outcome && !outcome->has_wrong_data) {
      entry.rewrite_state = RewriteState::kComplete;
    } else if (entry.is_marked && !has_changed &&
               !marked_ids_.contains(entry.node->attributes.file_id)) {
      RANGEFS_RETURN_IF_ERROR(set_mark(entry, false));
    }
    return outcome.map([](CopyOutcome) {});
  }

  IoResult<> finish_rewrite(Entry& entry) {
    if (entry.rewrite_state != RewriteState::kComplete) return {};
    if (!entry.is_marked) RANGEFS_RETURN_IF_ERROR(check_path(entry));
    const bool is_marked = entry.is_marked || marked_ids_.contains(entry.node->attributes.file_id);
    // Only the mark keeps the restored data from those whom the current permissions admit.
    const IoResult<bool> has_restored_permissions = restore_permissions(entry);
    if (!has_restored_permissions && is_marked) {
      return make_io_error(IoErrorKind::kIo,
                           "it stays partly restored, because its owner, mode and ACL could not be "
                           "set: {}",
                           has_restored_permissions.error().message);
    }
    RANGEFS_RETURN_IF_ERROR(has_restored_permissions);
    if (is_marked) RANGEFS_RETURN_IF_ERROR(set_mark(entry, false));
    // This also makes the removal of the mark durable.
    return restore_attributes(entry, is_marked || *has_restored_permissions);
  }

  static bool has_source_permissions(const Entry& entry) {
    const FileMetadata& source = entry.source;
    const client::Attributes& current = entry.node->attributes;
    return current.mode == source.mode && current.uid == source.uid && current.gid == source.gid &&
           current.access_acl == source.acls.access_acl.format_text() &&
           current.default_acl == source.acls.default_acl.format_text();
  }

  static client::AttributeChanges make_permission_changes(const Entry& entry) {
    const FileMetadata& source = entry.source;
    const client::Attributes& current = entry.node->attributes;
    const std::string access_acl = source.acls.access_acl.format_text();
    const std::string default_acl = source.acls.default_acl.format_text();
    client::AttributeChanges changes{.uid = source.uid, .gid = source.gid};
    if (source.type != FileType::kSymlink) changes.mode = source.mode;
    if (access_acl != current.access_acl) changes.access_acl = access_acl;
    if (default_acl != current.default_acl) changes.default_acl = default_acl;
    return changes;
  }

  /// An existing directory may have been all that protected its files, so it gets its permissions
  /// before them. If its mode only gains bits, it protects their current versions until the end.
  IoResult<> protect_directory(Entry& entry) {
    if (!is_directory(entry) || !entry.node || entry.is_ancestor) return {};
    const FileMetadata& source = entry.source;
    const client::Attributes& current = entry.node->attributes;
    if ((current.mode & ~source.mode) == 0 && current.uid == source.uid &&
        current.gid == source.gid && current.access_acl == source.acls.access_acl.format_text()) {
      return {};
    }
    const auto changed = check_path(entry).and_then([&] {
      return convert_result(
          client_.set_attributes(entry.node->handle, make_permission_changes(entry)));
    });
    entry.is_unprotected = !changed;
    RANGEFS_RETURN_IF_ERROR(changed);
    entry.node->attributes = *changed;
    entry.is_different = true;
    return {};
  }

  /// Gives an open file the source's owner, group, mode and ACL. Returns whether they differed.
  IoResult<bool> restore_permissions(Entry& entry) {
    // The file's lock does not prevent a change of them.
    const auto current = convert_result(entry.file.get_attributes());
    RANGEFS_RETURN_IF_ERROR(current);
    entry.node->attributes = *current;
    if (has_source_permissions(entry)) return false;
    return convert_result(
               client_.set_attributes(entry.node->handle, make_permission_changes(entry)))
        .map([&](const client::Attributes& changed) {
          entry.node->attributes = changed;
          return true;
        });
  }

  IoResult<> restore_file(Entry& entry) {
    if (is_directory(entry) || entry.first_link != nullptr) return {};
    if (entry.node && entry.source.type == FileType::kRegular) {
      entry.has_source_contents = entry.rewrite_state == RewriteState::kComplete;
      return {};
    }
    RANGEFS_RETURN_IF_ERROR(check_path(entry));
    if (entry.node && !is_special_file_equal(entry)) {
      entry.unlinked_node = std::exchange(entry.node, std::nullopt);
    }
    RANGEFS_RETURN_IF_ERROR(entry.node ? restore_attributes(entry, false)
                                       : create_complete_node(entry));
    entry.has_source_contents = entry.node.has_value();
    return {};
  }

  /// Updates the attributes and `changes` of an open file. A writer without a lock can change them.
  IoResult<> load_changes(Entry& entry) const {
    const auto attributes = convert_result(entry.file.get_attributes());
    RANGEFS_RETURN_IF_ERROR(attributes);
    const uint64_t previous_change = std::exchange(entry.node->attributes, *attributes).change;
    if (!options_.list_changes || attributes->file_id != entry.source.file_id) {
      entry.changes.reset();
    } else if (!entry.changes || attributes->change != previous_change) {
      entry.changes = options_.list_changes(entry.source);
    }
    return {};
  }

  IoResult<CopyOutcome> restore_data(Entry& entry,
                                     absl::FunctionRef<IoResult<>()> on_first_change) {
    RANGEFS_RETURN_IF_ERROR(load_changes(entry));
    return copy_differences(source_, entry.source, entry.file, entry.node->attributes.size,
                            entry.changes, on_first_change, entry.path, report_);
  }

  bool is_special_file_equal(const Entry& entry) {
    const client::Attributes& attributes = entry.node->attributes;
    return entry.source.type == FileType::kSymlink
               ? client_.read_link(entry.node->handle).value_or("") ==
                     source_.read_symlink(entry.source.file_id).value_or("")
               : attributes.device_major == entry.source.device_major &&
                     attributes.device_minor == entry.source.device_minor;
  }

  /// Returns whether they differed.
  IoResult<bool> restore_extended_attributes(const Entry& entry) {
    const auto expected = source_.get_extended_attributes(entry.source.file_id);
    if (!expected)
      return make_io_error(IoErrorKind::kCorrupt, "its extended attributes are unreadable");
    const client::Handle& handle = entry.node->handle;
    std::vector<client::ExtendedAttributeChange> changes;
    if (!entry.is_created) {
      auto listed = client_.list_extended_attributes(handle);
      // A server of 0.4.0 has none.
      if (!listed && get_errno(listed.error()) == EOPNOTSUPP) listed.emplace();
      const auto names = convert_result(listed);
      RANGEFS_RETURN_IF_ERROR(names);
      // The differing values are removed first, so that the restored ones fit.
      bool is_equal = names->size() == expected->size();
      for (const std::string& name : *names) {
        const auto attribute = expected->find(name.substr(nfs::kUserXattrPrefix.size()));
        if (attribute != expected->end() &&
            client_.get_extended_attribute(handle, name) == attribute->second)
          continue;
        is_equal = false;
        changes.push_back({name});
      }
      if (is_equal) return false;
    }
    for (const auto& [name, value] : *expected)
      changes.push_back({std::string{nfs::kUserXattrPrefix} + name, value});
    for (const client::ExtendedAttributeChange& change : changes) {
      RANGEFS_RETURN_IF_ERROR(convert_result(client_.change_extended_attribute(handle, change)));
    }
    return !changes.empty();
  }

  /// A directory that exists keeps its times, because it keeps its newer entries.
  IoResult<> restore_attributes(const Entry& entry, bool is_changed) {
    const FileMetadata& source = entry.source;
    const client::Attributes& current = entry.node->attributes;
    const bool restores_times = !is_directory(entry) || entry.is_created;
    const Timestamp modify_time{current.modify_time.tv_sec,
                                static_cast<uint32_t>(current.modify_time.tv_nsec)};
    const IoResult<bool> has_restored_attributes = restore_extended_attributes(entry);
    RANGEFS_RETURN_IF_ERROR(has_restored_attributes);
    if (!is_changed && !entry.is_created && !*has_restored_attributes &&
        has_source_permissions(entry) && (!restores_times || modify_time == source.modify_time)) {
      report_.add_unchanged_file();
      return {};
    }
    client::AttributeChanges changes = make_permission_changes(entry);
    if (restores_times) {
      changes.access_time = {source.access_time.seconds, source.access_time.nanoseconds};
      changes.modify_time = {source.modify_time.seconds, source.modify_time.nanoseconds};
    }
    RANGEFS_RETURN_IF_ERROR(convert_result(client_.set_attributes(entry.node->handle, changes)));
    if (!entry.is_ancestor || !is_changed) report_.add_file();  // An ancestor gets here twice.
    return {};
  }

  IoResult<> create_link(Entry& entry) {
    if (entry.first_link == nullptr) return {};
    if (!entry.first_link->has_source_contents) {
      return make_io_error(IoErrorKind::kIo, "it was not restored, because its link {} was not",
                           entry.first_link->path);
    }
    if (entry.node && entry.node->handle.bytes == entry.first_link->node->handle.bytes) {
      report_.add_unchanged_file();
      return {};
    }
    if (entry.node) entry.unlinked_node = std::exchange(entry.node, std::nullopt);
    RANGEFS_RETURN_IF_ERROR(check_path(entry));
    const auto link_file = [&](const std::string& name) {
      return client_.create_link(entry.first_link->node->handle, entry.parent->node->handle, name);
    };
    RANGEFS_RETURN_IF_ERROR(create_temporary_node(entry, link_file));
    return rename_temporary_node(entry, entry.name).map([&] { report_.add_file(); });
  }

  IoResult<> finish_directory(Entry& entry) {
    if (!is_directory(entry) || !entry.node || (entry.is_ancestor && !entry.is_created) ||
        entry.is_unprotected)
      return {};
    RANGEFS_RETURN_IF_ERROR(check_path(entry));
    return restore_attributes(entry, entry.is_different);
  }

  IoResult<> close_file(Entry& entry) {
    static_cast<void>(entry.unlinked_file.close());
    const client::Result<void> closed = entry.file.close();
    return !closed && closed.error().code == client::ErrorCode::kBadFile ? IoResult<>{}
                                                                         : convert_result(closed);
  }

  const StoreView& source_;
  const LiveRestoreOptions& options_;
  client::Client& client_;
  const std::string client_name_;
  TransferReport& report_;
  const std::atomic<bool>& is_cancelled_;
  std::atomic<bool> has_waited_for_grace_ = false;
  uint64_t available_bytes_ = 0;
  std::mutex pending_mutex_;  ///< Guards the next two.
  uint64_t pending_growth_bytes_ = 0;
  absl::flat_hash_map<uint32_t, QuotaUsage> pending_usages_by_uid_;
  LogPosition last_snapshot_position_ = 0;
  std::vector<std::string> damaged_paths_;  ///< Whose rows the source cannot read.
  std::vector<std::string> omitted_volume_paths_;
  std::set<std::string> kept_paths_;                ///< On the server, but not in the source.
  absl::flat_hash_set<std::string> planned_paths_;  ///< Of `entries_`.
  absl::flat_hash_set<FileId> marked_ids_;          ///< By earlier restores.
  std::deque<Entry> entries_;                       ///< A parent precedes its children.
};

}  // namespace

IoResult<> restore_live_tree(const StoreView& source, const LiveRestoreOptions& options,
                             TransferReport& report) {
  const AdminSocketPath directory{options.data_directory};
  if (!directory) return make_system_error(errno, "open", options.data_directory.native());
  // After a failover the socket stays closed, so the client would wait for ever.
  std::atomic<bool> is_cancelled = false;
  const auto on_event = [&](const client::Event& event) {
    if (event.type == client::EventType::kDisconnected) is_cancelled = true;
  };
  const std::string name =
      fmt::format("{} {:016x}", kRestoreClientName, make_random_source(std::nullopt)());
  const auto client =
      client::Client::connect({.addresses = {"unix:" + directory.get_path(kAdminNfsSocketName)},
                               .use_delegations = false,
                               .credentials = client::Credentials{},
                               .name = name,
                               .on_event = on_event});
  if (!client) return make_io_error(IoErrorKind::kIo, "{}", format_error(client.error()));
  auto result = std::async(std::launch::async, [&] {
    return LiveRestore{source, options, **client, name, report, is_cancelled}.restore_tree();
  });
  while (result.wait_for(std::chrono::milliseconds{20}) != std::future_status::ready) {
    report.print_progress_if_due();
    if (options.is_stop_requested()) is_cancelled = true;
    if (is_cancelled) (*client)->shut_down();
  }
  if (is_cancelled)
    return make_io_error(IoErrorKind::kIo, "the restore was interrupted; repeat it");
  return result.get();
}

}  // namespace rangefs
