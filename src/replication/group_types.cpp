#include "replication/group_types.h"

#include <algorithm>

namespace rangefs {

uint64_t find_common_position(std::span<const LogTail> first_history, uint64_t first_last_position,
                              std::span<const LogTail> second_history,
                              uint64_t second_last_position) {
  // One primary writes each epoch, so the logs agree until either leaves the last shared epoch.
  const auto [first, second] = std::mismatch(first_history.begin(), first_history.end(),
                                             second_history.begin(), second_history.end());
  return std::min(first == first_history.end() ? first_last_position : first->position - 1,
                  second == second_history.end() ? second_last_position : second->position - 1);
}

}  // namespace rangefs
