#include "state/linux_compat/attribute_queries.h"

#include "state/model/filehandles.h"
#include "state/session/callbacks.h"

namespace rangefs {
namespace {

using nfs::Attr;

const nfs::Bitmap kQueried{Attr::kChange, Attr::kSize};
const nfs::Bitmap kDataDependent = kQueried | nfs::Bitmap{Attr::kTimeModify, Attr::kTimeMetadata};

/// Calls `visit(state, metadata)` for each file whose holder may know more than the server.
void visit_cached_files(Compound& compound, std::span<FileMetadata> files, auto visit) {
  for (FileMetadata& metadata : files) {
    if (metadata.type != FileType::kRegular) continue;
    const LockedFile file = compound.get_server().files.lock_file_if_present(metadata.file_id);
    const Delegation* writer = file ? file->delegations.get_writer() : nullptr;
    if (writer != nullptr && writer->client != &compound.get_client() &&
        !writer->client->is_rangefs_library) {
      visit(*file, metadata);
    }
  }
}

void apply_report(ServerState& server, FileState& file, const nfs::Attributes& report) {
  const Delegation& delegation = *file.delegations.get_writer();
  const auto stored = server.store.get_metadata(file.id);
  if (!stored || (kQueried - report.mask).has_any()) return;
  const bool is_modified =
      report.change != delegation.granted_change || report.size != stored->size;
  file.delegations.set_reported_size(is_modified ? std::optional{report.size} : std::nullopt);
  if (is_modified) server.advance_modify_time(file.id);
}

void handle_attribute_reply(EventContext& context, const Client& client, const Callback& callback,
                            XdrReader* reader) {
  if (nfs::Attributes report; reader != nullptr && (*reader)(report)) {
    const LockedFile file = context.server.files.lock_file_if_present(callback.file_id);
    if (file && file->is_delegated_to(client)) apply_report(context.server, *file, report);
  }
  if (--callback.query->unanswered_count > 0) return;
  if (auto compound = callback.query->compound.lock()) wake_compound(context, std::move(compound));
}

void send_query(Compound& compound, const FileState& file) {
  ServerState& server = compound.get_server();
  std::shared_ptr<AttributeQuery>& query = compound.progress.attribute_query;
  if (!query) {
    if (!try_park(compound)) return;
    query = std::make_shared<AttributeQuery>();
    query->compound = compound.weak_from_this();
    // No file lists this compound, so a timer owns it.
    server.timers.add_timer(compound.park_deadline,
                            [parked = compound.shared_from_this()](EventContext& context) {
                              wake_compound(context, parked);
                            });
  }
  auto callback = std::make_shared<Callback>();
  callback->op = nfs::CallbackOp::kGetAttr;
  callback->file_id = file.id;
  callback->query = query;
  callback->handle_reply = handle_attribute_reply;
  callback->arguments = encode_xdr(
      nfs::CallbackGetAttrArgs{encode_filehandle(server, file.id, file.generation), kQueried});
  ++query->unanswered_count;
  if (!send_callback(server, *file.delegations.get_writer()->client, std::move(callback))) {
    --query->unanswered_count;
  }
}

}  // namespace

Status query_delegation_holders(Compound& compound, const nfs::Bitmap& mask,
                                std::span<FileMetadata> files) {
  if (!(mask & kDataDependent).has_any()) return Status::kOk;
  const std::shared_ptr<AttributeQuery>& query = compound.progress.attribute_query;
  if (!query) {
    visit_cached_files(compound, files,
                       [&](const FileState& file, FileMetadata&) { send_query(compound, file); });
  }
  if (!query) return Status::kOk;
  if (query->unanswered_count > 0 && try_park(compound)) return kSuspended;
  visit_cached_files(compound, files, [&](const FileState& file, FileMetadata& metadata) {
    metadata = compound.get_store().get_metadata(file.id).value_or(metadata);
    metadata.size = file.delegations.get_writer()->reported_size.value_or(metadata.size);
  });
  return Status::kOk;
}

}  // namespace rangefs
