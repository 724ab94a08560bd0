#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "posix/files/inode.h"
#include "posix/platform/file_server.h"

namespace rangefs::posix {

/// A direct read into a shared mapping is lost if its page is dropped, and the mount does not see
/// every such read. So after another client's change of `inode`, this compares the cached pages
/// under local exclusive locks with the server's. It calls `callback` once, with the ranges that
/// need no drop: sorted, disjoint and page-aligned. Request loop only.
void find_current_locked_ranges(Scheduler& scheduler, FileServer& server,
                                const std::shared_ptr<Inode>& inode,
                                const std::function<void(std::vector<client::Range>)>& callback);

}  // namespace rangefs::posix
