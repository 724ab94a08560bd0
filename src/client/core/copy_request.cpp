#include "client/core/copy_request.h"

#include <fmt/core.h>

#include "client/core/simple_request.h"
#include "client/data/transfer.h"
#include "wire/copy_types.h"

namespace rangefs::client {
namespace {

constexpr uint64_t kMaxCopySize = uint64_t{8} * kMaxIoSize;

/// A rangefs server copies all of a part or nothing, so a call record shows its result. The parts
/// are sequential: one that passed a refused part would leave a hole in the destination.
struct CopyCall {
  OpenReference open;
  CopySource source;
  uint64_t offset = 0;
  MutationToken token;
  std::function<bool()> may_send;
  Callback<uint64_t> callback;
  std::array<FilePin, 2> pins;
};

/// `count` bytes have been copied. As in write(2), a lack of space after them gives a short count.
void finish_call(CopyCall& call, uint64_t count, const Result<void>& result) {
  const Range range{call.offset, call.source.range.length};
  call.open->file->cache.invalidate_range(range.offset, range.length);
  call.open->file->cache.end_change(range);
  for (FilePin& pin : call.pins) pin.release();
  const auto status = static_cast<nfs::Status>(result ? 0 : result.error().nfs_status);
  const bool lacks_space = status == nfs::Status::kDQuot || status == nfs::Status::kNoSpc;
  if (result || (lacks_space && count > 0)) return complete_once(call.callback, count);
  complete_once(call.callback, tl::make_unexpected(result.error()));
}

void submit_part(CoreState& core, const std::shared_ptr<CopyCall>& call, uint64_t position) {
  const auto size = std::min<uint64_t>(
      {core.session.get_max_io_size(), kMaxIoSize, call->source.range.length - position});
  const auto encoder = [=](CallBuilder& builder) {
    const FileState& source = *call->source.open->file;
    const FileState& file = *call->open->file;
    builder.add_operations(nfs::PutFhArgs{source.handle}, nfs::SaveFhArgs{},
                           nfs::PutFhArgs{file.handle});
    call->token.add_operation(builder, nfs::CopyArgs{source.open_stateid, file.open_stateid,
                                                     call->source.range.offset + position,
                                                     call->offset + position, size});
  };
  const auto decoder = [size](Reply& reply) -> Result<void> {
    nfs::CopyResult result;
    reply.skip_results(3);
    if (!reply.take_result(result) || result.count == size) return {};
    return tl::make_unexpected(make_errno_error(
        EIO, fmt::format("the server copied count={} of size={}", result.count, size)));
  };
  const auto finish_part = [&core, call, position, size](const Result<void>& result) {
    const uint64_t count = result ? position + size : position;
    if (!result || count == call->source.range.length) return finish_call(*call, count, result);
    submit_part(core, call, count);
  };
  const auto request = std::make_shared<SimpleRequest<void>>(core, encoder, decoder, finish_part);
  request->credentials = call->open->credentials;
  request->priority = Priority::kStorage;
  request->is_recorded = true;
  request->minor_version = 2;
  request->requires_open = true;
  request->requires_extensions = true;
  request->may_send = call->may_send;
  request->bind_to_file(*call->open->file);
  request->bind_to_source(*call->source.open->file);
  core.session.submit(request);
}

Result<void> check_copy(CoreState& core, const OpenInstance& open, const CopySource& source,
                        uint64_t offset) {
  if (!source.open || source.open->file == open.file ||
      source.open->node.handle.group_index != core.options.group_index) {
    return tl::make_unexpected(make_errno_error(
        EXDEV, "the source must be another file of the same client and replica group"));
  }
  if (std::max(offset, source.range.offset) > kMaxFileOffset - source.range.length) {
    return tl::make_unexpected(make_errno_error(
        EFBIG, fmt::format("copy source_offset={} offset={}", source.range.offset, offset)));
  }
  return check_open(core, *source.open, nfs::kShareRead);
}

}  // namespace

void copy_range(CoreState& core, const OpenReference& open, const CopySource& source,
                uint64_t offset, const std::function<bool()>& may_send,
                Callback<uint64_t> callback) {
  const uint64_t size = std::min(source.range.length, kMaxCopySize);
  const CopySource limited_source{source.open, {source.range.offset, size}};
  if (const auto valid = check_copy(core, *open, limited_source, offset); !valid || size == 0) {
    return callback(valid.map([] { return uint64_t{0}; }));
  }
  const auto submit = [&](const MutationToken& token, Callback<uint64_t> done) {
    FileState& file = *open->file;
    file.cache.begin_change({offset, size});
    const auto call = std::make_shared<CopyCall>(CopyCall{
        open, limited_source, offset, token, may_send, keep_writes_stable(file, std::move(done))});
    call->pins = {FilePin{core, open->file}, FilePin{core, source.open->file}};
    // Resending an earlier write after a crash would replace the copied bytes.
    call_when_file_stable(core, file, [&core, call] { submit_part(core, call, 0); });
  };
  submit_mutation(core, {open.get(), {offset, offset + size - 1}}, std::move(callback), submit);
}

}  // namespace rangefs::client
