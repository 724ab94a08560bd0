// The FileSystem handlers with which the kernel resolves a path.

#include <filesystem>

#include "mount/handlers/file_system.h"
#include "mount/process/call_arguments.h"
#include "mount/process/thread_status.h"

namespace rangefs::mount {
namespace {

constexpr size_t kMaxPrefetchDepth = 32;
constexpr std::chrono::milliseconds kSlowLookupDuration{500};
/// The resolution of a link's new path can need a directory's lock that the link holds.
constexpr std::chrono::seconds kLinkInspectionTimeout{10};
/// A refresh can need the root directory's lock, which the caller of a GETATTR can hold.
constexpr std::chrono::seconds kRefreshTimeout{10};
constexpr std::chrono::seconds kPrivateDirectoryRestoreInterval{1};
/// Lets the request loop read the FORGET requests that the kernel has already queued.
constexpr std::chrono::milliseconds kForgetDelay{1};

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

/// Whether the kernel's check of the search permission has the same result as the server's.
bool is_search_checked(const Inode& directory, const client::Credentials& caller) {
  return directory.is_searchable_by_all ||
         (caller.uid != 0 && caller.gid != 0 && std::ranges::count(caller.groups, 0U) == 0);
}

}  // namespace

void FileSystem::finish_startup(const client::Attributes& root_attributes) {
  const auto root = inodes_.get_inode(FUSE_ROOT_ID).shared_from_this();
  size_refresher_.cache_directory(make_stat(*root, root_attributes));
  std::unique_lock lock(startup_mutex_);
  const auto requests = std::exchange(startup_requests_, std::nullopt);
  lock.unlock();
  for (fuse_req_t request : *requests) get_directory_attributes(request, root);
}

void FileSystem::restore_private_directory() {
  client_.call_after(kPrivateDirectoryRestoreInterval, [this] {
    if (files_.is_empty()) return restore_private_directory();
    invalidator_.run_task(
        reinterpret_cast<uint64_t>(&size_refresher_),
        [this] {
          size_refresher_.cache_directory();
          return true;
        },
        [](bool /*has_run*/) {});
  });
}

fuse_entry_param FileSystem::make_entry(fuse_ino_t parent, std::string_view name,
                                        const client::Node& node) {
  Inode& inode = inodes_.add_reference(node);
  if (!inode.directory_id) wal_indexes_.record_name(inode, parent, name);
  if (!inode.directory_id && node.attributes.link_count > 1) ++inode.multiple_link_report_count;
  if (inode.directory_id) inodes_.set_location(inode, parent, name);
  return {.ino = inode.node_id, .attr = make_stat_with_kernel_size(inode, node.attributes)};
}

void FileSystem::reply_attributes(fuse_req_t request, Inode& inode,
                                  const client::Attributes& attributes, Duration timeout) {
  const struct stat status = make_stat(inode, attributes);
  fuse_reply_attr(request, &status, convert_to_seconds(timeout));
}

void FileSystem::look_up_name(fuse_req_t request, fuse_ino_t parent, const char* name) {
  Inode& directory = inodes_.get_inode(parent);
  if (const auto cached = directory_cache_.find_entry(directory, name);
      cached && (directory.is_searchable_by_all ||
                 is_search_checked(directory, credentials_.get_credentials(request)))) {
    return reply_entry(request, parent, name, *cached);
  }
  Lookup lookup{.directory = directory.shared_from_this(),
                .name = name,
                .caller = credentials_.get_credentials(request),
                .thread = get_thread(request)};
  lookup.ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill);
  const auto shared = std::make_shared<Lookup>(std::move(lookup));
  client_.call_after(kSlowLookupDuration, [this, weak = std::weak_ptr<Lookup>{shared}] {
    if (const auto pending = weak.lock()) restart_volume_lookup(pending);
  });
  if (!directory_cache_.has_high_latency(directory) ||
      (open_predictor_.has_history(shared->thread) &&
       !directory_cache_.may_have_subdirectories(directory)) ||
      !is_opening(shared->thread.thread_id)) {
    return start_lookup(shared, std::nullopt);
  }
  const auto call = std::make_shared<std::optional<OpenCall>>();
  invalidator_.run_task(
      PageInvalidator::get_memory_queue_id(shared->thread.process_id),
      [=] { return (*call = read_open_call(shared->thread.thread_id)).has_value(); },
      [=, this](bool /*has_call*/) {
        client_.call_after({}, [=, this] { start_lookup(shared, *call); });
      });
}

