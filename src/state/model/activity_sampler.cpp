#include "state/model/activity_sampler.h"

#include "state/model/client_state.h"

namespace rangefs {

void ActivityTotals::add_totals(const ActivityTotals& other) {
  request_count += other.request_count;
  read_bytes += other.read_bytes;
  written_bytes += other.written_bytes;
  total_latency += other.total_latency;
  max_latency = std::max(max_latency, other.max_latency);
}

void ActivitySample::record_request(Client& client, uint32_t uid, FileId file_id,
                                    const ActivityTotals& request) {
  Shard& shard = shards_[client.serial % kShardCount];
  const std::lock_guard lock{shard.mutex};
  ActivityReport& report = shard.report;
  const uint64_t client_id = client.name.client_id;
  // A short job's client is gone by the end of the sample.
  if (!report.client_names.contains(client_id)) {
    const std::lock_guard client_lock{client.mutex};
    report.client_names.emplace(client_id, client.name);
  }
  report.totals.add_totals(request);
  report.clients[client_id].add_totals(request);
  report.users[uid].add_totals(request);
  if (file_id != 0) report.files[file_id].add_totals(request);
}

ActivityReport ActivitySample::get_report() {
  ActivityReport report;
  for (Shard& shard : shards_) {
    std::unique_lock lock{shard.mutex};
    const ActivityReport part = shard.report;
    lock.unlock();
    report.totals.add_totals(part.totals);
    report.clients.insert(part.clients.begin(), part.clients.end());
    report.client_names.insert(part.client_names.begin(), part.client_names.end());
    for (const auto& [uid, totals] : part.users) report.users[uid].add_totals(totals);
    for (const auto& [file_id, totals] : part.files) report.files[file_id].add_totals(totals);
  }
  return report;
}

std::shared_ptr<ActivitySample> ActivitySampler::start_sample() {
  const std::lock_guard lock{mutex_};
  erase_ended_samples();
  if (samples_.size() == kMaxSampleCount) return nullptr;
  auto sample = std::make_shared<ActivitySample>();
  samples_.push_back(sample);
  is_sampling_ = true;
  return sample;
}

void ActivitySampler::record_request(Client& client, uint32_t uid, FileId file_id,
                                     const ActivityTotals& request) {
  bool has_ended_sample = false;
  {
    const std::shared_lock lock{mutex_};
    for (const auto& weak_sample : samples_) {
      const auto sample = weak_sample.lock();
      if (sample) sample->record_request(client, uid, file_id, request);
      has_ended_sample |= !sample;
    }
  }
  if (!has_ended_sample) return;
  const std::lock_guard lock{mutex_};
  erase_ended_samples();
}

void ActivitySampler::erase_ended_samples() {
  std::erase_if(samples_, [](const auto& sample) { return sample.expired(); });
  is_sampling_ = !samples_.empty();
}

}  // namespace rangefs
