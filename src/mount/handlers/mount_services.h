#pragma once

#include "mount/fencing/record_publisher.h"
#include "mount/fuse/handle_table.h"
#include "mount/fuse/interrupt_monitor.h"
#include "mount/fuse/library_file_server.h"
#include "mount/fuse/restarted_call_table.h"
#include "mount/inodes/fuse_kernel_cache.h"
#include "mount/names/directory_cache.h"
#include "mount/names/listed_entry_cache.h"
#include "mount/names/open_predictor.h"
#include "mount/names/temporary_file_table.h"
#include "mount/process/credential_cache.h"
#include "mount/process/procfs_inspector.h"
#include "posix/coherence/cache_coherence.h"
#include "posix/coherence/discard_notice_table.h"
#include "posix/coherence/wal_index_registry.h"
#include "posix/fencing/process_fence.h"
#include "posix/locks/open_description_table.h"

namespace rangefs::mount {

/// Of every write. The kernel tells a FUSE mount nothing of a `syncfs`, and waits for no request,
/// so an unstable write would outlast it. See journal/bugs/mount/mount-syncfs.md.
inline constexpr client::Stability kWriteStability = client::Stability::kStable;

/// The components that the handlers of one mount share.
struct MountServices {
  /// `mountpoint` is a canonical path.
  MountServices(client::Client& connection, Scheduler& task_scheduler, const client::Node& root,
                const std::string& mountpoint, bool has_shared_mappings_option)
      : client(connection),
        scheduler(task_scheduler),
        allows_shared_mappings(has_shared_mappings_option),
        inodes(root),
        kernel_cache(connection, inodes, link_removals, mountpoint) {}

  /// False if the next path through `directory` must send a GETATTR: the server may deny its
  /// search, or a restarted call waits there.
  [[nodiscard]] bool may_cache_directory(const Inode& directory,
                                         const client::Attributes& attributes) {
    return is_searchable_by_all(get_security(attributes)) &&
           !restarted_calls.is_awaiting_getattr(directory.node_id);
  }

  client::Client& client;
  Scheduler& scheduler;
  const bool allows_shared_mappings;
  bool uses_acls = true;    ///< Whether the kernel evaluates them. Set it before the first request.
  std::string export_path;  ///< Of the mount's root. Set it before the first request.
  LibraryFileServer server{client};
  ProcfsInspector processes;
  CredentialCache credentials;

  InodeTable inodes;
  LinkRemovalTable link_removals;
  MappedInodeList mapped_inodes;
  HandleTable<OpenHandle> files;
  /// The library's deadlock detection keeps it after the mount has ended.
  const std::shared_ptr<OpenDescriptionTable> descriptions =
      std::make_shared<OpenDescriptionTable>(processes);

  DirectoryCache directory_cache{client};
  ListedEntryCache listed_entries{client};
  TemporaryFileTable temporary_files{client, directory_cache};
  RestartedCallTable restarted_calls;
  OpenPredictor open_predictor{client};
  WalIndexRegistry wal_indexes;

  FuseKernelCache kernel_cache;
  PageInvalidator invalidator{scheduler, kernel_cache};
  StoreFence store_fence{scheduler, mapped_inodes, invalidator, allows_shared_mappings};
  CacheCoherence coherence{scheduler, server, processes, kernel_cache, store_fence};
  DiscardNoticeTable discard_notices;

  RecordPublisher fence_publisher;
  ProcessFence fence{scheduler, server, processes, fence_publisher, store_fence};
  InterruptMonitor interrupts{client};
};

}  // namespace rangefs::mount