void FileSystem::start_lookup(const std::shared_ptr<Lookup>& lookup,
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
  send_lookup_as_open(lookup, *access);
}

std::vector<std::string> FileSystem::inspect_call(const Lookup& lookup,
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

void FileSystem::send_lookup_as_open(const std::shared_ptr<Lookup>& lookup, client::Access access) {
  client_.open_at_async(
      lookup->directory->handle, lookup->name,
      {.access = access,
       .caller = lookup->caller,
       .is_speculative = true,
       .expected_file = open_predictor_.get_last_file(lookup->directory->node_id, lookup->name)},
      [=, this, open_token = revalidator_.begin_open()](const client::Result<client::File>& file) {
        if (file) {
          open_predictor_.get_last_file(lookup->directory->node_id, lookup->name) =
              file->get_node().handle;
          open_predictor_.record_lookup(lookup->thread,
                                        {{*file, access, lookup->caller, open_token}});
          return finish_lookup(*lookup, DirectoryCache::Entry{file->get_node()});
        }
        open_predictor_.record_miss(lookup->thread);
        if (client::get_errno(file.error()) != ENOENT) return send_lookup(lookup);
        finish_lookup(*lookup, DirectoryCache::Entry{});
      });
}

void FileSystem::send_lookup(const std::shared_ptr<Lookup>& lookup) {
  const auto handle_entry = [=, this](const client::Result<DirectoryCache::Entry>& found) {
    if (!found && credentials_.should_retry(found.error(), *lookup->caller)) {
      return send_lookup(lookup);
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
  directory_cache_.look_up_entry(*lookup->directory, lookup->name, lookup->caller, handle_entry);
}

void FileSystem::finish_lookup(const Lookup& lookup,
                               const client::Result<DirectoryCache::Entry>& found,
                               std::string link_target) {
  if (!interrupts_.finish_request(lookup.ticket)) return;
  if (!found) return reply_entry_error(lookup.ticket.request, found.error());
  reply_entry(lookup.ticket.request, lookup.directory->node_id, lookup.name, *found,
              std::move(link_target));
}

bool FileSystem::needs_restart(const RestartedCallTable::Call& call, fuse_ino_t node_id) {
  return fence_.has_change_before(node_id, TimePoint::max()) &&
         restarted_calls_.may_restart_at(call) && is_changing_name(call.thread_id);
}

void FileSystem::restart_call(fuse_req_t request, const RestartedCallTable::Call& call,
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
  invalidator_.run_task(
      reinterpret_cast<uint64_t>(directory.get()),
      [=] { return is_link_source(call.thread_id, directory->inode_number, call.existing_name); },
      reply);
}

void FileSystem::restart_volume_lookup(const std::shared_ptr<Lookup>& lookup) {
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
                                invalidator_.run_task(
                                    PageInvalidator::get_memory_queue_id(lookup->thread.process_id),
                                    may_restart, restart);
                              });
}

void FileSystem::reply_last_move_attempt(fuse_req_t request, const RestartedCallTable::Call& call,
                                         const DirectoryCache::Entry& found) {
  const pid_t process_id = get_thread(request).process_id;
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill);
  invalidator_.run_task(
      PageInvalidator::get_memory_queue_id(process_id),
      [call] { return is_changing_entry(call.thread_id, call.existing_name); },
      [=, this](bool is_new_call) {
        if (!interrupts_.finish_request(ticket)) return;
        if (!is_new_call) inodes_.replace_directory(found.node.handle);
        const fuse_entry_param entry = make_entry(call.directory, call.existing_name, found.node);
        fuse_reply_entry(request, &entry);
      });
}

