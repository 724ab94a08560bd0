#include "locks/wait_graph.h"

#include <absl/container/btree_set.h>

#include <algorithm>

namespace rangefs {
namespace {

using KeySet = absl::btree_set<ProcessKey>;
using EdgeMap = absl::btree_map<ProcessKey, std::vector<ProcessKey>>;

/// Bounds the work of one report. Processes beyond it are taken to be running.
constexpr size_t kMaxVisitedEdgeCount = 16384;

/// The keys at the end of a path of at least one edge from `start`.
KeySet find_reachable_keys(const EdgeMap& edges, ProcessKey start) {
  KeySet keys;
  for (std::vector pending{start}; !pending.empty();) {
    const auto entry = edges.find(pending.back());
    pending.pop_back();
    if (entry == edges.end()) continue;
    for (const ProcessKey& key : entry->second) {
      if (keys.insert(key).second) pending.push_back(key);
    }
  }
  return keys;
}

}  // namespace

std::optional<size_t> WaitGraph::add_report(ProcessKey process, WaitReport report,
                                            Duration wait_start_time, Duration now) {
  erase_expired_nodes(now);
  auto entry = nodes_.find(process);
  if (entry == nodes_.end() || now >= entry->second.expiry || entry->second.report != report) {
    erase_node(process);
    size_t edge_count = 0;
    for (const auto& blockers : report.blockers) {
      if (blockers.empty()) return std::nullopt;
      edge_count += blockers.size();
    }
    if (edge_count == 0 || edge_count_ + edge_count > kMaxEdgeCount) return std::nullopt;
    edge_count_ += edge_count;
    entry = nodes_
                .emplace(process, Node{.report = std::move(report),
                                       .edge_count = edge_count,
                                       .wait_start_time = wait_start_time,
                                       .first_serial = last_serial_ + 1})
                .first;
  }
  Node& node = entry->second;
  node.previous_serial = std::exchange(node.latest_serial, ++last_serial_);
  node.expiry = now + kReportLifetime;
  const std::optional<size_t> index = find_failing_request(process, now);
  if (index) erase_node(process);
  return index;
}

void WaitGraph::erase_node(ProcessKey process) {
  if (const auto node = nodes_.extract(process)) edge_count_ -= node.mapped().edge_count;
}

void WaitGraph::erase_expired_nodes(Duration now) {
  if (now < next_purge_time_) return;
  next_purge_time_ = now + kReportLifetime;
  absl::erase_if(nodes_, [&](const auto& entry) {
    if (now < entry.second.expiry) return false;
    edge_count_ -= entry.second.edge_count;
    return true;
  });
}

/// The largest set of the processes that `process` waits for, directly or not, in which every
/// request has a blocker in the set.
WaitGraph::NodeSet WaitGraph::find_deadlocked_nodes(ProcessKey process, Duration now) const {
  NodeSet candidates;
  EdgeMap waiters;
  size_t visited_count = 0;
  for (std::vector pending{process}; !pending.empty();) {
    const auto entry = nodes_.find(pending.back());
    pending.pop_back();
    if (entry == nodes_.end() || now >= entry->second.expiry || candidates.contains(entry->first)) {
      continue;
    }
    visited_count += entry->second.edge_count;
    if (visited_count > kMaxVisitedEdgeCount) break;
    candidates.emplace(entry->first, &entry->second);
    for (const auto& blockers : entry->second.report.blockers) {
      pending.insert(pending.end(), blockers.begin(), blockers.end());
      for (const ProcessKey& blocker : blockers) waiters[blocker].push_back(entry->first);
    }
  }
  const auto is_blocked = [&](const std::vector<ProcessKey>& blockers) {
    return std::ranges::any_of(blockers, [&](ProcessKey key) { return candidates.contains(key); });
  };
  KeySet unchecked;
  for (const auto& [key, node] : candidates) unchecked.insert(key);
  while (!unchecked.empty()) {
    const auto entry = candidates.find(unchecked.extract(unchecked.begin()).value());
    if (entry == candidates.end() ||
        std::ranges::all_of(entry->second->report.blockers, is_blocked)) {
      continue;
    }
    const std::vector<ProcessKey>& affected = waiters[entry->first];
    unchecked.insert(affected.begin(), affected.end());
    candidates.erase(entry);
  }
  return candidates;
}

std::optional<size_t> WaitGraph::find_failing_request(ProcessKey process, Duration now) const {
  const NodeSet deadlocked = find_deadlocked_nodes(process, now);
  if (!deadlocked.contains(process)) return std::nullopt;
  EdgeMap waiters;
  uint64_t last_join_serial = 0;
  uint64_t first_repeat_serial = UINT64_MAX;
  for (const auto& [key, node] : deadlocked) {
    last_join_serial = std::max(last_join_serial, node->first_serial);
    // What the latest report says was observed after the previous one had arrived.
    first_repeat_serial = std::min(first_repeat_serial, node->previous_serial);
    for (const auto& blockers : node->report.blockers) {
      for (const ProcessKey& blocker : blockers) waiters[blocker].push_back(key);
    }
  }
  if (first_repeat_serial < last_join_serial) return std::nullopt;

  // `process` waits for all of these, and they wait for it.
  const KeySet cycle = find_reachable_keys(waiters, process);
  const Node& node = *deadlocked.at(process);
  const bool is_latest = std::ranges::none_of(cycle, [&](ProcessKey key) {
    return std::pair{deadlocked.at(key)->wait_start_time, key} >
           std::pair{node.wait_start_time, process};
  });
  for (size_t index = 0; is_latest && index < node.report.blockers.size(); ++index) {
    if (std::ranges::any_of(node.report.blockers[index],
                            [&](ProcessKey key) { return cycle.contains(key); })) {
      return index;
    }
  }
  return std::nullopt;
}

}  // namespace rangefs
