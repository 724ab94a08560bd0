#include "mount/handlers/lookup_handler.h"

#include <filesystem>

#include "base/snapshot_directory.h"
#include "mount/fuse/kernel_channel.h"
#include "mount/process/call_arguments.h"
#include "mount/process/system_call.h"

namespace rangefs::mount {
namespace {

constexpr size_t kMaxPrefetchDepth = 32;
constexpr std::chrono::milliseconds kSlowLookupDuration{500};
/// The resolution of a link's new path can need a directory's lock that the link holds.
constexpr std::chrono::seconds kLinkInspectionTimeout{10};
/// A refresh can need a directory's lock, which the caller of a LOOKUP can hold.
constexpr std::chrono::seconds kRefreshTimeout{10};
constexpr std::chrono::seconds kPrivateDirectoryRestoreInterval{1};
/// Lets the request loop read the FORGET requests that the kernel has already queued.
constexpr std::chrono::milliseconds kForgetDelay{1};

/// The kernel discards the attributes in `entry` unless it needs them. `entry` must get no timeout,
/// so that no program sees them.
void hide_link_count(const Inode& inode, const client::Attributes& attributes,
                     fuse_entry_param& entry) {
  ++entry.attr.st_nlink;
  if (inode.kernel_size.is_exactly(attributes.size) &&
      inode.kernel_permissions.is_exactly(attributes)) {
    KernelChannel::invalidate_attributes(inode.node_id);
  }
}

}  // namespace

bool LookupHandler::is_search_checked(const Inode& directory, const client::Credentials& caller) {
  return directory.is_searchable_by_all ||
         directory_cache_.has_search_permission(directory, caller);
}

void LookupHandler::restore_private_directory() {
  client_.call_after(kPrivateDirectoryRestoreInterval, [this] {
    if (files_.is_empty()) return restore_private_directory();
    scheduler_.submit_task(
        reinterpret_cast<uint64_t>(&kernel_cache_),
        [this] {
          kernel_cache_.cache_directory();
          return true;
        },
        [](bool /*has_run*/) {});
  });
}

fuse_entry_param LookupHandler::make_entry(fuse_ino_t parent, std::string_view name,
                                           const client::Node& node) {
  Inode& inode = inodes_.add_reference(node);
  if (!inode.directory_id) wal_indexes_.record_name(inode, parent, name);
  if (!inode.directory_id && node.attributes.link_count > 1) {
    ++inode.multiple_link_report_count;
    services_.link_removals.record_entry(parent, name, inode.node_id);
  }
  if (inode.directory_id) inodes_.set_location(inode, parent, name);
  inodes_.record_entry(parent, name);
  return {.ino = inode.node_id, .attr = make_stat_with_kernel_size(inode, node.attributes)};
}

void LookupHandler::look_up_name(fuse_req_t request, fuse_ino_t parent, const char* name) {
  Inode& directory = inodes_.get_inode(parent);
  if (const auto cached = directory_cache_.find_entry(directory, name);
      cached && (directory.is_searchable_by_all ||
                 is_search_checked(directory, credentials_.get_credentials(request)))) {
    return reply_found_entry(request, directory, name, *cached, BootClock::get_recent_time());
  }
  Lookup lookup{.directory = directory.shared_from_this(),
                .name = name,
                .caller = credentials_.get_credentials(request),
                .thread = credentials_.get_thread(request)};
  lookup.ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill);
  const auto shared = std::make_shared<Lookup>(std::move(lookup));
  watch_lookup(shared);
  if (!directory_cache_.has_high_latency(directory) ||
      (open_predictor_.has_history(shared->thread) &&
       !directory_cache_.may_have_subdirectories(directory)) ||
      !is_opening(shared->thread.thread_id)) {
    return start_lookup(shared, std::nullopt);
  }
  const auto call = std::make_shared<std::optional<OpenCall>>();
  scheduler_.submit_task(
      get_memory_queue_id(shared->thread.process_id),
      [=] { return (*call = read_open_call(shared->thread.thread_id)).has_value(); },
      [=, this](bool /*has_call*/) {
        client_.call_after({}, [=, this] { start_lookup(shared, *call); });
      });
}

