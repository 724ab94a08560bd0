#include "client/core/copy_request.h"

#include <fmt/core.h>

#include "client/core/simple_request.h"
#include "client/data/transfer.h"
#include "wire/copy_types.h"

namespace rangefs::client {
namespace {

/// The requests of a call are concurrent, so they share their log syncs.
constexpr uint64_t kMaxCopySize = uint64_t{8} * kMaxIoSize;

/// A rangefs server copies all of a part or nothing, so a call record shows its result.
struct CopyCall {
  OpenReference open;
  CopySource source;
  uint64_t offset = 0;
  MutationToken token;
  std::function<bool()> may_send;
  Callback<uint64_t> callback;
  uint64_t pending_size = source.range.length;
  std::optional<Error> error;
};

void finish_part(CopyCall& call, uint64_t size, const Result<void>& result) {
  if (!result && !call.error) call.error = result.error();
  if ((call.pending_size -= size) > 0) return;
  const Range range{call.offset, call.source.range.length};
  call.open->file->cache.invalidate_range(range.offset, range.length);
  call.open->file->cache.end_change(range);
  if (call.error) return complete_once(call.callback, tl::make_unexpected(*call.error));
  complete_once(call.callback, range.length);
}

void submit_part(CoreState& core, const std::shared_ptr<CopyCall>& call, uint64_t position,
                 uint64_t size) {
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
  const auto request = std::make_shared<SimpleRequest<void>>(
      core, encoder, decoder,
      [=](const Result<void>& result) { finish_part(*call, size, result); });
  request->credentials = call->open->credentials;
  request->priority = Priority::kStorage;
  request->is_recorded = true;
  request->minor_version = 2;
  request->requires_open = true;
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
  if (!core.session.has_extensions()) return tl::make_unexpected(make_errno_error(EOPNOTSUPP));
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
    // Resending an earlier write after a crash would replace the copied bytes.
    call_when_file_stable(
        core, file,
        [&core, call, size,
         pins = std::array{FilePin{core, open->file}, FilePin{core, source.open->file}}]() mutable {
          const uint64_t part_size = std::min<uint64_t>(core.session.get_max_io_size(), kMaxIoSize);
          for (uint64_t position = 0; position < size; position += part_size) {
            submit_part(core, call, position, std::min(part_size, size - position));
          }
          for (FilePin& pin : pins) pin.release();
        });
  };
  submit_mutation(core, {open.get(), {offset, offset + size - 1}}, std::move(callback), submit);
}

}  // namespace rangefs::client
