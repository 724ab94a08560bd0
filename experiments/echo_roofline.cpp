// A minimal TCP server with one sleeping client process for each connection.
// Usage: echo-roofline MODE SERVER_FIRST SERVER_COUNT CLIENT_FIRST CLIENT_COUNT CONNECTIONS
//                      REQUEST_BYTES REPLY_BYTES RATE SECONDS
// MODE contains any of: uring, edge, reno. RATE is in exchanges a second, or 0 for a closed loop.
#include <arpa/inet.h>
#include <liburing.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <random>
#include <string>
#include <thread>
#include <vector>

static char zeros[65536];
struct alignas(64) Counter { std::atomic<long> value; } counters[64];

static void restrict_cpus(int first, int count) {
  cpu_set_t set{};
  for (int cpu = first; cpu < first + count; ++cpu) CPU_SET(cpu, &set);
  sched_setaffinity(0, sizeof set, &set);
}

static int watch_sockets(const std::vector<int>& sockets, uint32_t flags) {
  const int epoll = epoll_create1(0);
  for (const int socket : sockets) {
    epoll_event event{EPOLLIN | flags, {.fd = socket}};
    epoll_ctl(epoll, EPOLL_CTL_ADD, socket, &event);
  }
  return epoll;
}

static void run_epoll(const std::vector<int>& sockets, uint32_t flags, int reply_size, Counter& counter) {
  const int epoll = watch_sockets(sockets, flags);
  char buffer[32768];
  for (epoll_event events[64];;) {
    const int count = epoll_wait(epoll, events, 64, -1);
    for (int index = 0; index < count; ++index)
      if (recv(events[index].data.fd, buffer, sizeof buffer, 0) <= 0) return;
    for (int index = 0; index < count; ++index) send(events[index].data.fd, zeros, reply_size, MSG_NOSIGNAL);
    counter.value += count;
  }
}

static void run_uring(const std::vector<int>& sockets, int reply_size, Counter& counter) {
  constexpr int kCount = 1024, kSize = 4608;
  io_uring ring;
  if (io_uring_queue_init(4096, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) != 0) abort();
  io_uring_register_files(&ring, sockets.data(), sockets.size());
  auto* buffers = static_cast<io_uring_buf*>(aligned_alloc(4096, kCount * sizeof(io_uring_buf)));
  std::vector<char> memory(kCount * kSize);
  io_uring_buf_reg registration{.ring_addr = uint64_t(buffers), .ring_entries = kCount};
  if (io_uring_register_buf_ring(&ring, &registration, 0) != 0) abort();
  uint16_t tail = 0;
  const auto provide_buffer = [&](int id) {
    io_uring_buf& entry = buffers[tail % kCount];
    entry.addr = uint64_t(&memory[id * kSize]), entry.len = kSize, entry.bid = id;
    __atomic_store_n(&buffers[0].resv, ++tail, __ATOMIC_RELEASE);
  };
  for (int id = 0; id < kCount; ++id) provide_buffer(id);
  for (size_t index = 0; index < sockets.size(); ++index) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring);
    io_uring_prep_recv_multishot(entry, index, nullptr, 0, 0);
    entry->flags = IOSQE_FIXED_FILE | IOSQE_BUFFER_SELECT, entry->buf_group = 0, entry->user_data = index;
  }
  while (true) {
    io_uring_submit_and_wait(&ring, 1);
    for (io_uring_cqe* done; io_uring_cq_ready(&ring) && io_uring_peek_cqe(&ring, &done) == 0; io_uring_cqe_seen(&ring, done)) {
      if (done->res <= 0) return;
      provide_buffer(done->flags >> IORING_CQE_BUFFER_SHIFT);
      io_uring_sqe* entry = io_uring_get_sqe(&ring);
      io_uring_prep_send(entry, done->user_data, zeros, reply_size, MSG_NOSIGNAL);
      entry->flags = IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
      ++counter.value;
    }
  }
}

int main(int, char** argv) {
  const std::string mode = argv[1];
  const auto get_number = [&](int index) { return atoi(argv[index]); };
  const auto has_mode = [&](const char* name) { return mode.find(name) != std::string::npos; };
  const int loop_count = get_number(3), connection_count = get_number(6), rate = get_number(9), one = 1;
  rlimit limit;
  getrlimit(RLIMIT_NOFILE, &limit), limit.rlim_cur = limit.rlim_max, setrlimit(RLIMIT_NOFILE, &limit);
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
  if (has_mode("reno")) setsockopt(listener, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  if (bind(listener, (sockaddr*)&address, length) || listen(listener, 4096)) abort();
  getsockname(listener, (sockaddr*)&address, &length);
  std::vector<std::vector<int>> sockets(loop_count);
  std::vector<pid_t> children;
  restrict_cpus(get_number(4), get_number(5));
  for (int index = 0; index < connection_count; ++index) {
    if (children.emplace_back(fork()) < 0) abort();
    if (children.back() > 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    const int client = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(client, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
    if (connect(client, (sockaddr*)&address, length) != 0) abort();
    const int epoll = watch_sockets({client}, 0);
    std::minstd_rand random(index * 7919 + 1);
    std::exponential_distribution<double> pause(double(std::max(rate, 1)) / connection_count / 1e6);
    epoll_event event;
    do {
      if (rate > 0) usleep(pause(random));
      send(client, zeros, get_number(7), 0);
      epoll_wait(epoll, &event, 1, -1);
    } while (recv(client, zeros, sizeof zeros, 0) > 0);
    _exit(0);
  }
  for (int index = 0; index < connection_count; ++index)
    sockets[index % loop_count].push_back(accept4(listener, nullptr, nullptr, SOCK_NONBLOCK));
  for (int index = 0; index < loop_count; ++index) {
    std::thread([&, index] {
      restrict_cpus(get_number(2) + index, 1);
      if (has_mode("uring")) return run_uring(sockets[index], get_number(8), counters[index]);
      run_epoll(sockets[index], has_mode("edge") ? uint32_t(EPOLLET) : 0, get_number(8), counters[index]);
    }).detach();
  }
  const auto read_totals = [] {
    long count = 0;
    for (const Counter& counter : counters) count += counter.value;
    return std::pair{count, double(clock()) / CLOCKS_PER_SEC};
  };
  usleep(300'000);
  const double seconds = atof(argv[10]);
  const auto [first_count, first_time] = read_totals();
  usleep(seconds * 1e6);
  const auto [count, time] = read_totals();
  printf("%s: %.0f exchanges/s, %.2f cores, %.1f us each\n", mode.c_str(), (count - first_count) / seconds,
         (time - first_time) / seconds, (time - first_time) * 1e6 / (count - first_count));
  fflush(stdout);
  for (const pid_t child : children) kill(child, SIGKILL);
  while (wait(nullptr) > 0) {}
  _exit(0);
}
