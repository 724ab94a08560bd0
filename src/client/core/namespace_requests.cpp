#include "client/core/namespace_requests.h"

#include <unistd.h>

#include "client/core/file_lifecycle.h"
#include "client/core/simple_request.h"
#include "client/data/attribute_conversion.h"
#include "client/data/attribute_ticket.h"
#include "wire/name_types.h"
#include "wire/volume_types.h"

namespace rangefs::client {
namespace {

using nfs::Attr;
using nfs::PutFhArgs;
using nfs::Status;

constexpr uint32_t kMinDirectoryReplySize = 1024;

nfs::GetAttrArgs make_getattr(const CoreState& core) { return {get_attribute_mask(core.session)}; }

Attributes take_attributes(Reply& reply) {
  nfs::Attributes attributes;
  reply.take_result(attributes);
  return convert_attributes(attributes);
}

void submit_getattr(CoreState& core, const std::string& handle,
                    const EncodedCredentials& credentials, bool requires_open,
                    Callback<Attributes> callback) {
  FileState* file = core.find_file(handle);
  if (file != nullptr && core.may_cache(*file) && file->cache.get_attributes() &&
      file->cache.get_attributes()->namespace_version == core.namespace_version) {
    return callback(file->cache.get_attributes()->attributes);
  }
  auto& request = submit_query<Attributes>(
      core, credentials,
      [&core, handle](CallBuilder& builder) {
        builder.add_operations(PutFhArgs{handle}, make_getattr(core));
      },
      [&core, file, namespace_version = core.namespace_version,
       cache_version = file != nullptr ? file->cache.get_version() : 0](Reply& reply) {
        reply.skip_results(1);
        Attributes attributes = take_attributes(reply);
        if (file != nullptr && reply.get_status() == Status::kOk && core.may_cache(*file)) {
          file->cache.store_attributes({attributes, namespace_version}, cache_version);
        }
        return attributes;
      },
      std::move(callback));
  request.requires_open = requires_open;
  if (file != nullptr) request.bind_to_file(*file);
}

/// Completes a mutation whose reply was lost. `node` has the attributes to report if the file has
/// been removed since.
void recover_node(CoreState& core, Node node, const EncodedCredentials& credentials,
                  Callback<Node> callback) {
  const std::string handle = node.handle.bytes;
  submit_getattr(core, handle, credentials, false,
                 [node = std::move(node),
                  callback = std::move(callback)](const Result<Attributes>& attributes) {
                   callback(Node{node.handle, attributes.value_or(node.attributes)});
                 });
}

/// `open` may be null; a size change then needs write permission instead of write access.
void submit_setattr(CoreState& core, const MutationToken& token, const std::string& handle,
                    const OpenReference& open, const AttributeChanges& changes,
                    const EncodedCredentials& credentials, Callback<Attributes> callback,
                    const Request* parent = nullptr, uint32_t name_flags = 0) {
  FileState* file = core.find_file(handle);
  FilePin pin = file != nullptr ? FilePin{core, file->shared_from_this()} : FilePin{};
  const Range changed_range = changes.size ? Range{*changes.size} : Range{0, 0};
  if (file != nullptr) {
    file->cache.begin_change(changed_range);
    callback = [reference = file->shared_from_this(), changed_range,
                callback = std::move(callback)](Result<Attributes> result) {
      reference->cache.end_change(changed_range);
      callback(std::move(result));
    };
    if (changes.size) callback = keep_writes_stable(*file, std::move(callback));
  }
  auto submit = [&core, handle, open, credentials, pin, values = AttributeValues{changes},
                 size = changes.size, changed_range, parent, name_flags, token,
                 may_send = changes.may_send, callback = std::move(callback)]() mutable {
    const uint64_t write_serial = pin.get() != nullptr ? pin->uncommitted.last_serial : 0;
    const auto invalidate_cache = [&core, handle, changed_range] {
      FileState* changed_file = core.find_file(handle);
      if (changed_file == nullptr) return;
      changed_file->cache.invalidate_range(changed_range.offset, changed_range.length);
    };
    const auto ticket = std::make_shared<AttributeTicket>();
    auto& request = submit_change<Attributes>(
        core, token, credentials,
        [&core, handle, open, values, ticket, name_flags](CallBuilder& builder,
                                                          const MutationToken& permission) {
          ticket->begin_attempt(core, core.find_file(handle), /*changes_namespace=*/true);
          const nfs::Stateid stateid = open ? open->file->open_stateid : nfs::kAnonymousStateid;
          if (name_flags != 0) builder.add_operations(nfs::SetNameFlagsArgs{name_flags});
          builder.add_operations(PutFhArgs{handle});
          permission.add_operation(builder, nfs::SetAttrArgs{stateid, values.get_view()});
          builder.add_operations(make_getattr(core));
        },
        [&core, handle, ticket, invalidate_cache, file = pin.get(), write_serial,
         name_flags](Reply& reply) {
          nfs::Bitmap attributes_set;
          reply.skip_results(name_flags != 0 ? 2 : 1);
          const bool is_set = reply.take_result(attributes_set);
          if (FileState* changed_file = core.find_file(handle)) {
            ticket->finish_attempt(core, *changed_file, peek_attributes(reply), invalidate_cache);
          }
          if (is_set && file != nullptr) confirm_writes(core, *file, write_serial);
          return take_attributes(reply);
        },
        std::move(callback));
    request.recover = [&core, handle, credentials, size, invalidate_cache, file = pin.get(),
                       write_serial](const nfs::FindCallResult& /*result*/,
                                     const Callback<Attributes>& done) {
      invalidate_cache();
      if (file != nullptr) confirm_writes(core, *file, write_serial);
      recover_node(core, {{handle}, {.size = size.value_or(0)}}, credentials,
                   [done](const Result<Node>& node) { done(node->attributes); });
    };
    if (parent != nullptr) {
      request.cancellation = parent->cancellation;
      request.wait_start_time = parent->wait_start_time;
    }
    request.requires_open = open != nullptr;
    request.may_send = may_send;
    if (pin.get() != nullptr) request.bind_to_file(*pin);
    pin.release();
  };
  // Resending an earlier write after a crash would undo the new size, times or set-user-ID bit. In
  // an ordered log, a change of the last two commits that write itself. A truncation cannot wait
  // for that: a crash before its reply would leave the resent bytes in the truncated file.
  const bool is_commit =
      core.session.is_server_rangefs() && !changes.size && (changes.mode || changes.modify_time);
  if (file != nullptr && !is_commit) return call_when_file_stable(core, *file, std::move(submit));
  submit();
}

void submit_setattr_of_open(CoreState& core, const OpenReference& open,
                            const AttributeChanges& changes, Callback<Attributes> callback,
                            const Request* parent, uint32_t name_flags) {
  // Only a change of the size needs write access, and has bytes that a lock can cover.
  const Mutation mutation = changes.size ? Mutation{open.get(), {*changes.size}} : Mutation{};
  submit_mutation(core, mutation, std::move(callback),
                  [&](const MutationToken& token, Callback<Attributes> done) {
                    if (const auto usable = check_open(core, *open); !usable)
                      return done(tl::make_unexpected(usable.error()));
                    submit_setattr(core, token, open->file->handle, open, changes,
                                   open->credentials, std::move(done), parent, name_flags);
                  });
}

Result<DirectoryPage> decode_directory(const CoreState& core, Reply& reply) {
  DirectoryPage page;
  nfs::Verifier verifier;
  reply.skip_results(1);
  if (!reply.take_result(verifier)) return page;
  XdrReader& reader = reply.get_reader();
  while (reader.read_value<bool>()) {
    const auto entry = reader.read_value<nfs::DirectoryEntry>();
    Node node{{entry.attributes.filehandle, core.options.group_index},
              convert_attributes(entry.attributes)};
    if (entry.attributes.rdattr_error == Status::kMoved || node.handle.bytes.empty()) {
      node.handle.bytes.clear();
      node.attributes.file_id = entry.attributes.mounted_on_fileid;
      if (entry.attributes.rdattr_error == Status::kMoved)
        node.attributes.type = FileType::kDirectory;
    }
    page.entries.push_back({std::string{entry.name}, entry.cookie, std::move(node)});
  }
  if (!reader(page.is_last)) return tl::make_unexpected(convert_status(Status::kBadXdr));
  // For rangefs, cookies and change attributes are both log positions.
  const uint64_t change = take_attributes(reply).change;
  if (core.session.is_server_rangefs()) page.max_cookie = change;
  return page;
}

uint32_t encode_name_flags(const NameOptions& options) {
  return (options.no_replace ? nfs::kNameNoReplace : 0) |
         (options.is_directory == true ? nfs::kNameRequireDirectory : 0) |
         (options.is_directory == false ? nfs::kNameRejectDirectory : 0) |
         (options.no_wait ? nfs::kNameNoFileWait : 0) | (options.dry_run ? nfs::kNameDryRun : 0);
}

/// Submits a LINK, REMOVE or RENAME, and calls `configure(request)`. `encoder(builder, add_change)`
/// passes the arguments of that operation to `add_change`, and `decoder` reads all of its results.
/// `directory` is as in `NameOptions::directory_attributes`.
template <typename T>
void submit_name_change(CoreState& core, const Handle& directory, const Caller& caller,
                        const NameOptions& options, std::optional<FenceStamp> stamp, auto encoder,
                        auto decoder, const auto& configure, Callback<T> callback) {
  const uint32_t flags = encode_name_flags(options);
  const bool requires_flags = options.no_replace || options.dry_run;
  const uint64_t directory_id = options.expected_directory_id;
  // Shared with the decoder, because a new session can have other features.
  const auto has_extensions = std::make_shared<bool>();
  const auto directory_attributes = options.directory_attributes;
  const auto encode = [=, &core](CallBuilder& builder, const auto& add_change) {
    *has_extensions = core.session.has_extensions();
    if (*has_extensions && directory_id != 0)
      builder.add_operations(nfs::ExpectDirectoryArgs{directory_id});
    if (*has_extensions && flags != 0) builder.add_operations(nfs::SetNameFlagsArgs{flags});
    if (*has_extensions || !requires_flags) encoder(builder, add_change);
    if (*has_extensions && directory_attributes)
      builder.add_operations(PutFhArgs{directory.bytes}, make_getattr(core));
  };
  const auto decode_with_directory = [=](Reply& reply) -> Result<T> {
    Result<T> result = decoder(reply);
    // The change has succeeded even if its directory is gone by now.
    if (Reply rest = reply; directory_attributes && rest.skip_results(1))
      *directory_attributes = peek_attributes(rest);
    return result;
  };
  const auto decode = [=, is_dry_run = options.dry_run](Reply& reply) -> Result<T> {
    if (*has_extensions && directory_id != 0) reply.skip_results(1);
    if (*has_extensions && flags != 0) reply.skip_results(1);
    if (*has_extensions) return decode_with_directory(reply);
    if (!requires_flags) return decoder(reply);
    if (is_dry_run) return {};
    return tl::make_unexpected(make_errno_error(EINVAL, "the server lacks no_replace"));
  };
  const auto apply_options = [&](SimpleRequest<T>& request) {
    if (options.dry_run) request.stop_token = options.dry_run_stop_token;
    request.may_send = options.may_send;
    request.may_wait = !options.no_wait || !core.session.has_extensions();
    configure(request);
  };
  const EncodedCredentials credentials = core.session.encode_credentials(caller);
  if (options.dry_run) {
    const auto encode_dry_run = [encode](CallBuilder& builder) {
      encode(builder,
             [&](const auto& args) { builder.add_exempt_operation(Exemption::kDryRun, args); });
    };
    return apply_options(
        submit_query<T>(core, credentials, encode_dry_run, decode, std::move(callback)));
  }
  const auto encode_change = [encode](CallBuilder& builder, const MutationToken& token) {
    encode(builder, [&](const auto& args) { token.add_operation(builder, args); });
  };
  submit_mutation(core, {.stamp = stamp}, std::move(callback),
                  [&](const MutationToken& token, Callback<T> done) {
                    apply_options(submit_change<T>(core, token, credentials, encode_change, decode,
                                                   std::move(done)));
                  });
}

}  // namespace

Node take_node(const CoreState& core, Reply& reply) {
  Node node{.handle = {.group_index = core.options.group_index}};
  reply.take_result(node.handle.bytes);
  node.attributes = take_attributes(reply);
  return node;
}

void encode_location(CallBuilder& builder, const Location& location, size_t component_count) {
  if (location.base.bytes.empty()) {
    builder.add_operations(nfs::PutRootFhArgs{});
  } else {
    builder.add_operations(PutFhArgs{location.base.bytes});
  }
  for (const std::string& name : std::span{location.components}.first(component_count)) {
    if (name == "..") {
      builder.add_operations(nfs::LookupPArgs{});
    } else {
      builder.add_operations(nfs::LookupArgs{name});
    }
  }
}

void find_referral(CoreState& core, RequestId id, Timeout timeout, Location location,
                   const Caller& caller, Callback<Referral> callback) {
  const size_t component_count = location.components.size();
  // GETATTR with fs_locations succeeds in an absent file system, and the next operation fails.
  submit_query<Referral>(
      core, core.session.encode_credentials(caller),
      [location = std::move(location)](CallBuilder& builder) {
        encode_location(builder, location, 0);
        for (const std::string& name : location.components) {
          builder.add_operations(nfs::LookupArgs{name}, nfs::GetAttrArgs{{Attr::kFsLocations}},
                                 nfs::GetFhArgs{});
        }
      },
      [component_count](Reply& reply) -> Result<Referral> {
        reply.skip_results(1);
        for (size_t count = 1; count <= component_count; ++count) {
          nfs::Attributes attributes;
          std::string_view handle;
          reply.skip_results(1);
          if (!reply.take_result(attributes)) break;
          auto& locations = attributes.fs_locations.locations;
          Reply lookahead = reply;
          if (!lookahead.take_result(handle) && lookahead.get_status() == Status::kMoved &&
              !locations.empty()) {
            Referral referral{.component_count = count,
                              .root_path = locations.front().root_path,
                              .store_id = nfs::decode_store_id(locations.back().servers)};
            for (const nfs::FsLocation& replica : locations) {
              if (replica.root_path != referral.root_path) continue;
              referral.servers.insert(referral.servers.end(), replica.servers.begin(),
                                      replica.servers.end());
            }
            return referral;
          }
          reply = lookahead;
        }
        return tl::make_unexpected(make_errno_error(EREMOTE, "the server gave no location"));
      },
      std::move(callback))
      .set_interruption(id, timeout);
}

void lookup_node(CoreState& core, Location location, const Caller& caller,
                 Callback<Node> callback) {
  const size_t component_count = location.components.size();
  const bool starts_at_root = location.base.bytes.empty();
  auto& request = submit_query<Node>(
      core, core.session.encode_credentials(caller),
      [&core, location = std::move(location)](CallBuilder& builder) {
        encode_location(builder, location, location.components.size());
        builder.add_operations(nfs::GetFhArgs{}, make_getattr(core));
      },
      [&core, component_count](Reply& reply) {
        reply.skip_results(component_count + 1);
        return take_node(core, reply);
      },
      std::move(callback));
  request.starts_at_root = starts_at_root;
}

void confirm_entry(CoreState& core, const Handle& directory, std::string name, const Handle& file,
                   const Caller& caller, Callback<Node> callback) {
  if (!core.session.has_feature(nfs::kFeatureConfirmations) ||
      file.group_index != directory.group_index) {
    return callback(tl::make_unexpected(make_errno_error(EACCES)));
  }
  submit_query<Node>(
      core, core.session.encode_credentials(caller),
      [&core, directory, file, name = std::move(name)](CallBuilder& builder) {
        builder.add_operations(nfs::SetNameFlagsArgs{nfs::kNameConfirmEntry}, PutFhArgs{file.bytes},
                               nfs::SaveFhArgs{}, PutFhArgs{directory.bytes}, nfs::LookupArgs{name},
                               make_getattr(core));
      },
      [file](Reply& reply) {
        reply.skip_results(5);
        return Node{file, take_attributes(reply)};
      },
      std::move(callback));
}

void get_attributes(CoreState& core, const Handle& handle, const Caller& caller,
                    Callback<Attributes> callback) {
  submit_getattr(core, handle.bytes, core.session.encode_credentials(caller), false,
                 std::move(callback));
}

void get_attributes(CoreState& core, const OpenReference& open, Callback<Attributes> callback) {
  if (const auto usable = check_open(core, *open); !usable) {
    return callback(tl::make_unexpected(usable.error()));
  }
  submit_getattr(core, open->file->handle, open->credentials, true, std::move(callback));
}

void set_attributes(CoreState& core, const Handle& handle, const AttributeChanges& changes,
                    const Caller& caller, Callback<Attributes> callback,
                    std::optional<FenceStamp> stamp) {
  if (const auto valid = check_acls(changes); !valid)
    return callback(tl::make_unexpected(valid.error()));
  submit_mutation(core, {.stamp = stamp}, std::move(callback),
                  [&](const MutationToken& token, Callback<Attributes> done) {
                    submit_setattr(core, token, handle.bytes, nullptr, changes,
                                   core.session.encode_credentials(caller), std::move(done));
                  });
}

void set_attributes(CoreState& core, const OpenReference& open, const AttributeChanges& changes,
                    Callback<Attributes> callback, const Request* parent) {
  submit_setattr_of_open(core, open, changes, std::move(callback), parent, /*name_flags=*/0);
}

void confirm_size(CoreState& core, const OpenReference& open, uint64_t size,
                  const Callback<Attributes>& callback) {
  const auto mismatch = tl::make_unexpected(Error{.code = ErrorCode::kCancelled});
  if (!core.session.has_feature(nfs::kFeatureConfirmations)) {
    return get_attributes(core, open, [=](const Result<Attributes>& attributes) {
      callback(attributes && attributes->size != size ? mismatch : attributes);
    });
  }
  const auto finish = [=](const Result<Attributes>& attributes) {
    const bool is_mismatch =
        !attributes && attributes.error().nfs_status == static_cast<uint32_t>(Status::kNotSame);
    callback(is_mismatch ? mismatch : attributes);
  };
  submit_setattr_of_open(core, open, {.size = size}, finish, nullptr, nfs::kNameConfirmSize);
}

void check_access(CoreState& core, const Handle& handle, int mask, const Caller& caller,
                  Callback<void> callback) {
  // The server grants LOOKUP only on directories, and EXECUTE only on other nodes.
  static constexpr std::pair<int, uint32_t> kAccessBits[] = {
      {R_OK, nfs::kAccessRead},
      {W_OK, nfs::kAccessModify},
      {X_OK, nfs::kAccessLookup | nfs::kAccessExecute}};
  submit_query<void>(
      core, core.session.encode_credentials(caller),
      [handle](CallBuilder& builder) {
        uint32_t all_bits = 0;
        for (const auto& [permission, bits] : kAccessBits) all_bits |= bits;
        builder.add_operations(PutFhArgs{handle.bytes}, nfs::AccessArgs{all_bits});
      },
      [mask](Reply& reply) -> Result<void> {
        nfs::AccessResult result;
        reply.skip_results(1);
        reply.take_result(result);
        for (const auto& [permission, bits] : kAccessBits) {
          if ((mask & permission) != 0 && (result.access & bits) == 0) {
            return tl::make_unexpected(make_errno_error(EACCES));
          }
        }
        return {};
      },
      std::move(callback));
}

void read_directory(CoreState& core, const Handle& directory, uint64_t cookie, uint32_t max_bytes,
                    const Caller& caller, Callback<DirectoryPage> callback) {
  submit_query<DirectoryPage>(
      core, core.session.encode_credentials(caller),
      [&core, directory, cookie, max_bytes](CallBuilder& builder) {
        const uint32_t size =
            std::clamp(max_bytes, kMinDirectoryReplySize, core.session.get_max_io_size());
        const nfs::Bitmap extra_mask{Attr::kFilehandle, Attr::kRdattrError, Attr::kMountedOnFileid};
        builder.add_operations(
            PutFhArgs{directory.bytes},
            nfs::ReadDirArgs{.cookie = cookie,
                             .directory_size_hint = size,
                             .max_size = size,
                             .mask = get_attribute_mask(core.session) | extra_mask},
            nfs::GetAttrArgs{{Attr::kChange}});
      },
      [&core](Reply& reply) { return decode_directory(core, reply); }, std::move(callback));
}

void create_node(CoreState& core, const Handle& directory, std::string name,
                 const NodeSpecification& specification, const Caller& caller,
                 Callback<Node> callback, std::optional<FenceStamp> stamp) {
  const auto encoder = [&core, directory, name = std::move(name), specification](
                           CallBuilder& builder, const MutationToken& token) {
    const AttributeValues values{core.session, specification.mode, specification.umask};
    builder.add_operations(PutFhArgs{directory.bytes});
    token.add_operation(
        builder, nfs::CreateArgs{.type = nfs::convert_file_type<nfs::FileKind>(specification.type),
                                 .symlink_target = specification.link_target,
                                 .device = {specification.device_major, specification.device_minor},
                                 .name = name,
                                 .attributes = values.get_view()});
    builder.add_operations(nfs::GetFhArgs{}, make_getattr(core));
  };
  const auto decoder = [&core](Reply& reply) {
    nfs::CreateResult result;
    reply.skip_results(1);
    reply.take_result(result);
    return take_node(core, reply);
  };
  const EncodedCredentials credentials = core.session.encode_credentials(caller);
  const Attributes attributes{.type = specification.type,
                              .mode = specification.mode.value_or(0) & ~specification.umask};
  const auto recover = [&core, credentials, attributes](const nfs::FindCallResult& result,
                                                        Callback<Node> done) {
    const Handle handle{std::string{result.created_filehandle}, core.options.group_index};
    recover_node(core, {handle, attributes}, credentials, std::move(done));
  };
  submit_mutation(core, {.stamp = stamp}, std::move(callback),
                  [&](const MutationToken& token, Callback<Node> done) {
                    auto& request = submit_change<Node>(core, token, credentials, encoder, decoder,
                                                        std::move(done));
                    request.may_send = specification.may_send;
                    request.recover = recover;
                  });
}

void read_link(CoreState& core, const Handle& link, const Caller& caller,
               Callback<std::string> callback) {
  submit_query<std::string>(
      core, core.session.encode_credentials(caller),
      [link](CallBuilder& builder) {
        builder.add_operations(PutFhArgs{link.bytes}, nfs::ReadLinkArgs{});
      },
      [](Reply& reply) {
        std::string target;
        reply.skip_results(1);
        reply.take_result(target);
        return target;
      },
      std::move(callback));
}

void create_link(CoreState& core, const Handle& file, const Handle& directory, std::string name,
                 const Caller& caller, Callback<Node> callback, const NameOptions& options) {
  const auto recover = [&core, caller, file](const nfs::FindCallResult& /*result*/,
                                             Callback<Node> done) {
    recover_node(core, {file}, core.session.encode_credentials(caller), std::move(done));
  };
  const auto ticket = std::make_shared<AttributeTicket>();
  submit_name_change<Node>(
      core, directory, caller, options, std::nullopt,
      [&core, file, directory, ticket, name = std::move(name)](CallBuilder& builder,
                                                               const auto& add_change) {
        ticket->begin_attempt(core, core.find_file(file.bytes), /*changes_namespace=*/true);
        builder.add_operations(PutFhArgs{file.bytes}, nfs::SaveFhArgs{},
                               PutFhArgs{directory.bytes});
        add_change(nfs::LinkArgs{name});
        builder.add_operations(nfs::RestoreFhArgs{}, make_getattr(core));
      },
      [&core, file, ticket](Reply& reply) {
        nfs::ChangeInfo change_info;
        reply.skip_results(3);
        reply.take_result(change_info);
        reply.skip_results(1);
        if (FileState* linked_file = core.find_file(file.bytes)) {
          ticket->finish_attempt(core, *linked_file, peek_attributes(reply), [] {});
        }
        return Node{file, take_attributes(reply)};
      },
      [&](SimpleRequest<Node>& request) { request.recover = recover; }, std::move(callback));
}

void remove_entry(CoreState& core, const Handle& directory, std::string name, const Caller& caller,
                  Callback<void> callback, const NameOptions& options,
                  std::optional<FenceStamp> stamp) {
  submit_name_change<void>(
      core, directory, caller, options, stamp,
      [directory, name = std::move(name)](CallBuilder& builder, const auto& add_change) {
        builder.add_operations(PutFhArgs{directory.bytes});
        add_change(nfs::RemoveArgs{name});
      },
      [](Reply& reply) {
        nfs::ChangeInfo change_info;
        reply.skip_results(1);
        reply.take_result(change_info);
        return Result<void>{};
      },
      [](SimpleRequest<void>& request) { request.status_after_repeat = Status::kNoEnt; },
      std::move(callback));
}

void rename_entry(CoreState& core, const Handle& source_directory, std::string source_name,
                  const Handle& target_directory, std::string target_name, const Caller& caller,
                  Callback<void> callback, const NameOptions& options,
                  std::optional<FenceStamp> stamp) {
  submit_name_change<void>(
      core, target_directory, caller, options, stamp,
      [source_directory, source_name = std::move(source_name), target_directory,
       target_name = std::move(target_name)](CallBuilder& builder, const auto& add_change) {
        builder.add_operations(PutFhArgs{source_directory.bytes}, nfs::SaveFhArgs{},
                               PutFhArgs{target_directory.bytes});
        add_change(nfs::RenameArgs{source_name, target_name});
      },
      [](Reply& reply) {
        nfs::ChangeInfo source_change_info;
        nfs::ChangeInfo target_change_info;
        reply.skip_results(3);
        reply.take_result(source_change_info, target_change_info);
        return Result<void>{};
      },
      [](SimpleRequest<void>& /*request*/) {}, std::move(callback));
}

void get_usage(CoreState& core, const Handle& handle, const Caller& caller,
               Callback<FileSystemUsage> callback) {
  submit_query<FileSystemUsage>(
      core, core.session.encode_credentials(caller),
      [handle](CallBuilder& builder) {
        builder.add_operations(
            PutFhArgs{handle.bytes},
            nfs::GetAttrArgs{{Attr::kSpaceTotal, Attr::kSpaceFree, Attr::kSpaceAvail,
                              Attr::kFilesTotal, Attr::kFilesFree, Attr::kFilesAvail,
                              Attr::kMaxName}});
      },
      [](Reply& reply) {
        nfs::Attributes usage;
        reply.skip_results(1);
        reply.take_result(usage);
        return FileSystemUsage{usage.space_total, usage.space_free, usage.space_avail,
                               usage.files_total, usage.files_free, usage.files_avail,
                               usage.max_name};
      },
      std::move(callback));
}

}  // namespace rangefs::client