void LookupHandler::watch_lookup(const std::shared_ptr<Lookup>& lookup) {
  while (!watched_lookups_.empty() && watched_lookups_.front().second.expired())
    watched_lookups_.pop_front();
  watched_lookups_.emplace_back(BootClock::get_recent_time() + kSlowLookupDuration, lookup);
  if (std::exchange(is_lookup_timer_set_, true)) return;
  client_.call_after(kSlowLookupDuration, [this] { handle_slow_lookups(); });
}

void LookupHandler::handle_slow_lookups() {
  const TimePoint now = BootClock::now();
  for (; !watched_lookups_.empty(); watched_lookups_.pop_front()) {
    const auto& [deadline, weak_lookup] = watched_lookups_.front();
    const std::shared_ptr<Lookup> lookup = weak_lookup.lock();
    if (!lookup) continue;
    if (now < deadline)
      return client_.call_after(deadline - now, [this] { handle_slow_lookups(); });
    restart_volume_lookup(lookup);
  }
  is_lookup_timer_set_ = false;
}

void LookupHandler::start_lookup(const std::shared_ptr<Lookup>& lookup,
                                 const std::optional<OpenCall>& call) {
  Inode& directory = *lookup->directory;
  if (const auto names = inspect_call(*lookup, call); !names.empty()) {
    if (names.size() == 1 || !is_search_checked(directory, *lookup->caller)) {
      return send_lookup(lookup);
    }
    return directory_cache_.prefetch_path(directory, names, lookup->caller, [this, lookup] {
      const auto cached = directory_cache_.find_entry(*lookup->directory, lookup->name);
      cached ? finish_lookup(*lookup, *cached) : send_lookup(lookup);
    });
  }
  const auto access = open_predictor_.predict_open(lookup->thread);
  if (!access || inodes_.find_directory(directory.node_id, lookup->name))
    return send_lookup(lookup);
  // A prepared file that no OPEN takes would keep its delegation, or its space after an unlink.
  KernelChannel::offload_task([=, this]() -> OffloadQueue::Continuation {
    const std::optional<size_t> call_hash = read_possible_open_hash(lookup->thread.thread_id);
    if (!call_hash) return [=, this] { send_lookup(lookup); };
    return [=, this] { send_lookup_as_open(lookup, *access, *call_hash); };
  });
}

std::vector<std::string> LookupHandler::inspect_call(const Lookup& lookup,
                                                     const std::optional<OpenCall>& call) {
  if (!call) return {};
  // With these flags, no OPEN takes a prepared file.
  if ((call->flags & (O_DIRECTORY | O_EXCL | O_PATH)) == 0) {
    open_predictor_.expect_open(lookup.thread, get_access(call->flags));
  }
  std::vector<std::string> names;
  for (const auto& name : std::filesystem::path{call->path}.lexically_normal().parent_path()) {
    if ((names.empty() && name != lookup.name) || names.size() == kMaxPrefetchDepth) continue;
    names.push_back(name);
  }
  return names;
}

void LookupHandler::send_lookup_as_open(const std::shared_ptr<Lookup>& lookup,
                                        client::Access access, size_t call_hash) {
  client_.open_at_async(
      lookup->directory->handle, lookup->name,
      {.access = access,
       .caller = lookup->caller,
       .is_speculative = true,
       .expected_file = open_predictor_.get_last_file(lookup->directory->node_id, lookup->name)},
      [=, this, open_token = coherence_.begin_open(),
       ticket = directory_cache_.get_ticket(*lookup->directory)](
          const client::Result<client::File>& file) {
        if (file) {
          directory_cache_.record_searcher(*lookup->directory, *lookup->caller, ticket);
          open_predictor_.get_last_file(lookup->directory->node_id, lookup->name) =
              file->get_node().handle;
          open_predictor_.record_lookup(lookup->thread,
                                        {{*file, access, lookup->caller, open_token, call_hash}});
          return finish_lookup(*lookup, DirectoryCache::Entry{file->get_node()});
        }
        open_predictor_.record_miss(lookup->thread);
        if (client::get_errno(file.error()) != ENOENT) return send_lookup(lookup);
        finish_lookup(*lookup, DirectoryCache::Entry{});
      });
}

