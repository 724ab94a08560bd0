#include "load/ledger.h"
#include "rangefs/client.h"

namespace rangefs::load {
namespace {

Failure convert_error(const client::Error& error) {
  Failure failure{.message = client::format_error(error)};
  if (error.code == client::ErrorCode::kLockLost) failure.kind = Failure::Kind::kLockLost;
  if (error.code == client::ErrorCode::kWouldBlock ||
      error.code == client::ErrorCode::kRetryLater) {
    failure.kind = Failure::Kind::kDenied;
  }
  return failure;
}

template <typename T>
Outcome<void> convert_status(const client::Result<T>& result) {
  if (result) return {};
  return tl::make_unexpected(convert_error(result.error()));
}

client::LockRequest convert_lock(const RecordLock& lock) {
  return {.range = {lock.record * kRecordSize, kRecordSize},
          .type = lock.is_exclusive ? client::LockType::kExclusive : client::LockType::kShared,
          .timeout = lock.is_blocking ? client::kWaitForever : client::kNoWait};
}

history::Grantor convert_grantor(client::Grantor grantor) {
  return grantor == client::Grantor::kLocal ? history::Grantor::kClient : history::Grantor::kServer;
}

class LibraryFile final : public LedgerFile, public CombinedCalls {
 public:
  explicit LibraryFile(client::File file) : file_(std::move(file)) {}

  Outcome<history::Grantor> lock_record(const RecordLock& lock) override {
    return file_.lock(convert_lock(lock)).map(convert_grantor).map_error(convert_error);
  }
  CombinedCalls* get_combined_calls() override { return this; }
  Outcome<history::Grantor> lock_and_read(const RecordLock& lock, RecordBuffer buffer) override {
    const auto result = file_.lock_and_read(convert_lock(lock), buffer);
    if (!result) return tl::make_unexpected(convert_error(result.error()));
    return convert_grantor(result->grantor);
  }
  Outcome<void> write_and_unlock(uint32_t record, std::span<const std::byte> data) override {
    return convert_status(file_.write_and_unlock({record * kRecordSize, kRecordSize}, data));
  }
  Outcome<void> unlock_record(uint32_t record) override {
    return convert_status(file_.unlock({record * kRecordSize, kRecordSize}));
  }
  Outcome<void> read_record(uint32_t record, RecordBuffer buffer) override {
    return convert_status(file_.read(record * kRecordSize, buffer));
  }
  Outcome<void> write_records(uint32_t record, std::span<const std::byte> data) override {
    return convert_status(file_.write(record * kRecordSize, data));
  }
  Outcome<void> set_size(uint64_t size) override { return convert_status(file_.set_size(size)); }
  Outcome<void> close() override { return convert_status(file_.close()); }
  [[nodiscard]] bool is_delegated() const override { return file_.is_delegated(); }
  [[nodiscard]] std::optional<TimePoint> get_lease_deadline() const override {
    return TimePoint{file_.get_lease_deadline()};
  }

 private:
  client::File file_;
};

class LibraryLedger final : public Ledger {
 public:
  explicit LibraryLedger(std::unique_ptr<client::Client> client) : client_(std::move(client)) {}

  Outcome<OpenedFile> open_file(const std::string& path, const OpenRequest& request) override {
    client::OpenOptions options{.mode = 0666, .want_delegation = request.want_delegation};
    if (request.create) options.creation = client::Creation::kCreateIfMissing;
    if (request.first_lock) options.first_lock = convert_lock(*request.first_lock);
    size_t byte_count = 0;
    if (!request.first_record.empty()) options.first_read = {request.first_record, &byte_count};
    auto file = client_->open(path, options);
    if (!file) return tl::make_unexpected(convert_error(file.error()));
    return OpenedFile{std::make_unique<LibraryFile>(std::move(*file))};
  }

  Outcome<void> create_directory(const std::string& path) override {
    const size_t separator = path.rfind('/');
    const auto parent = client_->resolve_path(path.substr(0, separator + 1));
    if (!parent) return convert_status(parent);
    const auto node =
        client_->create_node(parent->handle, path.substr(separator + 1), {.mode = 0777});
    if (!node && node.error().system_errno == EEXIST) return {};
    return convert_status(node);
  }

  Outcome<void> set_permissions(const std::string& path, const Workload::Files& files) override {
    client::AttributeChanges changes{.uid = files.owner_uid};
    if (files.has_acls) {
      changes.access_acl = "u::rwx,u:1017:rwx,u:1018:r-x,g::rwx,g:500:rwx,g:600:r-x,o::rwx";
    }
    return convert_status(client_->set_path_attributes(path, changes));
  }

  [[nodiscard]] client::Statistics get_statistics() const override {
    return client_->get_statistics();
  }
  [[nodiscard]] uint64_t get_message_count() const override { return client_->get_message_count(); }

 private:
  std::unique_ptr<client::Client> client_;
};

}  // namespace

std::unique_ptr<Ledger> connect_library_ledger(client::ClientOptions options) {
  auto client = client::Client::connect(std::move(options));
  if (!client) throw std::runtime_error(client::format_error(client.error()));
  return std::make_unique<LibraryLedger>(std::move(*client));
}

}  // namespace rangefs::load
