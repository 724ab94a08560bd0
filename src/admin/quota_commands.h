#pragma once

#include "admin/admin_request.h"
#include "admin/server_slot.h"

namespace rangefs {

AdminResult list_quotas(AttachedServer& attached, const AdminJson& arguments);

/// Takes "path" or "user", and "bytes" and "files" as the command line has them. An absent limit
/// stays as it is. Returns once the limits are durable and the usage is complete.
AdminResult set_quota(const ServerSlot& slot, const AdminRequest& request);

void add_quota_metrics(const Store& store, std::vector<MetricSample>& samples);
void add_quota_warning(const Store& store, std::vector<std::string>& warnings);

}  // namespace rangefs
