#include "mount/handlers/name_handler.h"

#include <sys/sysmacros.h>

#include "wire/status.h"

namespace rangefs::mount {
namespace {

using client::Caller;
using client::NameOptions;

constexpr unsigned long kUsageBlockSize = 4096;
constexpr uint32_t kFirstPageSize = 4096;

/// After a successful RMDIR, or a RENAME over `directory`, the kernel marks that inode as dead. So
/// the call must fail if another client has moved the directory away.
uint64_t get_expected_id(const std::shared_ptr<Inode>& directory, const client::Handle& parent) {
  if (!directory || directory->is_disposable) return 0;
  return directory->handle.group_index == parent.group_index ? *directory->directory_id : 0;
}

/// If true, the reply ESTALE makes the kernel resolve the path again, but only once.
bool has_directory_moved(const auto& result) {
  return !result && result.error().nfs_status == static_cast<uint32_t>(nfs::Status::kNotSame);
}

/// For a rename whose target `directory` was moved away after the kernel's lookup, which found it
/// with `modify_time`. If it had entries then, the rename counts as failed at that moment.
/// Otherwise it fails with EBUSY, which rename(2) allows for a directory that another process uses.
/// The kernel may have restarted the call already, so ESTALE could reach the program.
void reply_moved_target(fuse_req_t request, client::Client& client, const client::Handle& directory,
                        timespec modify_time, const client::Caller& caller) {
  const auto reply = [=](const client::Result<client::Attributes>& attributes) {
    const bool is_unchanged = attributes && attributes->modify_time.tv_sec == modify_time.tv_sec &&
                              attributes->modify_time.tv_nsec == modify_time.tv_nsec;
    fuse_reply_err(request, is_unchanged ? ENOTEMPTY : EBUSY);
  };
  const auto handle_page = [=, &client](const client::Result<client::DirectoryPage>& page) {
    if (!page || page->entries.empty()) return static_cast<void>(fuse_reply_err(request, EBUSY));
    client.get_attributes_async(directory, caller, reply);
  };
  client.read_directory_async(directory, 0, kFirstPageSize, caller, handle_page);
}

/// `InterruptMonitor::send_change` for a change in `directory` by `start(options, callback)`.
template <typename Value>
void send_name_change(InterruptMonitor& interrupts, fuse_req_t request,
                      const client::Handle& directory, NameOptions options, const auto& start,
                      client::Callback<Value> finish) {
  const auto start_with_options = [&](std::function<bool()> may_send,
                                      client::Callback<Value> callback) {
    options.may_send = std::move(may_send);
    start(options, std::move(callback));
  };
  interrupts.send_change<Value>(request, directory.group_index, start_with_options,
                                std::move(finish));
}

}  // namespace

NameHandler::DirectoryUpdate NameHandler::begin_update(const Inode& directory) {
  return {directory_cache_.get_ticket(directory),
          std::make_shared<std::optional<client::Attributes>>()};
}

void NameHandler::finish_update(Inode& directory, const DirectoryUpdate& update,
                                LeasedDirectories::EntryChange change) {
  change.ticket = update.ticket;
  if (update.attributes) change.attributes = *update.attributes;
  directory_cache_.record_entry_change(directory, change);
}

void NameHandler::record_directory_removal(Inode& directory, bool has_succeeded) {
  directory_cache_.record_relocation(directory);
  // The kernel marks its inode as dead, even if another client has moved that directory away and
  // a server before 0.4.0 has removed its successor.
  if (has_succeeded && !directory.is_disposable) inodes_.detach_directory(directory.handle);
}

client::Callback<client::Node> NameHandler::make_creation_callback(fuse_req_t request,
                                                                   fuse_ino_t parent,
                                                                   const char* name,
                                                                   const DirectoryUpdate& update) {
  return [=, this, name = std::string{name}](const client::Result<client::Node>& node) {
    finish_update(inodes_.get_inode(parent), update, {.added_name = name});
    if (!node) return reply_entry_error(request, node.error());
    const fuse_entry_param entry = lookup_handler_.make_entry(parent, name, *node);
    if (Inode& inode = inodes_.get_inode(entry.ino); inode.directory_id) {
      directory_cache_.record_creation(inode, node->attributes);
    } else {
      inode.kernel_size.record_forced_size(entry.attr.st_size);
    }
    fuse_reply_entry(request, &entry);
  };
}

void NameHandler::get_usage(fuse_req_t request, fuse_ino_t node_id) {
  const Caller caller = credentials_.get_credentials(request);
  const client::Handle handle = inodes_.get_handle(node_id);
  const auto reply = [request](const client::FileSystemUsage& usage) {
    const struct statvfs status {
      .f_bsize = kUsageBlockSize, .f_frsize = kUsageBlockSize,
      .f_blocks = usage.total_bytes / kUsageBlockSize,
      .f_bfree = usage.free_bytes / kUsageBlockSize,
      .f_bavail = usage.available_bytes / kUsageBlockSize, .f_files = usage.total_files,
      .f_ffree = usage.free_files, .f_favail = usage.available_files,
      .f_namemax = usage.max_name_length
    };
    fuse_reply_statfs(request, &status);
  };
  const auto callback = interrupts_.make_query_callback<client::FileSystemUsage>(request, reply);
  client_.get_usage_async(
      handle, caller, [=, this](const client::Result<client::FileSystemUsage>& usage) {
        if (usage || !is_stale(usage.error())) return callback(usage);
        client_.get_usage_async(inodes_.get_handle(FUSE_ROOT_ID), caller, callback);
      });
}

void NameHandler::create_node(fuse_req_t request, fuse_ino_t parent, const char* name,
                              const client::NodeSpecification& specification) {
  const Caller caller = credentials_.read_credentials(request);
  const auto callback = make_creation_callback(request, parent, name);
  if (specification.type != client::FileType::kRegular) {
    const client::Handle directory = inodes_.get_handle(parent);
    const auto start = [&](std::function<bool()> may_send, client::Callback<client::Node> finish) {
      client::NodeSpecification cancellable = specification;
      cancellable.may_send = std::move(may_send);
      client_.create_node_async(directory, name, cancellable, caller, std::move(finish));
    };
    return interrupts_.send_change<client::Node>(request, directory.group_index, start, callback);
  }
  const client::OpenOptions options{.creation = client::Creation::kCreateNew,
                                    .mode = specification.mode,
                                    .want_delegation = false,
                                    .caller = caller,
                                    .umask = specification.umask};
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kCancelOnKill);
  const auto finish = [=, this](const client::Result<client::File>& file) {
    interrupts_.finish_request(ticket);
    callback(file.map([](const client::File& opened) { return opened.get_node(); }));
  };
  interrupts_.set_request_id(
      ticket, client_.open_at_async(inodes_.get_handle(parent), name, options, finish));
}

