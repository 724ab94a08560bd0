#pragma once

// Operations on names and attributes. Start them inside `ClientCore::execute`. Their semantics are
// those of rangefs/client.h, except that a referral fails them with `is_referral`. A `stamp`
// is as in Mutation.

#include "client/fencing/write_fence.h"
#include "client/model/location.h"
#include "client/session/request.h"

namespace rangefs::client {

struct Cancellation;

/// Where a prefix of a Location continues (RFC 8881 section 11.5.6).
struct Referral {
  size_t component_count = 0;  ///< Of the prefix, which names the root of the absent file system.
  std::vector<std::string> servers;
  std::vector<std::string> root_path;
  std::string store_id;  ///< Of the group at `servers`. Empty if unknown.
};

[[nodiscard]] inline bool is_referral(const Error& error) {
  return error.nfs_status == static_cast<uint32_t>(nfs::Status::kMoved);
}

/// Reads the results of GETFH and GETATTR.
Node take_node(const CoreState& core, Reply& reply);

/// Appends the operations that make the node of the first `component_count` components of
/// `location` current. They have `component_count + 1` results without a body.
void encode_location(CallBuilder& builder, const Location& location, size_t component_count);

/// Finds the first referral on the way to `location`. `id` and `timeout` are as for an open.
void find_referral(CoreState& core, RequestId id, Timeout timeout, Location location,
                   const Caller& caller, Callback<Referral> callback);

void lookup_node(CoreState& core, Location location, const Caller& caller, Callback<Node> callback);
void confirm_entry(CoreState& core, const Handle& directory, std::string name, const Handle& file,
                   const Caller& caller, Callback<Node> callback);
void get_attributes(CoreState& core, const Handle& handle, const Caller& caller,
                    Callback<Attributes> callback);
void get_attributes(CoreState& core, const OpenReference& open, Callback<Attributes> callback);
void set_attributes(CoreState& core, const Handle& handle, const AttributeChanges& changes,
                    const Caller& caller, Callback<Attributes> callback,
                    std::optional<FenceStamp> stamp = {});
/// The request has the cancellation and the wait of a `parent` call, which `callback` must keep
/// alive.
void set_attributes(CoreState& core, const OpenReference& open, const AttributeChanges& changes,
                    Callback<Attributes> callback, const Request* parent = nullptr);
void confirm_size(CoreState& core, const OpenReference& open, uint64_t size,
                  const Callback<Attributes>& callback);
void check_access(CoreState& core, const Handle& handle, int mask, const Caller& caller,
                  Callback<void> callback);
void read_directory(CoreState& core, const Handle& directory, uint64_t cookie, uint32_t max_bytes,
                    const Caller& caller, Callback<DirectoryPage> callback);
void create_node(CoreState& core, const Handle& directory, std::string name,
                 const NodeSpecification& specification, const Caller& caller,
                 Callback<Node> callback, std::optional<FenceStamp> stamp = {});
void read_link(CoreState& core, const Handle& link, const Caller& caller,
               Callback<std::string> callback);
void create_link(CoreState& core, const Handle& file, const Handle& directory, std::string name,
                 const Caller& caller, Callback<Node> callback, const NameOptions& options = {});
void remove_entry(CoreState& core, const Handle& directory, std::string name, const Caller& caller,
                  Callback<void> callback, const NameOptions& options = {},
                  std::optional<FenceStamp> stamp = {});
void rename_entry(CoreState& core, const Handle& source_directory, std::string source_name,
                  const Handle& target_directory, std::string target_name, const Caller& caller,
                  Callback<void> callback, const NameOptions& options = {},
                  std::optional<FenceStamp> stamp = {});
void get_usage(CoreState& core, const Handle& handle, const Caller& caller,
               Callback<FileSystemUsage> callback);

}  // namespace rangefs::client