void LookupHandler::send_lookup(const std::shared_ptr<Lookup>& lookup) {
  const auto handle_entry = [=, this](const client::Result<DirectoryCache::Entry>& found) {
    if (!found && credentials_.should_retry(found.error(), *lookup->caller)) {
      return send_lookup(lookup);
    }
    if (!found && client::get_errno(found.error()) == EACCES && has_passed_search_check(*lookup)) {
      return confirm_known_entry(lookup, found.error());
    }
    if (found && !found->node.handle.bytes.empty() &&
        found->node.attributes.type == client::FileType::kRegular) {
      open_predictor_.record_lookup(lookup->thread, std::nullopt);
    }
    if (!found || found->node.attributes.type != client::FileType::kSymlink ||
        !inodes_.get_link_target(found->node.handle).empty()) {
      return finish_lookup(*lookup, found);
    }
    // By the time of a READLINK, the link may have been replaced.
    client_.read_link_async(found->node.handle, lookup->caller,
                            [=, this](client::Result<std::string> target) {
                              if (!target && is_stale(target.error())) return send_lookup(lookup);
                              finish_lookup(*lookup, found, std::move(target).value_or(""));
                            });
  };
  const auto handle_listed_entry = [=, this](std::optional<client::Node> node) {
    if (node) return handle_entry(DirectoryCache::Entry{std::move(*node)});
    directory_cache_.look_up_entry(*lookup->directory, lookup->name, lookup->caller, handle_entry);
  };
  const Inode& directory = *lookup->directory;
  if (!is_search_checked(directory, *lookup->caller) && !has_passed_search_check(*lookup))
    return handle_listed_entry(std::nullopt);
  services_.temporary_files.look_up_entry(
      directory, lookup->name, lookup->caller,
      [=, this, &directory](std::optional<client::Node> node) {
        if (node) return handle_listed_entry(std::move(node));
        services_.listed_entries.look_up_entry(
            {directory.handle.group_index, *directory.directory_id}, directory.handle, lookup->name,
            lookup->caller, handle_listed_entry);
      });
}

bool LookupHandler::has_passed_search_check(const Lookup& lookup) {
  // Below `.snapshot`, the server also checks the current permissions, and the kernel does not.
  if ((*lookup.directory->directory_id & kSnapshotFileIdFlag) != 0) return false;
  // A server of another kind can deny the search of a directory whose mode allows it to all.
  return directory_cache_.has_leases(*lookup.directory) &&
         lookup.directory->search_checks.has_passed_check(lookup.thread.thread_id);
}

// A change of the directory's permissions has followed the caller's search check. Linux 6.12 would
// drop the entry for all processes after EACCES, and a local file system would not check again.
void LookupHandler::confirm_known_entry(const std::shared_ptr<Lookup>& lookup,
                                        const client::Error& denial) {
  directory_cache_.get_attributes(
      *lookup->directory, lookup->caller,
      [=, this](const client::Result<DirectoryCache::CachedAttributes>& directory) {
        // A client rule can deny each search that the permissions allow.
        if (!directory || is_searchable_by_all(get_security(directory->attributes)))
          return finish_lookup(*lookup, tl::make_unexpected(denial));
        const fuse_ino_t parent = lookup->directory->node_id;
        if (const auto known = inodes_.find_directory(parent, lookup->name))
          return confirm_any_file(lookup, denial, {known->handle});
        confirm_any_file(lookup, denial, inodes_.find_handles([&](const Inode& inode) {
          return wal_indexes_.has_name(inode, parent, lookup->name);
        }));
      });
}

void LookupHandler::confirm_any_file(const std::shared_ptr<Lookup>& lookup,
                                     const client::Error& denial,
                                     std::vector<client::Handle> files) {
  if (files.empty()) return finish_lookup(*lookup, tl::make_unexpected(denial));
  const client::Handle file = std::move(files.back());
  files.pop_back();
  client_.confirm_entry_async(lookup->directory->handle, lookup->name, file, lookup->caller,
                              [=, this](const client::Result<client::Node>& node) {
                                if (!node) return confirm_any_file(lookup, denial, files);
                                finish_lookup(*lookup, DirectoryCache::Entry{*node});
                              });
}

