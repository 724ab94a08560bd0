#include "storage/directory/legacy_table.h"

#include <fcntl.h>

#include <bit>

#include "storage/file_io.h"
#include "storage/format.h"

namespace rangefs {
namespace {

// The structures of LMDB 0.9 on a 64-bit machine, in its byte order.

struct PageHeader {
  uint64_t page_number;
  uint16_t unused;
  uint16_t flags;
  uint16_t node_offsets_end;
  uint16_t nodes_start;
};

struct TreeHeader {
  uint32_t page_size;  ///< Only in the tree of free pages.
  uint16_t flags;
  uint16_t depth;
  std::array<uint64_t, 3> page_counts;
  uint64_t row_count;
  uint64_t root_page_number;
};

struct MetaPage {
  PageHeader header;
  uint32_t magic;
  uint32_t version;
  std::array<uint64_t, 2> mapping;
  TreeHeader free_pages;
  TreeHeader rows;
  uint64_t last_page_number;
  uint64_t transaction_id;
};

struct NodeHeader {
  uint32_t value_size;  ///< In a branch, the low bits of the child's page number.
  uint16_t flags;       ///< In a branch, its high bits.
  uint16_t key_size;
};

constexpr uint32_t kMetaMagic = 0xbeefc0de;
constexpr uint16_t kBranchPageFlag = 1;
constexpr uint16_t kLeafPageFlag = 2;
constexpr uint16_t kOverflowNodeFlag = 1;
constexpr uint16_t kMaxDepth = 32;
constexpr uint32_t kMaxPageSize = 65536;

class TableScanner {
 public:
  TableScanner(const std::filesystem::path& path, int descriptor, StoreView::RowVisitor visitor)
      : path_(path),
        descriptor_(descriptor),
        file_size_(lseek(descriptor, 0, SEEK_END)),
        visitor_(visitor) {}

  IoResult<> scan_table() {
    if (file_size_ == 0) return {};
    std::array<MetaPage, 2> metas{};
    for (MetaPage& meta : metas) {
      const auto bytes = read_bytes(page_size_, sizeof(meta));
      RANGEFS_RETURN_IF_ERROR(bytes);
      page_size_ = load_value(*bytes, 0, meta) ? meta.free_pages.page_size : 0;
      if (meta.magic != kMetaMagic || !std::has_single_bit(page_size_) ||
          page_size_ > kMaxPageSize || page_size_ != metas[0].free_pages.page_size) {
        return make_error("its header is invalid");
      }
    }
    const auto [older, newer] =
        std::minmax(metas[0], metas[1], [](const MetaPage& left, const MetaPage& right) {
          return left.transaction_id < right.transaction_id;
        });
    if (newer.transaction_id - older.transaction_id > 1 || newer.rows.depth > kMaxDepth) {
      return make_error("its header is invalid");
    }
    if (newer.rows.root_page_number != UINT64_MAX) {
      RANGEFS_RETURN_IF_ERROR(scan_page(newer.rows.root_page_number, newer.rows.depth));
    }
    if (row_count_ == newer.rows.row_count) return {};
    return make_error(fmt::format("it has {} of {} rows", row_count_, newer.rows.row_count));
  }

 private:
  template <typename T>
  static bool load_value(std::string_view bytes, size_t offset, T& value) {
    if (offset > bytes.size() || sizeof(T) > bytes.size() - offset) return false;
    std::memcpy(&value, bytes.data() + offset, sizeof(T));
    return true;
  }

  [[nodiscard]] tl::unexpected<IoError> make_error(std::string_view reason) const {
    return make_io_error(IoErrorKind::kCorrupt, "{} is damaged: {}", path_.native(), reason);
  }

  [[nodiscard]] IoResult<std::string> read_bytes(uint64_t offset, size_t size) const {
    if (offset > file_size_ || size > file_size_ - offset) {
      return make_error(fmt::format("it ends at byte {}, before its data", file_size_));
    }
    std::string bytes(size, '\0');
    RANGEFS_RETURN_IF_ERROR(read_exactly(descriptor_, offset, bytes, ReadMode::kBlocking, path_));
    return bytes;
  }

  IoResult<> scan_page(uint64_t page_number, int depth) {
    const auto page = read_bytes(page_number * page_size_, page_size_);
    RANGEFS_RETURN_IF_ERROR(page);
    const auto make_page_error = [&] {
      return make_error(fmt::format("page {} is invalid", page_number));
    };
    PageHeader header{};
    if (!load_value(*page, 0, header) || header.page_number != page_number || depth < 1 ||
        (header.flags & (depth == 1 ? kLeafPageFlag : kBranchPageFlag)) == 0 ||
        ++page_count_ > file_size_ / page_size_) {
      return make_page_error();
    }
    for (size_t offset = sizeof(header); offset < header.node_offsets_end; offset += 2) {
      uint16_t node_offset = 0;
      NodeHeader node{};
      if (!load_value(*page, offset, node_offset) || !load_value(*page, node_offset, node) ||
          node_offset + sizeof(node) + node.key_size > page_size_) {
        return make_page_error();
      }
      RANGEFS_RETURN_IF_ERROR(
          depth == 1 ? visit_row(node, std::string_view{*page}.substr(node_offset + sizeof(node)))
                     : scan_page(node.value_size | uint64_t{node.flags} << 32, depth - 1));
    }
    return {};
  }

  /// `bytes` starts with the key.
  IoResult<> visit_row(const NodeHeader& node, std::string_view bytes) {
    const std::string_view raw_key = bytes.substr(0, node.key_size);
    IoResult<std::string> value = std::string{bytes.substr(node.key_size, node.value_size)};
    if (uint64_t page_number = 0;
        (node.flags & kOverflowNodeFlag) != 0 && load_value(bytes, node.key_size, page_number)) {
      value = read_bytes(page_number * page_size_ + sizeof(PageHeader), node.value_size);
      RANGEFS_RETURN_IF_ERROR(value);
    }
    XdrReader reader{*value};
    const auto checksum = reader.read_value<uint64_t>();
    MetadataKey key;
    if (!decode_value(raw_key, key) || (row_count_ > 0 && key <= last_key_) ||
        checksum != compute_checksum(reader.get_remaining(), compute_checksum(raw_key))) {
      return make_error(fmt::format("row {} has a wrong checksum or key", row_count_));
    }
    ++row_count_;
    last_key_ = key;
    return visitor_(key, reader.get_remaining());
  }

  const std::filesystem::path& path_;
  const int descriptor_;
  const uint64_t file_size_;
  const StoreView::RowVisitor visitor_;
  uint64_t page_size_ = 0;
  uint64_t page_count_ = 0;
  uint64_t row_count_ = 0;
  MetadataKey last_key_;
};

}  // namespace

IoResult<> scan_legacy_table(const std::filesystem::path& path, StoreView::RowVisitor visitor) {
  const auto descriptor = open_path(path, O_RDONLY);
  RANGEFS_RETURN_IF_ERROR(descriptor);
  return TableScanner{path, descriptor->get(), visitor}.scan_table();
}

}  // namespace rangefs
