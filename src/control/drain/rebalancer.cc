#include "control/drain/rebalancer.h"

namespace gangway::control {
namespace {

constexpr Duration kMeasureInterval = 250ms;  // as often as leaders report
// A host that has been left without moves for this long gets another chance.
constexpr Duration kSpeedLasts = 15s;
constexpr size_t kMostHungHostsLeft = 2;  // by one guest

}  // namespace

void Rebalancer::step() {
  if (is_routed(state_.record)) return;  // its destinations are given
  if (now() >= measured_ + kMeasureInterval) measure();
  time_beginnings();
  for (const auto& [rack, counters] : state_.uplinks_at_start) {
    placement::Arrivals arrivals{.hosts = describe_hosts(rack)};
    if (placement::is_uneven(arrivals.hosts)) rebalance(rack, std::move(arrivals));
  }
}

// A destination stores all of a guest's pages, wherever they come from.
double Rebalancer::work_of(const LeavingGuest& entry) const {
  const auto content = state_.survey.content(entry.definition);
  return content->host_work(content->compressed_bytes());
}

void Rebalancer::measure() {
  const double seconds = to_seconds(now() - std::exchange(measured_, now()));
  struct Sum {
    double work = 0, waited = 0, moves = 0;
  };
  std::map<std::string, Sum> sums;
  const auto earlier = std::exchange(progress_, {});
  for (const LeavingGuest* entry : state_.moving) {
    const auto* reported =
        cluster_.racks.progress(cluster_.records.rack_of(entry->source), entry->move);
    if (reported == nullptr || reported->bulk_done()) continue;
    proto::MoveProgress& latest = progress_[entry->move] = *reported;
    latest.set_share_left(entry->share_left);
    const auto before = earlier.find(entry->move);
    if (before == earlier.end() || before->second.share_left() == 1) continue;  // it is starting
    for (const auto& [host, other] : {std::tie(entry->source, entry->destination),
                                      std::tie(entry->destination, entry->source)}) {
      if (cluster_.racks.is_slow(other)) continue;
      Sum& sum = sums[host];
      sum.work += work_of(*entry) * (before->second.share_left() - latest.share_left());
      sum.waited +=
          std::max(0.0F, latest.uplink_wait_seconds() - before->second.uplink_wait_seconds());
      ++sum.moves;
    }
  }
  for (const auto& [name, sum] : sums) {
    // A source with one move would seem as slow as that move's destination.
    if (sum.moves < 2 && cluster_.records.covers(state_.record, name) &&
        !cluster_.racks.is_slow(name))
      continue;
    Host& host = hosts_[name];
    if (now() >= host.observed + kSpeedLasts) host = {};
    host.meter.observe(seconds, sum.work, sum.waited / sum.moves / seconds);
    host.observed = now();
    best_speed_ = std::max(best_speed_, host.meter.seen());
  }
}

void Rebalancer::time_beginnings() {
  auto earlier = std::exchange(waiting_since_, {});
  for (const LeavingGuest* entry : state_.moving) {
    const auto* reported =
        cluster_.racks.progress(cluster_.records.rack_of(entry->source), entry->move);
    if (reported == nullptr) continue;
    const auto [since, is_new] = earlier.try_emplace(entry->move, now());
    if (reported->awaits_destination()) {
      waiting_since_.insert(*since);
      state_.failing.note_waiting(entry->destination, now() - since->second,
                                  entry->definition.memory_bytes(), now());
    } else if (!is_new) {
      state_.failing.note_begun(now() - since->second);
    }
  }
}

// A host that has not shown its limit is taken to be as fast as the best.
double Rebalancer::speed_of(const std::string& host) const {
  const placement::SpeedMeter& meter = value_at(hosts_, host).meter;
  if (meter.seen() == 0) return 0;
  return meter.is_at_its_limit() || cluster_.racks.is_slow(host) ? meter.seen() : best_speed_;
}

std::vector<placement::Arrivals::Host> Rebalancer::describe_hosts(const std::string& rack) const {
  std::vector<placement::Arrivals::Host> hosts;
  for (const std::string& name : cluster_.records.hosts_in(rack)) {
    const bool is_recent = now() < value_at(hosts_, name).observed + kSpeedLasts;
    hosts.push_back(
        {is_recent ? speed_of(name) : 0, cluster_.racks.is_slow(name) || is_failing(name)});
  }
  return hosts;
}

void Rebalancer::rebalance(const std::string& rack, placement::Arrivals arrivals) {
  const Names& names = cluster_.records.hosts_in(rack);
  const std::vector<std::string> hosts(names.begin(), names.end());
  std::vector<uint64_t> planned_memory(hosts.size());  // that is not reserved yet
  std::map<std::string_view, double> source_work;
  std::vector<LeavingGuest*> entries;
  for (auto& [name, entry] : state_.guests) {
    if (entry.stage == Stage::kGone || entry.stage == Stage::kDown) continue;
    source_work[entry.source] += work_of(entry) * entry.share_left;
    const std::string& bound_for =
        entry.redirect ? entry.redirect->order.destination() : entry.destination;
    const auto host = std::ranges::lower_bound(hosts, bound_for);
    if (host == hosts.end() || *host != bound_for) continue;
    entries.push_back(&entry);
    arrivals.guests.push_back({.host = static_cast<int>(host - hosts.begin()),
                               .work = work_of(entry),
                               .share_left = entry.redirect ? 1 : entry.share_left,
                               .has_started = entry.stage == Stage::kMoving});
    if (entry.stage == Stage::kWaiting)
      planned_memory[host - hosts.begin()] += entry.definition.memory_bytes();
  }
  for (size_t i = 0; i < entries.size(); ++i) {
    const double speed = speed_of(entries[i]->source);
    if (speed > 0) arrivals.guests[i].source_seconds = source_work[entries[i]->source] / speed;
  }
  arrivals.uplink_seconds = state_.outlook.planned_seconds();

  placement::rebalance(std::move(arrivals), [&](int guest, int host) {
    LeavingGuest& entry = *entries[guest];
    if (!may_go(entry, hosts[host], planned_memory[host]) ||
        !dispatcher_.send_to(entry, hosts[host]))
      return false;
    if (entry.stage == Stage::kWaiting) planned_memory[host] += entry.definition.memory_bytes();
    return true;
  });
}

// A move that is late again may be waiting for the host that it left, or be late anywhere. So only
// a host that its rack has found slow is always left. A failing host keeps the moves that it has
// begun, since they are the best test of it.
bool Rebalancer::may_leave(const LeavingGuest& entry) const {
  if (cluster_.racks.is_slow(entry.destination)) return true;
  // One move's speed says little of its host, and a domain's pages would all have to follow it.
  const bool is_in_vain = entry.is_domain && entry.stage == Stage::kMoving;
  if (!is_failing(entry.destination)) return entry.left_hosts.empty() && !is_in_vain;
  return entry.stage != Stage::kMoving ||
         (waiting_since_.contains(entry.move) && entry.left_hosts.size() < kMostHungHostsLeft);
}

bool Rebalancer::may_go(const LeavingGuest& entry, const std::string& host,
                        uint64_t planned_memory) const {
  if (!cluster_.takes_guests(host) || !cluster_.fits(entry.definition, host) ||
      cluster_.free_memory(host) < planned_memory + entry.definition.memory_bytes() ||
      entry.left_hosts.contains(host) || entry.retry.hosts_to_avoid().contains(host)) {
    return false;
  }
  if (!may_leave(entry)) return false;
  const std::string& group = entry.definition.group();
  return !cluster_.is_exclusive(group) ||
         std::ranges::none_of(state_.guests, [&](const auto& other) {
           return other.second.stage == Stage::kWaiting && other.second.destination == host &&
                  other.second.definition.group() == group;
         });
}

}  // namespace gangway::control