void LookupHandler::finish_lookup(const Lookup& lookup,
                                  const client::Result<DirectoryCache::Entry>& found,
                                  std::string link_target) {
  const bool is_file = found && found->node.attributes.type == client::FileType::kRegular;
  const auto file = is_file ? inodes_.find_inode(found->node.handle) : nullptr;
  if (!file || !file->kernel_permissions.record_lookup(found->node.attributes))
    return reply_lookup(lookup, found, std::move(link_target));
  // The kernel discards this reply if another thread takes an older one first, and it checks a
  // file's owner without a GETATTR.
  const auto reply = [=, this] {
    client_.call_after({}, [=, this] { reply_lookup(lookup, found, {}); });
  };
  kernel_cache_.submit_locked_task(
      scheduler_, get_size_queue_id(file->node_id, lookup.ticket.serial_number), *file,
      [=, this] { return kernel_cache_.refresh_permissions(*file); },
      [reply](bool /*is_refreshed*/) { reply(); }, reply);
}

void LookupHandler::reply_lookup(const Lookup& lookup,
                                 const client::Result<DirectoryCache::Entry>& found,
                                 std::string link_target) {
  if (!interrupts_.finish_request(lookup.ticket)) return;
  // A removed directory was empty, but not one of a deleted snapshot.
  const bool is_in_snapshot = (*lookup.directory->directory_id & kSnapshotFileIdFlag) != 0;
  if (!found)
    return (is_in_snapshot ? reply_error : reply_entry_error)(lookup.ticket.request, found.error());
  reply_found_entry(lookup.ticket.request, *lookup.directory, lookup.name, *found,
                    lookup.arrival_time, std::move(link_target));
}

void LookupHandler::reply_found_entry(fuse_req_t request, Inode& directory, const std::string& name,
                                      const DirectoryCache::Entry& found, TimePoint arrival_time,
                                      std::string link_target) {
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  auto previous = last_lookups_.find_other_entry(thread_id, directory, name, found.node);
  if (const auto file = thread_id == 0 ? inodes_.find_inode(found.node.handle) : nullptr)
    previous = last_lookups_.take_anonymous_entry(*file, directory, name, arrival_time);
  if (previous && is_renaming(thread_id))
    return reply_rename_entry(request, directory, name, found, *previous);
  last_lookups_.record_lookup(thread_id, directory, name, found.node);
  // During a rename, the kernel itself fails the move of a directory's entry to another parent.
  if (previous &&
      (found.node.attributes.type != client::FileType::kDirectory ||
       previous->directory.lock().get() == &directory) &&
      read_system_call(thread_id).number == SystemCall::kUnknown)
    return reply_possible_rename_entry(request, directory, name, found, *previous);
  if (found.node.attributes.type == client::FileType::kDirectory &&
      inodes_.is_move_blocked(found.node.handle, directory.node_id) && !is_renaming(thread_id)) {
    return reply_blocked_move(request, {thread_id, directory.node_id, name}, found);
  }
  reply_entry(request, directory.node_id, name, found, std::move(link_target));
}

void LookupHandler::reply_blocked_move(fuse_req_t request, const RestartedCallTable::Call& call,
                                       const DirectoryCache::Entry& found) {
  const pid_t process_id = credentials_.get_thread(request).process_id;
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill);
  const auto reply = [=, this](bool is_last_attempt) {
    if (!interrupts_.finish_request(ticket)) return;
    is_last_attempt ? reply_disposable_entry(request, call, found.node)
                    : reply_entry(request, call.directory, call.existing_name, found);
  };
  scheduler_.submit_task(
      get_memory_queue_id(process_id),
      [call] { return is_changing_entry(call.thread_id, call.existing_name); },
      [=, this](bool is_changed) { client_.call_after({}, [=] { reply(is_changed); }); });
}

void LookupHandler::check_source_moved(const LastLookupTable::Entry& source,
                                       const client::Node& file, const client::Caller& caller,
                                       const std::function<void(bool)>& callback) {
  const std::shared_ptr<Inode> directory = source.directory.lock();
  if (!directory) return callback(false);
  if (file.attributes.link_count == 1 || file.attributes.type == client::FileType::kDirectory)
    return callback(true);
  directory_cache_.look_up_entry(*directory, source.name, caller,
                                 [directory, callback, handle = file.handle](
                                     const client::Result<DirectoryCache::Entry>& entry) {
                                   callback(!entry || entry->node.handle != handle);
                                 });
}

