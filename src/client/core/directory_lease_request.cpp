#include "client/core/directory_lease_request.h"

#include "client/core/attribute_conversion.h"
#include "client/core/simple_request.h"
#include "wire/directory_lease_types.h"

namespace rangefs::client {

void lease_directory(CoreState& core, const Handle& directory, const Caller& caller,
                     Callback<DirectoryLease> callback) {
  // Shared with the decoder, because a new session can have other features.
  const auto is_requested = std::make_shared<bool>();
  submit_request<DirectoryLease>(
      core, core.session.encode_credentials(caller), Effect::kReadOnly,
      [&core, directory, is_requested](nfs::CompoundBuilder& builder) {
        builder.add_operations(nfs::PutFhArgs{directory.bytes});
        *is_requested = core.session.has_feature(nfs::kFeatureDirectoryLeases);
        if (*is_requested) builder.add_operations(nfs::LeaseDirectoryArgs{});
        builder.add_operations(nfs::GetAttrArgs{get_attribute_mask()});
      },
      [is_requested, start_time = core.now](Reply& reply) {
        uint32_t microseconds = 0;
        nfs::Attributes attributes;
        reply.skip_results(1);
        if (*is_requested) reply.take_result(microseconds);
        reply.take_result(attributes);
        // The clocks' rates may differ.
        const Duration duration = std::chrono::microseconds{microseconds} * 9 / 10;
        return DirectoryLease{convert_attributes(attributes),
                              (start_time + duration).time_since_epoch()};
      },
      std::move(callback));
}

}  // namespace rangefs::client
