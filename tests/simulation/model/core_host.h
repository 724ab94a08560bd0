#pragma once

#include "simulation/model/client_host.h"
#include "simulation/model/process_context.h"

namespace rangefs::simulation {

/// A client machine whose process has a production ClientCore for each volume. It does with events
/// what the library's driver does with sockets and timers.
class CoreHost : public ClientHost {
 public:
  CoreHost(World& world, size_t client_index);

 protected:
  /// Fills in the options that differ between the volumes. `token` identifies the process.
  void create_cores(client::CoreOptions options, const std::string& token);
  void destroy_cores();
  /// Must run after each call of a core.
  virtual void finish_core_call();
  virtual void handle_event(size_t /*volume_index*/, const client::Event& /*event*/) {}
  virtual void record_group_use(uint32_t /*volume_index*/) {}
  virtual void record_unbounded_changes() {}
  virtual void handle_changed_files(uint32_t /*volume_index*/) {}

  void handle_connect(size_t volume_index) override;
  void handle_disconnect(size_t volume_index) override;
  void handle_record(size_t volume_index, std::string_view record) override;

 private:
  class Effects final : public client::CoreEffects {
   public:
    Effects(CoreHost& client, uint32_t volume_index)
        : client_(client), volume_index_(volume_index) {}

    void send_record(std::span<const std::byte> record) override;
    void drop_connection() override;
    void report_event(const client::Event& event) override;
    void record_group_use(const std::string& server_scope) override;
    void record_unbounded_changes() override { client_.record_unbounded_changes(); }
    void report_changed_files(uint32_t group_index) override {
      client_.handle_changed_files(group_index);
    }

   private:
    CoreHost& client_;
    uint32_t volume_index_;
  };

  std::deque<Effects> effects_;
  Time timer_time_ = Time::max();

 protected:
  ProcessContext context_{world_, host_, status_, {}, [this] { finish_core_call(); }};
};

}  // namespace rangefs::simulation
