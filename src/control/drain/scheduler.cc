#include "control/drain/scheduler.h"

#include "control/scheduler/decide.h"

namespace gangway::control {
namespace {

using Phase = Situation::Phase;

constexpr Duration kOrderBurst = 200ms;  // see ClusterView::moves_a_second

class Step {
 public:
  Step(ClusterView& cluster, std::span<Dispatcher* const> drains)
      : cluster_(cluster), drains_(drains) {
    for (int drain = 0; drain < std::ssize(drains); ++drain) add_drain(drain);
    for (Dispatcher* drain : drains) judge_hosts_by(drain->state());
  }

  void run() {
    const auto ask = [&](auto question) {
      return [this, question](int guest, int host) {
        return std::invoke(question, drain_of(guest), *entries_[guest], *names_[host]);
      };
    };
    const Decision decision =
        decide(situation_, {.may_start = ask(&Dispatcher::may_start),
                            .may_divert = ask(&Dispatcher::may_divert),
                            .is_being_asked = ask(&Dispatcher::is_being_asked)});
    for (size_t guest = 0; guest < entries_.size(); ++guest)
      entries_[guest]->priority = decision.priorities[guest];
    for (const auto& [guest, host] : decision.diversions)
      drain_of(guest).divert(*entries_[guest], *names_[host]);
    for (const auto& [guest, host] : decision.starts) {
      if (now() < cluster_.next_order) break;
      if (!drain_of(guest).start(*entries_[guest], *names_[host])) continue;
      cluster_.next_order = std::max(cluster_.next_order, now() - kOrderBurst) +
                            from_seconds(1 / cluster_.moves_a_second);
    }
  }

 private:
  Dispatcher& drain_of(int guest) const { return *drains_[situation_.guests[guest].drain]; }

  // ---- Hosts

  void add_rack(const std::string& name, uint64_t drains_cap) {
    const double cap = cluster_.records.cap_within(name, drains_cap) / 8.0;
    const auto [rack, is_new] = racks_.try_emplace(name, racks_.size());
    if (!is_new) {
      situation_.caps[rack->second] = std::min(situation_.caps[rack->second], cap);
      return;
    }
    situation_.caps.push_back(cap);
    const bool answers = cluster_.racks.answers(name);
    for (const std::string& host : cluster_.records.hosts_in(name)) {
      const proto::HostRecord* record = cluster_.ledger.hosts.find(host);
      if (record == nullptr) continue;
      hosts_[host] = names_.size();
      names_.push_back(&host);
      const uint64_t spare = cluster_.takes_guests(host) ? cluster_.free_memory(host) : 0;
      situation_.hosts.push_back({.rack = rack->second,
                                  .processors = record->processors(),
                                  .cores = record->cores(),
                                  .strain = cluster_.strain.of(host, now()),
                                  .spare_memory = static_cast<int64_t>(spare),
                                  .is_silent = !answers || !cluster_.racks.live(host),
                                  .is_slow = cluster_.racks.is_slow(host)});
    }
  }

  void judge_hosts_by(const DrainState& state) {
    for (const std::string& name : state.failing.all(now())) {
      if (const auto host = hosts_.find(name); host != hosts_.end())
        situation_.hosts[host->second].is_failing = true;
    }
  }

  // ---- Guests

  void add_drain(int drain) {
    DrainState& state = drains_[drain]->state();
    for (const auto& [rack, counters] : state.uplinks_at_start)
      add_rack(rack, state.record.cap_bits_per_second());
    for (const auto& [rack, source] : state.sources) {
      for (LeavingGuest* entry : source.queue)
        add_guest(drain, *entry,
                  entry->stage == Stage::kWaiting ? Phase::kWaiting : Phase::kSending);
    }
    for (auto& [name, entry] : state.guests) {
      if (entry.stage == Stage::kMoving) {
        add_guest(drain, entry, entry.has_sent_cold_pages ? Phase::kConverging : Phase::kSending);
      } else if (entry.stage != Stage::kWaiting && entry.stage != Stage::kOrdered &&
                 progress_of(entry) != nullptr) {
        add_guest(drain, entry, Phase::kEnding);
      }
    }
  }

  const proto::MoveProgress* progress_of(const LeavingGuest& entry) const {
    return cluster_.racks.progress(cluster_.records.rack_of(entry.source), entry.move);
  }

  // A guest is left out while the record of one of its hosts is unreadable.
  void add_guest(int drain, LeavingGuest& entry, Phase phase) {
    const DrainState& state = drains_[drain]->state();
    const auto source = hosts_.find(entry.source);
    const auto destination =
        hosts_.find(entry.redirect ? entry.redirect->order.destination() : entry.destination);
    if (source == hosts_.end() || destination == hosts_.end()) return;
    Situation::Guest guest{.drain = drain,
                           .source = source->second,
                           .destination = destination->second,
                           .phase = phase,
                           .is_domain = entry.is_domain,
                           .memory = entry.definition.memory_bytes(),
                           .work = entry.work,
                           .share_left = phase == Phase::kEnding ? 0 : entry.share_left,
                           .bytes_left = entry.bytes_left(),
                           .write_bytes_per_second = entry.write_bytes_per_second,
                           .host_seconds = entry.host_seconds,
                           .is_bound = is_routed(state.record) || entry.redirect ||
                                       entry.manager >= LeavingGuest::Manager::kBusy,
                           .has_pages_there = entry.has_pages_there,
                           .wants_quiet_hosts = entry.retry.needs_quiet_hosts(),
                           .is_last_try = entry.retry.has_one_stop_left(),
                           .rank = cluster_.rank(entry.definition, state.record),
                           .seconds_waiting = to_seconds(now() - entry.placed_at),
                           .keeps_failing = entry.is_retry(),
                           .hosts_left = static_cast<int>(entry.left_hosts.size())};
    if (phase == Phase::kWaiting) {
      situation_.hosts[guest.destination].spare_memory -= guest.memory;
    } else if (phase != Phase::kEnding) {
      describe_move(entry, guest);
    }
    situation_.guests.push_back(guest);
    entries_.push_back(&entry);
  }

  void describe_move(const LeavingGuest& entry, Situation::Guest& guest) {
    guest.seconds_open = to_seconds(now() - entry.ordered_at);
    const proto::MoveProgress* progress = entry.redirect ? nullptr : progress_of(entry);
    if (situation_.hosts[guest.source].is_silent || situation_.hosts[guest.destination].is_silent ||
        (progress != nullptr && progress->is_silent())) {
      guest.phase = Phase::kSilent;
    }
    guest.awaits_destination = entry.stage == Stage::kOrdered || entry.awaits_destination_since;
    if (entry.stage == Stage::kMoving) guest.pace = entry.pace.pace();
  }

  ClusterView& cluster_;
  const std::span<Dispatcher* const> drains_;
  Situation situation_;
  absl::flat_hash_map<std::string_view, int> racks_, hosts_;
  std::vector<const std::string*> names_;  // by host
  std::vector<LeavingGuest*> entries_;     // by guest
};

}  // namespace

void schedule_moves(ClusterView& cluster, std::span<Dispatcher* const> drains) {
  if (!drains.empty()) Step(cluster, drains).run();
}

}  // namespace gangway::control
