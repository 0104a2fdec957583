#include "control/drain/forecast.h"

#include <algorithm>
#include <cmath>

#include "control/drain/drain_state.h"

namespace gangway::control {
namespace {

// The pace is an average over about this share of the drain so far.
constexpr double kRecentShare = 1.0 / 3;
// Below this pace the forecast stops growing with it, and grows with the length of the stall.
constexpr double kMinPace = 0.01;
constexpr size_t kMaxHistory = 128;  // it is part of the drain's record in the store

// What the slowest open move needs at its own average speed. A move's speed says nothing while it
// has hardly begun, or while it shares a full uplink, since it will then be faster later.
double slowest_move_seconds(const DrainState& state) {
  constexpr double kMaxShareLeft = 0.75;
  constexpr double kFullUplink = 0.8;
  const ClusterView& cluster = state.cluster;
  double slowest = 0;
  for (const LeavingGuest* entry : state.moving) {
    const auto* guest = cluster.ledger.guests.find(entry->name);
    if (guest == nullptr || !guest->has_move() || entry->share_left > kMaxShareLeft ||
        cluster.racks.uplink(cluster.records.rack_of(entry->source)).share_of_cap() > kFullUplink) {
      continue;
    }
    const double seconds = (unix_ms() - guest->move().opened_unix_ms()) / 1e3;
    slowest = std::max(slowest, seconds * entry->share_left / (1 - entry->share_left));
  }
  return slowest;
}

void follow_slow_hosts(DrainState& state, const std::string& rack) {
  for (const std::string& name : state.cluster.records.hosts_in(rack)) {
    if (state.cluster.racks.is_slow(name)) {
      state.slow_hosts[name].cause = state.cluster.racks.slow_resource(name);
      if (!state.slow_hosts[name].forecast) state.slow_hosts[name].forecast.emplace();
    } else if (const auto host = state.slow_hosts.find(name); host != state.slow_hosts.end()) {
      host->second.forecast.reset();
    }
  }
}

// Returns how long a slow host needs to send its guests, at its own pace. Those that are bound for
// it do not count, since they can go to another.
double observe_slow_host(const DrainState& state, const std::string& host, Forecast& forecast) {
  double bytes = 0;
  bool is_at_work = false;
  for (const auto& [guest, entry] : state.guests) {
    if (entry.source != host || entry.stage == Stage::kGone || !entry.refusal().empty()) continue;
    bytes += entry.bytes_left();
    is_at_work |= entry.stage == Stage::kMoving;
  }
  if (!is_at_work) forecast.rebase();
  forecast.observe(8 * bytes / state.record.cap_bits_per_second(), now());
  return bytes > 0 ? forecast.seconds_left() : 0;
}

}  // namespace

void Forecast::observe(double planned_seconds_left, Time now) {
  const double done = std::exchange(planned_left_, planned_seconds_left) - planned_seconds_left;
  const std::optional<Time> last = std::exchange(last_, now);
  if (!last) return;
  const double took = to_seconds(now - *last);
  observed_ += took;
  stalled_ = done > 0 ? 0 : stalled_ + took;
  const double fade = std::exp(-took / (kTrustInPlanSeconds + kRecentShare * observed_));
  done_ = done_ * fade + std::max(done, 0.0);  // an abort adds work, but does not slow the rest
  took_ = took_ * fade + took;
}

// A drain that has stood still for some time is likely to do so for as long again.
double Forecast::seconds_left() const {
  return std::max({planned_left_ / std::max(done_ / took_, kMinPace), slowest_move_, stalled_});
}

void Forecast::record(double elapsed_seconds) {
  if (!history_.empty() &&
      elapsed_seconds < history_.back().elapsed_seconds() + history_interval_) {
    return;
  }
  if (history_.size() == kMaxHistory) {
    for (size_t i = 1; i < kMaxHistory / 2; ++i) history_[i] = history_[2 * i];
    history_.resize(kMaxHistory / 2);
    history_interval_ *= 2;
  }
  api::Forecast& entry = history_.emplace_back();
  entry.set_elapsed_seconds(elapsed_seconds);
  entry.set_seconds_left(seconds_left());
}

HostLoad::Move load_of(const ClusterView& cluster, const proto::DrainRecord& drain,
                       const PlannedPath& path) {
  const uint64_t cap =
      cluster.records.cap_within(cluster.records.rack_of(path.source), drain.cap_bits_per_second());
  return {.source = cluster.ledger.hosts.find(path.source),
          .destination = cluster.ledger.hosts.find(path.destination),
          .group = cluster.records.groups.find(path.group),
          .is_domain = path.is_domain,
          .work = path.work,
          .uplink_seconds = 8 * path.core_bytes / cap};
}

double planned_seconds_left(const DrainState& state) {
  std::map<std::string_view, std::pair<double, double>> bytes;  // out of and into each rack
  HostLoad load;
  for (const auto& [name, entry] : state.guests) {
    if (entry.stage == Stage::kGone || entry.stage == Stage::kDown || entry.retry.given_up())
      continue;
    if (entry.destination.empty()) continue;
    HostLoad::Move move = load_of(state.cluster, state.record,
                                  {.source = entry.source,
                                   .destination = entry.destination,
                                   .group = entry.definition.group(),
                                   .is_domain = entry.is_domain,
                                   .core_bytes = entry.core_bytes,
                                   .work = entry.work});
    move.is_open = entry.stage == Stage::kMoving;
    move.share_left = entry.share_left;
    load.add(move);
    bytes[state.cluster.records.rack_of(entry.source)].first += entry.bytes_left();
    bytes[state.cluster.records.rack_of(entry.destination)].second += entry.bytes_left();
  }
  double seconds = load.seconds();
  for (const auto& [rack, both] : bytes) {
    const uint64_t cap = state.cluster.records.cap_within(rack, state.record.cap_bits_per_second());
    seconds = std::max(seconds, 8 * std::max(both.first, both.second) / cap);
  }
  return seconds;
}

void update_forecast(DrainState& state) {
  for (const auto& [rack, uplink] : state.uplinks_at_start) follow_slow_hosts(state, rack);
  if (state.record.state() != proto::DrainRecord::RUNNING) return;
  const double left = planned_seconds_left(state);
  if (left == 0 && state.forecast.history().empty()) return;  // the first plan is not ready
  state.forecast.observe(left, now());
  double slowest = slowest_move_seconds(state);
  for (auto& [name, host] : state.slow_hosts) {
    if (host.forecast) slowest = std::max(slowest, observe_slow_host(state, name, *host.forecast));
  }
  state.forecast.set_slowest_move(slowest);
  state.forecast.record(std::max<int64_t>(0, unix_ms() - state.record.started_unix_ms()) / 1e3);
}

}  // namespace gangway::control
