#include "simulation/model/mass_closer.h"

namespace rangefs::simulation {

void MassCloser::start_round() {
  is_finished_ = process_.world.is_stopping;
  if (is_finished_) return;
  process_.schedule_step(scheduler_.draw_duration({}, 6s), [this] { open_files(0); });
}

// The applications check the errors of opens and closes.
void MassCloser::open_files(size_t first_file_index) {
  if (first_file_index == process_.world.parameters.files.size()) {
    return process_.schedule_step(scheduler_.draw_duration({}, 2s), [this] { close_files(); });
  }
  const auto handle_result = [=, this](const client::Result<client::OpenReference>& file) {
    if (file) files_.emplace_back(first_file_index, *file);
    process_.schedule_step({}, [=, this] { open_files(first_file_index + 1); });
  };
  process_.get_core(first_file_index)
      .open({}, {.components = {make_file_name(first_file_index)}}, {.want_delegation = false},
            process_.host.read_clock(), handle_result);
}

void MassCloser::close_files() {
  if (files_.empty()) return start_round();
  const auto [file_index, file] = files_.back();
  files_.pop_back();
  process_.get_core(file_index).close(file, process_.host.read_clock(), [this](const auto&) {
    process_.schedule_step({}, [this] { close_files(); });
  });
}

}  // namespace rangefs::simulation
