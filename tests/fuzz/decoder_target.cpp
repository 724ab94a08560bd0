#include "base/check.h"
#include "fuzz/operations.h"
#include "fuzz/targets.h"

namespace rangefs {
namespace {

using namespace boost::mp11;

template <typename Operation>
using ArgsOf = typename Operation::Args;
template <typename Operation>
using ResultOf = typename Operation::Result;

using WireTypes = mp_unique<mp_append<
    mp_transform<ArgsOf, nfs::Operations>,
    mp_remove<mp_transform<ResultOf, nfs::Operations>, nfs::ReadDirResult>,
    mp_list<CallHeader, ReplyHeader, AuthSys, nfs::CompoundHeader, nfs::CallbackHeader,
            nfs::CompoundReplyHeader, nfs::DirectoryEntry, nfs::LockDenied,
            nfs::CallbackSequenceArgs, nfs::CallbackSequenceResult, nfs::CallbackRecallArgs,
            nfs::CallbackGetAttrArgs, nfs::CallbackNotifyLockArgs>>>;

std::vector<std::string> assemble_records(std::string_view stream, size_t read_size) {
  std::vector<std::string> records;
  RecordAssembler assembler;
  for (size_t offset = 0; offset < stream.size(); offset += read_size) {
    // A copy, so that AddressSanitizer detects a view that outlives its input.
    const std::string bytes(stream.substr(offset, read_size));
    std::string_view input = bytes;
    std::string_view record;
    RecordAssembler::Outcome outcome{};
    while ((outcome = assembler.take_record(input, record)) == RecordAssembler::Outcome::kRecord) {
      records.emplace_back(record);
    }
    if (outcome == RecordAssembler::Outcome::kTooLarge) {
      records.emplace_back("too large");
      break;
    }
    RANGEFS_CHECK(assembler.get_buffered_size() <= offset + bytes.size());
  }
  return records;
}

}  // namespace

void fuzz_decoders(std::string_view input) {
  mp_for_each<WireTypes>([input](auto value) {
    if (!XdrReader{input}(value)) return;
    const std::string encoded = encode_xdr(value);
    XdrReader reader{encoded};
    decltype(value) copy{};
    RANGEFS_CHECK(reader(copy) && reader.get_remaining().empty());
    RANGEFS_CHECK(encode_xdr(copy) == encoded);
  });
}

void fuzz_framing(std::string_view input) {
  if (input.empty()) return;
  const size_t read_size = 1 + static_cast<uint8_t>(input.back());
  RANGEFS_CHECK(assemble_records(input, read_size) == assemble_records(input, input.size()));
}

}  // namespace rangefs
