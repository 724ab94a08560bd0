#pragma once

#include <functional>
#include <list>

#include "client/session/request.h"

namespace rangefs::client {

/// Optional requests that are not worth a round trip. Each waits for a READ or WRITE whose compound
/// can carry it. Not thread-safe.
class PiggybackQueue {
 public:
  /// Returns null if the request is no longer needed, or not permitted now.
  using RequestFactory = std::function<std::shared_ptr<Request>()>;

  /// `earliest_time` must not decrease between calls. A full queue drops its oldest entry.
  void add_request(uint64_t file_serial, EncodedCredentials credentials, TimePoint earliest_time,
                   RequestFactory make_request);
  /// Removes and returns the first request for a compound with `credentials`, or null. That
  /// compound changes the file with `written_file_serial`, or none if that is 0.
  std::shared_ptr<Request> take_request(TimePoint now, const CallCredentials& credentials,
                                        uint64_t written_file_serial);

 private:
  struct Entry {
    uint64_t file_serial = 0;
    EncodedCredentials credentials;
    TimePoint earliest_time;
    RequestFactory make_request;
  };

  std::list<Entry> entries_;
};

}  // namespace rangefs::client
