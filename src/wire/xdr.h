#pragma once

// XDR (RFC 4506). One definition of a type serves both directions:
//
//   integers, enums, bool       one or two big-endian words
//   std::array<uint8_t, N>      fixed-length opaque
//   std::string, string_view    variable-length opaque or string; a view points into the input
//   std::vector<T>              variable-length array
//   std::optional<T>            optional data, or an array of at most one element
//   aggregate                   its fields in order
//   type with `code_fields`     whatever that static function passes to the coder (unions)

#include <array>
#include <boost/endian/conversion.hpp>
#include <boost/pfr/core.hpp>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

namespace rangefs {

constexpr size_t get_padded_size(size_t size) { return (size + 3) & ~size_t{3}; }

template <size_t N>
std::string_view view_bytes(const std::array<uint8_t, N>& bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), N};
}

/// Encodes into a growing buffer that it owns. `writer(a, b, c)` appends the values.
class XdrWriter {
 public:
  template <typename... Values>
  void operator()(const Values&... values) {
    (write(values), ...);
  }

  /// Appends `size` unspecified bytes. The pointer is valid until the next append.
  char* extend(size_t size) {
    if (buffer_.size() - size_ < size) grow_buffer(size);
    size_ += size;
    return buffer_.data() + size_ - size;
  }
  /// Appends `bytes` and their padding, without a length.
  void append_bytes(std::string_view bytes) {
    if (bytes.empty()) return;
    const size_t padded_size = get_padded_size(bytes.size());
    char* output = extend(padded_size);
    std::memset(output + padded_size - 4, 0, 4);
    std::memcpy(output, bytes.data(), bytes.size());
  }
  /// Appends a placeholder for `set_word` and returns its offset.
  size_t reserve_word() {
    write(uint32_t{0});
    return size_ - 4;
  }
  void set_word(size_t offset, uint32_t value) {
    boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(buffer_.data() + offset), value);
  }
  /// Discards the bytes from offset `size` on, and keeps the capacity.
  void truncate(size_t size) { size_ = size; }
  [[nodiscard]] size_t get_size() const { return size_; }
  [[nodiscard]] std::string_view get_bytes() const { return {buffer_.data(), size_}; }
  void fail() {}

 private:
  // Not inlined, so that `extend` is.
  [[gnu::noinline]] void grow_buffer(size_t size) {
    buffer_.resize(std::max(2 * buffer_.size(), size_ + size + 256));
  }

  void write(std::string_view value) {
    write(static_cast<uint32_t>(value.size()));
    append_bytes(value);
  }
  void write(const std::string& value) { write(std::string_view{value}); }
  template <size_t N>
  void write(const std::array<uint8_t, N>& value) {
    append_bytes(view_bytes(value));
  }
  template <typename T>
  void write(const std::vector<T>& values) {
    write(static_cast<uint32_t>(values.size()));
    for (const T& value : values) write(value);
  }
  template <typename T>
  void write(const std::optional<T>& value) {
    write(value.has_value());
    if (value) write(*value);
  }
  template <typename T>
  void write(const T& value) {
    if constexpr (std::is_integral_v<T> && sizeof(T) == 8) {
      boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(extend(8)), value);
    } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(extend(4)),
                                   static_cast<uint32_t>(value));
    } else if constexpr (requires { T::code_fields(*this, value); }) {
      T::code_fields(*this, value);
    } else if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write(field); });
    }
  }

  std::string buffer_;
  size_t size_ = 0;
};

/// Decodes from bytes that the caller keeps alive. `reader(a, b, c)` reads the values and returns
/// `is_valid()`. After the first error, every read fails and produces zero or empty values.
class XdrReader {
 public:
  /// Longer arrays are invalid, so that decoded size stays proportional to a small bound.
  static constexpr uint32_t kMaxArrayLength = 65536;

  XdrReader() = default;
  explicit XdrReader(std::string_view input) : input_(input) {}

  template <typename... Values>
  bool operator()(Values&... values) {
    (read(values), ...);
    return is_valid_;
  }
  template <typename T>
  T read_value() {
    T value{};
    read(value);
    return value;
  }
  /// Consumes `size` bytes and their padding.
  std::string_view take_bytes(size_t size) {
    if (get_padded_size(size) > input_.size()) {
      fail();
      return {};
    }
    const std::string_view bytes{input_.data(), size};
    input_.remove_prefix(get_padded_size(size));
    return bytes;
  }
  void fail() {
    is_valid_ = false;
    input_ = {};
  }
  [[nodiscard]] bool is_valid() const { return is_valid_; }
  [[nodiscard]] std::string_view get_remaining() const { return input_; }

 private:
  /// A longer array grows with the elements that are really there.
  static constexpr uint32_t kMaxReservedLength = 16;

  void read(std::string_view& value) { value = take_bytes(read_value<uint32_t>()); }
  void read(std::string& value) { value = read_value<std::string_view>(); }
  void read(bool& value) {
    const auto word = read_value<uint32_t>();
    if (word > 1) fail();
    value = word == 1;
  }
  template <size_t N>
  void read(std::array<uint8_t, N>& value) {
    const std::string_view bytes = take_bytes(N);
    value = {};
    if (is_valid_) std::memcpy(value.data(), bytes.data(), N);
  }
  template <typename T>
  void read(std::vector<T>& values) {
    const auto length = read_value<uint32_t>();
    if (length > kMaxArrayLength || length > input_.size() / 4) fail();
    values.clear();
    if (is_valid_) values.reserve(std::min(length, kMaxReservedLength));
    while (is_valid_ && values.size() < length) read(values.emplace_back());
  }
  template <typename T>
  void read(std::optional<T>& value) {
    value.reset();
    if (read_value<bool>()) value = read_value<T>();
  }
  template <typename T>
  void read(T& value) {
    if constexpr (std::is_integral_v<T> && sizeof(T) == 8) {
      const auto* bytes = reinterpret_cast<const unsigned char*>(take_bytes(8).data());
      value = bytes ? static_cast<T>(boost::endian::load_big_u64(bytes)) : T{};
    } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      const auto* bytes = reinterpret_cast<const unsigned char*>(take_bytes(4).data());
      value = bytes ? static_cast<T>(boost::endian::load_big_u32(bytes)) : T{};
    } else if constexpr (requires { T::code_fields(*this, value); }) {
      T::code_fields(*this, value);
    } else if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read(field); });
    }
  }

  std::string_view input_;
  bool is_valid_ = true;
};

template <typename... Values>
std::string encode_xdr(const Values&... values) {
  XdrWriter writer;
  writer(values...);
  return std::string{writer.get_bytes()};
}

}  // namespace rangefs
