#pragma once

#include <cstdint>
#include <filesystem>

namespace rangefs {

/// About the bytes that opening the store in `data_directory` allocates; 0 if there is none.
uint64_t estimate_state_memory(const std::filesystem::path& data_directory);

}  // namespace rangefs
