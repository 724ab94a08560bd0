#pragma once

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <csignal>

#include "admin/admin_client.h"
#include "rangefs/client.h"
#include "support/server_process.h"

namespace rangefs {

inline const client::OpenOptions kCreate{.creation = client::Creation::kCreateIfMissing,
                                         .mode = 0666};
inline const client::OpenOptions kReadOnly{.access = client::Access::kRead};
inline const client::LockRequest kTryLock{.range = {0, 4096}, .timeout = client::kNoWait};

/// 0 for success.
template <typename Value>
int get_errno(const client::Result<Value>& result) {
  return result ? 0 : client::get_errno(result.error());
}

inline client::Result<size_t> read_byte(const client::File& file) {
  std::array<std::byte, 1> buffer{};
  return file.read(0, buffer);
}

inline client::Result<void> write_byte(const client::File& file) {
  return file.write(0, std::array<std::byte, 1>{});
}

/// A server with a settings file, whose Unix socket has full access.
class AccessFixture : public testing::Test {
 protected:
  AccessFixture() {
    write_settings("");
    server_.emplace(ServerProcessOptions{
        .squashes_root = true,
        .extra_arguments = {"--config", settings_path_, "--monitor", monitor_port_.get_address()}});
    root_ = connect_client({.addresses = {server_->get_unix_address()}}).value();
  }

  void write_settings(const std::string& text) {
    write_text_file(settings_path_, text + "\n[[client]]\nnetwork = 'unix'\nroot_squash = false\n");
  }
  void apply_settings(const std::string& text) {
    write_settings(text);
    const AdminResult result = call_command("reload");
    ASSERT_TRUE(result) << result.error();
  }
  AdminResult call_command(const std::string& name) {
    return call_admin_command(std::filesystem::path{server_->get_data_directory()}, name);
  }

  client::Result<std::unique_ptr<client::Client>> connect_client(
      client::ClientOptions options = {}) {
    if (options.addresses.empty()) options.addresses = {server_->get_address()};
    if (!options.credentials) options.credentials = client::Credentials{};
    options.connect_timeout = kTestTimeout;
    return client::Client::connect(std::move(options));
  }

  client::Handle get_handle(const std::string& path) {
    return root_->resolve_path(path).value().handle;
  }
  void create_directory(const std::string& parent, const std::string& name) {
    ASSERT_TRUE(root_->create_node(get_handle(parent), name, {.mode = 0777}));
  }
  void create_file(const std::string& path, const client::AttributeChanges& attributes = {}) {
    const client::File file = root_->open(path, kCreate).value();
    ASSERT_TRUE(write_byte(file));
    ASSERT_TRUE(root_->set_attributes(file.get_node().handle, attributes));
    ASSERT_TRUE(file.close());
  }

  /// The audit events that have all the members of `expected`.
  std::vector<AdminJson> find_audit_events(const AdminJson& expected) {
    const std::string path = server_->get_data_directory() + "/audit.log";
    const std::string text = std::filesystem::exists(path) ? read_text_file(path) : "";
    std::vector<AdminJson> events;
    for (const auto line : absl::StrSplit(text, '\n')) {
      const auto event = AdminJson::parse(line.begin(), line.end(), nullptr, false);
      if (!event.is_object()) continue;
      AdminJson merged = event;
      merged.update(expected);
      if (merged == event) events.push_back(event);
    }
    return events;
  }
  testing::AssertionResult wait_for_audit_event(const AdminJson& expected) {
    if (wait_until([&] { return !find_audit_events(expected).empty(); }))
      return testing::AssertionSuccess();
    return testing::AssertionFailure() << AdminJson(find_audit_events(AdminJson::object())).dump(1);
  }

  TemporaryDirectory directory_;
  const std::string settings_path_ = directory_.get_path("serve.toml");
  ReservedPort monitor_port_;
  std::optional<ServerProcess> server_;
  std::unique_ptr<client::Client> root_;
};

}  // namespace rangefs
