#include "control/drain/outlook.h"

#include <cmath>

#include "control/drain/drain_state.h"
#include "control/plan/path_load.h"

namespace gangway::control {
namespace {

constexpr Duration kInterval = 100ms;  // a step reads every guest
constexpr size_t kTailsKept = 16;
constexpr Duration kUsualTail = 500ms;  // until one has been timed
constexpr Duration kClosing = 500ms;    // the last move's ends settle it, and list their domains

// Only a drain that was planned to need its cores for this long shows their speed.
constexpr double kLeastSecondsToLearn = 5;
constexpr double kMostCorrection = 3;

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

// An earlier coordinator's move counts in full until its first report, which is no progress.
bool has_unheard_moves(const DrainState& state) {
  const ClusterView& cluster = state.cluster;
  return state.is_taken_up_late && std::ranges::any_of(state.moving, [&](const auto* entry) {
           return entry->order.id() != entry->move &&
                  cluster.racks.progress(cluster.records.rack_of(entry->source), entry->move) ==
                      nullptr;
         });
}

}  // namespace

void Outlook::rebase() {
  state_.forecast.rebase();
  next_step_ = now();
}

void Outlook::step() {
  for (const auto& [rack, uplink] : state_.uplinks_at_start) follow_slow_hosts(state_, rack);
  if (state_.record.state() != proto::DrainRecord::RUNNING || now() < next_step_) return;
  next_step_ = now() + kInterval;
  add_up_the_rest();
  Forecast& forecast = state_.forecast;
  if (planned_seconds() == 0 && forecast.history().empty()) return;  // there is no plan yet
  if (std::exchange(has_unheard_moves_, has_unheard_moves(state_))) forecast.rebase();
  forecast.observe(planned_seconds(), now());
  double slowest = slowest_source_seconds();
  for (auto& [name, host] : state_.slow_hosts) {
    if (host.forecast) slowest = std::max(slowest, observe_slow_host(state_, name, *host.forecast));
  }
  forecast.set_slowest_move(slowest);
  const double tail = time_tails();
  forecast.set_tail(tail);
  forecast.record(std::max<int64_t>(0, unix_ms() - state_.record.started_unix_ms()) / 1e3);
  spdlog::debug(
      "{:.2f} s left: uplinks {:.2f}, hosts {:.2f}, slowest {:.2f}, tail {:.2f}; {} ordered, {} "
      "moving, {} gone",
      forecast.seconds_left(), uplink_seconds_, host_seconds_, slowest, tail,
      state_.count(Stage::kOrdered), state_.moving.size(), state_.count(Stage::kGone));
}

void Outlook::add_up_the_rest() {
  const Records& records = state_.cluster.records;
  std::map<std::string_view, std::pair<double, double>> bytes;  // out of and into each rack
  HostLoad load;
  for (const auto& [name, entry] : state_.guests) {
    if (entry.stage == Stage::kGone || entry.stage == Stage::kDown || entry.retry.given_up())
      continue;
    if (entry.awaits_plan()) bytes[records.rack_of(entry.source)].first += entry.bytes_left();
    if (entry.destination.empty()) continue;
    HostLoad::Move move = load_of(state_.cluster, state_.survey, state_.record,
                                  {.source = entry.source,
                                   .destination = entry.destination,
                                   .guest = entry.definition,
                                   .is_domain = entry.is_domain,
                                   .core_bytes = entry.core_bytes,
                                   .work = entry.work});
    move.is_open = entry.stage == Stage::kMoving;
    move.share_left = entry.share_left;
    load.add(move);
    has_domains_ |= entry.is_domain;
    bytes[records.rack_of(entry.source)].first += entry.bytes_left();
    bytes[records.rack_of(entry.destination)].second += entry.bytes_left();
  }
  host_seconds_ = load.seconds();
  uplink_seconds_ = 0;
  for (const auto& [rack, both] : bytes) {
    const uint64_t cap = records.cap_within(rack, state_.record.cap_bits_per_second());
    uplink_seconds_ = std::max(uplink_seconds_, 8 * std::max(both.first, both.second) / cap);
  }
  if (!first_core_seconds_ && planned_seconds() > 0) {
    const bool is_clear =
        load.core_seconds() >= std::max({host_seconds_, 2 * uplink_seconds_, kLeastSecondsToLearn});
    first_core_seconds_ = is_clear ? load.core_seconds() : 0;
  }
}

// What the slowest source's open moves need at their own average speed. A move's speed says nothing
// while it has hardly begun, or while it shares a full uplink, since it will then be faster later.
// For that reason too, the moves that share their cores count as one.
double Outlook::slowest_source_seconds() const {
  constexpr double kMaxShareLeft = 0.75;
  constexpr double kFullUplink = 0.8;
  const ClusterView& cluster = state_.cluster;
  struct Sum {
    double left = 0, speed = 0;
  };
  std::map<uint64_t, Sum> sources;
  for (const LeavingGuest* entry : state_.moving) {
    const auto* guest = cluster.ledger.guests.find(entry->name);
    const auto* host = cluster.ledger.hosts.find(entry->source);
    if (guest == nullptr || host == nullptr || !guest->has_move() ||
        entry->share_left > kMaxShareLeft ||
        cluster.racks.uplink(host->rack()).share_of_cap() > kFullUplink) {
      continue;
    }
    const double seconds = std::max<int64_t>(1, unix_ms() - guest->move().opened_unix_ms()) / 1e3;
    const double size = 1.0 + entry->definition.memory_bytes();
    Sum& sum = sources[host->processors()];
    sum.left += size * entry->share_left;
    sum.speed += size * (1 - entry->share_left) / seconds;
  }
  double slowest = 0;
  for (const auto& [processors, sum] : sources) slowest = std::max(slowest, sum.left / sum.speed);
  return slowest;
}

// A domain's tail lasts from its last cold page to its commit. Returns what is left of the drain's
// last one, which has its hosts to itself, and so is among the shorter.
double Outlook::time_tails() {
  if (!has_domains_) return 0;
  for (const LeavingGuest* entry : state_.moving) {
    const ClusterView& cluster = state_.cluster;
    const auto* told = cluster.racks.progress(cluster.records.rack_of(entry->source), entry->move);
    if (told != nullptr && told->bulk_done()) in_tail_since_.try_emplace(entry->name, now());
  }
  Time latest{};
  std::erase_if(in_tail_since_, [&](const auto& each) {
    const Stage stage = state_.guests.at(each.first).stage;
    if (stage == Stage::kGone) tails_.push_back(now() - each.second);
    if (tails_.size() > kTailsKept) tails_.pop_front();
    latest = std::max(latest, each.second);
    return stage != Stage::kMoving && stage != Stage::kDown;
  });
  std::vector<Duration> sorted(tails_.begin(), tails_.end());
  std::ranges::sort(sorted);
  const Duration tail = kClosing + (sorted.empty() ? kUsualTail : sorted[sorted.size() / 4]);
  const bool has_begun = in_tail_since_.size() + state_.count(Stage::kGone) == state_.guests.size();
  return std::max(0.0, to_seconds(has_begun ? latest + tail - now() : tail));
}

// It takes half of the error, by ratio, so that one odd drain does not spoil the next plan.
void Outlook::learn() const {
  const auto was_retried = [](const auto& each) { return each.second.retry.attempts > 0; };
  if (!has_domains_ || first_core_seconds_.value_or(0) == 0 || state_.is_taken_up_late ||
      state_.record.gang().cpu_cores() > 0 || !state_.slow_hosts.empty() ||
      std::ranges::any_of(state_.guests, was_retried)) {
    return;
  }
  double& cost = state_.cluster.cost_of_domains;
  cost = std::clamp(cost * std::sqrt(state_.forecast.observed_seconds() / *first_core_seconds_),
                    1 / kMostCorrection, kMostCorrection);
}

}  // namespace gangway::control
