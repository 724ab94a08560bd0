#include "client/core/sparse_requests.h"

#include <fmt/core.h>

#include "client/core/simple_request.h"
#include "client/model/pending_changes.h"

namespace rangefs::client {
namespace {

template <typename T>
void submit_file_request(CoreState& core, const OpenReference& open, Effect effect, auto args,
                         typename SimpleRequest<T>::Decoder decoder, Callback<T> callback) {
  const auto encoder = [open, args](nfs::CompoundBuilder& builder) mutable {
    args.stateid = open->file->open_stateid;
    builder.add_operations(nfs::PutFhArgs{open->file->handle}, args);
  };
  auto finish = [callback = std::move(callback)](Result<T> result) {
    const auto status = static_cast<nfs::Status>(result ? 0 : result.error().nfs_status);
    if (status == nfs::Status::kMinorVersMismatch || status == nfs::Status::kOpIllegal) {
      result.error().system_errno = EOPNOTSUPP;
    }
    callback(std::move(result));
  };
  auto& request = submit_request<T>(core, open->credentials, effect, encoder, std::move(decoder),
                                    std::move(finish));
  request.minor_version = 2;
  request.requires_open = true;
  request.bind_to_file(*open->file);
}

template <typename Args>
void change_space(CoreState& core, const OpenReference& open, Range range,
                  Callback<void> callback) {
  if (auto usable = check_change(core, *open); !usable) {
    return callback(std::move(usable));
  }
  if (range.length == kToEndOfFile) range.length -= range.offset;
  if (range.length == 0 || range.length > UINT64_MAX - range.offset) {
    return callback(tl::make_unexpected(
        make_errno_error(EINVAL, fmt::format("offset={} length={}", range.offset, range.length))));
  }
  // An allocation changes only the size.
  const Range changed_range = Args::kOp == nfs::Op::kDeallocate ? range : Range{0, 0};
  open->file->cache.begin_change(changed_range);
  callback = get_pending_changes(core).track_change(
      core, *open->file, {range.offset, range.offset + range.length - 1}, std::move(callback));
  Callback<void> finish = [file = open->file, changed_range,
                           callback = std::move(callback)](Result<void> result) {
    file->cache.invalidate_range(changed_range.offset, changed_range.length);
    file->cache.end_change(changed_range);
    callback(std::move(result));
  };
  // Resending an earlier write after a crash would fill the hole again.
  auto submit = [&core, open, range, finish = keep_writes_stable(*open->file, std::move(finish)),
                 pin = FilePin{core, open->file}]() mutable {
    const auto decoder = [](Reply& reply) {
      reply.skip_results(2);
      return Result<void>{};
    };
    submit_file_request<void>(core, open, Effect::kModifies,
                              Args{.offset = range.offset, .length = range.length}, decoder,
                              std::move(finish));
    pin.release();
  };
  call_when_file_stable(core, *open->file, std::move(submit));
}

}  // namespace

void allocate_range(CoreState& core, const OpenReference& open, Range range,
                    Callback<void> callback) {
  change_space<nfs::AllocateArgs>(core, open, range, std::move(callback));
}

void deallocate_range(CoreState& core, const OpenReference& open, Range range,
                      Callback<void> callback) {
  change_space<nfs::DeallocateArgs>(core, open, range, std::move(callback));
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
  submit_file_request<uint64_t>(core, open, Effect::kReadOnly,
                                nfs::SeekArgs{.offset = offset, .content = content}, decoder,
                                std::move(callback));
}

}  // namespace rangefs::client
