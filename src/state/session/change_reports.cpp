#include "state/session/change_reports.h"

#include "state/model/filehandles.h"
#include "state/session/callbacks.h"
#include "state/session/change_leases.h"

namespace rangefs {
namespace {

constexpr size_t kMaxListedFileCount = 4096;

/// Requires `client.mutex`. Returns the change's serial.
uint64_t add_change(Client& client, FileId file_id) {
  ChangedFiles& changes = client.changed_files;
  if (changes.serials.size() > 2 * client.files.size()) {
    absl::erase_if(changes.serials,
                   [&](const auto& entry) { return !client.files.contains(entry.first); });
  }
  return changes.serials[file_id] = ++changes.last_serial;
}

bool has_readable_open(const Holder& holder) {
  return std::any_of(holder.opens.begin(), holder.opens.end(), [](const auto& entry) {
    return (entry.second.access & nfs::kShareRead) != 0;
  });
}

void run_due_waiters(EventContext& context, Client& client) {
  std::vector<std::function<void(EventContext&)>> actions;
  {
    const std::scoped_lock lock{client.mutex};
    client.changed_files.waiters.remove_if([&](const ChangedFiles::Waiter& waiter) {
      const bool is_due = waiter.serial <= client.changed_files.acknowledged_serial ||
                          waiter.deadline <= context.server.get_lease_time();
      if (is_due) actions.push_back(waiter.action);
      return is_due;
    });
  }
  for (const auto& action : actions) action(context);
}

}  // namespace

void report_change(Compound& compound, FileState& file, bool may_resize) {
  ServerState& server = compound.get_server();
  // A resend has waited before. Two mounts that both resend could not answer each other.
  const bool is_resend = compound.get_client().is_resending_writes();
  for (const auto& [client_serial, holder] : file.holders) {
    if (!is_change_reported(compound, *holder, may_resize)) continue;
    Client& client = *holder->client;
    ChangedFiles& changes = client.changed_files;
    // Past its copy of the size the kernel reads no page, so nothing would request a watch.
    const bool is_triggered =
        std::exchange(holder->is_watching, false) ||
        (may_resize && (holder->is_watching_size || has_readable_open(*holder)));
    bool needs_callback = false;
    {
      const std::scoped_lock lock{client.mutex};
      if (is_triggered) {
        needs_callback = changes.triggered_serial <= changes.listed_serial;
        if (changes.triggered_serial <= changes.acknowledged_serial) {
          changes.acknowledgement_deadline =
              server.get_lease_time() + kChangeAcknowledgementTimeout;
        }
        holder->triggered_serial = changes.triggered_serial = add_change(client, file.id);
      } else if (may_resize) {
        add_change(client, file.id);
      }
      if (holder->triggered_serial <= changes.acknowledged_serial) holder->triggered_serial = 0;
    }
    // Until the acknowledgement, the pages from before an earlier writer's change are still cached.
    if (holder->triggered_serial != 0 && !is_resend) {
      compound.triggered_watches.push_back({holder->client, holder->triggered_serial});
    }
    if (!needs_callback) continue;
    auto callback = std::make_shared<Callback>();
    callback->op = nfs::CallbackOp::kFilesChanged;
    // If it is dropped, the flag in the client's next reply has the same effect.
    send_callback(server, client, std::move(callback));
  }
}

uint32_t get_change_flags(const ServerState& server, const Client& client) {
  const ChangedFiles& changes = client.changed_files;
  return (changes.last_serial > changes.listed_serial ? nfs::kSequenceFilesChanged : 0) |
         (changes.triggered_serial > changes.listed_serial ? nfs::kSequenceWatchTriggered : 0) |
         get_change_lease_flags(server, client);
}

bool defer_until_acknowledged(EventContext& context, const TriggeredWatch& watch,
                              std::function<void(EventContext&)> action) {
  ChangedFiles& changes = watch.client->changed_files;
  const std::scoped_lock lock{watch.client->mutex};
  const LeaseTime deadline = changes.acknowledgement_deadline;
  if (watch.serial <= changes.acknowledged_serial || deadline <= context.server.get_lease_time()) {
    return false;
  }
  changes.waiters.push_back({watch.serial, deadline, std::move(action)});
  // The timer owns the client, so that `action` runs even if the client is revoked first.
  context.server.timers.add_timer(
      deadline, [client = watch.client](EventContext& later) { run_due_waiters(later, *client); });
  return true;
}

Status acknowledge_changes(EventContext& context, Client& client, uint64_t serial) {
  uint64_t recall_id = 0;
  {
    const std::scoped_lock lock{client.mutex};
    ChangedFiles& changes = client.changed_files;
    if (serial > changes.last_serial) return Status::kInval;
    if (serial <= changes.acknowledged_serial) return Status::kOk;
    changes.acknowledged_serial = serial;
    changes.acknowledgement_deadline =
        context.server.get_lease_time() + kChangeAcknowledgementTimeout;
    if (serial >= changes.recall_serial) recall_id = changes.recall_id;
  }
  if (recall_id != 0) end_lease_recall(context, recall_id);
  run_due_waiters(context, client);
  return Status::kOk;
}

NfsResult<nfs::ListChangedFilesResult> list_changed_files(EventContext& context, Client& client,
                                                          const nfs::ListChangedFilesArgs& args) {
  RANGEFS_RETURN_IF_ERROR(acknowledge_changes(context, client, args.acknowledged_serial));
  ServerState& server = context.server;
  ChangedFiles& changes = client.changed_files;
  nfs::ListChangedFilesResult result;
  std::vector<std::pair<uint64_t, FileId>> entries;
  {
    const std::scoped_lock lock{client.mutex};
    // The client no longer reads this reply, so it must not clear the flags.
    if (args.sequence <= changes.sequence) return Failure{Status::kOldStateid};
    changes.sequence = args.sequence;
    if (args.lists_all) {
      for (const auto& [file_id, record] : client.files) add_change(client, file_id);
    }
    absl::erase_if(changes.serials, [&](const auto& entry) {
      return entry.second <= changes.acknowledged_serial || !client.files.contains(entry.first);
    });
    for (const auto& [file_id, serial] : changes.serials) entries.emplace_back(serial, file_id);
    std::ranges::sort(entries);
    result.has_more = entries.size() > kMaxListedFileCount;
    if (result.has_more) entries.resize(kMaxListedFileCount);
    result.serial = result.has_more ? entries.back().first : changes.last_serial;
    result.has_waiting_writer = changes.triggered_serial > changes.acknowledged_serial;
    changes.listed_serial = result.serial;
    grant_change_lease(server, client);
  }
  for (const auto& [serial, file_id] : entries) {
    // The writer holds the mutex from its report until its change is made.
    const LockedFile file = server.files.lock_file_if_present(file_id);
    if (const auto metadata = server.store.get_metadata(file_id)) {
      result.files.push_back(
          {encode_filehandle(server, file_id, metadata->generation), metadata->size});
    }
  }
  return result;
}

}  // namespace rangefs
