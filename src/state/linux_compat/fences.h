#pragma once

// Linux repeats a pending call after it has lost its locks, and its programs continue. A change by
// path names no open, so the server cannot tell which changes a lost lock guarded. A Linux client
// that loses a lock is therefore *fenced*: all its changes fail, in every replica group.
//
// The group that had the lock owns the fence, and stores it in the row of the lock user. The other
// groups import it, and the lock passes on only after all of them have confirmed that.
//
// These functions keep the index of the fences. Each requires the mutex of `records`.

#include "state/model/server_state.h"

namespace rangefs {

/// Linux uses this verifier to discard its state without a reboot.
inline constexpr nfs::Verifier kPurgeVerifier{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff};

/// Identifies one boot of a Linux client in every group, whatever its certificate or address.
uint64_t make_fence_id(std::string_view owner, const nfs::Verifier& verifier);
inline uint64_t get_fence_id(const Client& client) {
  return make_fence_id(client.name.owner, client.verifier);
}

/// Reads the imported fences. Call it before any other function.
void load_fences(ServerState& server);

void add_fence(KernelClientRecords& records, uint64_t fence_id);
void erase_fence(KernelClientRecords& records, uint64_t fence_id);

/// Whether this or another group has the fence.
bool has_fence(const KernelClientRecords& records, uint64_t fence_id);

/// Whether every peer group has stored this group's fence.
bool is_fence_confirmed(const KernelClientRecords& records, uint64_t fence_id);

FenceList get_own_fences(const KernelClientRecords& records);

// As the methods of NfsServer.
void confirm_fences(KernelClientRecords& records, std::span<const uint64_t> applied_versions);
void import_fences(ServerState& server, const std::string& group,
                   std::span<const uint64_t> fence_ids);

}  // namespace rangefs
