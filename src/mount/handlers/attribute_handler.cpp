#include "mount/handlers/attribute_handler.h"

#include "mount/fuse/kernel_channel.h"
#include "mount/process/thread_status.h"

namespace rangefs::mount {
namespace {

/// A refresh can need the root directory's lock, which the caller of a GETATTR can hold.
constexpr std::chrono::seconds kRefreshTimeout{10};

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

client::AttributeChanges make_changes(const struct stat& values, int mask) {
  constexpr timespec kServerTime{.tv_nsec = UTIME_NOW};
  client::AttributeChanges changes;
  if (mask & FUSE_SET_ATTR_SIZE) changes.size = values.st_size;
  if (mask & FUSE_SET_ATTR_MODE) changes.mode = values.st_mode & ALLPERMS;
  if (mask & FUSE_SET_ATTR_UID) changes.uid = values.st_uid;
  if (mask & FUSE_SET_ATTR_GID) changes.gid = values.st_gid;
  if (mask & FUSE_SET_ATTR_ATIME) changes.access_time = values.st_atim;
  if (mask & FUSE_SET_ATTR_MTIME) changes.modify_time = values.st_mtim;
  if (mask & FUSE_SET_ATTR_ATIME_NOW) changes.access_time = kServerTime;
  if (mask & FUSE_SET_ATTR_MTIME_NOW) changes.modify_time = kServerTime;
  return changes;
}

bool may_depend_on_groups(const client::AttributeChanges& changes, int mask,
                          const fuse_file_info* info) {
  if (changes.size) return info == nullptr;
  return changes.gid || (changes.mode.value_or(0) & S_ISGID) != 0 ||
         (mask & (FUSE_SET_ATTR_ATIME_NOW | FUSE_SET_ATTR_MTIME_NOW)) != 0;
}

// After a failed extending write by AIO or io_uring, the kernel sends the same request as for an
// ftruncate to its own copy of the size. That would remove what other clients have appended.
bool may_be_rollback(fuse_req_t request, const Inode& inode,
                     const client::AttributeChanges& changes, const fuse_file_info* info) {
  return info != nullptr && changes.size && !changes.mode &&
         inode.kernel_size.may_have_been(*changes.size) &&
         !is_truncating(fuse_req_ctx(request)->pid);
}

/// `later_size` is from after the truncation to `size`.
void record_truncation(CacheCoherence& coherence, Inode& inode, uint64_t size,
                       std::optional<uint64_t> later_size) {
  inode.kernel_size.record_truncation(later_size.value_or(size));
  coherence.record_truncation(inode);
  inode.wal_index_memory.truncate_bytes(size);
  if (inode.is_mapped) inode.mapped_file->clear_failures(size);
  // Another client can have extended the file since.
  if (!inode.writable_files.get_any_file().is_delegated()) coherence.mark_size_stale(inode);
}

void reply_changed_attributes(fuse_req_t request, Inode& inode,
                              const client::Attributes& attributes) {
  const struct stat status = make_stat_with_kernel_size(inode, attributes);
  inode.kernel_size.record_forced_size(status.st_size);
  fuse_reply_attr(request, &status, 0);
}

}  // namespace

void AttributeHandler::finish_startup(const client::Attributes& root_attributes) {
  // The caller of a held request can have the root's lock, which the lookup below needs.
  constexpr std::chrono::seconds kStartupTimeout{1};
  client_.call_after(kStartupTimeout, [this] { release_startup_requests(); });
  kernel_cache_.cache_directory(make_stat(inodes_.get_inode(FUSE_ROOT_ID), root_attributes));
  release_startup_requests();
}

void AttributeHandler::release_startup_requests() {
  std::unique_lock lock(startup_mutex_);
  const auto requests = std::exchange(startup_requests_, std::nullopt);
  lock.unlock();
  if (!requests) return;
  const auto root = inodes_.get_inode(FUSE_ROOT_ID).shared_from_this();
  for (fuse_req_t request : *requests) get_directory_attributes(request, root);
}

void AttributeHandler::hide_link_count(fuse_req_t request, const Inode& inode,
                                       const client::Attributes& attributes, struct stat& status) {
  if (!services_.link_removals.must_hide_link_count(inode, attributes, fuse_req_ctx(request)->pid))
    return;
  // The kernel gives a discarded reply to the program. But a refresh needs the reply's size, and
  // the kernel checks permissions in its own copy. Neither a refresh nor a link uses the count.
  const Thread thread = credentials_.get_thread(request);
  const bool is_refresh = thread.process_id == getpid();
  if (!is_refresh && inode.kernel_permissions.is_exactly(attributes)) {
    KernelChannel::invalidate_attributes(inode.node_id);
  } else if (is_refresh || is_linking(thread.thread_id)) {
    ++status.st_nlink;
  }
}

void AttributeHandler::reply_attributes(fuse_req_t request, Inode& inode,
                                        const client::Attributes& attributes, Duration timeout) {
  struct stat status = make_stat(inode, attributes);
  hide_link_count(request, inode, attributes, status);
  fuse_reply_attr(request, &status, convert_to_seconds(timeout));
}

void AttributeHandler::get_attributes(fuse_req_t request, fuse_ino_t node_id,
                                      fuse_file_info* /*info*/) {
  if (node_id == FUSE_ROOT_ID) {
    const std::lock_guard lock(startup_mutex_);
    if (startup_requests_) return startup_requests_->push_back(request);
  }
  const std::shared_ptr<Inode> inode = inodes_.get_inode(node_id).shared_from_this();
  if (inode->directory_id) return get_directory_attributes(request, inode);
  // The permission check is the only request of a FIFO's open, a `connect` or a new inotify watch.
  if (inode->is_disposable) {
    inode->is_disposable = !inode->may_reattach;  // An O_PATH descriptor can still use `fstat`.
    inodes_.record_refusal(*inode);
    return static_cast<void>(fuse_reply_err(request, ESTALE));
  }
  const Thread thread = credentials_.get_thread(request);
  // If the file has other descriptors, the kernel asks again for the permission check of an open.
  if (find_prepared_attributes(thread, *inode) == nullptr)
    return query_file_attributes(request, thread, inode);
  // A later call, such as an open of /proc/self/fd/N, need not send a LOOKUP.
  const size_t call_hash = open_predictor_.find_prepared_open(thread)->call_hash;
  KernelChannel::offload_task([=, this]() -> OffloadQueue::Continuation {
    return [=, this, is_open_call = is_in_open_call(thread.thread_id, call_hash)] {
      const auto* attributes = is_open_call ? find_prepared_attributes(thread, *inode) : nullptr;
      if (attributes == nullptr) return query_file_attributes(request, thread, inode);
      reply_attributes(request, *inode, *attributes);
    };
  });
}

const client::Attributes* AttributeHandler::find_prepared_attributes(Thread thread,
                                                                     const Inode& inode) const {
  const auto* prepared = open_predictor_.find_prepared_open(thread);
  const client::Node* node = prepared != nullptr ? &prepared->file.get_node() : nullptr;
  const bool is_usable = node != nullptr && node->handle == inode.handle &&
                         inode.kernel_size.is_exactly(node->attributes.size) &&
                         inode.kernel_permissions.is_exactly(node->attributes);
  return is_usable ? &node->attributes : nullptr;
}

void AttributeHandler::query_file_attributes(fuse_req_t request, Thread thread,
                                             const std::shared_ptr<Inode>& inode) {
  if (inode->open_count == 0) {
    const auto leased = services_.listed_entries.find_attributes(inode->handle);
    if (leased) {
      return reply_file_attributes(
          interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill), thread, inode,
          *leased);
    }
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
void AttributeHandler::reply_file_attributes(InterruptMonitor::Ticket ticket, Thread thread,
                                             const std::shared_ptr<Inode>& inode,
                                             const client::Attributes& attributes) {
  const auto reply = [=, this](bool is_refreshed) {
    if (!interrupts_.finish_request(ticket)) return;
    if (!is_refreshed) return reply_attributes(ticket.request, *inode, attributes);
    inode->acls.record_report(attributes, BootClock::get_recent_time());
    const struct stat status = convert_attributes(*inode, attributes);
    // The kernel's copy is no older. Unless a refresh has overtaken this reply, it would take it.
    if (services_.link_removals.must_hide_link_count(*inode, attributes, thread.thread_id))
      KernelChannel::invalidate_attributes(inode->node_id);
    fuse_reply_attr(ticket.request, &status, 0);
  };
  const auto is_current = [=] {
    return inode->kernel_size.is_exactly(attributes.size) &&
           inode->kernel_permissions.is_exactly(attributes);
  };
  // `hide_link_count` needs the kernel to have the permissions already.
  const bool needs_permissions =
      !inode->kernel_permissions.is_exactly(attributes) &&
      services_.link_removals.must_hide_link_count(*inode, attributes, thread.thread_id);
  if ((inode->open_count == 0 && !needs_permissions) || is_current() ||
      thread.process_id == getpid())
    return reply(false);
  start_refresh_timer(inode, [reply] { reply(false); });
  // A link checks its source's permissions under a directory's lock, and uses no size.
  scheduler_.submit_task(
      get_process_queue_id(thread.process_id), [=] { return is_linking(thread.thread_id); },
      [reply](bool is_link) {
        if (is_link) reply(false);
      });
  // During a truncation, Linux 7.3 gives the program its own copy of the size.
  const auto refreshed =
      std::make_shared<CompletionGroup>([reply](int error_number) { reply(error_number == 0); });
  scheduler_.submit_task(
      inode->node_id,
      [=, this, refresh_count = inode->kernel_size.get_refresh_count()] {
        return inode->kernel_size.has_refreshed_after(refresh_count) || is_current() ||
               coherence_.refresh_file(*inode, nullptr, refreshed) ||
               (needs_permissions && kernel_cache_.refresh_size(*inode, thread.thread_id, nullptr));
      },
      [refreshed](bool is_refreshed) { refreshed->record_error(is_refreshed ? 0 : EIO); });
}

void AttributeHandler::start_refresh_timer(const std::shared_ptr<Inode>& inode,
                                           const std::function<void()>& on_timeout) {
  client_.call_after(kRefreshTimeout, [=, this] {
    fence_.has_pending_change(inode->node_id) && inode->kernel_size.is_resizing()
        ? start_refresh_timer(inode, on_timeout)
        : on_timeout();
  });
}

void AttributeHandler::check_search(const std::shared_ptr<Inode>& directory,
                                    const client::Credentials& caller,
                                    const client::Callback<void>& callback) {
  const auto handle_result = [=, this](const client::Result<void>& access) {
    if (access) directory->search_checks.confirm_check(static_cast<pid_t>(caller.process_id));
    if (access || client::get_errno(access.error()) != EACCES) return callback({});
    client::Credentials updated_caller = caller;
    if (!credentials_.should_retry(access.error(), updated_caller)) return callback(access);
    check_search(directory, updated_caller, callback);
  };
  client_.check_access_async(directory->handle, X_OK, caller, handle_result);
}

void AttributeHandler::resolve_root(InterruptMonitor::Ticket ticket,
                                    const std::shared_ptr<Inode>& stale_root) {
  scheduler_.submit_task(
      get_barrier_queue_id(FUSE_ROOT_ID),
      [=, this] {
        if (&inodes_.get_inode(FUSE_ROOT_ID) == stale_root.get()) {
          const auto node = client_.resolve_path(services_.export_path);
          if (node && node->attributes.type == client::FileType::kDirectory) {
            inodes_.replace_root(*node);
          }
        }
        return &inodes_.get_inode(FUSE_ROOT_ID) != stale_root.get();
      },
      [=, this](bool is_replaced) {
        if (!interrupts_.finish_request(ticket)) return;
        if (!is_replaced) return static_cast<void>(fuse_reply_err(ticket.request, ESTALE));
        get_directory_attributes(ticket.request,
                                 inodes_.get_inode(FUSE_ROOT_ID).shared_from_this());
      });
}

// Linux 6.12 drops a known entry for all processes if its LOOKUP is denied. So a search that only
// the server denies fails earlier, at the GETATTR with which the kernel checks that permission.
void AttributeHandler::get_directory_attributes(fuse_req_t request,
                                                const std::shared_ptr<Inode>& inode) {
  using CachedAttributes = DirectoryCache::CachedAttributes;
  const client::Credentials caller = credentials_.get_credentials(request);
  const auto wait = restarted_calls_.take_wait(fuse_req_ctx(request)->pid, inode->node_id);
  inodes_.confirm_move(*inode, fuse_req_ctx(request)->pid);
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill);
  const auto reply = interrupts_.make_query_callback<CachedAttributes>(
      ticket, [=, this](const CachedAttributes& cached) {
        const bool may_cache = services_.may_cache_directory(*inode, cached.attributes);
        reply_attributes(request, *inode, cached.attributes,
                         may_cache ? cached.timeout : Duration{});
      });
  const Thread thread = credentials_.get_thread(request);
  const auto check = [=, this](const CachedAttributes& cached) {
    const uint64_t change = cached.attributes.change;
    if (is_searchable_by_all(get_security(cached.attributes))) {
      inode->search_checks.record_searchable_reply(thread.thread_id, change);
      return reply(cached);
    }
    inode->search_checks.record_private_reply(thread.thread_id, change, services_.processes);
    if (thread.process_id == getpid()) return reply(cached);
    if (directory_cache_.has_search_permission(*inode, caller)) {
      inode->search_checks.confirm_check(thread.thread_id);
      return reply(cached);
    }
    if (!inode->has_reported_entry || !is_checking_search(thread.thread_id)) return reply(cached);
    check_search(inode, caller, [=](const client::Result<void>& access) {
      reply(access.map([&] { return cached; }));
    });
  };
  const auto query = [=, this] {
    directory_cache_.get_attributes(
        *inode, caller, [=, this](const client::Result<CachedAttributes>& cached) {
          if (cached) return check(*cached);
          if (inode->node_id == FUSE_ROOT_ID && is_stale(cached.error())) {
            return resolve_root(ticket, inode);
          }
          reply(substitute_if_removed(*inode, tl::make_unexpected(cached.error()))
                    .map([](const client::Attributes& last) { return CachedAttributes{last}; }));
        });
  };
  wait ? wait(interrupts_.get_stop_token(ticket), query) : query();
}

void AttributeHandler::handle_inode_lock_barrier(fuse_req_t request, fuse_ino_t node_id,
                                                 const char* /*name*/) {
  Inode& inode = inodes_.get_inode(node_id);
  inode.kernel_size.record_locked_request();
  inode.kernel_size.record_absence_of_writes();
  inode.kernel_size.set_resizing(false);  // A truncation that a fatal signal ended has left it set.
  end_split_append(inode.split_append.finish_wait(),
                   [this, request] { kernel_cache_.answer_removexattr(request); });
}

void AttributeHandler::confirm_size(Inode& inode, const client::File& file, uint64_t size,
                                    const client::Callback<client::Attributes>& callback) {
  file.confirm_size_async(size, [=, this, shared = inode.shared_from_this()](
                                    const client::Result<client::Attributes>& attributes) {
    callback(attributes);
    // The kernel ignores this error in a rollback. A repeated ftruncate differs from the new size.
    if (!attributes && attributes.error().code == client::ErrorCode::kCancelled) {
      coherence_.start_refresh(*shared);
    }
  });
}

void AttributeHandler::set_attributes(fuse_req_t request, fuse_ino_t node_id, struct stat* values,
                                      int mask, fuse_file_info* info) {
  Inode& inode = inodes_.get_inode(node_id);
  client::AttributeChanges changes = make_changes(*values, mask);
  // The file's descriptors would keep their size and pages.
  if (changes.size && inode.is_detached && inode.may_reattach && !inodes_.try_reattach_file(inode))
    return static_cast<void>(fuse_reply_err(request, ESTALE));
  const client::Caller caller = may_depend_on_groups(changes, mask, info)
                                    ? credentials_.read_credentials(request)
                                    : credentials_.get_credentials(request);
  const bool is_ambiguous = may_be_rollback(request, inode, changes, info);
  inode.kernel_size.record_absence_of_writes();
  coherence_.record_locked_request(inode, inode.writable_files.get_any_file(),
                                   changes.size.value_or(0));
  inode.resize_start_time = BootClock::now();
  inode.kernel_size.set_resizing(changes.size.has_value());
  coherence_.begin_attribute_change(inode, changes.size.has_value());
  inode.has_raised_size = false;
  const auto reply = [=, this, &inode](client::Result<client::Attributes> result,
                                       std::optional<uint64_t> later_size) {
    inode.kernel_size.set_resizing(false);
    const auto attributes = substitute_if_removed(inode, std::move(result), changes);
    if (inode.directory_id) directory_cache_.record_change(inode);
    if (!attributes) return reply_error(request, attributes.error());
    if (changes.size) record_truncation(coherence_, inode, *changes.size, later_size);
    reply_changed_attributes(request, inode, *attributes);
  };
  const auto callback = [=, this, &inode](const client::Result<client::Attributes>& result) {
    if (!result || !changes.size || !inode.has_raised_size) return reply(result, std::nullopt);
    // The kernel takes this reply's size, which must not hide a resize that has returned.
    inode.resize_start_time = BootClock::now();
    client_.get_attributes_async(
        inode.handle, {}, [=](const client::Result<client::Attributes>& current) {
          current ? reply(current, current->size) : reply(result, std::nullopt);
        });
  };
  // ftruncate. The server itself updates the times and clears the set-ID bits.
  const std::optional<client::File> file =
      info != nullptr && changes.size ? std::optional{files_.get_handle(info).file} : std::nullopt;
  if (is_ambiguous) return confirm_size(inode, *file, *changes.size, callback);
  if (!file && fence_.has_stale_request(fuse_req_ctx(request)->pid)) {
    inode.kernel_size.set_resizing(false);
    return static_cast<void>(fuse_reply_err(request, EIO));
  }
  const auto start = [&](std::function<bool()> may_send,
                         client::Callback<client::Attributes> finish) {
    if (file) return file->set_size_async(*changes.size, std::move(may_send), std::move(finish));
    changes.may_send = std::move(may_send);
    client_.set_attributes_async(inode.handle, changes, caller, std::move(finish));
  };
  interrupts_.send_change<client::Attributes>(request, inode.handle.group_index, start, callback,
                                              [&inode] { inode.kernel_size.set_resizing(false); });
}

}  // namespace rangefs::mount
