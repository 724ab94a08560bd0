#include "replication/driver/exit_watch.h"

#include <semaphore.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <condition_variable>
#include <future>

#include "base/check.h"
#include "replication/transport/peer_network.h"

namespace rangefs {
namespace {

/// What the notifier needs of the configuration, which may be edited after the member's start.
struct NotifierSettings {
  struct Peer {
    std::string name;
    std::string host;
    uint32_t port = 0;
  };
  std::string group;
  std::string secret;
  std::string name;
  std::vector<Peer> peers;
};

/// By then the lease has usually expired, and the notice is of no use.
constexpr std::chrono::milliseconds kNoticeTimeout{500};

void send_notice(const NotifierSettings& settings, const NotifierSettings::Peer& peer,
                 const TlsContext& context, const ExitNotice& notice) {
  const auto channel = open_peer_channel(
      {peer.host, static_cast<uint16_t>(peer.port)}, context,
      {.group = settings.group, .sender = {settings.name}, .recipient = peer.name}, kNoticeTimeout);
  if (channel && (*channel)->send_value(PeerMessageType::kExitNotice, notice, kNoticeTimeout)) {
    // The peer closes the connection. Before that, a close with unread input would reset it.
    static_cast<void>((*channel)->receive_message(kNoticeTimeout));
  }
}

}  // namespace

/// The encoded NotifierSettings follow it.
struct ExitWatch::SharedMemory {
  /// Robust, and held by a thread of the member. The kernel releases it as soon as that thread is
  /// killed, whereas a pidfd or a pipe would wait until the process has freed its memory.
  pthread_mutex_t liveness_mutex;
  sem_t exit_semaphore;
  std::atomic<uint64_t> process_id;
  std::atomic<Epoch> served_epoch;
  std::atomic<bool> is_fenced;
};

NetResult<ExitWatch::SharedMemory*> ExitWatch::map_memory(int descriptor) {
  void* address =
      mmap(nullptr, sizeof(SharedMemory), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) return make_system_error(errno, "cannot map the exit watch");
  return static_cast<SharedMemory*>(address);
}

NetResult<std::unique_ptr<ExitWatch>> ExitWatch::create(const GroupConfig& config,
                                                        const std::string& name) {
  NotifierSettings settings{config.name, config.secret, name};
  for (const MemberConfig& member : config.members) {
    if (member.name == name) continue;
    settings.peers.push_back({member.name, member.address.host, member.address.port});
  }
  const std::string bytes = std::string(sizeof(SharedMemory), '\0') + encode_xdr(settings);
  UniqueFd descriptor(memfd_create("rangefs-exit-watch", MFD_CLOEXEC));
  if (!descriptor || write(descriptor.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) {
    return make_system_error(errno, "cannot create the exit watch");
  }
  return map_memory(descriptor.get()).map([&](SharedMemory* memory) {
    return std::unique_ptr<ExitWatch>(new ExitWatch(std::move(descriptor), memory));
  });
}

ExitWatch::ExitWatch(UniqueFd descriptor, SharedMemory* memory)
    : descriptor_(std::move(descriptor)), memory_(memory), is_fenced_(&memory->is_fenced) {
  pthread_mutexattr_t attributes;
  RANGEFS_CHECK(pthread_mutexattr_init(&attributes) == 0 &&
                pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED) == 0 &&
                pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST) == 0 &&
                pthread_mutex_init(&memory_->liveness_mutex, &attributes) == 0 &&
                sem_init(&memory_->exit_semaphore, /*pshared=*/1, 0) == 0);
  std::promise<void> locked;
  const std::future<void> is_locked = locked.get_future();
  mutex_owner_ =
      std::jthread([this, locked = std::move(locked)](const std::stop_token& stop_token) mutable {
        RANGEFS_CHECK(pthread_mutex_lock(&memory_->liveness_mutex) == 0);
        locked.set_value();
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any().wait(lock, stop_token, [] { return false; });
        lock.unlock();
        pthread_mutex_unlock(&memory_->liveness_mutex);
      });
  is_locked.wait();
}

ExitWatch::~ExitWatch() {
  mutex_owner_ = {};
  munmap(memory_, sizeof(SharedMemory));
}

void ExitWatch::record_served_epoch(const ExitNotice& notice) {
  if (memory_->served_epoch == notice.epoch) return;
  memory_->process_id = notice.process_id;
  memory_->served_epoch = notice.epoch;
}

void ExitWatch::report_crash() { sem_post(&memory_->exit_semaphore); }

NetResult<void> ExitWatch::run_notifier(int descriptor) {
  struct stat status {};
  std::string bytes(fstat(descriptor, &status) == 0 ? status.st_size : 0, '\0');
  NotifierSettings settings;
  if (bytes.size() <= sizeof(SharedMemory) ||
      pread(descriptor, bytes.data(), bytes.size(), 0) != std::ssize(bytes) ||
      !XdrReader{std::string_view{bytes}.substr(sizeof(SharedMemory))}(settings)) {
    return make_net_error(EINVAL, fmt::format("descriptor {} is not an exit watch", descriptor));
  }
  const NetResult<SharedMemory*> mapped = map_memory(descriptor);
  RANGEFS_RETURN_IF_ERROR(mapped);
  SharedMemory* const memory = *mapped;
  const TlsContext context =
      TlsContext::create_with_shared_secret(TlsRole::kClient, settings.secret);

  // After a crash, this thread is still waiting when the process exits.
  std::thread([memory] {
    if (pthread_mutex_lock(&memory->liveness_mutex) == EOWNERDEAD) {
      pthread_mutex_consistent(&memory->liveness_mutex);
    }
    pthread_mutex_unlock(&memory->liveness_mutex);
    sem_post(&memory->exit_semaphore);
  }).detach();
  while (sem_wait(&memory->exit_semaphore) != 0) continue;

  // Other threads of the member may still run. A reply that has passed its check of the fence is
  // like one that the network has delayed.
  memory->is_fenced = true;
  const ExitNotice notice{memory->served_epoch, memory->process_id};
  if (notice.epoch == 0) return {};
  std::vector<std::jthread> senders;
  senders.reserve(settings.peers.size());
  for (const NotifierSettings::Peer& peer : settings.peers) {
    senders.emplace_back([&] { send_notice(settings, peer, context, notice); });
  }
  return {};
}

}  // namespace rangefs
