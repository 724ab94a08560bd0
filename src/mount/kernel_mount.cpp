#include "mount/kernel_mount.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/mount.h>

#include <array>

#include "base/check.h"
#include "mount/fencing/device_attribute.h"
#include "mount/mount_replacement.h"
#include "mount/mountpoint.h"
#include "mount/process/process_tree.h"

namespace rangefs::mount {
namespace {

/// Returns null, after libfuse has printed the reason, if an option is invalid.
Session create_session(const MountOptions& options, const fuse_lowlevel_ops& operations,
                       void* user_data) {
  char* option_list = nullptr;
  fuse_opt_add_opt(&option_list, "subtype=rangefs");
  fuse_opt_add_opt_escaped(&option_list, ("fsname=" + options.source).c_str());
  // Opening a FIFO or connecting to a socket sends no request, so only the kernel can refuse it.
  fuse_opt_add_opt(&option_list, "default_permissions");
  // Other users need user_allow_other in fuse.conf.
  if (geteuid() == 0) fuse_opt_add_opt(&option_list, "allow_other");
  for (const auto& option : options.fuse_options) fuse_opt_add_opt(&option_list, option.c_str());
  fuse_args arguments{};
  for (const char* argument : std::array<const char*, 3>{"rangefs", "-o", option_list}) {
    fuse_opt_add_arg(&arguments, argument);
  }
  Session session(fuse_session_new(&arguments, &operations, sizeof operations, user_data),
                  fuse_session_destroy);
  fuse_opt_free_args(&arguments);
  std::free(option_list);
  return session;
}

/// Applies `nosymfollow`. Call it after mounting at `path`, and before answering any request.
tl::expected<void, std::string> restrict_symlinks(const MountOptions& options,
                                                  const std::filesystem::path& path) {
  mount_attr attributes{.attr_set = MOUNT_ATTR_NOSYMFOLLOW};
  if (options.follows_symlinks ||
      mount_setattr(AT_FDCWD, path.c_str(), 0, &attributes, sizeof attributes) == 0) {
    return {};
  }
  return tl::make_unexpected(
      fmt::format("option nosymfollow: {}", std::generic_category().message(errno)));
}

/// Mounts `session` at the canonical path `path`, and returns the owner of that directory.
tl::expected<uid_t, std::string> create_mount(fuse_session* session, const MountOptions& options,
                                              const std::filesystem::path& path) {
  auto owner_id = check_mountpoint(path);
  if (!owner_id) return owner_id;
  if (fuse_session_mount(session, path.c_str()) != 0) {
    return tl::make_unexpected(fmt::format("cannot mount at {}", options.mountpoint));
  }
  if (const auto restricted = restrict_symlinks(options, path); !restricted) {
    fuse_session_unmount(session);
    return tl::make_unexpected(restricted.error());
  }
  return owner_id;
}

/// Like `create_mount`, so that a successor can replace the mount.
tl::expected<uid_t, std::string> create_first_mount(fuse_session* session,
                                                    const MountOptions& options,
                                                    const std::filesystem::path& path) {
  return record_mount_of_0_4_0(path)
      .and_then([&] { return prepare_replacement(path); })
      .and_then([&] { return create_mount(session, options, path); });
}

/// Like `create_mount`, in place of the dead mount at `path`.
tl::expected<uid_t, std::string> replace_dead_mount(fuse_session* session,
                                                    const MountOptions& options,
                                                    const std::filesystem::path& path) {
  if (const auto device = read_device_number(path.c_str())) {
    const auto inherited = MountRecord::inherit_records(path, *device);
    if (!inherited) return tl::make_unexpected(inherited.error());
  }
  uid_t owner_id = 0;
  const auto replaced = replace_mount(path, [&] {
    return create_mount(session, options, path).map([&](uid_t user_id) { owner_id = user_id; });
  });
  return replaced.map([&] { return owner_id; });
}

/// libfuse unmounts whatever is at the path, unless the connection's descriptor reports an error.
/// Replacing that descriptor with a broken pipe ends the connection, and leaves the path alone.
void close_connection(fuse_session* session) {
  std::array<int, 2> pipe_ends{};
  RANGEFS_CHECK(pipe2(pipe_ends.data(), O_CLOEXEC) == 0);
  const UniqueFd read_end(pipe_ends[0]);
  const UniqueFd write_end(pipe_ends[1]);
  RANGEFS_CHECK(dup3(write_end.get(), fuse_session_fd(session), O_CLOEXEC) >= 0);
}

}  // namespace

tl::expected<KernelMount, std::string> KernelMount::create(const MountOptions& options,
                                                           const std::filesystem::path& path) {
  // This session only mounts, and reads no request.
  const Session session = create_session(options, {}, nullptr);
  if (!session) return tl::make_unexpected("invalid mount option");
  // These wait for a mount that is there, so they precede the lock.
  const bool is_replacement = has_dead_mount(path);
  if (!is_replacement) {
    if (const auto checked = check_mountpoint(path); !checked) {
      return tl::make_unexpected(checked.error());
    }
  }
  const auto lock = lock_mount_replacement();
  if (!lock) return tl::make_unexpected(lock.error());
  if (const auto checked = check_no_running_mount(path); !checked) {
    return tl::make_unexpected(checked.error());
  }
  const auto owner_id =
      (is_replacement ? replace_dead_mount : create_first_mount)(session.get(), options, path);
  if (!owner_id) return tl::make_unexpected(owner_id.error());
  KernelMount mount{path, UniqueFd{fcntl(fuse_session_fd(session.get()), F_DUPFD_CLOEXEC, 0)}};
  close_connection(session.get());
  fuse_session_unmount(session.get());
  if (const auto registered = mount.register_mount(*owner_id); !registered) {
    // A replacement stays as a dead mount, so that its programs do not reach the directory.
    if (!is_replacement && !options.is_supervised) mount.unmount_if_unused();
    return tl::make_unexpected(registered.error());
  }
  return {std::move(mount)};
}

tl::expected<void, std::string> KernelMount::register_mount(uid_t owner_id) {
  device_ = read_device_number(path_.c_str()).value_or(0);
  if (!is_attached()) {
    return tl::make_unexpected(fmt::format("cannot read the device of {}", path_.native()));
  }
  // In this order, so that of two mounts that start together, at least one finds the other.
  auto state = MountRecord::create(path_, device_).and_then(MountStateWriter::create);
  if (!state) return tl::make_unexpected(state.error());
  auto records = MountRecord::list_records(path_, owner_id);
  if (!records) return tl::make_unexpected(records.error());
  std::erase_if(*records, [&](const MountRecord& other) { return other.get_device() == device_; });
  state_ = std::move(*state);
  predecessors_ = std::move(*records);
  return {};
}

tl::expected<Session, std::string> KernelMount::open_session(const MountOptions& options,
                                                             const fuse_lowlevel_ops& operations,
                                                             void* user_data) const {
  Session session = create_session(options, operations, user_data);
  UniqueFd connection{fcntl(connection_.get(), F_DUPFD_CLOEXEC, 0)};
  // For this form of path, libfuse only adopts the descriptor.
  if (!session || !connection ||
      fuse_session_mount(session.get(), fmt::format("/dev/fd/{}", connection.get()).c_str()) != 0) {
    return tl::make_unexpected(fmt::format("cannot serve the mount at {}", path_.native()));
  }
  std::ignore = connection.release();
  return {std::move(session)};
}

void KernelMount::move_records(RecordPublisher& publisher) {
  publisher.set_records(std::move(*state_), std::move(predecessors_));
}

bool KernelMount::is_attached() const {
  // In this order: the device number can be reused once the connection has ended.
  pollfd connection{connection_.get(), 0, 0};
  return connection_ && read_device_number(path_.c_str()) == device_ &&
         poll(&connection, 1, 0) == 0;
}

void KernelMount::unmount_if_unused() const {
  if (is_attached()) std::ignore = unmount_unused(path_);
}

void KernelMount::remove_inactive_records() const {
  std::ignore = MountRecord::list_records(path_, geteuid());
}

}  // namespace rangefs::mount
