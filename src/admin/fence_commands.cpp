#include "admin/fence_commands.h"

#include <fmt/format.h>

#include "admin/durable_changes.h"
#include "admin/report_json.h"

namespace rangefs {
namespace {

std::string format_fence_id(const FenceReport& fence) {
  return fmt::format("{:016x}", fence.fence_id);
}

const char* get_state_name(const FenceReport& fence) {
  if (!fence.group.empty()) return "imported";
  return fence.is_confirmed ? "fenced" : "waits for other groups";
}

AdminJson describe_fence(const FenceReport& fence) {
  return append_client_columns({{"fence_id", format_fence_id(fence)},
                                {"state", get_state_name(fence)},
                                {"group", fence.group}},
                               fence.client);
}

}  // namespace

AdminResult list_fences(AttachedServer& attached, const AdminJson& /*arguments*/) {
  auto rows = AdminJson::array();
  for (const FenceReport& fence : attached.server.list_fences()) {
    rows.push_back(describe_fence(fence));
  }
  return AdminJson{{"fences", std::move(rows)}};
}

AdminResult clear_fence(const ServerSlot& slot, const AdminRequest& request) {
  auto attached = slot.wait_for_serving_server();
  if (!attached) return tl::make_unexpected(kNotServingMessage);
  const auto fence_id = request.arguments.at("fence_id").get<std::string>();
  const std::vector<FenceReport> fences = attached->server.list_fences();
  const auto fence = std::ranges::find(fences, fence_id, format_fence_id);
  if (fence != fences.end() && !fence->group.empty()) {
    return tl::make_unexpected(
        fmt::format("fence_id={} belongs to group \"{}\": run the command on its primary", fence_id,
                    fence->group));
  }
  if (fence == fences.end() || !attached->server.clear_fence(fence->fence_id)) {
    return tl::make_unexpected(
        fmt::format("no fence has fence_id={}; `rangefs admin fences` lists the IDs", fence_id));
  }
  return wait_until_durable(slot, std::move(attached)).map([&] {
    return append_client_columns({{"note", "the client may change files again"}}, fence->client);
  });
}

}  // namespace rangefs
