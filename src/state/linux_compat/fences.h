#pragma once

// Linux repeats a pending call after it has lost its locks, and its programs continue. A change by
// path names no open, so the server cannot tell which changes a lost lock guarded. A Linux client
// that loses a lock is therefore *fenced*: all its changes fail, in every replica group.
//
// The group that had the lock owns the fence, and stores it in the row of the lock user. The other
// groups import it, and the lock passes on only after all of them have confirmed that.
//
// Linux builds its client owner for each server from the host name of the process that mounts it.
// A fence therefore has two IDs: the *fence ID*, which includes the owner and is the only one that
// release 0.5.0 knows, and the *boot ID*, which does not. Lists of fences and of hosts have both.
//
// These functions keep the index of the fences. Each requires the mutex of `records`.

#include "state/model/server_state.h"

namespace rangefs {

/// Linux uses this verifier to discard its state without a reboot.
inline constexpr nfs::Verifier kPurgeVerifier{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff};

/// Identifies one boot of a Linux client under one host name, whatever its certificate or address.
uint64_t make_fence_id(std::string_view owner, const nfs::Verifier& verifier);
inline uint64_t get_fence_id(const Client& client) {
  return make_fence_id(client.name.owner, client.verifier);
}

/// Identifies one boot of a network namespace, and a minor version, under all its host names.
uint64_t make_boot_id(std::string_view owner, const nfs::Verifier& verifier);
inline uint64_t get_boot_id(const Client& client) {
  return make_boot_id(client.name.owner, client.verifier);
}

/// Reads the imported fences. Call it before any other function.
void load_fences(ServerState& server);

/// The fence lasts until each `add_fence` has had its `erase_fence`.
void add_fence(KernelClientRecords& records, uint64_t fence_id);
void erase_fence(KernelClientRecords& records, uint64_t fence_id);

/// Whether this or another group has the fence.
bool has_fence(const KernelClientRecords& records, uint64_t fence_id);

/// Whether every peer group has stored this group's fence.
bool is_fence_confirmed(const KernelClientRecords& records, uint64_t fence_id);

/// The keys of the hosts with `id` as their fence ID or boot ID. Requires the records' mutex.
std::vector<uint64_t> list_host_ids(const KernelClientRecords& records, uint64_t id);

FenceList get_own_fences(const KernelClientRecords& records);

// As the methods of NfsServer.
void confirm_fences(KernelClientRecords& records, std::span<const uint64_t> applied_versions);
void import_fences(ServerState& server, const std::string& group,
                   std::span<const uint64_t> fence_ids, uint64_t applied_version);

}  // namespace rangefs