void NameHandler::make_node(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                            dev_t device) {
  create_node(request, parent, name,
              {.type = get_file_type(mode),
               .mode = mode & ALLPERMS,
               .device_major = major(device),
               .device_minor = minor(device),
               .umask = fuse_req_ctx(request)->umask});
}

void NameHandler::make_directory(fuse_req_t request, fuse_ino_t parent, const char* name,
                                 mode_t mode) {
  make_node(request, parent, name, S_IFDIR | mode, 0);
}

void NameHandler::make_symlink(fuse_req_t request, const char* target, fuse_ino_t parent,
                               const char* name) {
  create_node(request, parent, name,
              {.type = client::FileType::kSymlink, .mode = ACCESSPERMS, .link_target = target});
}

template <typename Value>
void NameHandler::change_name(fuse_req_t request, fuse_ino_t parent, const char* existing_name,
                              client::NameOptions options, auto start,
                              client::Callback<Value> callback,
                              const RestartedCallTable::Call& target) {
  const RestartedCallTable::Call call{fuse_req_ctx(request)->pid, parent, existing_name};
  ++inodes_.get_inode(parent).name_change_count;
  // All threads outside the mount's PID namespace have the ID 0.
  options.no_wait = call.thread_id != 0 && !restarted_calls_.remove_call(call.thread_id);
  auto finish = [=, this, callback = std::move(callback)](client::Result<Value> result) {
    if (options.no_wait && has_directory_moved(result)) {
      inodes_.clear_location(target.directory, target.existing_name);
      restarted_calls_.add_call(call, {});
      restarted_calls_.set_moved_target(target);
      return static_cast<void>(fuse_reply_err(request, ESTALE));
    }
    if (result || !options.no_wait || client::get_errno(result.error()) != EAGAIN) {
      return callback(std::move(result));
    }
    restarted_calls_.add_call(call, [=](const std::stop_token& stop_token,
                                        const std::function<void()>& next) {
      start({.no_replace = options.no_replace, .dry_run = true, .dry_run_stop_token = stop_token},
            [next](const client::Result<Value>& /*result*/) { next(); });
    });
    fuse_reply_err(request, ESTALE);
  };
  send_name_change<Value>(interrupts_, request, inodes_.get_handle(parent), options, start,
                          std::move(finish));
}

void NameHandler::make_link(fuse_req_t request, fuse_ino_t node_id, fuse_ino_t parent,
                            const char* name) {
  const DirectoryUpdate update = begin_update(inodes_.get_inode(parent));
  change_name(
      request, parent, "", {.directory_attributes = update.attributes},
      [this, file = inodes_.get_handle(node_id), directory = inodes_.get_handle(parent),
       name = std::string{name}, caller = credentials_.read_credentials(request)](
          const NameOptions& options, client::Callback<client::Node> callback) {
        client_.create_link_async(file, directory, name, caller, std::move(callback), options);
      },
      make_creation_callback(request, parent, name, update));
}

