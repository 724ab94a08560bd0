#include "client/authority/delegation_request.h"

#include "client/data/uncommitted_writes.h"

namespace rangefs::client {

void DelegationRequest::submit_when_writes_stable() {
  call_when_writes_stable(core_, [self = share(this)] {
    if (self->file_->final_error || self->epoch_ != self->core_.session.get_epoch()) return;
    self->begin_return();
    self->core_.session.submit(self);
  });
}

}  // namespace rangefs::client
