#include "rangefs/client.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/path_syntax.h"
#include "client/core/change_requests.h"
#include "client/core/directory_lease_request.h"
#include "client/core/namespace_requests.h"
#include "client/core/open_request.h"
#include "client/core/suspension.h"
#include "client/core/xattr_requests.h"
#include "client/driver/deadlock_detector.h"
#include "client/driver/default_mode.h"
#include "client/driver/open_file.h"
#include "client/driver/routed_call.h"
#include "client/fencing/mutation.h"
#include "client/path_retry.h"
#include "client/session/errors.h"

namespace rangefs::client {
namespace {

/// The target of a call, and the text that names it in errors.
struct Target {
  Result<Location> location;
  std::string_view name;
};

Target parse_path(std::string_view path) {
  if (path.size() >= PATH_MAX) return {tl::make_unexpected(make_errno_error(ENAMETOOLONG)), "path"};
  Location location;
  location.components.reserve(std::ranges::count(path, '/') + 1);
  for (const absl::string_view component :
       absl::StrSplit(absl::string_view{path.data(), path.size()}, '/', absl::SkipEmpty{})) {
    if (component == "..") {
      return {
          tl::make_unexpected(make_errno_error(EINVAL, fmt::format("{}: \"..\" in a path", path))),
          path};
    }
    if (component != ".") location.components.emplace_back(component);
  }
  return {std::move(location), path};
}

/// An open of a path that requires a directory always fails. It gets the final name ".", so that
/// the server checks the type before it refuses that name, within the open's timeout.
Target parse_open_path(std::string_view path, const OpenOptions& options) {
  Target target = parse_path(path);
  if (!target.location || target.location->components.empty() || !requires_directory(path)) {
    return target;
  }
  if (options.creation != Creation::kOpenExisting && path.ends_with('/')) {
    return {tl::make_unexpected(make_errno_error(EISDIR)), path};
  }
  target.location->components.emplace_back(".");
  return target;
}

Target make_entry_target(const Handle& directory, std::string_view name) {
  if (name == ".") return {Location{directory}, name};
  return {Location{directory, {std::string{name}}}, name};
}

template <typename T>
Result<T> name_error(Result<T> result, std::string_view name) {
  if (!result && result.error().detail.empty()) result.error().detail = name;
  return result;
}

/// Calls `start(core, callback)` on the core of `handle` and waits for the callback.
template <typename T, typename Start>
Result<T> call_on_handle(Driver& driver, const Handle& handle, const Start& start) {
  return driver.call_blocking<T>([&](TimePoint now, Callback<T> done) {
    driver.get_core(handle.group_index).execute(now, [&](CoreState& core) {
      start(core, std::move(done));
    });
  });
}

/// As `call_on_handle`, without waiting.
template <typename T, typename Start>
void start_on_handle(Driver& driver, const Handle& handle, Callback<T> callback,
                     const Start& start) {
  driver.call_async(std::move(callback), [&](TimePoint now, Callback<T> done) {
    driver.get_core(handle.group_index).execute(now, [&](CoreState& core) {
      start(core, std::move(done));
    });
  });
}

/// As `call_on_handle`, for a change of the entry `name` of `directory`.
template <typename T, typename Start>
Result<T> call_on_entry(Driver& driver, const Handle& directory, std::string_view name,
                        const Start& start) {
  return name_error(call_on_handle<T>(driver, directory, start), name);
}

/// For a call whose mutation follows other steps.
FenceStamp get_fence_stamp(Driver& driver) {
  FenceStamp stamp;
  driver.visit_cores([&](const CoreState& core) { stamp = get_write_fence(core).get_stamp(); });
  return stamp;
}

void start_lookup(Driver& driver, TimePoint now, Result<Location> target, const Caller& caller,
                  Callback<Node> callback) {
  if (!target) return callback(tl::make_unexpected(target.error()));
  const RoutedCall<Node>::Attempt attempt = [caller](CoreState& core, const Location& location,
                                                     Timeout, Callback<Node> done) {
    lookup_node(core, location, caller, std::move(done));
  };
  RoutedCall<Node>::start(driver, now,
                          {.location = std::move(*target),
                           .caller = caller,
                           .attempt = attempt,
                           .callback = std::move(callback)});
}

Result<Node> lookup_target(Driver& driver, Target target, const Caller& caller) {
  auto node = driver.call_blocking<Node>([&](TimePoint now, Callback<Node> done) {
    start_lookup(driver, now, std::move(target.location), caller, std::move(done));
  });
  return name_error(std::move(node), target.name);
}

void start_open(Driver& driver, TimePoint now, RequestId id, Result<Location> target,
                const OpenOptions& options, Callback<OpenReference> callback) {
  if (!target) return callback(tl::make_unexpected(target.error()));
  if (!target->components.empty() && target->components.back() == ".") {  // See parse_open_path.
    callback = [done = std::move(callback)](Result<OpenReference> open) {
      if (!open && open.error().nfs_status == static_cast<uint32_t>(nfs::Status::kBadName)) {
        open = tl::make_unexpected(make_errno_error(EISDIR));
      }
      done(std::move(open));
    };
  }
  // The lock's timeout bounds the whole call, including the way through referrals.
  Timeout timeout = options.timeout > kNoWait ? options.timeout : kWaitForever;
  if (options.first_lock && options.first_lock->timeout > kNoWait) {
    timeout = std::min(timeout, options.first_lock->timeout);
  }
  const uint32_t group_index = driver.referrals.find_group_index(*target);
  FenceStamp stamp;
  driver.get_core(group_index).execute(now, [&](CoreState& core) {
    stamp = get_write_fence(core).get_stamp();
    // A first lock guards the change itself, and may be waiting for the unlock that it would delay.
    if ((!options.truncate && options.creation != Creation::kCreateNew) || options.first_lock)
      return;
    submit_mutation(core, {.kind = MutationKind::kEnclosingCall}, std::exchange(callback, nullptr),
                    [&](const MutationToken& /*token*/, Callback<OpenReference> done) {
                      callback = std::move(done);
                    });
  });
  if (!callback) return;  // The fence has refused the call.
  RoutedCall<OpenReference>::Attempt attempt =
      [id, options, stamp](CoreState& core, const Location& location, Timeout remaining,
                           Callback<OpenReference> done) {
        OpenOptions attempt_options = options;
        if (options.timeout > kNoWait || remaining != kWaitForever)
          attempt_options.timeout = remaining;
        open_file(core, id, location, attempt_options, std::move(done), stamp);
      };
  driver.referrals.record_open(now, group_index);
  RoutedCall<OpenReference>::start(
      driver, now,
      {std::move(*target), options.caller, id, timeout, std::move(attempt), std::move(callback)});
}

/// Sets the mode of a creating open, or else an error in `target`.
void resolve_creation_mode(Target& target, OpenOptions& options) {
  if (options.creation == Creation::kOpenExisting) return;
  if (const Result<void> resolved = resolve_mode(FileType::kRegular, options.mode, options.umask);
      !resolved) {
    target.location = tl::make_unexpected(resolved.error());
  }
}

Result<NodeSpecification> resolve_node_mode(NodeSpecification specification) {
  return resolve_mode(specification.type, specification.mode, specification.umask).map([&] {
    return std::move(specification);
  });
}

Result<File> make_file(const std::shared_ptr<Driver>& driver, Result<OpenReference> open,
                       std::string_view name) {
  return name_error(std::move(open), name).map([&](OpenReference reference) {
    return File{std::make_shared<OpenFile>(driver, std::move(reference))};
  });
}

Result<File> open_target(const std::shared_ptr<Driver>& driver, Target target,
                         OpenOptions options) {
  resolve_creation_mode(target, options);
  auto open =
      driver->call_blocking<OpenReference>([&](TimePoint now, Callback<OpenReference> done) {
        start_open(*driver, now, RequestId{}, std::move(target.location), options, std::move(done));
      });
  return make_file(driver, std::move(open), target.name);
}

RequestId open_target_async(const std::shared_ptr<Driver>& driver, Target target,
                            OpenOptions options, Callback<File> callback) {
  resolve_creation_mode(target, options);
  const RequestId id = driver->allocate_request_id();
  Callback<OpenReference> wrap_file = [driver, name = std::string{target.name},
                                       callback = std::move(callback)](Result<OpenReference> open) {
    Result<File> file = make_file(driver, std::move(open), name);
    if (callback) callback(std::move(file));
  };
  driver->call_async(std::move(wrap_file), [&](TimePoint now, Callback<OpenReference> done) {
    start_open(*driver, now, id, std::move(target.location), options, std::move(done));
  });
  return id;
}

tl::unexpected<Error> make_cross_volume_error(std::string_view name) {
  return tl::make_unexpected(make_errno_error(EXDEV, std::string{name}));
}

tl::unexpected<Error> make_not_directory_error(std::string_view path) {
  return tl::make_unexpected(make_errno_error(ENOTDIR, std::string{path}));
}

struct Entry {
  Handle directory;
  std::string_view name;
};

Result<Entry> resolve_parent(Driver& driver, std::string_view path, const Caller& caller) {
  while (path.ends_with('/')) path.remove_suffix(1);
  if (path.empty()) {
    return tl::make_unexpected(make_errno_error(EINVAL, "path names the root directory"));
  }
  const size_t name_start = path.rfind('/') + 1;
  return lookup_target(driver, parse_path(path.substr(0, name_start)), caller)
      .map([&](const Node& parent) {
        return Entry{parent.handle, path.substr(name_start)};
      });
}

/// Fails unless `entry` is a directory, which `path` requires.
Result<void> check_directory(Driver& driver, const Entry& entry, std::string_view path,
                             const Caller& caller) {
  return lookup_target(driver, make_entry_target(entry.directory, entry.name), caller)
      .and_then([&](const Node& node) -> Result<void> {
        if (node.attributes.type == FileType::kDirectory) return {};
        return make_not_directory_error(path);
      });
}

Result<Node> create_entry(Driver& driver, const Entry& entry,
                          const NodeSpecification& specification, const Caller& caller,
                          std::optional<FenceStamp> stamp) {
  const Result<NodeSpecification> resolved = resolve_node_mode(specification);
  if (!resolved) return tl::make_unexpected(resolved.error());
  return call_on_entry<Node>(driver, entry.directory, entry.name, [&](CoreState& core, auto done) {
    create_node(core, entry.directory, std::string{entry.name}, *resolved, caller, std::move(done),
                stamp);
  });
}

Result<void> remove_entry(Driver& driver, const Entry& entry, const Caller& caller,
                          std::optional<FenceStamp> stamp, const NameOptions& options = {}) {
  return call_on_entry<void>(driver, entry.directory, entry.name, [&](CoreState& core, auto done) {
    remove_entry(core, entry.directory, std::string{entry.name}, caller, std::move(done), options,
                 stamp);
  });
}

Result<void> rename_entry(Driver& driver, const Entry& source, const Entry& target,
                          const Caller& caller, std::optional<FenceStamp> stamp) {
  if (source.directory.group_index != target.directory.group_index) {
    return make_cross_volume_error(source.name);
  }
  return call_on_entry<void>(
      driver, source.directory, source.name, [&](CoreState& core, auto done) {
        rename_entry(core, source.directory, std::string{source.name}, target.directory,
                     std::string{target.name}, caller, std::move(done), {}, stamp);
      });
}

}  // namespace

Result<std::unique_ptr<Client>> Client::connect(ClientOptions options) {
  const DetectionLink detection{get_process_secret(), start_deadlock_detection};
  return Driver::create(std::move(options), detection).map([](std::shared_ptr<Driver> driver) {
    register_for_deadlock_detection(driver);
    return std::unique_ptr<Client>{new Client{std::move(driver)}};
  });
}

Client::~Client() { shut_down(); }

void Client::shut_down() { driver_->shut_down(); }

Result<File> Client::open(std::string_view path, const OpenOptions& options) {
  return open_target(driver_, parse_open_path(path, options), options);
}

Result<File> Client::open_at(const Handle& directory, std::string_view name,
                             const OpenOptions& options) {
  return open_target(driver_, make_entry_target(directory, name), options);
}

Result<File> Client::open_handle(const Handle& file, const OpenOptions& options) {
  return open_target(driver_, {Location{file}}, options);
}

RequestId Client::open_async(std::string_view path, const OpenOptions& options,
                             Callback<File> callback) {
  return open_target_async(driver_, parse_open_path(path, options), options, std::move(callback));
}

RequestId Client::open_at_async(const Handle& directory, std::string_view name,
                                const OpenOptions& options, Callback<File> callback) {
  return open_target_async(driver_, make_entry_target(directory, name), options,
                           std::move(callback));
}

RequestId Client::open_handle_async(const Handle& file, const OpenOptions& options,
                                    Callback<File> callback) {
  return open_target_async(driver_, {Location{file}}, options, std::move(callback));
}

void Client::cancel(RequestId request) { driver_->cancel(request); }

void Client::begin_batch() { driver_->begin_batch(); }

void Client::end_batch() { driver_->end_batch(); }

bool Client::poll_replies() { return driver_->poll_replies(); }

Result<Node> Client::resolve_path(std::string_view path, const Caller& caller) {
  Result<Node> node = lookup_target(*driver_, parse_path(path), caller);
  if (node && requires_directory(path) && node->attributes.type != FileType::kDirectory) {
    return make_not_directory_error(path);
  }
  return node;
}

Result<Node> Client::lookup(const Handle& directory, std::string_view name, const Caller& caller) {
  return lookup_target(*driver_, make_entry_target(directory, name), caller);
}

void Client::lookup_async(const Handle& directory, std::string_view name, const Caller& caller,
                          Callback<Node> callback) {
  driver_->call_async(std::move(callback), [&](TimePoint now, Callback<Node> done) {
    start_lookup(*driver_, now, make_entry_target(directory, name).location, caller,
                 std::move(done));
  });
}

void Client::get_attributes_async(const Handle& handle, const Caller& caller,
                                  Callback<Attributes> callback) {
  start_on_handle(*driver_, handle, std::move(callback), [&](CoreState& core, auto done) {
    client::get_attributes(core, handle, caller, std::move(done));
  });
}

Result<Attributes> Client::get_attributes(const Handle& handle, const Caller& caller) {
  return call_on_handle<Attributes>(*driver_, handle, [&](CoreState& core, auto done) {
    client::get_attributes(core, handle, caller, std::move(done));
  });
}

Result<Attributes> Client::set_attributes(const Handle& handle, const AttributeChanges& changes,
                                          const Caller& caller) {
  return call_on_handle<Attributes>(*driver_, handle, [&](CoreState& core, auto done) {
    client::set_attributes(core, handle, changes, caller, std::move(done));
  });
}

void Client::set_attributes_async(const Handle& handle, const AttributeChanges& changes,
                                  const Caller& caller, Callback<Attributes> callback) {
  start_on_handle(*driver_, handle, std::move(callback), [&](CoreState& core, auto done) {
    client::set_attributes(core, handle, changes, caller, std::move(done));
  });
}

Result<Attributes> Client::set_path_attributes(std::string_view path,
                                               const AttributeChanges& changes,
                                               const Caller& caller) {
  const FenceStamp stamp = get_fence_stamp(*driver_);
  return repeat_while_stale([&] {
    return resolve_path(path, caller).and_then([&](const Node& node) {
      return call_on_entry<Attributes>(
          *driver_, node.handle, path, [&](CoreState& core, auto done) {
            client::set_attributes(core, node.handle, changes, caller, std::move(done), stamp);
          });
    });
  });
}

Result<std::string> Client::get_extended_attribute(const Handle& handle, std::string_view name,
                                                   const Caller& caller) {
  return call_on_entry<std::string>(*driver_, handle, name, [&](CoreState& core, auto done) {
    client::get_extended_attribute(core, handle, name, caller, std::move(done));
  });
}

void Client::get_extended_attribute_async(const Handle& handle, std::string_view name,
                                          const Caller& caller, Callback<std::string> callback) {
  start_on_handle(*driver_, handle, std::move(callback), [&](CoreState& core, auto done) {
    client::get_extended_attribute(core, handle, name, caller, std::move(done));
  });
}

Result<std::vector<std::string>> Client::list_extended_attributes(const Handle& handle,
                                                                  const Caller& caller) {
  return call_on_handle<std::vector<std::string>>(
      *driver_, handle, [&](CoreState& core, auto done) {
        client::list_extended_attributes(core, handle, caller, std::move(done));
      });
}

void Client::list_extended_attributes_async(const Handle& handle, const Caller& caller,
                                            Callback<std::vector<std::string>> callback) {
  start_on_handle(*driver_, handle, std::move(callback), [&](CoreState& core, auto done) {
    client::list_extended_attributes(core, handle, caller, std::move(done));
  });
}

Result<void> Client::change_extended_attribute(const Handle& handle,
                                               const ExtendedAttributeChange& change,
                                               const Caller& caller) {
  return call_on_entry<void>(*driver_, handle, change.name, [&](CoreState& core, auto done) {
    client::change_extended_attribute(core, handle, change, caller, std::move(done));
  });
}

Result<void> Client::change_path_extended_attribute(std::string_view path,
                                                    const ExtendedAttributeChange& change,
                                                    const Caller& caller) {
  const FenceStamp stamp = get_fence_stamp(*driver_);
  return repeat_while_stale([&] {
    return resolve_path(path, caller).and_then([&](const Node& node) {
      return call_on_entry<void>(*driver_, node.handle, path, [&](CoreState& core, auto done) {
        client::change_extended_attribute(core, node.handle, change, caller, std::move(done),
                                          stamp);
      });
    });
  });
}

void Client::change_extended_attribute_async(const Handle& handle,
                                             const ExtendedAttributeChange& change,
                                             const Caller& caller, Callback<void> callback) {
  start_on_handle(*driver_, handle, std::move(callback), [&](CoreState& core, auto done) {
    client::change_extended_attribute(core, handle, change, caller, std::move(done));
  });
}

Result<void> Client::check_access(const Handle& handle, int mask, const Caller& caller) {
  return call_on_handle<void>(*driver_, handle, [&](CoreState& core, auto done) {
    client::check_access(core, handle, mask, caller, std::move(done));
  });
}

Result<DirectoryPage> Client::read_directory(const Handle& directory, uint64_t cookie,
                                             uint32_t max_bytes, const Caller& caller) {
  return call_on_handle<DirectoryPage>(*driver_, directory, [&](CoreState& core, auto done) {
    client::read_directory(core, directory, cookie, max_bytes, caller, std::move(done));
  });
}

Result<Node> Client::create_node(const Handle& directory, std::string_view name,
                                 const NodeSpecification& specification, const Caller& caller) {
  return create_entry(*driver_, {directory, name}, specification, caller, std::nullopt);
}

Result<std::string> Client::read_link(const Handle& link, const Caller& caller) {
  return call_on_handle<std::string>(*driver_, link, [&](CoreState& core, auto done) {
    client::read_link(core, link, caller, std::move(done));
  });
}

Result<Node> Client::create_link(const Handle& file, const Handle& directory, std::string_view name,
                                 const Caller& caller) {
  if (file.group_index != directory.group_index) return make_cross_volume_error(name);
  return call_on_entry<Node>(*driver_, directory, name, [&](CoreState& core, auto done) {
    client::create_link(core, file, directory, std::string{name}, caller, std::move(done));
  });
}

Result<void> Client::remove(const Handle& directory, std::string_view name, const Caller& caller) {
  return remove_entry(*driver_, {directory, name}, caller, std::nullopt);
}

Result<void> Client::rename(const Handle& source_directory, std::string_view source_name,
                            const Handle& target_directory, std::string_view target_name,
                            const Caller& caller) {
  return rename_entry(*driver_, {source_directory, source_name}, {target_directory, target_name},
                      caller, std::nullopt);
}

Result<Node> Client::create_path(std::string_view path, const NodeSpecification& specification,
                                 const Caller& caller) {
  if (requires_directory(path) && specification.type != FileType::kDirectory) {
    return make_not_directory_error(path);
  }
  const FenceStamp stamp = get_fence_stamp(*driver_);
  return repeat_while_stale([&] {
    return resolve_parent(*driver_, path, caller).and_then([&](const Entry& entry) {
      return create_entry(*driver_, entry, specification, caller, stamp);
    });
  });
}

Result<void> Client::remove_path(std::string_view path, const Caller& caller) {
  const FenceStamp stamp = get_fence_stamp(*driver_);
  return repeat_while_stale([&]() -> Result<void> {
    const Result<Entry> entry = resolve_parent(*driver_, path, caller);
    if (!entry) return tl::make_unexpected(entry.error());
    if (!requires_directory(path)) return remove_entry(*driver_, *entry, caller, stamp);
    // A server without the extensions ignores `is_directory`.
    return check_directory(*driver_, *entry, path, caller).and_then([&] {
      return remove_entry(*driver_, *entry, caller, stamp, {.is_directory = true});
    });
  });
}

Result<void> Client::rename_path(std::string_view source_path, std::string_view target_path,
                                 const Caller& caller) {
  const FenceStamp stamp = get_fence_stamp(*driver_);
  return repeat_while_stale([&]() -> Result<void> {
    const Result<Entry> source = resolve_parent(*driver_, source_path, caller);
    if (!source) return tl::make_unexpected(source.error());
    const Result<Entry> target = resolve_parent(*driver_, target_path, caller);
    if (!target) return tl::make_unexpected(target.error());
    if (requires_directory(source_path) || requires_directory(target_path)) {
      const std::string_view path = requires_directory(source_path) ? source_path : target_path;
      if (auto checked = check_directory(*driver_, *source, path, caller); !checked) return checked;
    }
    return rename_entry(*driver_, *source, *target, caller, stamp);
  });
}

Result<FileSystemUsage> Client::get_usage(const Handle& handle, const Caller& caller) {
  return call_on_handle<FileSystemUsage>(*driver_, handle, [&](CoreState& core, auto done) {
    client::get_usage(core, handle, caller, std::move(done));
  });
}

void Client::check_access_async(const Handle& handle, int mask, const Caller& caller,
                                Callback<void> callback) {
  start_on_handle(*driver_, handle, std::move(callback), [&](CoreState& core, auto done) {
    client::check_access(core, handle, mask, caller, std::move(done));
  });
}

void Client::read_directory_async(const Handle& directory, uint64_t cookie, uint32_t max_bytes,
                                  const Caller& caller, Callback<DirectoryPage> callback) {
  start_on_handle(*driver_, directory, std::move(callback), [&](CoreState& core, auto done) {
    client::read_directory(core, directory, cookie, max_bytes, caller, std::move(done));
  });
}

void Client::create_node_async(const Handle& directory, std::string_view name,
                               const NodeSpecification& specification, const Caller& caller,
                               Callback<Node> callback) {
  const Result<NodeSpecification> resolved = resolve_node_mode(specification);
  start_on_handle(*driver_, directory, std::move(callback), [&](CoreState& core, auto done) {
    if (!resolved) return done(tl::make_unexpected(resolved.error()));
    client::create_node(core, directory, std::string{name}, *resolved, caller, std::move(done));
  });
}

void Client::read_link_async(const Handle& link, const Caller& caller,
                             Callback<std::string> callback) {
  start_on_handle(*driver_, link, std::move(callback), [&](CoreState& core, auto done) {
    client::read_link(core, link, caller, std::move(done));
  });
}

void Client::create_link_async(const Handle& file, const Handle& directory, std::string_view name,
                               const Caller& caller, Callback<Node> callback, NameOptions options) {
  start_on_handle(*driver_, directory, std::move(callback), [&](CoreState& core, auto done) {
    if (file.group_index != directory.group_index) return done(make_cross_volume_error(name));
    client::create_link(core, file, directory, std::string{name}, caller, std::move(done), options);
  });
}

void Client::remove_async(const Handle& directory, std::string_view name, const Caller& caller,
                          Callback<void> callback, NameOptions options) {
  start_on_handle(*driver_, directory, std::move(callback), [&](CoreState& core, auto done) {
    remove_entry(core, directory, std::string{name}, caller, std::move(done), options);
  });
}

void Client::rename_async(const Handle& source_directory, std::string_view source_name,
                          const Handle& target_directory, std::string_view target_name,
                          const Caller& caller, Callback<void> callback, NameOptions options) {
  start_on_handle(*driver_, source_directory, std::move(callback), [&](CoreState& core, auto done) {
    if (source_directory.group_index != target_directory.group_index) {
      return done(make_cross_volume_error(source_name));
    }
    rename_entry(core, source_directory, std::string{source_name}, target_directory,
                 std::string{target_name}, caller, std::move(done), options);
  });
}

void Client::get_usage_async(const Handle& handle, const Caller& caller,
                             Callback<FileSystemUsage> callback) {
  start_on_handle(*driver_, handle, std::move(callback), [&](CoreState& core, auto done) {
    client::get_usage(core, handle, caller, std::move(done));
  });
}

void Client::lookup_and_lease_async(const Handle& directory, std::string_view path,
                                    RecallCursor cursor, const Caller& caller,
                                    Callback<LeasedNode> callback) {
  const auto attempt = [=](CoreState& core, const Location& location, Timeout /*timeout*/,
                           Callback<LeasedNode> done) {
    lookup_and_lease(core, location, cursor, caller, std::move(done));
  };
  driver_->call_async(std::move(callback), [&](TimePoint now, Callback<LeasedNode> done) {
    Result<Location> location = parse_path(path).location;
    if (!location) return done(tl::make_unexpected(location.error()));
    location->base = directory;
    RoutedCall<LeasedNode>::start(*driver_, now,
                                  {.location = std::move(*location),
                                   .caller = caller,
                                   .attempt = attempt,
                                   .callback = std::move(done)});
  });
}

void Client::lease_entries_async(const Handle& directory, std::vector<std::string> names,
                                 const Caller& caller, Callback<LeasedEntries> callback) {
  start_on_handle(*driver_, directory, std::move(callback), [&](CoreState& core, auto done) {
    lease_entries(core, directory, std::move(names), caller, std::move(done));
  });
}

void Client::confirm_entry_async(const Handle& directory, std::string_view name, const Handle& file,
                                 const Caller& caller, Callback<Node> callback) {
  start_on_handle(*driver_, directory, std::move(callback), [&](CoreState& core, auto done) {
    confirm_entry(core, directory, std::string{name}, file, caller, std::move(done));
  });
}

void Client::test_referral_async(const Handle& directory, std::string_view name,
                                 const Caller& caller, Callback<bool> callback) {
  start_on_handle(*driver_, directory, std::move(callback),
                  [&](CoreState& core, Callback<bool> done) {
                    lookup_node(core, {.base = directory, .components = {std::string{name}}},
                                caller, [done = std::move(done)](const Result<Node>& node) {
                                  done(!node && is_referral(node.error()));
                                });
                  });
}

void Client::list_changed_files_async(uint32_t group_index, Timeout timeout,
                                      Callback<ChangedFiles> callback) {
  start_on_handle(
      *driver_, {.group_index = group_index}, std::move(callback),
      [&](CoreState& core, auto done) { list_changed_files(core, timeout, std::move(done)); });
}

void Client::acknowledge_changes(uint32_t group_index, uint64_t serial) {
  start_on_handle(*driver_, {.group_index = group_index}, Callback<void>{},
                  [&](CoreState& core, auto done) {
                    client::acknowledge_changes(core, serial, std::move(done));
                  });
}

Result<void> Client::prepare_for_suspend(Timeout timeout) {
  return call_on_handle<void>(*driver_, {}, [&](CoreState& core, Callback<void> done) {
    client::prepare_for_suspend(core, timeout, std::move(done));
  });
}

void Client::resume() {
  driver_->visit_cores([](CoreState& core) { core.shared->is_suspended = false; });
}

void Client::call_after(Timeout delay, std::function<void()> action) {
  // As a pending call, it keeps deadlock detection away: `action` may release a lock.
  driver_->call_async<void>(
      [action = std::move(action)](const Result<void>& result) {
        if (result) action();
      },
      [&](TimePoint now, Callback<void> done) {
        driver_->get_core(0).execute(now, [&](CoreState& core) {
          core.timers.add_timer(now + std::min(delay, TimePoint::max() - now),
                                [done = std::move(done)] { done({}); });
        });
      });
}

Statistics Client::get_statistics() const { return driver_->get_statistics(); }

uint64_t Client::get_message_count() const { return driver_->get_message_count(); }

}  // namespace rangefs::client