void NameHandler::remove_file(fuse_req_t request, fuse_ino_t parent, const char* name) {
  Inode& directory = inodes_.get_inode(parent);
  temporary_files_.end_name(directory, name);
  const DirectoryUpdate update = begin_update(directory);
  change_name<void>(
      request, parent, name, {.is_directory = false, .directory_attributes = update.attributes},
      [this, handle = directory.handle, name = std::string{name},
       caller = credentials_.read_credentials(request)](const NameOptions& options,
                                                        client::Callback<void> callback) {
        client_.remove_async(handle, name, caller, std::move(callback), options);
      },
      [=, this, &directory, name = std::string{name},
       removal = services_.link_removals.begin_removal(parent, name, fuse_req_ctx(request)->pid)](
          const client::Result<void>& result) {
        temporary_files_.end_name(directory, name);
        finish_update(directory, update, {.removed_name = result ? std::string_view{name} : ""});
        if (!result) return reply_entry_error(request, result.error());
        fuse_reply_err(request, 0);
      });
}

void NameHandler::remove_directory(fuse_req_t request, fuse_ino_t parent, const char* name) {
  const auto removed = inodes_.find_directory(parent, name);
  const client::Handle directory = inodes_.get_handle(parent);
  const Caller caller = credentials_.read_credentials(request);
  const auto start = [&](const NameOptions& options, client::Callback<void> callback) {
    client_.remove_async(directory, name, caller, std::move(callback), options);
  };
  const RestartedCallTable::Call call{fuse_req_ctx(request)->pid, parent, name};
  const bool may_restart = call.thread_id != 0 && !restarted_calls_.remove_call(call.thread_id);
  const auto finish = [=, this](const client::Result<void>& result) {
    if (has_directory_moved(result)) {
      if (may_restart) restarted_calls_.add_call(call, {});
      // The name did not exist just after that move, which took place during this call.
      return static_cast<void>(fuse_reply_err(request, may_restart ? ESTALE : ENOENT));
    }
    if (removed) record_directory_removal(*removed, result.has_value());
    directory_cache_.record_entry_change(inodes_.get_inode(parent), {});
    if (!result) return reply_entry_error(request, result.error());
    fuse_reply_err(request, 0);
  };
  send_name_change<void>(
      interrupts_, request, directory,
      {.is_directory = true, .expected_directory_id = get_expected_id(removed, directory)}, start,
      finish);
}

void NameHandler::rename_entry(fuse_req_t request, fuse_ino_t source_parent,
                               const char* source_name, fuse_ino_t target_parent,
                               const char* target_name, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) return static_cast<void>(fuse_reply_err(request, EINVAL));
  const std::string source = source_name;
  const std::string target = target_name;
  const auto replaced = inodes_.find_directory(target_parent, target);
  const timespec modify_time = replaced ? replaced->last_attributes.get_modify_time() : timespec{};
  const client::Caller caller = credentials_.read_credentials(request);
  const auto end_names = [=, this] {
    temporary_files_.end_name(inodes_.get_inode(source_parent), source);
    temporary_files_.end_name(inodes_.get_inode(target_parent), target);
  };
  end_names();
  // The replacement of a directory is too rare to be worth the larger request.
  const DirectoryUpdate update =
      replaced ? DirectoryUpdate{} : begin_update(inodes_.get_inode(target_parent));
  change_name<void>(
      request, source_parent, source_name,
      {.no_replace = flags != 0,
       .expected_directory_id = get_expected_id(replaced, inodes_.get_handle(target_parent)),
       .directory_attributes = update.attributes},
      [=, this, source_directory = inodes_.get_handle(source_parent),
       target_directory = inodes_.get_handle(target_parent)](const NameOptions& options,
                                                             client::Callback<void> callback) {
        client_.rename_async(source_directory, source, target_directory, target, caller,
                             std::move(callback), options);
      },
      [=, this,
       removal =
           services_.link_removals.begin_removal(target_parent, target, fuse_req_ctx(request)->pid),
       rename = source_parent != target_parent ? inodes_.begin_rename() : nullptr,
       moved = inodes_.find_directory(source_parent, source)](const client::Result<void>& result) {
        if (replaced && has_directory_moved(result)) {
          return reply_moved_target(request, client_, replaced->handle, modify_time, caller);
        }
        if (moved) directory_cache_.record_relocation(*moved);
        if (replaced) record_directory_removal(*replaced, result.has_value());
        if (result) inodes_.record_entry(target_parent, target);
        if (moved && result) inodes_.set_location(*moved, target_parent, target);
        end_names();
        finish_update(inodes_.get_inode(target_parent), update, {.added_name = target});
        if (source_parent != target_parent)
          directory_cache_.record_entry_change(inodes_.get_inode(source_parent), {});
        if (!result) return reply_entry_error(request, result.error());
        fuse_reply_err(request, 0);
      },
      {fuse_req_ctx(request)->pid, target_parent, target});
}

}  // namespace rangefs::mount
