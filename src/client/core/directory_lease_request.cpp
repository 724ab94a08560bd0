#include "client/core/directory_lease_request.h"

#include "client/core/attribute_conversion.h"
#include "client/core/namespace_requests.h"
#include "client/core/simple_request.h"
#include "wire/directory_lease_types.h"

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

DirectoryLease convert_lease(const CoreState& core, const nfs::CacheDirectoryResult& result,
                             TimePoint send_time) {
  // The clocks' rates may differ.
  const Duration duration = std::chrono::microseconds{result.lease_us} * 9 / 10;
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
  submit_query<LeasedNode>(
      core, core.session.encode_credentials(caller),
      [=, &core, location = std::move(location)](CallBuilder& builder) {
        *attempt = {core.session.has_extensions(), core.now};
        encode_location(builder, location, component_count);
        if (attempt->has_lease_request) {
          const std::string_view name =
              component_count > 0 ? location.components.back() : std::string_view{};
          builder.add_operations(nfs::CacheDirectoryArgs{name, cursor.epoch, cursor.serial});
        }
        builder.add_operations(nfs::GetFhArgs{}, nfs::GetAttrArgs{get_attribute_mask()});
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
}

nfs::Status recall_directory(CoreState& core, XdrReader& arguments, XdrWriter& result) {
  nfs::DirectoryRecall recall;
  if (!arguments(recall)) return nfs::Status::kBadXdr;
  const Duration remaining = core.effects.recall_directory(convert_part(core, recall.part));
  result(static_cast<uint32_t>(std::chrono::ceil<std::chrono::microseconds>(remaining).count()));
  return nfs::Status::kOk;
}

}  // namespace rangefs::client
