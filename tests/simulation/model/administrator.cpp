#include "simulation/model/administrator.h"

#include <algorithm>

#include "client/core/namespace_requests.h"
#include "client/model/file_state.h"
#include "wire/status.h"

namespace rangefs::simulation {
namespace {

using client::CoreState;
using client::Result;

const client::Caller kRoot = client::Credentials{};

}  // namespace

Administrator::Administrator(ProcessContext& process)
    : process_(process),
      scheduler_(process.world.scheduler),
      files_(process.world.parameters.files.size()) {}

void Administrator::start_thread() {
  has_predecessor_ = process_.host.get_process_number() > 0;
  schedule_step();
}

std::string Administrator::describe_pending_work() const {
  return is_finished_ ? "" : fmt::format("the administrator: {}; ", pending_call_);
}

void Administrator::schedule_step() {
  const bool has_all_files = files_.back().handle.has_value();
  process_.schedule_step(scheduler_.draw_skewed_duration(has_all_files ? 4s : 10ms),
                         [this] { run_step(); });
}

void Administrator::run_step() {
  const World& world = process_.world;
  if (world.is_stopping && has_predecessor_ && !std::exchange(has_checked_names_, true)) {
    for (File& file : files_) file.is_renamed = file.handle.has_value();
  }
  for (size_t index = 0; index < files_.size(); ++index) {
    const File& file = files_[index];
    if (!file.directory) return find_directory(index);
    // Most changes are undone soon, so that applications can open their files.
    const bool must_undo = world.is_stopping || scheduler_.draw_percent(60);
    if (file.is_renamed && must_undo) return rename_file(index);
    if (!file.handle) return find_or_create_file(index);
    if (file.is_restricted && must_undo) return change_permissions(index);
  }
  is_finished_ = world.is_stopping;
  if (is_finished_) return;
  const size_t index = scheduler_.draw_index(files_.size());
  const FeatureSet& features = world.parameters.features;
  if (features[kUsers] && (!features[kRenames] || scheduler_.draw_percent(50))) {
    return change_permissions(index);
  }
  scheduler_.draw_percent(60) ? rename_file(index) : link_or_unlink_file(index);
}

/// `handler` runs if the change is now in effect. It gets null if it already was.
template <typename T>
client::Callback<T> Administrator::begin_call(std::string description,
                                              std::function<void(const T*)> handler) {
  scheduler_.trace("the administrator calls {}", description);
  pending_call_ = std::move(description);
  return [this, handler, start_time = scheduler_.get_time()](const Result<T>& result) {
    const std::string outcome = result ? "success" : client::format_error(result.error());
    scheduler_.trace("the administrator returns from {}: {}", pending_call_, outcome);
    if (process_.is_shutting_down) return;
    const auto status = result ? nfs::Status::kOk : nfs::Status{result.error().nfs_status};
    if (result) {
      if constexpr (std::is_void_v<T>) {
        handler(nullptr);
      } else {
        handler(&*result);
      }
    } else if (has_predecessor_ &&
               (status == nfs::Status::kNoEnt || status == nfs::Status::kExist)) {
      handler(nullptr);
    } else if (!process_.is_expected_error(result.error(), start_time)) {
      scheduler_.report_violation("error: the administrator failed in {}: {}", pending_call_,
                                  outcome);
    }
    schedule_step();
  };
}

void Administrator::find_directory(size_t file_index) {
  const auto handle_result = [&file = files_[file_index]](const client::Node* node) {
    if (node != nullptr) file.directory = node->handle;
  };
  process_.get_core(file_index).execute(process_.host.read_clock(), [&](CoreState& core) {
    client::lookup_node(core, {}, kRoot, begin_call<client::Node>("look up /", handle_result));
  });
}

void Administrator::find_or_create_file(size_t file_index) {
  client::ClientCore& core = process_.get_core(file_index);
  const auto handle_open = [this, file_index, &core](const client::OpenReference* open) {
    if (open == nullptr) return;
    files_[file_index].handle = client::ClientCore::get_node(**open).handle;
    process_.schedule_step({}, [this, &core, open = *open] {
      core.close(open, process_.host.read_clock(), [](const Result<void>&) {});
    });
  };
  core.open(
      {}, {.components = {make_file_name(file_index)}},
      {.creation = client::Creation::kCreateIfMissing, .mode = 0666, .caller = kRoot},
      process_.host.read_clock(),
      begin_call<client::OpenReference>(fmt::format("create file {}", file_index), handle_open));
}

void Administrator::change_permissions(size_t file_index) {
  File& file = files_[file_index];
  client::AttributeChanges changes{.mode = 0666};
  if (!file.is_restricted) {
    changes = {.mode = scheduler_.draw_choice({0664, 0660, 0624, 0600, 0444, 0222, 0000}),
               .uid = kFirstUserId + scheduler_.draw_index(kUserCount),
               .gid = kFirstGroupId + scheduler_.draw_index(kGroupCount)};
  }
  const auto handle_result = [this, &file](const client::Attributes*) {
    scheduler_.count_event("permission_changes");
    file.is_restricted = !file.is_restricted;
  };
  process_.get_core(file_index).execute(process_.host.read_clock(), [&](CoreState& core) {
    client::set_attributes(
        core, file.handle.value(), changes, kRoot,
        begin_call<client::Attributes>(
            fmt::format("chmod {:o} of file {}", changes.mode.value(), file_index), handle_result));
  });
}

void Administrator::rename_file(size_t file_index) {
  File& file = files_[file_index];
  std::string source = make_file_name(file_index);
  std::string target = source + ".renamed";
  if (file.is_renamed) std::swap(source, target);
  const auto handle_result = [this, &file](const void*) {
    scheduler_.count_event("renames");
    file.is_renamed = !file.is_renamed;
  };
  process_.get_core(file_index).execute(process_.host.read_clock(), [&](CoreState& core) {
    client::rename_entry(
        core, file.directory.value(), source, file.directory.value(), target, kRoot,
        begin_call<void>(fmt::format("rename {} to {}", source, target), handle_result));
  });
}

void Administrator::link_or_unlink_file(size_t file_index) {
  File& file = files_[file_index];
  const std::string name = make_file_name(file_index) + ".link";
  const auto handle_result = [&file](const void*) { file.is_linked = !file.is_linked; };
  process_.get_core(file_index).execute(process_.host.read_clock(), [&](CoreState& core) {
    if (file.is_linked) {
      return client::remove_entry(core, file.directory.value(), name, kRoot,
                                  begin_call<void>("remove " + name, handle_result));
    }
    client::create_link(core, file.handle.value(), file.directory.value(), name, kRoot,
                        begin_call<client::Node>("link " + name, handle_result));
  });
}

}  // namespace rangefs::simulation
