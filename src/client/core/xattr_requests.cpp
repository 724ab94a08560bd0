#include "client/core/xattr_requests.h"

#include <fmt/core.h>
#include <linux/limits.h>

#include "client/core/simple_request.h"
#include "wire/xattr_types.h"

namespace rangefs::client {
namespace {

/// The name without its prefix.
Result<std::string> convert_name(std::string_view name) {
  if (!name.starts_with(nfs::kUserXattrPrefix)) {
    return tl::make_unexpected(make_errno_error(
        EOPNOTSUPP, fmt::format("the name of an extended attribute must start with \"{}\"",
                                nfs::kUserXattrPrefix)));
  }
  if (name.size() > XATTR_NAME_MAX) {
    return tl::make_unexpected(make_errno_error(
        ERANGE,
        fmt::format("the name of an extended attribute has at most {} bytes", XATTR_NAME_MAX)));
  }
  return std::string{name.substr(nfs::kUserXattrPrefix.size())};
}

nfs::XattrCondition convert_condition(std::optional<bool> must_exist) {
  if (!must_exist) return nfs::XattrCondition::kEither;
  return *must_exist ? nfs::XattrCondition::kReplace : nfs::XattrCondition::kCreate;
}

}  // namespace

void get_extended_attribute(CoreState& core, const Handle& handle, std::string_view name,
                            const Caller& caller, Callback<std::string> callback) {
  const Result<std::string> key = convert_name(name);
  if (!key) return callback(tl::make_unexpected(key.error()));
  submit_query<std::string>(
      core, core.session.encode_credentials(caller),
      [handle, key = *key](CallBuilder& builder) {
        builder.add_operations(nfs::PutFhArgs{handle.bytes}, nfs::GetXattrArgs{key});
      },
      [](Reply& reply) {
        std::string value;
        reply.skip_results(1);
        reply.take_result(value);
        return value;
      },
      convert_version_errors(std::move(callback)))
      .minor_version = 2;
}

void list_extended_attributes(CoreState& core, const Handle& handle, const Caller& caller,
                              Callback<std::vector<std::string>> callback) {
  using Names = std::vector<std::string>;
  submit_query<Names>(
      core, core.session.encode_credentials(caller),
      [handle](CallBuilder& builder) {
        builder.add_operations(nfs::PutFhArgs{handle.bytes},
                               nfs::ListXattrsArgs{.max_size = XATTR_LIST_MAX});
      },
      [](Reply& reply) -> Result<Names> {
        nfs::ListXattrsResult result;
        reply.skip_results(1);
        reply.take_result(result);
        // As listxattr(2). The list of a rangefs server always fits.
        if (!result.is_end) return tl::make_unexpected(make_errno_error(E2BIG));
        Names names;
        for (const std::string_view name : result.names) {
          names.push_back(fmt::format("{}{}", nfs::kUserXattrPrefix, name));
        }
        return names;
      },
      convert_version_errors(std::move(callback)))
      .minor_version = 2;
}

void change_extended_attribute(CoreState& core, const Handle& handle,
                               const ExtendedAttributeChange& change, const Caller& caller,
                               Callback<void> callback, std::optional<FenceStamp> stamp) {
  const Result<std::string> key = convert_name(change.name);
  if (!key) return callback(tl::make_unexpected(key.error()));
  if (change.value && change.value->size() > XATTR_SIZE_MAX) {
    return callback(tl::make_unexpected(make_errno_error(
        E2BIG,
        fmt::format("the value of an extended attribute has at most {} bytes", XATTR_SIZE_MAX))));
  }
  const auto encoder = [handle, key = *key, value = change.value,
                        condition = convert_condition(change.must_exist)](
                           CallBuilder& builder, const MutationToken& token) {
    builder.add_operations(nfs::PutFhArgs{handle.bytes});
    if (!value) return token.add_operation(builder, nfs::RemoveXattrArgs{key});
    token.add_operation(builder, nfs::SetXattrArgs{condition, key, *value});
  };
  const auto decoder = [](Reply& reply) {
    reply.skip_results(2);
    return Result<void>{};
  };
  submit_mutation(core, {.stamp = stamp}, convert_version_errors(std::move(callback)),
                  [&](const MutationToken& token, Callback<void> done) {
                    auto& request =
                        submit_change<void>(core, token, core.session.encode_credentials(caller),
                                            encoder, decoder, std::move(done));
                    request.minor_version = 2;
                    request.may_send = change.may_send;
                  });
}

}  // namespace rangefs::client
