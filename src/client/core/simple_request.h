#pragma once

#include "client/data/uncommitted_writes.h"
#include "client/fencing/mutation.h"
#include "client/session/errors.h"

namespace rangefs::client {

/// One compound that creates no state. It is retried after NFS4ERR_DELAY and NFS4ERR_GRACE.
template <typename T>
class SimpleRequest final : public Request {
 public:
  using Encoder = std::function<void(CallBuilder&)>;
  /// Its value is ignored if it leaves the reply with a failed status.
  using Decoder = std::function<Result<T>(Reply&)>;

  SimpleRequest(CoreState& core, Encoder encoder, Decoder decoder, Callback<T> callback)
      : core_(core),
        encoder_(std::move(encoder)),
        decoder_(std::move(decoder)),
        callback_(std::move(callback)) {}

  /// Orders the request after a resend of the uncommitted writes to `file`, and fails it if the
  /// file's state is lost.
  void bind_to_file(FileState& file) { pin_ = FilePin{core_, file.shared_from_this()}; }

  /// The same for a second file, which the request reads.
  void bind_to_source(FileState& file) { source_pin_ = FilePin{core_, file.shared_from_this()}; }

  void set_interruption(RequestId id, Timeout timeout) {
    interruption_.arm(core_, id, timeout,
                      [self = share(this)](const Error& error) { self->handle_failure(error); });
  }

  bool encode(CallBuilder& builder) override {
    if (core_.final_error) handle_failure(*core_.final_error);
    if (stop_token.stop_requested()) handle_failure({.code = ErrorCode::kCancelled});
    if (pin_.get() != nullptr && pin_->final_error && requires_open) {
      handle_failure(*pin_->final_error);
    }
    if (source_pin_.get() != nullptr && source_pin_->final_error)
      handle_failure(*source_pin_->final_error);
    if (!callback_ || defer_during_recovery(core_, pin_.get(), *this)) return false;
    if (source_pin_.get() != nullptr && defer_during_recovery(core_, source_pin_.get(), *this))
      return false;
    if (requires_extensions && !core_.session.has_extensions()) {
      handle_failure(make_errno_error(EOPNOTSUPP));
      return false;
    }
    if (may_send && !may_send()) {
      handle_failure({.code = ErrorCode::kCancelled});
      return false;
    }
    encoder_(builder);
    return true;
  }

  void handle_reply(Reply& reply) override {
    if (!is_idempotent) ++core_.namespace_version;
    Result<T> result = decoder_(reply);
    const nfs::Status status = reply.get_status();
    if (is_transient(status) && !may_wait) return handle_failure(make_errno_error(EAGAIN));
    if (is_transient(status)) return core_.session.retry_later(shared_from_this());
    if (status == nfs::Status::kOk) return finish(std::move(result));
    if constexpr (std::is_void_v<T>) {
      if (may_have_executed && status == status_after_repeat) return finish({});
    }
    handle_failure(convert_status(status));
  }

  void handle_failure(const Error& error) override { finish(tl::make_unexpected(error)); }

  void abandon_query(const Error& error) override {
    if (is_idempotent) handle_failure(error);
  }

  void handle_recorded_result(const nfs::FindCallResult& result) override {
    ++core_.namespace_version;
    if (!callback_) return;
    if constexpr (std::is_void_v<T>) {
      if (!recover) return finish({});
    }
    recover(result, [self = share(this)](Result<T> value) { self->finish(std::move(value)); });
  }

  /// Completes a call that took effect, but whose reply was lost. Required unless T is void.
  std::function<void(const nfs::FindCallResult&, Callback<T>)> recover;
  bool requires_open = false;
  bool requires_extensions = false;  ///< They are unknown until the session is ready.
  bool may_wait = true;              ///< If false, it fails with EAGAIN instead of a retry.
  std::stop_token stop_token;        ///< Checked before each attempt.
  /// If set, it runs just before each attempt is encoded, and cancels the request by returning
  /// false.
  std::function<bool()> may_send;
  /// The status that means success if an earlier attempt may have been executed before a restart.
  std::optional<nfs::Status> status_after_repeat;

 private:
  void finish(Result<T> result) {
    interruption_.disarm(core_);
    pin_.release();
    source_pin_.release();
    complete_once(callback_, std::move(result));
  }

  CoreState& core_;
  Encoder encoder_;
  Decoder decoder_;
  Callback<T> callback_;
  FilePin pin_;
  FilePin source_pin_;
  Interruption interruption_;
};

/// For a request of NFSv4.2: a server without it gives EOPNOTSUPP.
template <typename T>
Callback<T> convert_version_errors(Callback<T> callback) {
  return [callback = std::move(callback)](Result<T> result) {
    const auto status = static_cast<nfs::Status>(result ? 0 : result.error().nfs_status);
    if (status == nfs::Status::kMinorVersMismatch || status == nfs::Status::kOpIllegal) {
      result.error().system_errno = EOPNOTSUPP;
    }
    callback(std::move(result));
  };
}

/// Submits a SimpleRequest that changes nothing, and returns it, so that the caller can configure
/// it further.
template <typename T>
SimpleRequest<T>& submit_query(CoreState& core, const EncodedCredentials& credentials,
                               typename SimpleRequest<T>::Encoder encoder,
                               typename SimpleRequest<T>::Decoder decoder, Callback<T> callback) {
  const auto request = std::make_shared<SimpleRequest<T>>(core, std::move(encoder),
                                                          std::move(decoder), std::move(callback));
  request->credentials = credentials;
  request->is_idempotent = true;
  core.session.submit(request);
  return *request;
}

/// The same for the request of a mutation, whose `encoder` takes the builder and `token`.
template <typename T>
SimpleRequest<T>& submit_change(CoreState& core, const MutationToken& token,
                                const EncodedCredentials& credentials, auto encoder,
                                typename SimpleRequest<T>::Decoder decoder, Callback<T> callback) {
  SimpleRequest<T>& request = submit_query<T>(
      core, credentials,
      [token, encoder = std::move(encoder)](CallBuilder& builder) { encoder(builder, token); },
      std::move(decoder), std::move(callback));
  request.is_idempotent = false;
  request.is_recorded = true;
  return request;
}

}  // namespace rangefs::client
