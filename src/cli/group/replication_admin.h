#pragma once

#include "admin/admin_service.h"
#include "replication/driver/replica_node.h"

namespace rangefs {

/// Registers the commands "group" and "switchover", the replication metrics and a health check.
/// `node` must stay valid until `admin` is stopped.
void add_replication_admin(AdminService& admin, ReplicaNode& node);

}  // namespace rangefs