void FileSystem::defer_entry(fuse_req_t request, fuse_ino_t parent, const std::string& name,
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
void FileSystem::reply_after_link_count_refresh(fuse_req_t request,
                                                const RestartedCallTable::Call& call,
                                                const fuse_entry_param& entry) {
  const auto file = inodes_.get_inode(entry.ino).shared_from_this();
  const auto reply = [=, has_replied = std::make_shared<std::atomic<bool>>()](bool /*is_done*/) {
    if (!has_replied->exchange(true)) fuse_reply_entry(request, &entry);
  };
  client_.call_after(kRefreshTimeout, [reply] { reply(false); });
  const auto refresh = [=, this,
                        report_count = file->multiple_link_report_count.load()](bool has_waited) {
    invalidator_.run_task(
        entry.ino,
        [=, this] {
          const bool is_refreshed = revalidator_.refresh_file(*file) ||
                                    size_refresher_.refresh_size(*file, call.thread_id);
          if (is_refreshed && has_waited) file->refreshed_link_report_count = report_count;
          return is_refreshed;
        },
        reply);
  };
  // The lookup of the new name holds its directory's lock, which the refresh can need.
  const Inode& directory = inodes_.get_inode(call.directory);
  invalidator_.run_task(
      reinterpret_cast<uint64_t>(&directory),
      [call, directory_number = directory.inode_number] {
        return !is_linking(call.thread_id) ||
               is_link_source(call.thread_id, directory_number, call.existing_name);
      },
      [=, this](bool may_be_source) {
        if (!may_be_source) return reply(false);
        invalidator_.run_task(
            PageInvalidator::get_barrier_queue_id(entry.ino),
            [=, this] { return size_refresher_.wait_for_inode_lock(*file); }, refresh);
      });
}

void FileSystem::reply_entry(fuse_req_t request, fuse_ino_t parent, std::string_view name,
                             const DirectoryCache::Entry& found, std::string link_target,
                             bool may_restart) {
  const client::Node& node = found.node;
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  const RestartedCallTable::Call call{thread_id, parent, std::string{name}};
  // Another client has moved the directory. If the kernel cannot move its own entry for it, as
  // during any rename, it gets a second inode.
  if (node.attributes.type == client::FileType::kDirectory) {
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
      restarted_calls_.remove_call(thread_id);
    }
  } else {
    entry = make_entry(parent, name, node);
    Inode& inode = inodes_.get_inode(entry.ino);
    if (may_restart && !inode.directory_id && needs_restart(call, entry.ino)) {
      inodes_.remove_references(entry.ino, 1);
      return restart_call(request, call, entry.ino, found);
    }
    if (!link_target.empty()) inodes_.set_link_target(inode, std::move(link_target));
    if (node.attributes.link_count == 1 &&
        inode.multiple_link_report_count != inode.refreshed_link_report_count &&
        may_be_linking(thread_id)) {
      return reply_after_link_count_refresh(request, call, entry);
    }
    // The kernel does not report the open of a FIFO or a device, which would end the timeout.
    if (node.attributes.type == client::FileType::kRegular ||
        node.attributes.type == client::FileType::kSymlink) {
      entry.attr_timeout = inodes_.grant_attribute_timeout(inode, thread_id);
    }
  }
  // There is no entry timeout: it would count from whenever the caller's thread runs again.
  fuse_reply_entry(request, &entry);
}

void FileSystem::forget_inode(fuse_req_t request, fuse_ino_t node_id, uint64_t reference_count) {
  if (size_refresher_.is_private_directory(node_id)) restore_private_directory();
  inodes_.remove_references(node_id, reference_count);
  fuse_reply_none(request);
}