// If the target has another node ID than the source, the kernel sends the RENAME. A directory, an
// open file, a FIFO and a socket should keep their inode, so ESTALE repeats the call, which then
// finds no source. But for a target of which the kernel has an entry, that would repeat only the
// LOOKUP. And the kernel repeats a call only once, which a directory on its path can have caused
// since the source's LOOKUP, if the thread has no ID. A directory then gets a new node ID, and the
// others a substitute, whose use repeats the call.
void LookupHandler::reply_possible_rename_entry(fuse_req_t request, Inode& directory,
                                                const std::string& name,
                                                const DirectoryCache::Entry& found,
                                                const LastLookupTable::Entry& source) {
  const RestartedCallTable::Call call{fuse_req_ctx(request)->pid, directory.node_id, name};
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill);
  const auto reply = [=, this](bool is_moved_source) {
    if (!interrupts_.finish_request(ticket)) return;
    const client::FileType type = found.node.attributes.type;
    if (const auto file = is_moved_source ? inodes_.find_inode(found.node.handle) : nullptr) {
      const auto try_restart = [&] {
        const TimePoint since_time = call.thread_id == 0 ? source.reply_time : TimePoint::max();
        return restarted_calls_.may_restart_at(call) &&
               inodes_.try_record_restart(*file, call.directory, since_time);
      };
      if (type == client::FileType::kDirectory) {
        const auto known = inodes_.find_directory(call.directory, name);
        if (!known && try_restart()) return static_cast<void>(fuse_reply_err(request, ESTALE));
        if (known != file) inodes_.detach_directory(file->handle);
      } else if (file->open_count == 0 && type != client::FileType::kFifo &&
                 type != client::FileType::kSocket) {
        inodes_.detach_file(*file, /*may_reattach=*/true);
      } else if (!inodes_.has_refusal(*file, source.reply_time)) {
        if (!inodes_.may_have_entry(call.directory, name) && try_restart())
          return static_cast<void>(fuse_reply_err(request, ESTALE));
        last_lookups_.restore_entry(call.thread_id, source);
        return reply_substitute_entry(request, call, found.node);
      }
    }
    reply_entry(request, call.directory, call.existing_name, found);
  };
  // Opens finish on the request loop.
  check_source_moved(
      source, found.node, credentials_.get_credentials(request),
      [=, this](bool is_moved) { client_.call_after({}, [=] { reply(is_moved); }); });
}

// If the target is reported as absent, the kernel sends the RENAME, and the server decides.
void LookupHandler::reply_rename_entry(fuse_req_t request, Inode& directory,
                                       const std::string& name, const DirectoryCache::Entry& found,
                                       const LastLookupTable::Entry& source) {
  const Thread thread = credentials_.get_thread(request);
  const client::Caller caller = credentials_.get_credentials(request);
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill);
  const auto reply = [=, this, parent = directory.shared_from_this()](bool is_moved_source) {
    if (!interrupts_.finish_request(ticket)) return;
    // The kernel repeats this LOOKUP if it had an entry, so the source stays the latest one.
    if (is_moved_source) return reply_entry(request, parent->node_id, name, {});
    last_lookups_.record_lookup(thread.thread_id, *parent, name, found.node);
    reply_entry(request, parent->node_id, name, found);
  };
  const std::shared_ptr<Inode> source_directory = source.directory.lock();
  if (!source_directory) return reply(false);
  const EntryName entry_name{directory.inode_number, inodes_.get_name(directory), name};
  const EntryName source_name{source_directory->inode_number, inodes_.get_name(*source_directory),
                              source.name};
  const auto check_source = [=, this](bool is_target) {
    is_target ? check_source_moved(source, found.node, caller, reply) : reply(false);
  };
  client_.call_after(kLinkInspectionTimeout, [reply] { reply(false); });
  scheduler_.submit_task(
      get_memory_queue_id(thread.process_id),
      [=] { return is_rename_target(thread.thread_id, entry_name, source_name); },
      [=, this](bool is_target) { client_.call_after({}, [=] { check_source(is_target); }); });
}

