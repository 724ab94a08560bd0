#include "client/core/sparse_requests.h"

#include <fmt/core.h>

#include "client/core/simple_request.h"

namespace rangefs::client {
namespace {

template <typename T>
void configure_request(SimpleRequest<T>& request, FileState& file) {
  request.minor_version = 2;
  request.requires_open = true;
  request.bind_to_file(file);
}

template <typename Args>
void submit_space_change(CoreState& core, const MutationToken& token, const OpenReference& open,
                         Range range, const std::function<bool()>& may_send,
                         Callback<void> callback) {
  // An allocation changes only the size.
  const Range changed_range = Args::kOp == nfs::Op::kDeallocate ? range : Range{0, 0};
  open->file->cache.begin_change(changed_range);
  Callback<void> finish = [file = open->file, changed_range,
                           callback = std::move(callback)](Result<void> result) {
    file->cache.invalidate_range(changed_range.offset, changed_range.length);
    file->cache.end_change(changed_range);
    callback(std::move(result));
  };
  const auto encoder = [open, range](CallBuilder& builder, const MutationToken& permission) {
    builder.add_operations(nfs::PutFhArgs{open->file->handle});
    permission.add_operation(builder, Args{open->file->open_stateid, range.offset, range.length});
  };
  // Resending an earlier write after a crash would fill the hole again.
  auto submit = [&core, token, open, encoder, may_send,
                 finish = keep_writes_stable(*open->file, std::move(finish)),
                 pin = FilePin{core, open->file}]() mutable {
    const auto decoder = [](Reply& reply) {
      reply.skip_results(2);
      return Result<void>{};
    };
    auto& request = submit_change<void>(core, token, open->credentials, encoder, decoder,
                                        convert_version_errors(std::move(finish)));
    configure_request(request, *open->file);
    request.may_send = may_send;
    pin.release();
  };
  call_when_file_stable(core, *open->file, std::move(submit));
}

template <typename Args>
void change_space(CoreState& core, const OpenReference& open, Range range,
                  const std::function<bool()>& may_send, Callback<void> callback) {
  if (range.length == kToEndOfFile) range.length -= range.offset;
  if (range.length == 0 || range.length > UINT64_MAX - range.offset) {
    return callback(tl::make_unexpected(
        make_errno_error(EINVAL, fmt::format("offset={} length={}", range.offset, range.length))));
  }
  submit_mutation(core, {open.get(), {range.offset, range.offset + range.length - 1}},
                  std::move(callback), [&](const MutationToken& token, Callback<void> done) {
                    submit_space_change<Args>(core, token, open, range, may_send, std::move(done));
                  });
}

}  // namespace

void allocate_range(CoreState& core, const OpenReference& open, Range range,
                    const std::function<bool()>& may_send, Callback<void> callback) {
  change_space<nfs::AllocateArgs>(core, open, range, may_send, std::move(callback));
}

void deallocate_range(CoreState& core, const OpenReference& open, Range range,
                      const std::function<bool()>& may_send, Callback<void> callback) {
  change_space<nfs::DeallocateArgs>(core, open, range, may_send, std::move(callback));
}

void find_content(CoreState& core, const OpenReference& open, nfs::DataContent content,
                  uint64_t offset, Callback<uint64_t> callback) {
  if (const auto usable = check_open(core, *open); !usable) {
    return callback(tl::make_unexpected(usable.error()));
  }
  const auto decoder = [content](Reply& reply) -> Result<uint64_t> {
    nfs::SeekResult result;
    reply.skip_results(1);
    if (reply.take_result(result) && content == nfs::DataContent::kData && result.is_end_of_file) {
      return tl::make_unexpected(make_errno_error(ENXIO));
    }
    return result.offset;
  };
  const auto encoder = [open, offset, content](CallBuilder& builder) {
    builder.add_operations(nfs::PutFhArgs{open->file->handle},
                           nfs::SeekArgs{open->file->open_stateid, offset, content});
  };
  configure_request(submit_query<uint64_t>(core, open->credentials, encoder, decoder,
                                           convert_version_errors(std::move(callback))),
                    *open->file);
}

}  // namespace rangefs::client