void FileSystem::get_attributes(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* /*info*/) {
  if (node_id == FUSE_ROOT_ID) {
    const std::lock_guard lock(startup_mutex_);
    if (startup_requests_) return startup_requests_->push_back(request);
  }
  const std::shared_ptr<Inode> inode = inodes_.get_inode(node_id).shared_from_this();
  if (inode->directory_id) return get_directory_attributes(request, inode);
  const OpenPredictor::Thread thread = get_thread(request);
  // If the file has other descriptors, the kernel asks again for the permission check of an open.
  if (const client::Node* node = open_predictor_.find_prepared_node(thread);
      node != nullptr && node->handle == inode->handle &&
      inode->kernel_size.is_exactly(node->attributes.size) &&
      inode->kernel_permissions.is_exactly(node->attributes) &&
      directory_cache_.has_high_latency(*inode) && is_opening(thread.thread_id)) {
    return reply_attributes(request, *inode, node->attributes);
  }
  const client::Caller caller = credentials_.get_credentials(request);
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill);
  client_.get_attributes_async(
      inode->handle, caller, [=, this](client::Result<client::Attributes> result) {
        if (!result && is_stale(result.error())) open_predictor_.expect_retry(thread);
        const auto attributes = substitute_if_removed(*inode, std::move(result));
        if (attributes) return reply_file_attributes(ticket, thread, inode, *attributes);
        if (interrupts_.finish_request(ticket)) reply_error(request, attributes.error());
      });
}

// The kernel discards a reply that the end of a write overtakes. It then gives the program the new
// attributes, but goes on using the old ones.
void FileSystem::reply_file_attributes(InterruptMonitor::Ticket ticket,
                                       OpenPredictor::Thread thread,
                                       const std::shared_ptr<Inode>& inode,
                                       const client::Attributes& attributes) {
  const auto reply = [=, this](bool is_refreshed) {
    if (!interrupts_.finish_request(ticket)) return;
    if (!is_refreshed) return reply_attributes(ticket.request, *inode, attributes);
    const struct stat status = convert_attributes(*inode, attributes);
    fuse_reply_attr(ticket.request, &status, 0);  // The refresh has overtaken it.
  };
  const auto is_current = [=] {
    return inode->kernel_size.is_exactly(attributes.size) &&
           inode->kernel_permissions.is_exactly(attributes);
  };
  if (inode->open_count == 0 || is_current() || thread.process_id == getpid()) return reply(false);
  client_.call_after(kRefreshTimeout, [reply] { reply(false); });
  // A link checks its source's permissions under a directory's lock, and uses no size.
  invalidator_.run_task(
      PageInvalidator::get_queue_id(thread.thread_id), [=] { return is_linking(thread.thread_id); },
      [reply](bool is_link) {
        if (is_link) reply(false);
      });
  invalidator_.run_task(
      inode->node_id,
      [=, this, refresh_count = inode->kernel_size.get_refresh_count()] {
        return inode->kernel_size.has_refreshed_after(refresh_count) || is_current() ||
               revalidator_.refresh_file(*inode);
      },
      reply);
}

void FileSystem::get_directory_attributes(fuse_req_t request, const std::shared_ptr<Inode>& inode) {
  using CachedAttributes = DirectoryCache::CachedAttributes;
  const client::Caller caller = credentials_.get_credentials(request);
  const auto wait = restarted_calls_.take_wait(fuse_req_ctx(request)->pid, inode->node_id);
  inodes_.confirm_move(*inode, fuse_req_ctx(request)->pid);
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill);
  const auto reply =
      make_query_callback<CachedAttributes>(ticket, [=, this](const CachedAttributes& cached) {
        const bool may_cache = !restarted_calls_.is_awaiting_getattr(inode->node_id);
        reply_attributes(request, *inode, cached.attributes,
                         may_cache ? cached.timeout : Duration{});
      });
  const auto query = [=, this] {
    directory_cache_.get_attributes(
        *inode, caller, [=](const client::Result<CachedAttributes>& cached) {
          if (cached) return reply(cached);
          reply(substitute_if_removed(*inode, tl::make_unexpected(cached.error()))
                    .map([](const client::Attributes& last) { return CachedAttributes{last}; }));
        });
  };
  wait ? wait(interrupts_.get_stop_token(ticket), query) : query();
}

void FileSystem::read_link(fuse_req_t request, fuse_ino_t node_id) {
  const auto reply = [request](const std::string& target) {
    fuse_reply_readlink(request, target.c_str());
  };
  const client::Handle handle = get_handle(node_id);
  if (const std::string target = inodes_.get_link_target(handle); !target.empty())
    return reply(target);
  const client::Caller caller = credentials_.get_credentials(request);
  client_.read_link_async(handle, caller, make_query_callback<std::string>(request, reply));
}

}  // namespace rangefs::mount
