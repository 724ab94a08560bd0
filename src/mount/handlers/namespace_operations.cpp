// The FileSystem handlers that change names, and that report free space.

#include <sys/sysmacros.h>

#include "mount/handlers/file_system.h"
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
  return directory && directory->handle.group_index == parent.group_index ? *directory->directory_id
                                                                          : 0;
}

/// If true, the reply ESTALE makes the kernel resolve the path again, but only once.
bool has_directory_moved(const auto& result) {
  return !result && result.error().nfs_status == static_cast<uint32_t>(nfs::Status::kNotSame);
}

/// For a rename whose target `directory` was moved away after the kernel's lookup, which found it
/// with `modify_time`. If it had entries then, the rename counts as failed at that moment.
void reply_moved_target(fuse_req_t request, client::Client& client, const client::Handle& directory,
                        timespec modify_time, const client::Caller& caller) {
  const auto reply = [=](const client::Result<client::Attributes>& attributes) {
    const bool is_unchanged = attributes && attributes->modify_time.tv_sec == modify_time.tv_sec &&
                              attributes->modify_time.tv_nsec == modify_time.tv_nsec;
    fuse_reply_err(request, is_unchanged ? ENOTEMPTY : ESTALE);
  };
  const auto handle_page = [=, &client](const client::Result<client::DirectoryPage>& page) {
    if (!page || page->entries.empty()) return static_cast<void>(fuse_reply_err(request, ESTALE));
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

void FileSystem::record_change(Inode& inode) {
  if (inode.directory_id) directory_cache_.record_change(inode);
}

void FileSystem::record_new_name(fuse_ino_t parent, std::string_view name) {
  directory_cache_.record_new_name(inodes_.get_inode(parent), name);
  record_change(parent);
}

void FileSystem::record_directory_removal(Inode& directory, bool has_succeeded) {
  directory_cache_.record_relocation(directory);
  // The kernel marks its inode as dead, even if another client has moved that directory away and
  // a server before 0.4.0 has removed its successor.
  if (has_succeeded) inodes_.detach_directory(directory.handle);
}

client::Callback<client::Node> FileSystem::make_creation_callback(fuse_req_t request,
                                                                  fuse_ino_t parent,
                                                                  const char* name) {
  return [=, this, name = std::string{name}](const client::Result<client::Node>& node) {
    record_new_name(parent, name);
    if (!node) return reply_entry_error(request, node.error());
    const fuse_entry_param entry = make_entry(parent, name, *node);
    if (Inode& inode = inodes_.get_inode(entry.ino); inode.directory_id) {
      directory_cache_.record_creation(inode, node->attributes);
    } else {
      inode.kernel_size.record_forced_size(entry.attr.st_size);
    }
    fuse_reply_entry(request, &entry);
  };
}

void FileSystem::get_usage(fuse_req_t request, fuse_ino_t node_id) {
  const Caller caller = credentials_.get_credentials(request);
  const client::Handle handle = get_handle(node_id);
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
  const auto callback = make_query_callback<client::FileSystemUsage>(request, reply);
  client_.get_usage_async(handle, caller,
                          [=, this](const client::Result<client::FileSystemUsage>& usage) {
                            if (usage || !is_stale(usage.error())) return callback(usage);
                            client_.get_usage_async(get_handle(FUSE_ROOT_ID), caller, callback);
                          });
}

void FileSystem::create_node(fuse_req_t request, fuse_ino_t parent, const char* name,
                             const client::NodeSpecification& specification) {
  const Caller caller = credentials_.read_credentials(request);
  const auto callback = make_creation_callback(request, parent, name);
  if (specification.type != client::FileType::kRegular) {
    const client::Handle directory = get_handle(parent);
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
                                    .caller = caller};
  client_.open_at_async(
      get_handle(parent), name, options, [callback](const client::Result<client::File>& file) {
        callback(file.map([](const client::File& opened) { return opened.get_node(); }));
      });
}

void FileSystem::make_node(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                           dev_t device) {
  create_node(request, parent, name,
              {.type = get_file_type(mode),
               .mode = mode & ALLPERMS,
               .device_major = major(device),
               .device_minor = minor(device)});
}

void FileSystem::make_directory(fuse_req_t request, fuse_ino_t parent, const char* name,
                                mode_t mode) {
  make_node(request, parent, name, S_IFDIR | mode, 0);
}

void FileSystem::make_symlink(fuse_req_t request, const char* target, fuse_ino_t parent,
                              const char* name) {
  create_node(request, parent, name,
              {.type = client::FileType::kSymlink, .mode = ACCESSPERMS, .link_target = target});
}

template <typename Value>
void FileSystem::change_name(fuse_req_t request, fuse_ino_t parent, const char* existing_name,
                             client::NameOptions options, auto start,
                             client::Callback<Value> callback) {
  const RestartedCallTable::Call call{fuse_req_ctx(request)->pid, parent, existing_name};
  // All threads outside the mount's PID namespace have the ID 0.
  options.no_wait = call.thread_id != 0 && !restarted_calls_.remove_call(call.thread_id);
  auto finish = [=, this, callback = std::move(callback)](client::Result<Value> result) {
    if (options.no_wait && has_directory_moved(result)) {
      restarted_calls_.add_call(call, {});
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
  send_name_change<Value>(interrupts_, request, get_handle(parent), options, start,
                          std::move(finish));
}

void FileSystem::make_link(fuse_req_t request, fuse_ino_t node_id, fuse_ino_t parent,
                           const char* name) {
  change_name(
      request, parent, "", {},
      [this, file = get_handle(node_id), directory = get_handle(parent), name = std::string{name},
       caller = credentials_.read_credentials(request)](const NameOptions& options,
                                                        client::Callback<client::Node> callback) {
        client_.create_link_async(file, directory, name, caller, std::move(callback), options);
      },
      make_creation_callback(request, parent, name));
}

void FileSystem::remove_file(fuse_req_t request, fuse_ino_t parent, const char* name) {
  Inode& directory = inodes_.get_inode(parent);
  const auto ticket = directory_cache_.get_ticket(directory);
  change_name<void>(
      request, parent, name, {.is_directory = false},
      [this, handle = directory.handle, name = std::string{name},
       caller = credentials_.read_credentials(request)](const NameOptions& options,
                                                        client::Callback<void> callback) {
        client_.remove_async(handle, name, caller, std::move(callback), options);
      },
      [=, this, &directory, name = std::string{name}](const client::Result<void>& result) {
        if (result) directory_cache_.record_removal(directory, name, ticket);
        record_change(directory);
        if (!result) return reply_entry_error(request, result.error());
        fuse_reply_err(request, 0);
      });
}

void FileSystem::remove_directory(fuse_req_t request, fuse_ino_t parent, const char* name) {
  const auto removed = inodes_.find_directory(parent, name);
  const client::Handle directory = get_handle(parent);
  const Caller caller = credentials_.read_credentials(request);
  const auto start = [&](const NameOptions& options, client::Callback<void> callback) {
    client_.remove_async(directory, name, caller, std::move(callback), options);
  };
  const auto finish = [=, this](const client::Result<void>& result) {
    if (has_directory_moved(result)) return static_cast<void>(fuse_reply_err(request, ESTALE));
    if (removed) record_directory_removal(*removed, result.has_value());
    record_change(parent);
    if (!result) return reply_entry_error(request, result.error());
    fuse_reply_err(request, 0);
  };
  send_name_change<void>(
      interrupts_, request, directory,
      {.is_directory = true, .expected_directory_id = get_expected_id(removed, directory)}, start,
      finish);
}

void FileSystem::rename_entry(fuse_req_t request, fuse_ino_t source_parent, const char* source_name,
                              fuse_ino_t target_parent, const char* target_name, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) return static_cast<void>(fuse_reply_err(request, EINVAL));
  const std::string source = source_name;
  const std::string target = target_name;
  const auto replaced = inodes_.find_directory(target_parent, target);
  const timespec modify_time = replaced ? replaced->last_attributes.get_modify_time() : timespec{};
  const client::Caller caller = credentials_.read_credentials(request);
  change_name<void>(
      request, source_parent, source_name,
      {.no_replace = flags != 0,
       .expected_directory_id = get_expected_id(replaced, get_handle(target_parent))},
      [=, this, source_directory = get_handle(source_parent),
       target_directory = get_handle(target_parent)](const NameOptions& options,
                                                     client::Callback<void> callback) {
        client_.rename_async(source_directory, source, target_directory, target, caller,
                             std::move(callback), options);
      },
      [=, this,
       moved = inodes_.find_directory(source_parent, source)](const client::Result<void>& result) {
        if (replaced && has_directory_moved(result)) {
          return reply_moved_target(request, client_, replaced->handle, modify_time, caller);
        }
        if (moved) directory_cache_.record_relocation(*moved);
        if (replaced) record_directory_removal(*replaced, result.has_value());
        if (moved && result) inodes_.set_location(*moved, target_parent, target);
        record_new_name(target_parent, target);
        if (source_parent != target_parent) record_change(source_parent);
        if (!result) return reply_entry_error(request, result.error());
        fuse_reply_err(request, 0);
      });
}

}  // namespace rangefs::mount
