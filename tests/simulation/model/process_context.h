#pragma once

#include "client/core/client_core.h"
#include "simulation/model/world.h"

namespace rangefs::simulation {

/// What the threads of a library client need from their process.
struct ProcessContext {
  World& world;
  Host& host;
  const Time& fault_end;
  std::vector<std::unique_ptr<client::ClientCore>> cores;  ///< By volume index.
  /// Must run after each call of a core.
  Action finish_core_call;

  [[nodiscard]] client::ClientCore& get_core(size_t file_index) const {
    return *cores[world.parameters.files[file_index].volume_index];
  }
};

/// The users of a schedule with `kUsers`. Each has one of the groups.
inline constexpr uint32_t kFirstUserId = 1000;
inline constexpr uint32_t kUserCount = 3;
inline constexpr uint32_t kFirstGroupId = 100;
inline constexpr uint32_t kGroupCount = 2;

}  // namespace rangefs::simulation
