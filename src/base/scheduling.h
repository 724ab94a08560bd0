#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

namespace rangefs {

/// The CPUs on which the calling thread may run, in ascending order. Never empty.
std::vector<int> list_available_cpus();

/// The lowest CPU quota, in CPUs, of the process's cgroups and their ancestors. Reads cgroups of
/// version 1 and 2 from /proc and /sys under `root`.
std::optional<double> read_cpu_quota(const std::filesystem::path& root = "/");

/// How many threads can run continuously: the available CPUs, limited by the quota. At least 1.
size_t count_usable_cpus();

/// Restricts the calling thread to `cpus`, and moves it there.
void restrict_to_cpus(std::span<const int> cpus);

/// Restricts the calling thread to share `index` of `count` disjoint shares of its CPUs, so that
/// threads with different indexes never wait for each other. Does nothing unless
/// `index < count <= list_available_cpus().size()`.
void restrict_to_cpu_share(size_t index, size_t count);

/// Lets the calling thread, and those that it starts, preempt a busy thread on waking. Their share
/// of the CPU does not change. Kernels before Linux 6.12 ignore the request.
void request_short_time_slice();

/// Gives the calling thread a time slice between the short one and the default. On waking, it can
/// then preempt a background thread, and a thread with the short slice can still preempt it.
void request_event_loop_scheduling();

/// Keeps the calling thread from preempting another on waking, and gives it the default time slice.
/// Its share of the CPU does not change.
void request_background_scheduling();

/// Lets every other thread preempt the calling one. Returns false if the kernel refuses that.
[[nodiscard]] bool request_idle_scheduling();

}  // namespace rangefs
