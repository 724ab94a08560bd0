#include "client/core/directory_lease_request.h"

#include "client/core/namespace_requests.h"
#include "client/core/simple_request.h"
#include "client/data/attribute_conversion.h"
#include "wire/directory_lease_types.h"
#include "wire/entry_lease_types.h"

namespace rangefs::client {
namespace {

/// What the decoder needs to know about the latest attempt.
struct Attempt {
  bool has_lease_request = false;
  TimePoint send_time;
};

DirectoryPart convert_part(const CoreState& core, nfs::DirectoryPart part) {
  return {core.options.group_index, part.directory_id, part.is_location};
}

/// The clocks' rates may differ.
Duration get_usable_duration(uint32_t lease_us) {
  return std::chrono::microseconds{lease_us} * 9 / 10;
}

DirectoryLease convert_lease(const CoreState& core, const nfs::CacheDirectoryResult& result,
                             TimePoint send_time) {
  const Duration duration = get_usable_duration(result.lease_us);
  DirectoryLease lease{.deadline = (send_time + duration).time_since_epoch(),
                       .epoch = result.epoch,
                       .has_contents = result.has_contents,
                       .parent_file_id = result.parent_id};
  for (const nfs::DirectoryRecall& recall : result.recalls) {
    lease.recalls.emplace_back(recall.serial, convert_part(core, recall.part));
  }
  return lease;
}

}  // namespace

void lookup_and_lease(CoreState& core, Location location, RecallCursor cursor, const Caller& caller,
                      Callback<LeasedNode> callback) {
  const auto attempt = std::make_shared<Attempt>();
  const size_t component_count = location.components.size();
  const bool starts_at_root = location.base.bytes.empty();
  auto& request = submit_query<LeasedNode>(
      core, core.session.encode_credentials(caller),
      [=, &core, location = std::move(location)](CallBuilder& builder) {
        *attempt = {core.session.has_extensions(), core.now};
        encode_location(builder, location, component_count);
        if (attempt->has_lease_request) {
          const std::string_view name =
              component_count > 0 ? location.components.back() : std::string_view{};
          builder.add_operations(nfs::CacheDirectoryArgs{name, cursor.epoch, cursor.serial});
        }
        builder.add_operations(nfs::GetFhArgs{},
                               nfs::GetAttrArgs{get_attribute_mask(core.session)});
      },
      [=, &core](Reply& reply) {
        std::optional<nfs::CacheDirectoryResult> result;
        reply.skip_results(component_count + 1);
        if (attempt->has_lease_request) reply.take_result(result);
        LeasedNode found{take_node(core, reply)};
        if (result) found.lease = convert_lease(core, *result, attempt->send_time);
        return found;
      },
      std::move(callback));
  request.starts_at_root = starts_at_root;
}

void lease_entries(CoreState& core, const Handle& directory, std::vector<std::string> names,
                   const Caller& caller, Callback<LeasedEntries> callback) {
  const size_t name_count = names.size();
  // A new session can have other features.
  const auto has_extensions = std::make_shared<bool>();
  submit_query<LeasedEntries>(
      core, core.session.encode_credentials(caller),
      [=, &core, names = std::move(names)](CallBuilder& builder) {
        builder.add_operations(nfs::PutFhArgs{directory.bytes});
        *has_extensions = core.session.has_extensions();
        if (!*has_extensions) return;
        builder.add_operations(nfs::LeaseEntriesArgs{
            {names.begin(), names.end()},
            get_attribute_mask(core.session) |
                nfs::Bitmap{nfs::Attr::kFilehandle, nfs::Attr::kLacksXattrs}});
      },
      [=, &core](Reply& reply) -> Result<LeasedEntries> {
        reply.skip_results(1);
        if (!*has_extensions) return tl::make_unexpected(make_errno_error(EOPNOTSUPP));
        nfs::LeaseEntriesResult result;
        if (!reply.take_result(result) || result.entries.size() != name_count) {
          return tl::make_unexpected(convert_status(nfs::Status::kBadXdr));
        }
        LeasedEntries entries{get_usable_duration(result.lease_us)};
        for (const std::optional<nfs::Attributes>& attributes : result.entries) {
          std::optional<Node>& node = entries.nodes.emplace_back();
          if (!attributes) continue;
          node = {{attributes->filehandle, core.options.group_index},
                  convert_attributes(*attributes)};
        }
        return entries;
      },
      std::move(callback));
}

nfs::Status recall_directory(CoreState& core, XdrReader& arguments, XdrWriter& result) {
  nfs::DirectoryRecall recall;
  if (!arguments(recall)) return nfs::Status::kBadXdr;
  const Duration remaining = core.effects.recall_directory(convert_part(core, recall.part));
  result(static_cast<uint32_t>(std::chrono::ceil<std::chrono::microseconds>(remaining).count()));
  return nfs::Status::kOk;
}

}  // namespace rangefs::client