bool LookupHandler::needs_restart(const RestartedCallTable::Call& call, fuse_ino_t node_id) {
  return fence_.has_pending_change(node_id) && restarted_calls_.may_restart_at(call) &&
         is_changing_name(call.thread_id);
}

void LookupHandler::restart_call(fuse_req_t request, const RestartedCallTable::Call& call,
                                 fuse_ino_t node_id, const DirectoryCache::Entry& found) {
  const bool is_link = is_linking(call.thread_id);
  const auto directory = inodes_.get_inode(call.directory).shared_from_this();
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill);
  const auto reply = [=, this](bool may_restart) {
    if (!interrupts_.finish_request(ticket)) return;
    if (!may_restart)
      return reply_entry(request, call.directory, call.existing_name, found, {}, may_restart);
    restarted_calls_.add_call(call, [=, this](const std::stop_token&, std::function<void()> next) {
      fence_.call_after_changes(node_id, std::move(next));
    });
    fuse_reply_err(request, ESTALE);
  };
  if (!is_link) return reply(true);
  client_.call_after(kLinkInspectionTimeout, [reply] { reply(false); });
  // The kernel does not restart a link whose new name, which should give EEXIST, is this one.
  scheduler_.submit_task(
      reinterpret_cast<uint64_t>(directory.get()),
      [=] { return is_link_source(call.thread_id, directory->inode_number, call.existing_name); },
      reply);
}

void LookupHandler::restart_volume_lookup(const std::shared_ptr<Lookup>& lookup) {
  const RestartedCallTable::Call call{lookup->thread.thread_id, lookup->directory->node_id,
                                      lookup->name};
  // The kernel revalidates a known entry without the lock, and would drop it after ESTALE.
  if (inodes_.find_directory(call.directory, lookup->name)) return;
  const auto wait = [=, this](const std::stop_token&, const std::function<void()>& next) {
    directory_cache_.look_up_entry(
        *lookup->directory, lookup->name, lookup->caller,
        [next](const client::Result<DirectoryCache::Entry>& /*found*/) { next(); });
  };
  const auto restart = [=, this](bool is_repeated) {
    if (!is_repeated || !interrupts_.finish_request(lookup->ticket)) return;
    restarted_calls_.add_call(call, wait, read_call_hash(call.thread_id));
    fuse_reply_err(lookup->ticket.request, ESTALE);
  };
  const auto may_restart = [=, this] {
    return restarted_calls_.may_restart_at(call) &&
           repeats_stale_lookup(call.thread_id, call.existing_name);
  };
  client_.test_referral_async(lookup->directory->handle, lookup->name, lookup->caller,
                              [=, this](const client::Result<bool>& is_referral) {
                                if (!is_referral.value_or(false)) return;
                                if (is_looking_up_new_name(call.thread_id)) {
                                  if (interrupts_.finish_request(lookup->ticket))
                                    fuse_reply_err(lookup->ticket.request, EEXIST);
                                  return;
                                }
                                scheduler_.submit_task(
                                    get_memory_queue_id(lookup->thread.process_id), may_restart,
                                    restart);
                              });
}

void LookupHandler::reply_last_move_attempt(fuse_req_t request,
                                            const RestartedCallTable::Call& call,
                                            const DirectoryCache::Entry& found) {
  const pid_t process_id = credentials_.get_thread(request).process_id;
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill);
  scheduler_.submit_task(
      get_memory_queue_id(process_id),
      [call] { return is_changing_entry(call.thread_id, call.existing_name); },
      [=, this](bool is_new_call) {
        if (!interrupts_.finish_request(ticket)) return;
        if (!is_new_call) inodes_.replace_directory(found.node.handle);
        const fuse_entry_param entry = make_entry(call.directory, call.existing_name, found.node);
        fuse_reply_entry(request, &entry);
      });
}

// The kernel does not restart a rename twice. With a disposable inode as its target, the rename
// need not fail if that directory is moved too. Another node ID makes the kernel drop its entry, so
// that must be absent, or belong to a directory that is known to have moved.
bool LookupHandler::try_reply_disposable_target(fuse_req_t request,
                                                const RestartedCallTable::Call& call,
                                                const client::Node& directory) {
  if (!restarted_calls_.is_moved_target(call)) return false;
  const auto known = inodes_.find_directory(call.directory, call.existing_name);
  if ((known && !known->is_disposable) || !is_renaming(call.thread_id)) return false;
  reply_disposable_entry(request, call, directory);
  return true;
}

