#include "load/shared_state.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <system_error>

#include "base/experiment.h"

namespace rangefs::load {
namespace {

constexpr int kSubBucketBits = 4;

/// Long runs get longer intervals, because every process maps the samples of all of them.
Duration choose_interval(Duration duration) {
  return std::chrono::milliseconds{duration <= std::chrono::seconds{40} ? 100 : 1000};
}

}  // namespace

size_t get_bucket(Duration latency) {
  const uint64_t value = std::max<int64_t>(latency.count(), 0);
  const size_t shift = std::bit_width(value >> (kSubBucketBits + 1));
  return std::min((shift << kSubBucketBits) + (value >> shift), kBucketCount - 1);
}

Duration get_bucket_limit(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket >> kSubBucketBits, 1) - 1;
  return Duration{((bucket - (shift << kSubBucketBits) + 1) << shift) - 1};
}

void Traffic::add_counts(const Traffic& other) {
  for (const auto member :
       {&Traffic::operations, &Traffic::writes, &Traffic::cold_reads, &Traffic::requests,
        &Traffic::uncontended_operations, &Traffic::uncontended_requests}) {
    if (other.*member != 0) std::atomic_ref{this->*member} += other.*member;
  }
}

void store_maximum(std::atomic<Duration>& target, Duration value) {
  for (Duration old = target; old < value && !target.compare_exchange_weak(old, value);) {
  }
}

template <typename T>
std::span<T> SharedState::map_array(size_t count) {
  const size_t size = std::max<size_t>(count * sizeof(T), 1);
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  mappings_.emplace_back(memory, [size](void* address) { munmap(address, size); });
  return {static_cast<T*>(memory), count};
}

SharedState::SharedState(Duration duration, size_t arrival_count)
    : interval_(choose_interval(duration)),
      // The last interval takes everything after the timed work.
      interval_count_((duration - Duration{1}) / interval_ + 2),
      totals_(map_array<Totals>(1)),
      samples_(map_array<IntervalSamples>(kMetricNames.size() * interval_count_)),
      traffic_(map_array<Traffic>(interval_count_)),
      handoffs_(map_array<HandoffTimes>(arrival_count)),
      activity_(map_array<std::atomic<uint8_t>>(duration / std::chrono::milliseconds{1})),
      updated_records_(map_array<UpdatedRecord>(1 << 26)) {}

void SharedState::prefault_samples() const {
  for (const auto bytes : {std::as_writable_bytes(samples_), std::as_writable_bytes(traffic_),
                           std::as_writable_bytes(handoffs_), std::as_writable_bytes(activity_)}) {
    madvise(bytes.data(), bytes.size(), MADV_POPULATE_READ);
  }
}

void SharedState::add_samples(Metric metric, Duration scheduled_at, Duration completed_at,
                              Duration latency, uint32_t count) const {
  if (scheduled_at < Duration{} || (is_switch_on(6) && metric <= Metric::kDesktopWrite)) return;
  const auto get_samples_at = [&](Duration time) -> IntervalSamples& {
    return get_samples(metric)[std::min<size_t>(time / interval_, interval_count_ - 1)];
  };
  get_samples_at(scheduled_at).buckets[get_bucket(latency)].fetch_add(count);
  get_samples_at(completed_at).completed_count.fetch_add(count);
}

void SharedState::add_traffic(Duration completed_at, const Traffic& traffic) const {
  traffic_[std::min<size_t>(completed_at / interval_, interval_count_ - 1)].add_counts(traffic);
}

uint64_t SharedState::add_count(Counter counter, uint64_t count) const {
  return get_totals().counters[static_cast<size_t>(counter)].fetch_add(count);
}

void SharedState::mark_activity(uint8_t kind, Duration time) const {
  const size_t index = time / std::chrono::milliseconds{1};
  if (index < activity_.size() && (activity_[index] & kind) == 0) activity_[index] |= kind;
}

void SharedState::add_updated_record(UpdatedRecord record) const {
  const uint64_t index = get_totals().updated_record_count++;
  if (index < updated_records_.size()) updated_records_[index] = record;
}

std::span<IntervalSamples> SharedState::get_samples(Metric metric) const {
  return samples_.subspan(static_cast<size_t>(metric) * interval_count_, interval_count_);
}

std::span<const UpdatedRecord> SharedState::get_updated_records() const {
  return updated_records_.first(
      std::min<size_t>(get_totals().updated_record_count, updated_records_.size()));
}

}  // namespace rangefs::load
