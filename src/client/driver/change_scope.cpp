#include "client/driver/change_scope.h"

#include "client/driver/driver.h"
#include "client/model/fence_stamp.h"
#include "client/model/file_state.h"

namespace rangefs::client {
namespace {

thread_local std::optional<FenceStamp> thread_stamp;

}  // namespace

ChangeScope::ChangeScope(Client& client) {
  client.driver_->visit_cores([](const CoreState& core) { thread_stamp.emplace(*core.shared); });
}

ChangeScope::~ChangeScope() { thread_stamp.reset(); }

bool ChangeScope::permits_change() { return !thread_stamp || thread_stamp->permits_change(); }

}  // namespace rangefs::client