void LookupHandler::reply_disposable_entry(fuse_req_t request, const RestartedCallTable::Call& call,
                                           const client::Node& directory) {
  Inode& inode = inodes_.add_disposable_reference(directory);
  inodes_.set_location(inode, call.directory, call.existing_name);
  inodes_.record_entry(call.directory, call.existing_name);
  const fuse_entry_param entry{.ino = inode.node_id,
                               .attr = make_stat(inode, directory.attributes)};
  fuse_reply_entry(request, &entry);
}

void LookupHandler::reply_substitute_entry(fuse_req_t request, const RestartedCallTable::Call& call,
                                           const client::Node& file) {
  Inode& inode = inodes_.add_substitute_reference(file);
  wal_indexes_.record_name(inode, call.directory, call.existing_name);
  inodes_.clear_location(call.directory, call.existing_name);
  inodes_.record_entry(call.directory, call.existing_name);
  const fuse_entry_param entry{.ino = inode.node_id, .attr = make_stat(inode, file.attributes)};
  fuse_reply_entry(request, &entry);
}

void LookupHandler::defer_entry(fuse_req_t request, fuse_ino_t parent, const std::string& name,
                                const DirectoryCache::Entry& found) {
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill);
  client_.call_after(kForgetDelay, [=, this] {
    inodes_.confirm_replacement(found.node.handle);
    if (interrupts_.finish_request(ticket)) reply_entry(request, parent, name, found);
  });
}

// If a reply with the new link count overtook that of an UNLINK, the kernel decrements its copy to
// 0 before it releases the inode's lock. It would fail a link with ENOENT if it discarded this
// reply.
void LookupHandler::reply_after_link_count_refresh(fuse_req_t request,
                                                   const RestartedCallTable::Call& call,
                                                   const fuse_entry_param& entry) {
  const auto file = inodes_.get_inode(entry.ino).shared_from_this();
  const auto reply = [=, has_replied = std::make_shared<std::atomic<bool>>()](bool /*is_done*/) {
    if (!has_replied->exchange(true)) fuse_reply_entry(request, &entry);
  };
  client_.call_after(kRefreshTimeout, [reply] { reply(false); });
  const auto refresh = [=, this,
                        report_count = file->multiple_link_report_count.load()](bool has_waited) {
    scheduler_.submit_task(
        entry.ino,
        [=, this] {
          const bool is_refreshed = coherence_.refresh_file(*file) ||
                                    kernel_cache_.refresh_size(*file, call.thread_id, nullptr);
          if (is_refreshed && has_waited) file->refreshed_link_report_count = report_count;
          return is_refreshed;
        },
        reply);
  };
  // The lookup of the new name holds its directory's lock, which the refresh can need.
  const Inode& directory = inodes_.get_inode(call.directory);
  scheduler_.submit_task(
      reinterpret_cast<uint64_t>(&directory),
      [call, directory_number = directory.inode_number] {
        return !is_linking(call.thread_id) ||
               is_link_source(call.thread_id, directory_number, call.existing_name);
      },
      [=, this](bool may_be_source) {
        if (!may_be_source) return reply(false);
        scheduler_.submit_task(
            get_barrier_queue_id(entry.ino),
            [=, this] { return kernel_cache_.wait_for_inode_lock(*file, nullptr); }, refresh);
      });
}

// The reply replaces the kernel's attributes, so without a timeout each path would need a GETATTR
// of each of its directories.
void LookupHandler::add_directory_timeout(Inode& directory, pid_t thread_id,
                                          fuse_entry_param& entry) {
  // First, because a recall that precedes the inode's creation would invalidate nothing.
  if (!directory.is_searchable_by_all || inodes_.is_moving(directory) ||
      !KernelChannel::can_invalidate_lookup(directory.node_id)) {
    return;
  }
  const auto cached = directory_cache_.find_leased_attributes(directory);
  if (!cached || !services_.may_cache_directory(directory, cached->attributes)) return;
  directory.search_checks.record_searchable_reply(thread_id, cached->attributes.change);
  entry.attr = make_stat(directory, cached->attributes);
  if (directory.acls.is_kernel_copy_outdated()) return;
  entry.attr_timeout = std::chrono::duration<double>(cached->timeout).count();
}

