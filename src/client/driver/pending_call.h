#pragma once

#include <sys/types.h>

#include <boost/intrusive/list.hpp>

#include "rangefs/error.h"

namespace rangefs::client {

/// A call of the application whose result is not yet reported. The driver lists these, so that it
/// can end them without the cores. Linking, unlinking and `fail_call` allocate nothing.
class PendingCall : public boost::intrusive::list_base_hook<
                        boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  using List = boost::intrusive::list<PendingCall, boost::intrusive::constant_time_size<false>>;

  virtual void fail_call(const Error& error) = 0;
  /// Ends the call without a result, at the destruction of the driver.
  virtual void discard_call() {}

  pid_t thread_id = 0;  ///< Of the caller, once it waits for the result.

 protected:
  ~PendingCall() = default;
};

}  // namespace rangefs::client
