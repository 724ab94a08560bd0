#include "server/socket_connection.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

namespace rangefs {
namespace {

/// A transfer of fewer bytes does not keep a connection from being stalled.
constexpr size_t kMinProgressSize = 4096;

void free_buffer(std::string& buffer) { std::string{}.swap(buffer); }

int64_t get_charge(size_t buffer_size) {
  return buffer_size > SocketConnection::kUnchargedSize ? static_cast<int64_t>(buffer_size) : 0;
}

uint32_t get_peer_process_id(int unix_socket) {
  ucred credentials{};
  socklen_t length = sizeof(credentials);
  getsockopt(unix_socket, SOL_SOCKET, SO_PEERCRED, &credentials, &length);
  return static_cast<uint32_t>(credentials.pid);
}

std::string encode_reply(uint32_t xid, const ReplyHeader& header, const auto&... results) {
  XdrWriter writer;
  begin_record(writer, xid, MessageType::kReply);
  writer(header, results...);
  return std::string{finish_record(writer)};
}

}  // namespace

SocketConnection::SocketConnection(AcceptedSocket accepted, TransportContext& context,
                                   ConnectionScheduler& scheduler, uint64_t id)
    : context_(context),
      scheduler_(scheduler),
      id_(id),
      accept_time_(BootClock::now()),
      progress_time_(accept_time_),
      peer_(accepted.peer_address) {
  if (accepted.peer_address.storage.ss_family == AF_UNIX) {
    peer_process_id = get_peer_process_id(accepted.socket.get());
    peer_address = fmt::format("unix:pid={}", peer_process_id);
  } else {
    peer_address = format_endpoint(convert_to_endpoint(accepted.peer_address));
  }
  socket_ = std::move(accepted.socket);
  is_over_limit = context.is_over_connection_limit(peer_);
}

void SocketConnection::send_record(std::string_view record) {
  std::unique_lock lock(mutex_);
  if (is_closing_) return;
  if (get_output_size_locked() + record.size() > kMaxOutputSize) {
    lock.unlock();
    report_drop(fmt::format("more than {} bytes of replies are unread", kMaxOutputSize));
    close_connection();
    return;
  }
  (tls_ ? tls_->plaintext_output : output_).append(record);
  schedule_write(lock);
}

void SocketConnection::update_output_size_locked() {
  const size_t size = is_closing_ ? 0 : get_output_size_locked();
  const int64_t growth =
      get_charge(size) - get_charge(output_size_.load(std::memory_order_relaxed));
  output_size_.store(size, std::memory_order_relaxed);
  if (growth != 0) context_.statistics.buffered_bytes += growth;
}

bool SocketConnection::may_queue_large_reply() const {
  const auto total_size = static_cast<size_t>(context_.statistics.buffered_bytes);
  // The last quarter is for the requests that `input_admission` admits.
  return total_size <= context_.options.limits.max_buffered_bytes / 4 * 3 &&
         (output_size_ <= kPauseOutputSize || !context_.is_buffer_memory_short());
}

bool SocketConnection::admit_new_client(size_t absent_count) {
  if (context_.admit_new_client(peer_, is_over_limit, absent_count)) {
    is_over_limit = false;
    return true;
  }
  close_connection();
  return false;
}

void SocketConnection::schedule_write(std::unique_lock<std::mutex>& lock) {
  update_output_size_locked();
  if (write_state_ != WriteState::kIdle) return;
  write_state_ = WriteState::kQueued;
  lock.unlock();
  scheduler_.schedule_write(shared_from_this());
}

void SocketConnection::write_queued_output() {
  std::unique_lock lock(mutex_);
  if (write_state_ != WriteState::kQueued) return;
  write_state_ = WriteState::kWriting;
  write_output(lock);
}

bool SocketConnection::is_write_token_held() {
  const std::lock_guard lock(mutex_);
  return write_state_ == WriteState::kWriting;
}

size_t SocketConnection::get_output_size_locked() const {
  return output_.size() + sending_.size() + (tls_ ? tls_->plaintext_output.size() : 0);
}

bool SocketConnection::has_unread_input() {
  const std::lock_guard lock(mutex_);
  int byte_count = 0;
  // Paused input waits for the client, which does not read its replies.
  return !is_closing_ && !needs_resume_ && ioctl(socket_.get(), FIONREAD, &byte_count) == 0 &&
         byte_count > 0;
}

void SocketConnection::close_connection() {
  const std::lock_guard lock(mutex_);
  // The set then receives a hang-up event.
  if (!std::exchange(is_closing_, true)) shutdown(socket_.get(), SHUT_RDWR);
}

void SocketConnection::hold_record(std::string_view record) {
  std::unique_lock lock(mutex_);
  if (!hold_start_time_) hold_start_time_ = BootClock::now();
  context_.has_lease_waiters = true;
  lock.unlock();
  // A release in between is safe: its check of the lease follows the computation of `record`.
  send_record(record);
}

void SocketConnection::release_output() {
  std::unique_lock lock(mutex_);
  if (!hold_start_time_) return;
  // Checked under the mutex, so that the lease was valid after each held reply had been computed.
  if (!context_.get_handler().may_reply()) {
    context_.has_lease_waiters = true;
    return;
  }
  hold_start_time_.reset();
  schedule_write(lock);
}

void SocketConnection::announce_primary(const MemberList& list) {
  std::unique_lock lock(mutex_);
  if (!awaiting_xid_) return;
  if (!list.is_serving) {
    context_.has_lease_waiters = true;
    return;
  }
  const uint32_t xid = *std::exchange(awaiting_xid_, std::nullopt);
  lock.unlock();
  send_record(encode_reply(xid, ReplyHeader{}, list, context_.options.member_name,
                           context_.options.has_other_root_group));
}

std::string_view SocketConnection::take_output_locked() {
  if (!is_closing_ && sent_size_ < sending_.size()) {
    return std::string_view{sending_}.substr(sent_size_);
  }
  // The allocator's latest block is in the processor's cache, and a retained buffer is not.
  free_buffer(sending_);
  sent_size_ = 0;
  if (!is_closing_ && !hold_start_time_) {
    if (tls_ && !tls_->plaintext_output.empty()) {
      // Encryption fails only after a failed decryption, which disconnects.
      static_cast<void>(tls_->session.encrypt(tls_->plaintext_output, output_));
      free_buffer(tls_->plaintext_output);
    }
    if (!output_.empty()) sending_.swap(output_);
  }
  update_output_size_locked();
  return sending_;
}

void SocketConnection::write_output() {
  std::unique_lock lock(mutex_);
  write_output(lock);
}

void SocketConnection::write_output(std::unique_lock<std::mutex>& lock) {
  for (std::string_view output; !(output = take_output_locked()).empty(); lock.lock()) {
    lock.unlock();
    const ssize_t byte_count = send(socket_.get(), output.data(), output.size(), MSG_NOSIGNAL);
    if (byte_count > 0 && context_.options.on_send) context_.options.on_send(byte_count);
    if (byte_count < 0 && errno != EAGAIN) {
      close_connection();
      continue;
    }
    if (byte_count > 0) {
      sent_size_ += byte_count;
      sent_byte_count_.store(sent_byte_count_ + byte_count, std::memory_order_relaxed);
    }
    const bool is_socket_full = static_cast<size_t>(byte_count) != output.size();
    if (is_socket_full && scheduler_.wait_until_writable(*this)) return;
  }
  write_state_ = WriteState::kIdle;
  if (is_disconnected_) socket_.reset();
  if (std::exchange(needs_resume_, false)) {
    lock.unlock();
    scheduler_.schedule_resume(*this);
  }
}

size_t SocketConnection::admit_input(size_t max_size) {
  if (!context_.is_buffer_memory_short()) return max_size;
  // Renewals and other small requests never wait.
  if (assembler_.get_buffered_size() <= kUnchargedSize) return std::min(max_size, kUnchargedSize);
  is_input_paused_ = !context_.input_admission.try_admit(
      input_ticket_, [this] { scheduler_.schedule_resume(*this); });
  ticket_state_ = is_input_paused_ ? TicketState::kWaiting : TicketState::kRequested;
  return is_input_paused_ ? 0 : max_size;
}

void SocketConnection::release_input_ticket() {
  if (std::exchange(ticket_state_, TicketState::kUnused) != TicketState::kUnused) {
    context_.input_admission.release_ticket(input_ticket_);
  }
}

bool SocketConnection::handle_input(std::string_view input, std::string& plaintext, TimePoint now) {
  received_byte_count_ += input.size();
  if (!tls_) return deliver_records(input, now);
  plaintext.clear();
  return decrypt_input(input, plaintext) && deliver_records(plaintext, now);
}

bool SocketConnection::resume_input(TimePoint now) {
  is_input_paused_ = false;
  if (ticket_state_ == TicketState::kWaiting) ticket_state_ = TicketState::kRequested;
  if (is_admitted_) progress_time_ = now;
  if (const auto record = std::exchange(unadmitted_record_, nullptr)) deliver_record(*record, now);
  const std::string input = std::exchange(paused_input_, {});
  return deliver_records(input, now);
}

bool SocketConnection::decrypt_input(std::string_view ciphertext, std::string& plaintext) {
  std::unique_lock lock(mutex_);
  const size_t previous_output_size = output_.size();
  const auto result = tls_->session.decrypt(ciphertext, plaintext, output_);
  tls_->has_answered_hello |= output_.size() > previous_output_size;
  if (!output_.empty()) schedule_write(lock);
  if (result) return true;
  if (result.error().error_number == ECONNRESET) return false;
  if (lock) lock.unlock();
  if (!is_admitted_)
    context_.options.access->report_refusal(
        {.address = peer_address,
         .certificate_subject = tls_->session.get_rejected_identity(),
         .reason = result.error().message});
  return report_drop(result.error().message);
}

bool SocketConnection::deliver_records(std::string_view input, TimePoint now) {
  while (true) {
    if (is_input_paused_ ||
        (output_size_.load(std::memory_order_relaxed) > kPauseOutputSize && pause_input())) {
      paused_input_.append(input);
      return true;
    }
    std::string_view record;
    const auto outcome = assembler_.take_record(input, record);
    if (outcome == RecordAssembler::Outcome::kNeedsInput) return true;
    if (outcome == RecordAssembler::Outcome::kTooLarge) {
      return report_drop(fmt::format("an RPC record exceeds {} bytes", kMaxRecordSize));
    }
    release_input_ticket();
    if (!is_admitted_) {
      const bool had_tls = tls_ != nullptr;
      if (answer_before_admission(record)) {
        // Otherwise injected cleartext would count as sent by the certificate's owner.
        if (tls_ && !had_tls && !input.empty()) {
          return report_drop("cleartext follows the AUTH_TLS probe");
        }
        continue;
      }
    }
    deliver_record(record, now);
  }
}

void SocketConnection::deliver_record(std::string_view record, TimePoint now) {
  if (!is_admitted_) {
    is_admitted_ = context_.options.access->admit_connection(
        *this, socket_.get(), peer_, tls_ ? &tls_->session : nullptr,
        [this] { scheduler_.schedule_resume(*this); });
    if (!is_admitted_) {
      unadmitted_record_ = std::make_unique<std::string>(record);
      is_input_paused_ = true;
      return;
    }
  }
  progress_time_ = now;
  context_.get_handler().handle_record(shared_from_this(), record, now);
}

/// Returns false if the output has drained meanwhile.
bool SocketConnection::pause_input() {
  const std::lock_guard lock(mutex_);
  is_input_paused_ = write_state_ != WriteState::kIdle || hold_start_time_;
  needs_resume_ = is_input_paused_;
  return is_input_paused_;
}

/// Implements RFC 9289 section 4.1, and the procedures of wire/member_list.h. Returns false if
/// `record` is for the handler.
bool SocketConnection::answer_before_admission(std::string_view record) {
  const auto policy = context_.options.access->get_policy();
  const bool may_start_tls = policy->tls && !tls_;
  const bool is_tls_required =
      may_start_tls && policy->require_tls && peer_.storage.ss_family != AF_UNIX;
  XdrReader reader(record);
  MessagePrefix prefix;
  CallHeader call;
  const bool is_call = reader(prefix, call) && prefix.type == MessageType::kCall;
  const bool is_nfs_call = is_call && call.rpc_version == kRpcVersion &&
                           call.program == kNfsProgram && call.version == kNfsVersion;
  const auto start_tls = [&](const TlsContext& context, const auto&... results) {
    send_record(encode_reply(prefix.xid, {.verifier = {.body = kStartTlsVerifier}}, results...));
    auto tls = std::make_unique<TlsState>(TlsState{TlsSession(context)});
    const std::lock_guard lock(mutex_);
    tls_ = std::move(tls);
  };
  const std::optional<MountKey>& mount_key = context_.options.mount_key;
  if (std::string_view peer_key; is_nfs_call && call.procedure == kListMembersProcedure &&
                                 mount_key && !tls_ && reader(peer_key)) {
    const AccessControl& control = *context_.options.access;
    const bool is_mount = peer_key == mount_key->get_public_key() || control.is_mount_key(peer_key);
    if (is_mount || control.is_group_key(peer_key)) {
      if (const auto context = mount_key->create_context(TlsRole::kServer, peer_key)) {
        key_use_ = is_mount ? KeyUse::kMount : KeyUse::kGroup;
        start_tls(*context, mount_key->get_public_key());
        return true;
      }
    }
  }
  if (ExchangeArgs args; is_nfs_call && call.procedure == kExchangeDrainsProcedure &&
                         key_use_ != KeyUse::kNone && context_.options.exchange_drains &&
                         reader(args)) {
    auto result = context_.options.exchange_drains(args);
    if (!context_.get_handler().may_reply()) result.reset();
    progress_time_ = BootClock::now();
    send_record(encode_reply(prefix.xid, ReplyHeader{}, result));
    return true;
  }
  if (key_use_ == KeyUse::kGroup) {
    close_connection();
    return true;
  }
  // The host of a server's mount may have connected without being listed.
  if (!tls_ && !policy->allows_network(peer_)) {
    context_.options.access->report_refusal(
        {.address = peer_address, .reason = kUnlistedNetworkReason});
    close_connection();
    return true;
  }
  if (!is_call) return is_tls_required;
  const auto& list_members = context_.options.list_members;
  const bool is_member_call = is_nfs_call && list_members && !is_tls_required;
  if (is_member_call && call.procedure == kListMembersProcedure) {
    send_record(encode_reply(prefix.xid, ReplyHeader{}, context_.list_members(),
                             context_.options.member_name, context_.options.has_other_root_group));
    return true;
  }
  if (is_member_call && call.procedure == kAwaitPrimaryProcedure) {
    std::unique_lock lock(mutex_);
    awaiting_xid_ = prefix.xid;
    lock.unlock();
    announce_primary(context_.list_members());
    return true;
  }
  if (!may_start_tls) return false;

  const bool is_null_call = is_nfs_call && call.procedure == kNullProcedure;
  const bool is_tls_probe = is_null_call && call.credential.flavor == AuthFlavor::kTls;
  if (!context_.get_handler().may_reply() && !(is_tls_probe && list_members)) {
    close_connection();
  } else if (is_tls_probe) {
    start_tls(*policy->tls);
  } else if (is_null_call) {
    send_record(encode_reply(prefix.xid, {}));
  } else if (is_tls_required) {
    context_.options.access->report_refusal(
        {.address = peer_address, .reason = "require_tls is set"});
    context_.drop_log.log_warning(
        fmt::format("rejected a request from {}: require_tls is set", peer_address));
    send_record(encode_reply(
        prefix.xid, {.status = ReplyStatus::kDenied, .auth_status = AuthStatus::kTooWeak}));
  } else {
    return false;
  }
  return true;
}

bool SocketConnection::charge_buffers() {
  const size_t input_size = get_charge(assembler_.get_buffered_size() + paused_input_.size() +
                                       (unadmitted_record_ ? unadmitted_record_->size() : 0));
  if (input_size != charged_input_size_) {
    context_.statistics.buffered_bytes +=
        static_cast<int64_t>(input_size - std::exchange(charged_input_size_, input_size));
  }
  const size_t size = input_size + get_charge(output_size_.load(std::memory_order_relaxed));
  if (size <= std::exchange(charged_size_, size)) return true;
  const size_t limit = context_.options.limits.max_buffered_bytes;
  if (static_cast<size_t>(context_.statistics.buffered_bytes) <= limit) return true;
  if (is_admitted_) context_.get_handler().record_delayed_request(*this);
  return report_drop(fmt::format("max_buffered_mib={} is reached", limit >> 20));
}

bool SocketConnection::poll_output_progress() {
  const size_t sent_byte_count = sent_byte_count_.load(std::memory_order_relaxed);
  int queued_size = 0;
  if (sent_byte_count < acknowledged_byte_count_ + kMinProgressSize ||
      ioctl(socket_.get(), SIOCOUTQ, &queued_size) != 0) {
    return false;
  }
  // For a Unix socket, `queued_size` includes the kernel's overhead.
  const size_t byte_count = sent_byte_count - std::min<size_t>(queued_size, sent_byte_count);
  if (byte_count < acknowledged_byte_count_ + kMinProgressSize) return false;
  acknowledged_byte_count_ = byte_count;
  // The kernel of a stopped client acknowledges callbacks too, but they leave no backlog.
  return static_cast<size_t>(queued_size) >= kMinProgressSize;
}

void SocketConnection::check_progress(TimePoint now) {
  const bool is_waiting = ticket_state_ == TicketState::kWaiting;
  const bool has_received = received_byte_count_ >= kMinProgressSize;
  if (is_waiting && !context_.is_buffer_memory_short()) {
    release_input_ticket();
    scheduler_.schedule_resume(*this);
  }
  if (!is_admitted_) return;
  // The client's renewal, or the reply to it, waits behind that output.
  const bool is_draining = poll_output_progress();
  if (is_waiting || is_draining || (has_received && assembler_.get_buffered_size() > 0)) {
    context_.get_handler().record_delayed_request(*this);
  }
  const size_t sent_byte_count = sent_byte_count_.load(std::memory_order_relaxed);
  if (is_waiting || is_draining || has_received ||
      sent_byte_count - progress_sent_byte_count_ >= kMinProgressSize) {
    progress_time_ = now;
    received_byte_count_ = 0;
    progress_sent_byte_count_ = sent_byte_count;
  }
}

bool SocketConnection::check_timeouts(TimePoint now) {
  const TransportLimits& limits = context_.options.limits;
  std::unique_lock lock(mutex_);
  if (hold_start_time_ && now - *hold_start_time_ > limits.held_output_timeout) return false;
  if (awaiting_xid_) progress_time_ = now;
  lock.unlock();
  check_progress(now);
  const Duration idle_time = now - progress_time_;
  if (!is_admitted_ && idle_time > limits.first_request_timeout) {
    return report_drop("no request was admitted in time");
  }
  if (is_over_limit && now - accept_time_ > limits.first_request_timeout &&
      !admit_new_client(/*absent_count=*/0)) {
    return false;
  }
  if (!charge_buffers()) return false;
  if (charged_size_ == 0) {
    // A stall starts when the buffers fill, however long the connection was idle before.
    if (is_admitted_) progress_time_ = now;
    return true;
  }
  return idle_time <= limits.stall_timeout || !context_.is_buffer_memory_short() ||
         report_drop(fmt::format("it is stalled with {} buffered bytes", charged_size_));
}

void SocketConnection::disconnect() {
  context_.statistics.buffered_bytes -= static_cast<int64_t>(std::exchange(charged_input_size_, 0));
  release_input_ticket();
  context_.release_peer(peer_);
  context_.options.access->release_connection(*this);
  // Assignment from an empty string would keep the capacity.
  static_cast<void>(std::exchange(assembler_, {}));
  free_buffer(paused_input_);
  unadmitted_record_.reset();
  close_connection();
  const std::lock_guard lock(mutex_);
  is_disconnected_ = true;
  free_buffer(output_);
  update_output_size_locked();
  tls_.reset();
  if (write_state_ != WriteState::kWriting) socket_.reset();
}

/// Returns false.
bool SocketConnection::report_drop(std::string_view reason) {
  ++context_.statistics.dropped_connections;
  context_.drop_log.log_warning(
      fmt::format("closed the connection from {}: {}", peer_address, reason));
  return false;
}

}  // namespace rangefs
