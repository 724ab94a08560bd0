#include "history/history_file.h"

#include <fmt/format.h>

#include <fstream>
#include <sstream>
#include <string_view>

namespace rangefs::history {
namespace {

constexpr std::string_view kMagic = "rangefs history\n";
constexpr std::uint64_t kFormatVersion = 1;
constexpr std::size_t kBufferSize = 1 << 20;

// The flags that start each hold. Bits 4-5 are the grantor and bits 6-7 the write outcome.
constexpr std::uint64_t kExclusive = 1;
constexpr std::uint64_t kLost = 2;
constexpr std::uint64_t kHasRead = 4;
constexpr std::uint64_t kHasLength = 8;
constexpr int kGrantorShift = 4;
constexpr int kWriteShift = 6;
constexpr std::uint64_t kTrailer = 0xff;

void append_unsigned(std::string& buffer, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) buffer.push_back(static_cast<char>(value | 0x80));
  buffer.push_back(static_cast<char>(value));
}

void append_signed(std::string& buffer, std::int64_t value) {
  append_unsigned(buffer, (static_cast<std::uint64_t>(value) << 1) ^ (value < 0 ? ~0ULL : 0));
}

/// Reads LEB128 integers. After the input ends, returns 0 and reports failure.
class Decoder {
 public:
  explicit Decoder(std::string_view input) : input_(input) {}

  std::uint64_t read_unsigned() {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64 && !input_.empty(); shift += 7) {
      const auto byte = static_cast<std::uint8_t>(input_.front());
      input_.remove_prefix(1);
      value |= std::uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    has_failed_ = true;
    return 0;
  }

  /// Returns `base` plus the next signed value, modulo 2^64.
  std::int64_t read_delta(std::int64_t base) {
    const std::uint64_t value = read_unsigned();
    return static_cast<std::int64_t>(base + ((value >> 1) ^ (0 - (value & 1))));
  }

  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] bool is_at_end() const { return input_.empty(); }

 private:
  std::string_view input_;
  bool has_failed_ = false;
};

/// `hold` contains the previous hold on entry. Returns false for an invalid encoding.
bool decode_hold(Decoder& decoder, std::uint64_t flags, Hold& hold) {
  const std::uint64_t grantor = (flags >> kGrantorShift) & 3;
  const std::uint64_t write = flags >> kWriteShift;
  hold.is_exclusive = (flags & kExclusive) != 0;
  hold.is_lost = (flags & kLost) != 0;
  hold.has_read = (flags & kHasRead) != 0;
  hold.grantor = static_cast<Grantor>(grantor);
  hold.write = static_cast<WriteOutcome>(write);
  hold.file = decoder.read_delta(hold.file);
  hold.offset = decoder.read_unsigned();
  if ((flags & kHasLength) != 0) hold.length = decoder.read_unsigned();
  hold.acquired_at = decoder.read_delta(hold.acquired_at);
  hold.released_at = decoder.read_delta(hold.acquired_at);
  hold.read_version = {};
  if (hold.has_read) {
    hold.read_version.number = decoder.read_unsigned();
    hold.read_version.writer = decoder.read_unsigned();
  }
  return !decoder.has_failed() && grantor <= 2 && write <= 2 && (write == 0 || hold.has_read) &&
         hold.length > 0 && hold.released_at >= hold.acquired_at;
}

}  // namespace

HistoryWriter::HistoryWriter(std::filesystem::path path, const Header& header)
    : path_(std::move(path)), buffer_(kMagic) {
  append_unsigned(buffer_, kFormatVersion);
  append_unsigned(buffer_, header.owner);
  append_unsigned(buffer_, header.clock_id);
  append_signed(buffer_, header.unix_offset);
  append_unsigned(buffer_, header.may_lose_locks ? 1 : 0);
}

void HistoryWriter::append_hold(const Hold& hold) {
  const bool has_length = hold.length != previous_.length;
  append_unsigned(buffer_, (hold.is_exclusive ? kExclusive : 0) | (hold.is_lost ? kLost : 0) |
                               (hold.has_read ? kHasRead : 0) | (has_length ? kHasLength : 0) |
                               static_cast<std::uint64_t>(hold.grantor) << kGrantorShift |
                               static_cast<std::uint64_t>(hold.write) << kWriteShift);
  append_signed(buffer_, std::int64_t{hold.file} - previous_.file);
  append_unsigned(buffer_, hold.offset);
  if (has_length) append_unsigned(buffer_, hold.length);
  append_signed(buffer_, hold.acquired_at - previous_.acquired_at);
  append_signed(buffer_, hold.released_at - hold.acquired_at);
  if (hold.has_read) {
    append_unsigned(buffer_, hold.read_version.number);
    append_unsigned(buffer_, hold.read_version.writer);
  }
  previous_ = hold;
  ++hold_count_;
  if (buffer_.size() >= kBufferSize) flush_buffer();
}

tl::expected<void, std::string> HistoryWriter::finish() {
  append_unsigned(buffer_, kTrailer);
  append_unsigned(buffer_, hold_count_);
  flush_buffer();
  if (has_failed_) return tl::make_unexpected(fmt::format("cannot write {}", path_.string()));
  return {};
}

void HistoryWriter::flush_buffer() {
  std::ofstream stream(path_, std::ios::binary | (is_created_ ? std::ios::app : std::ios::trunc));
  stream << buffer_ << std::flush;
  has_failed_ |= !stream;
  is_created_ = true;
  buffer_.clear();
}

tl::expected<Header, std::string> read_history(
    const std::filesystem::path& path,
    const std::function<void(const Header&, const Hold&)>& visit) {
  const auto make_error = [&](std::string_view reason) {
    return tl::make_unexpected(fmt::format("{}: {}", path.string(), reason));
  };
  std::ifstream stream(path, std::ios::binary);
  if (!stream) return make_error("cannot open the file");
  std::ostringstream contents;
  contents << stream.rdbuf();
  if (!contents.view().starts_with(kMagic)) return make_error("not a history file");

  Decoder decoder(contents.view().substr(kMagic.size()));
  if (const std::uint64_t version = decoder.read_unsigned(); version != kFormatVersion) {
    return make_error(fmt::format("format version {} is not {}", version, kFormatVersion));
  }
  Header header;
  header.owner = decoder.read_unsigned();
  header.clock_id = decoder.read_unsigned();
  header.unix_offset = decoder.read_delta(0);
  header.may_lose_locks = decoder.read_unsigned() != 0;

  Hold hold;
  std::uint64_t hold_count = 0;
  for (std::uint64_t flags = 0; (flags = decoder.read_unsigned()) != kTrailer; ++hold_count) {
    if (!decode_hold(decoder, flags, hold)) {
      return make_error(fmt::format("truncated or invalid after {} holds", hold_count));
    }
    visit(header, hold);
  }
  if (decoder.read_unsigned() != hold_count || decoder.has_failed() || !decoder.is_at_end()) {
    return make_error(fmt::format("the trailer does not match the {} holds read", hold_count));
  }
  return header;
}

}  // namespace rangefs::history
