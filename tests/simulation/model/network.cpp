#include "simulation/model/network.h"

#include <algorithm>
#include <utility>

namespace rangefs::simulation {
namespace {

constexpr int64_t kMillion = 1'000'000;

}  // namespace

Host::Host(Scheduler& scheduler, std::string name, Duration max_latency)
    : scheduler_(scheduler),
      name_(std::move(name)),
      max_latency_(max_latency),
      clock_offset_(scheduler.draw_duration(1s, 1000h)),
      drift_ppm_(scheduler.draw_choice<int64_t>({-kMaxDriftPpm, -50, 0, kMaxDriftPpm})) {}

TimePoint Host::read_clock() const {
  return TimePoint{clock_offset_ + scheduler_.get_time() * (kMillion + drift_ppm_) / kMillion};
}

Time Host::convert_to_true_time(TimePoint reading) const {
  if (reading <= TimePoint{clock_offset_}) return {};
  const Duration elapsed = std::min<Duration>(reading.time_since_epoch() - clock_offset_, 1h);
  return (elapsed * kMillion + Duration{kMillion + drift_ppm_ - 1}) / (kMillion + drift_ppm_);
}

void Host::schedule(Duration delay, Action action) {
  scheduler_.schedule(delay, [this, number = process_number_, action = std::move(action)] {
    if (number == process_number_) run_in_process(action);
  });
}

void Host::run_in_process(Action action) {
  if (scheduler_.get_time() < pause_end_ || !deferred_actions_.empty()) {
    deferred_actions_.push_back(std::move(action));
  } else {
    action();
  }
}

void Host::pause_process(Duration duration) {
  if (scheduler_.get_time() < pause_end_) return;
  pause_end_ = scheduler_.get_time() + duration;
  paused_duration_ += duration;
  scheduler_.schedule(duration, [this] { resume_process(); });
}

void Host::resume_process() {
  while (!deferred_actions_.empty() && scheduler_.get_time() >= pause_end_) {
    const Action action = std::move(deferred_actions_.front());
    deferred_actions_.pop_front();
    action();
  }
}

Duration Host::get_paused_duration() const {
  return paused_duration_ - std::max(pause_end_ - scheduler_.get_time(), Duration{});
}

void Host::end_process() {
  ++process_number_;
  paused_duration_ = get_paused_duration();
  pause_end_ = {};
  deferred_actions_.clear();
  for (const auto& weak_link : std::exchange(links_, {})) {
    if (const auto link = weak_link.lock()) link->close(*this);
  }
}

void Host::block_output(const Host* destination, Duration duration) {
  Time& block_end = output_block_ends_[destination];
  block_end = std::max(block_end, scheduler_.get_time() + duration);
}

void Host::block_input(Duration duration) {
  input_block_end_ = std::max(input_block_end_, scheduler_.get_time() + duration);
}

Time Host::get_block_end(const Host& destination) const {
  Time block_end = destination.input_block_end_;
  for (const auto& [host, time] : output_block_ends_) {
    if (host == nullptr || host == &destination) block_end = std::max(block_end, time);
  }
  return block_end;
}

Duration Host::draw_latency() const { return 10us + scheduler_.draw_skewed_duration(max_latency_); }

void Host::send_datagram(Host& destination, Duration extra_delay, Action action) {
  if (get_block_end(destination) > scheduler_.get_time()) return;
  scheduler_.schedule(draw_latency() + extra_delay, [&destination, action = std::move(action)] {
    destination.run_in_process(action);
  });
}

std::shared_ptr<Link> Host::draw_link() {
  std::erase_if(links_, [this](const std::weak_ptr<Link>& weak_link) {
    const auto link = weak_link.lock();
    return !link || link->ends_[link->get_index(*this)].is_closed;
  });
  return links_.empty() ? nullptr : links_[scheduler_.draw_index(links_.size())].lock();
}

std::shared_ptr<Link> Link::create(Host& first, Host& second) {
  auto link = std::make_shared<Link>();
  link->ends_[0].host = &first;
  link->ends_[1].host = &second;
  first.links_.push_back(link);
  second.links_.push_back(link);
  return link;
}

void Link::set_close_handler(const Host& host, Action handler) {
  ends_[get_index(host)].close_handler = std::move(handler);
}

void Link::send(const Host& sender, Action action) {
  const size_t index = get_index(sender);
  if (!ends_[index].is_closed) enqueue_input(1 - index, std::move(action));
}

void Link::enqueue_input(size_t index, Action action) {
  End& end = ends_[index];
  if (end.is_closed) return;
  Scheduler& scheduler = end.host->scheduler_;
  const Duration latency = ends_[1 - index].host->draw_latency();
  end.input.emplace_back(scheduler.get_time() + latency, std::move(action));
  scheduler.schedule(latency, [self = shared_from_this(), index] { self->deliver_input(index); });
}

// Each queued message has one pending call, which delivers whichever message is then first.
void Link::deliver_input(size_t index) {
  End& end = ends_[index];
  if (end.input.empty()) return;
  Scheduler& scheduler = end.host->scheduler_;
  const Time arrival =
      std::max(end.input.front().first, ends_[1 - index].host->get_block_end(*end.host));
  if (arrival > scheduler.get_time()) {
    scheduler.schedule(arrival - scheduler.get_time() + end.host->draw_latency(),
                       [self = shared_from_this(), index] { self->deliver_input(index); });
    return;
  }
  Action action = std::move(end.input.front().second);
  end.input.pop_front();
  end.host->run_in_process([self = shared_from_this(), index, action = std::move(action)] {
    if (!self->ends_[index].is_closed) action();
  });
}

void Link::enqueue_end_of_stream(size_t index) {
  enqueue_input(index, [this, index] { notify_close(index); });
}

void Link::notify_close(size_t index) {
  const Action handler = std::move(ends_[index].close_handler);
  close(*ends_[index].host);
  if (handler) handler();
}

void Link::close(const Host& host) {
  const size_t index = get_index(host);
  End& end = ends_[index];
  if (end.is_closed) return;
  end.is_closed = true;
  end.close_handler = nullptr;
  end.input.clear();
  enqueue_end_of_stream(1 - index);
}

void Link::reset() {
  for (size_t index = 0; index < ends_.size(); ++index) {
    for (auto& [time, action] : ends_[index].input) {
      action = [this, index] { notify_close(index); };
    }
    enqueue_end_of_stream(index);
  }
}

void Link::reset_with_delayed_output(const Host& host, Duration delay) {
  const size_t index = get_index(host);
  for (auto& [time, action] : ends_[1 - index].input) time += delay;
  ends_[index].host->run_in_process([self = shared_from_this(), index] {
    if (!self->ends_[index].is_closed) self->notify_close(index);
  });
}

}  // namespace rangefs::simulation
