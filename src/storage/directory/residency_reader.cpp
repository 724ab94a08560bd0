#include "storage/directory/residency_reader.h"

#include <absl/container/inlined_vector.h>
#include <sys/mman.h>
#include <sys/uio.h>

namespace rangefs {

IoResult<std::shared_ptr<char>> ResidencyReader::map_file(int descriptor, uint64_t size,
                                                          const std::filesystem::path& path) {
  char byte = 0;
  const auto read = read_fully(descriptor, size, {&byte, 1}, RWF_NOWAIT);
  if (read || read.error() != EOPNOTSUPP) return nullptr;
  void* address = mmap(nullptr, size, PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) return make_system_error(errno, "map", path.native());
  return std::shared_ptr<char>{static_cast<char*>(address),
                               [size](char* data) { munmap(data, size); }};
}

bool ResidencyReader::is_resident(char* address, size_t size) {
  static const size_t page_size = sysconf(_SC_PAGESIZE);
  const size_t page_offset = reinterpret_cast<uintptr_t>(address) % page_size;
  absl::InlinedVector<unsigned char, 16> pages((page_offset + size + page_size - 1) / page_size);
  return mincore(address - page_offset, page_offset + size, pages.data()) == 0 &&
         std::ranges::all_of(pages, [](unsigned char page) { return (page & 1) != 0; });
}

void ResidencyReader::keep_block(uint64_t offset, const char* data) {
  Block& block = blocks_.emplace_back(Block{offset});
  std::copy_n(data, kBlockSize, block.data.begin());
  blocks_by_offset_[offset] = &block;
  if (blocks_.size() <= kMaxBlockCount) return;
  const auto oldest = blocks_by_offset_.find(blocks_.front().offset);
  if (oldest != blocks_by_offset_.end() && oldest->second == &blocks_.front()) {
    blocks_by_offset_.erase(oldest);
  }
  blocks_.pop_front();
}

IoResult<> ResidencyReader::load_blocks(uint64_t offset, std::span<char> output,
                                        absl::FunctionRef<IoResult<>()> read_file) {
  for (size_t start = 0; start < output.size(); start += kBlockSize) {
    const std::lock_guard lock{mutex_};
    loads_[offset + start] = output.data();
  }
  IoResult<> result = read_file();
  for (size_t start = 0; start < output.size(); start += kBlockSize) {
    const std::lock_guard lock{mutex_};
    const auto load = loads_.find(offset + start);
    if (load == loads_.end() || load->second != output.data()) continue;
    loads_.erase(load);
    if (result) keep_block(offset + start, &output[start]);
  }
  return result;
}

void ResidencyReader::erase_blocks(DataExtent extent) {
  const std::lock_guard lock{mutex_};
  for (uint64_t size = 0; size < extent.length; size += kBlockSize) {
    blocks_by_offset_.erase(extent.offset + size);
    loads_.erase(extent.offset + size);
  }
}

bool ResidencyReader::read_blocks(uint64_t offset, std::span<char> output) const {
  for (; !output.empty(); offset += kBlockSize, output = output.subspan(kBlockSize)) {
    const std::lock_guard lock{mutex_};
    const auto block = blocks_by_offset_.find(offset);
    if (block == blocks_by_offset_.end()) return false;
    std::ranges::copy(block->second->data, output.begin());
  }
  return true;
}

}  // namespace rangefs
