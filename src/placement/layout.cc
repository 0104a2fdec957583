#include "placement/layout.h"

#include <absl/container/flat_hash_map.h>

namespace gangway::placement {
namespace {

// An attempt may have been aborted at any point, so on average half its pages had crossed.
constexpr double kLeftAfterAttempt = 0.5;

}  // namespace

Layout::Layout(const Problem& problem)
    : problem_(problem),
      room_(problem),
      assignment_(problem.movers.size(), kNowhere),
      shares_(problem.movers.size()),
      bytes_in_(problem.racks.size()),
      bytes_out_(problem.racks.size()),
      host_work_(problem.racks.size()),
      host_speed_(problem.racks.size(), 1),
      flows_(problem.promised),
      costs_(problem.racks.size()) {
  for (const auto& [flow, bytes] : problem.promised) {
    bytes_out_[flow.first] += bytes;
    bytes_in_[flow.second] += bytes;
  }
  for (const auto& host : problem.hosts) host_speed_[host.rack] += host.bytes_per_second;
  for (size_t mover = 0; mover < shares_.size(); ++mover) {
    shares_[mover].own_bytes = problem.movers[mover].content->compressed_bytes() +
                               problem.movers[mover].written_file_bytes;
    unplaced_memory_ += problem.movers[mover].memory;
  }
  if (problem.dedup == proto::Gang::RACK) find_shared_samples();
  for (auto& shares : shares_) {
    shares.fair_bytes = shares.own_bytes;
    for (const int sample : shares.samples) {
      shares.shared_bytes += samples_[sample].bytes;
      if (!samples_[sample].racks.empty()) continue;
      shares.fair_bytes += samples_[sample].bytes / samples_[sample].movers.size();
    }
  }
}

void Layout::find_shared_samples() {
  struct Seen {
    int times = 0;
    int number = kNowhere;
  };
  absl::flat_hash_map<Sample, Seen> seen;
  const auto shared = [&](Seen& entry) -> SharedSample& {
    if (entry.number == kNowhere) {
      entry.number = samples_.size();
      samples_.emplace_back();
    }
    return samples_[entry.number];
  };
  for (const auto& mover : problem_.movers) {
    for (const Sample sample : mover.content->samples) ++seen[sample].times;
  }
  for (int rack = 0; rack < std::ssize(problem_.racks); ++rack) {
    for (const Sample sample : problem_.racks[rack].held) {
      const auto found = seen.find(sample);
      if (found == seen.end()) continue;
      auto& racks = shared(found->second).racks;
      if (racks.empty() || racks.back().rack != rack) racks.push_back({rack, 1});
    }
  }
  for (size_t mover = 0; mover < shares_.size(); ++mover) {
    const Content& content = *problem_.movers[mover].content;
    const double bytes = content.bytes_per_sample * content.compressed_share;
    for (const Sample sample : content.samples) {
      Seen& entry = seen[sample];
      if (entry.times == 1 && entry.number == kNowhere) continue;
      SharedSample& common = shared(entry);
      common.bytes += bytes / entry.times;
      common.movers.push_back(mover);
      const int rack = problem_.movers[mover].source_rack;
      auto source = std::ranges::find(common.sources, rack, &Source::rack);
      if (source == common.sources.end()) source = common.sources.insert(source, {rack, 0});
      source->bytes += bytes / entry.times;
      shares_[mover].samples.push_back(entry.number);
      shares_[mover].own_bytes = std::max(0.0, shares_[mover].own_bytes - bytes);
    }
  }
}

double Layout::own_bytes(int mover, int rack) const {
  const bool tried = problem_.movers[mover].tried_rack == rack;
  return shares_[mover].own_bytes * (tried ? kLeftAfterAttempt : 1);
}

// All that it stores reaches two hosts: its destination, and a mirror.
double Layout::host_work(int mover) const {
  const Content& content = *problem_.movers[mover].content;
  return content.host_work(2 * content.disk_bytes());
}

double Layout::host_seconds(int rack, int mover) const {
  return (host_work_[rack] + (mover == kNowhere ? 0 : host_work(mover))) / host_speed_[rack];
}

void Layout::put(int mover, int host) {
  if (host == kNowhere) return;
  const int rack = problem_.hosts[host].rack;
  assignment_[mover] = host;
  room_.take(mover, host);
  unplaced_memory_ -= problem_.movers[mover].memory;
  bytes_in_[rack] += own_bytes(mover, rack);
  bytes_out_[problem_.movers[mover].source_rack] += own_bytes(mover, rack);
  host_work_[rack] += host_work(mover);
  flows_[{problem_.movers[mover].source_rack, rack}] += fair_bytes(mover);
  for (const int number : shares_[mover].samples) {
    SharedSample& sample = samples_[number];
    const auto there = std::ranges::find(sample.racks, rack, &Presence::rack);
    work_ += 4 + (there - sample.racks.begin());
    if (there != sample.racks.end()) {
      ++there->count;
    } else {
      sample.racks.push_back({rack, 1});
      bytes_in_[rack] += sample.bytes;
      for (const Source& source : sample.sources) bytes_out_[source.rack] += source.bytes;
    }
  }
}

void Layout::take(int mover) {
  const int host = std::exchange(assignment_[mover], kNowhere);
  if (host == kNowhere) return;
  const int rack = problem_.hosts[host].rack;
  room_.give_back(mover, host);
  unplaced_memory_ += problem_.movers[mover].memory;
  bytes_in_[rack] -= own_bytes(mover, rack);
  bytes_out_[problem_.movers[mover].source_rack] -= own_bytes(mover, rack);
  host_work_[rack] -= host_work(mover);
  flows_[{problem_.movers[mover].source_rack, rack}] -= fair_bytes(mover);
  for (const int number : shares_[mover].samples) {
    SharedSample& sample = samples_[number];
    const auto there = std::ranges::find(sample.racks, rack, &Presence::rack);
    work_ += 4 + (there - sample.racks.begin());
    if (--there->count > 0) continue;
    sample.racks.erase(there);
    bytes_in_[rack] -= sample.bytes;
    for (const Source& source : sample.sources) bytes_out_[source.rack] -= source.bytes;
  }
}

const std::vector<double>& Layout::costs(int mover) {
  for (size_t rack = 0; rack < costs_.size(); ++rack) {
    costs_[rack] = own_bytes(mover, rack) + shares_[mover].shared_bytes;
  }
  work_ += 20 + 6 * costs_.size();
  for (const int number : shares_[mover].samples) {
    const SharedSample& sample = samples_[number];
    for (const Presence& there : sample.racks) costs_[there.rack] -= sample.bytes;
    work_ += 4 + sample.racks.size();
  }
  return costs_;
}

int Layout::tightest_host(int mover, int rack) {
  int best = kNowhere;
  for (const int host : room_.hosts_of(rack)) {
    if (best != kNowhere && room_.free_memory(host) >= room_.free_memory(best)) continue;
    if (room_.fits(mover, host)) best = host;
  }
  work_ += 2 + 2 * room_.hosts_of(rack).size();
  return best;
}

}  // namespace gangway::placement