void LookupHandler::reply_entry(fuse_req_t request, fuse_ino_t parent, std::string_view name,
                                const DirectoryCache::Entry& found, std::string link_target,
                                bool may_restart) {
  const client::Node& node = found.node;
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  const RestartedCallTable::Call call{thread_id, parent, std::string{name}};
  // Another client has moved the directory. If the kernel cannot move its own entry for it, as
  // during any rename, it gets a second inode.
  if (node.attributes.type == client::FileType::kDirectory) {
    if (try_reply_disposable_target(request, call, node)) return;
    if (inodes_.has_unconfirmed_replacement(node.handle)) {
      return defer_entry(request, parent, call.existing_name, found);
    }
    using MoveAttempt = InodeTable::MoveAttempt;
    const auto attempt =
        inodes_.record_move_attempt(node.handle, parent, call.existing_name, thread_id);
    if (attempt == MoveAttempt::kCycle ||
        (attempt != MoveAttempt::kNone && is_renaming(thread_id))) {
      inodes_.detach_directory(node.handle);
    } else if (attempt == MoveAttempt::kLast) {
      return reply_last_move_attempt(request, call, found);
    }
  } else {
    inodes_.clear_location(parent, call.existing_name);
  }
  fuse_entry_param entry{};
  if (node.handle.bytes.empty()) {
    // The restarted call ends with ENOENT, unless this can be the target of a rename.
    if (restarted_calls_.has_call(call) && !is_renaming(thread_id)) {
      restarted_calls_.record_lookup(call, /*is_absent=*/true);
    }
  } else {
    restarted_calls_.record_lookup(call, /*is_absent=*/false);
    entry = make_entry(parent, name, node);
    Inode& inode = inodes_.get_inode(entry.ino);
    if (may_restart && !inode.directory_id && needs_restart(call, entry.ino)) {
      inodes_.remove_references(entry.ino, 1);
      return restart_call(request, call, entry.ino, found);
    }
    if (thread_id == 0)
      last_lookups_.record_anonymous_lookup(inode, inodes_.get_inode(parent), name);
    if (!link_target.empty()) inodes_.set_link_target(inode, std::move(link_target));
    const bool hides_link_count =
        services_.link_removals.must_hide_link_count(inode, node.attributes, thread_id);
    if (hides_link_count) hide_link_count(inode, node.attributes, entry);
    if (node.attributes.link_count == 1 &&
        inode.multiple_link_report_count != inode.refreshed_link_report_count &&
        may_be_linking(thread_id)) {
      return reply_after_link_count_refresh(request, call, entry);
    }
    // The kernel does not report the open of a FIFO or a device, which would end the timeout.
    if (node.attributes.type == client::FileType::kRegular ||
        node.attributes.type == client::FileType::kSymlink) {
      entry.attr_timeout =
          inodes_.grant_attribute_timeout(inode, node.attributes, hides_link_count ? 0 : thread_id);
    } else if (inode.directory_id) {
      add_directory_timeout(inode, thread_id, entry);
    }
  }
  // There is no entry timeout: it would count from whenever the caller's thread runs again.
  fuse_reply_entry(request, &entry);
}

void LookupHandler::forget_inode(fuse_req_t request, fuse_ino_t node_id, uint64_t reference_count) {
  if (kernel_cache_.is_private_directory(node_id)) restore_private_directory();
  inodes_.remove_references(node_id, reference_count);
  fuse_reply_none(request);
}

void LookupHandler::read_link(fuse_req_t request, fuse_ino_t node_id) {
  const auto reply = [request](const std::string& target) {
    fuse_reply_readlink(request, target.c_str());
  };
  const client::Handle handle = inodes_.get_handle(node_id);
  if (const std::string target = inodes_.get_link_target(handle); !target.empty())
    return reply(target);
  const client::Caller caller = credentials_.get_credentials(request);
  client_.read_link_async(handle, caller,
                          interrupts_.make_query_callback<std::string>(request, reply));
}

}  // namespace rangefs::mount
