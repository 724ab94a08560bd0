#pragma once

#include <functional>
#include <list>

#include "client/session/request.h"

namespace rangefs::client {

struct FileState;

/// Optional requests that are not worth a round trip. Each waits for a READ or WRITE whose compound
/// can carry it. Not thread-safe.
class PiggybackQueue {
 public:
  /// Returns null if the request is no longer needed, or not permitted now.
  using RequestFactory = std::function<std::shared_ptr<Request>(FileState&)>;

  /// `earliest_time` must not decrease between calls. A full queue drops its oldest entry.
  void add_request(FileState& file, TimePoint earliest_time, RequestFactory make_request);
  /// Removes and returns the first request for a compound with `credentials`, or null. That
  /// compound changes `written_file`, which may be null.
  std::shared_ptr<Request> take_request(TimePoint now, const CallCredentials& credentials,
                                        const FileState* written_file);

 private:
  struct Entry {
    std::weak_ptr<FileState> file;
    TimePoint earliest_time;
    RequestFactory make_request;
  };

  std::list<Entry> entries_;
};

}  // namespace rangefs::client
