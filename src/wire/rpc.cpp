#include "wire/rpc.h"

#include <algorithm>

namespace rangefs {
namespace {

constexpr uint32_t kLastFragmentFlag = 0x80000000;
constexpr size_t kMaxMachineNameSize = 255;

}  // namespace

void AuthSys::code_fields(XdrWriter& writer, const AuthSys& self) {
  writer(self.stamp, self.machine_name, self.uid, self.gid,
         static_cast<uint32_t>(self.groups.size()));
  for (const uint32_t group : self.groups) writer(group);
}

void AuthSys::code_fields(XdrReader& reader, AuthSys& self) {
  uint32_t group_count = 0;
  reader(self.stamp, self.machine_name, self.uid, self.gid, group_count);
  if (group_count > kMaxGroupCount || self.machine_name.size() > kMaxMachineNameSize) {
    return reader.fail();
  }
  self.groups.resize(group_count);
  for (uint32_t& group : self.groups) reader(group);
}

void begin_record(XdrWriter& writer, uint32_t xid, MessageType type) {
  writer.truncate(0);
  writer(uint32_t{0}, xid, type);
}

std::string_view finish_record(XdrWriter& writer) {
  writer.set_word(0, kLastFragmentFlag | (writer.get_size() - kRecordMarkerSize));
  return writer.get_bytes();
}

RecordAssembler::Outcome RecordAssembler::take_record(std::string_view& input,
                                                      std::string_view& record) {
  if (is_buffer_returned_) {
    std::string{}.swap(buffer_);
    is_buffer_returned_ = false;
  }
  while (true) {
    while (marker_size_ < kRecordMarkerSize) {
      if (input.empty()) return Outcome::kNeedsInput;
      marker_ = marker_ << 8 | static_cast<uint8_t>(input.front());
      input.remove_prefix(1);
      ++marker_size_;
      remaining_size_ = marker_ & ~kLastFragmentFlag;
    }
    if (buffer_.size() + remaining_size_ > kMaxRecordSize) return Outcome::kTooLarge;

    const std::string_view bytes = input.substr(0, remaining_size_);
    input.remove_prefix(bytes.size());
    remaining_size_ -= bytes.size();
    const bool is_complete = remaining_size_ == 0 && (marker_ & kLastFragmentFlag) != 0;
    if (remaining_size_ == 0) marker_size_ = 0;
    if (is_complete && buffer_.empty()) {
      record = bytes;
      return Outcome::kRecord;
    }
    buffer_.append(bytes);
    if (is_complete) {
      record = buffer_;
      is_buffer_returned_ = true;
      return Outcome::kRecord;
    }
    if (remaining_size_ > 0) return Outcome::kNeedsInput;
  }
}

}  // namespace rangefs
