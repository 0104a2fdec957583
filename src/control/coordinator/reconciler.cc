#include "control/coordinator/reconciler.h"

#include "control/coordinator/record_gc.h"
#include "control/drain/report.h"
#include "control/drain/scheduler.h"
#include "control/fleet/accepted_store.h"
#include "control/fleet/notices.h"
#include "control/fleet/outgrown_caps.h"
#include "control/fleet/silence.h"
#include "control/fleet/trial_steps.h"
#include "control/nova/hooks.h"
#include "control/places/emptied_hosts.h"
#include "control/state/staging_record.h"
#include "ledger/rules/rack_identity.h"

namespace gangway::control {
namespace {

constexpr Duration kTick = 50ms;
constexpr size_t kGuestsPerStep = 1000;
constexpr Duration kReservesLast = 250ms;  // making them reads every host
constexpr Duration kListRepairsEvery = 1s;
constexpr Duration kGcInterval = 5s;
constexpr Duration kNoticeInterval = 250ms;
constexpr Duration kWithdrawalWait = 5s;

}  // namespace

Task<> Reconciler::serve() {
  LeaderTerm& term = cluster.term;
  const auto note_verdict = [this](const proto::MoveRecord* before, const proto::MoveRecord& move) {
    cluster.inventory.note_verdict(before, move);
    cluster.rosters.note_verdict(before, move);
    if (before == nullptr) troubles.tell_ends_of(move);
  };
  cluster.records.follow([&term] { term.wake(); }, note_verdict);
  Changes changes{.places = true, .drains = true, .leaders = true};
  for (const auto& [name, host] : cluster.ledger.hosts.readable()) changes.hosts.insert(name);
  while (!term.over()) {
    const Time start = now();
    step(std::move(changes));
    term.stepped.notify();
    // Under load, changes are taken in batches, and half the time is left for hosts' calls.
    co_await sleep(std::min<Duration>(now() - start, kTick));
    co_await term.wait_for_wake(kTick);
    changes = cluster.records.take_changes();
  }
  cluster.racks.close();
  term.stepped.notify();
  co_await cluster.inventory.clear();
  cluster.records.follow(nullptr);
}

void Reconciler::step(Changes changes) {
  cluster.racks.step(changes);
  cluster.fencing.step(changes);
  cluster.inventory.step(changes);
  cluster.rosters.step(changes);
  step_nova(cluster, changes);
  step_drains(changes);
  if (!changes.hosts.empty()) reserves_.reset();
  sync_racks();
  judge_leaders();
  if (publishing_.is_due()) publish_silent_racks();

  const auto affected = affected_guests(changes);
  uncommitted_moves.step(changes);
  recovery.step(changes, affected);
  troubles.step();
  images.step(changes, affected);

  if (gc_.is_due()) tidy_up();
  if (noting_former_hosts_.is_due()) note_former_hosts();
  if (storing_clock_.is_due()) store_clock();
  if (noting_use_.is_due()) {
    const auto note = [this]() -> Task<> { co_await try_await(note_used_hosts(cluster)); };
    cluster.term.start("noting guests on drained hosts", noting_use_.run(1s, note));
  }
  if (logging_notices_.is_due()) {
    const auto log = [this]() -> Task<> { co_await try_await(log_notices(cluster)); };
    cluster.term.start("logging the hosts' notices", logging_notices_.run(kNoticeInterval, log));
  }
}

// Once they are all back, hosts may come and go as usual.
void Reconciler::note_former_hosts() {
  const proto::StoreMark* former = cluster.ledger.former.find(ledger::kFormerStore);
  if (former == nullptr || !cluster.ledger.has_hosts_of(former->hosts())) return;
  const auto note = [this] {
    return stop_awaiting_former_hosts(
        cluster, {.kind = "former-hosts", .text = "all hosts of the lost store are known again"});
  };
  cluster.term.start("noting that all hosts are back", noting_former_hosts_.run(1s, note));
}

void Reconciler::store_clock() {
  const auto store = [this]() -> Task<> {
    proto::SteadyClock clock;
    clock.set_ms(cluster.ledger.clock_ms());
    clock.set_unix_ms(unix_ms());
    etcd::Transaction transaction;
    const auto& clocks = cluster.ledger.clocks;
    clocks.put(transaction, ledger::Ledger::kSteady, clocks.revision(ledger::Ledger::kSteady),
               clock);
    co_await try_await(cluster.term.write(std::move(transaction)));
  };
  cluster.term.start("storing the clock",
                     storing_clock_.run(ledger::Ledger::kClockInterval, store));
}

// What fails is tried again next time.
void Reconciler::tidy_up() {
  const auto remove_trials = [this]() -> Task<> {
    co_await try_await(remove_stray_trials(cluster));
  };
  const auto gc = [this]() -> Task<> { co_await try_await(gc_records(cluster)); };
  if (removing_trials_.is_due())
    cluster.term.start("removing test domains", removing_trials_.run(0s, remove_trials));
  cluster.term.start("tidying the store", gc_.run(kGcInterval, gc));
}

// When a term begins every host has changed. To look at all their guests in one step would stop
// the election's heartbeat for long enough to lose the term.
std::vector<const std::string*> Reconciler::affected_guests(const Changes& changes) {
  for (const auto& host : changes.hosts) {
    if (cluster.racks.unreachable(host)) {
      unexamined_.push_front(host);
    } else if (cluster.racks.live(host)) {
      unexamined_.push_back(host);
    }
  }
  std::vector<const std::string*> guests;
  guests.reserve(changes.guests.size());
  for (const auto& guest : changes.guests) guests.push_back(&guest);
  for (; !unexamined_.empty() && guests.size() < kGuestsPerStep; unexamined_.pop_front()) {
    for (const auto& guest : cluster.ledger.guests_of(unexamined_.front()))
      guests.push_back(&guest);
  }
  if (!unexamined_.empty()) cluster.term.wake();
  return guests;
}

void Reconciler::step_drains(const Changes& changes) {
  const Names& open = cluster.records.open_drains();
  std::erase_if(drains_, [&](const auto& entry) {
    if (open.contains(entry.first)) return false;
    entry.second->withdraw_orders();
    entry.second->reclaim_space();
    cluster.replica_racks.erase(entry.first);
    return true;
  });
  for (const auto& id : open) {
    auto& drain = drains_[id];
    if (drain) {
      drain->step(changes);
      continue;
    }
    drain = std::make_shared<Drain>(cluster, *cluster.ledger.drains.find(id),
                                    [this, id] { return other_drains(id); });
    drain->step({});
  }
  std::vector<Dispatcher*> dispatchers;
  dispatchers.reserve(drains_.size());
  for (const auto& [id, drain] : drains_) dispatchers.push_back(&drain->dispatcher());
  schedule_moves(cluster, dispatchers);
}

void Reconciler::step_stagings(std::map<std::string, RackSpec>& specs) {
  for (const Names* open : {&cluster.records.open_stagings(), &cluster.records.open_drains()}) {
    for (const std::string& id : *open) {
      if (stagers_.contains(id) || !record_of(id).has_staging()) continue;
      stagers_[id] = std::make_shared<Stager>(cluster, id,
                                              [this, id] { return other_drains_and_stagings(id); });
    }
  }
  for (const auto& [id, stager] : stagers_) stager->step(specs);
  std::erase_if(stagers_, [](const auto& entry) { return entry.second->is_over(); });
  cluster.racks.forget_ended_passes();
}

void Reconciler::sync_racks() {
  std::map<std::string, RackSpec> specs;
  for (const auto& [id, drain] : drains_) drain->add_specs(specs);
  step_stagings(specs);
  announce_silent_sources(cluster, specs);
  for (const auto& [place, stored] : cluster.ledger.places.readable()) {
    const std::string& rack = cluster.records.rack_of(place);
    if (stored.record.cordoned() && !rack.empty()) specs[rack].cordoned.insert(place);
  }
  for (const auto& [place, entry] : cluster.ledger.places.unreadable()) {
    const std::string& rack = cluster.records.rack_of(place);
    if (!rack.empty()) specs[rack].cordoned.insert(place);
  }
  if (!reserves_ || now() >= reserves_made_ + kReservesLast) {
    reserves_.emplace(cluster.records);
    reserves_made_ = now();
  }
  const Reserves& reserves = *reserves_;
  Records::Counts receivers;
  std::map<std::string, uint64_t> caps;  // by the rack's identity
  for (const auto& [rack, spec] : specs) {
    for (const std::string& sender : spec.senders) ++receivers[sender];
    if (spec.cap == 0) continue;
    uint64_t& lowest = caps.try_emplace(ledger::rack_identity(rack), spec.cap).first->second;
    lowest = std::min(lowest, spec.cap);
  }
  const auto is_running = [&](const proto::Gang& gang) {
    return value_at(cluster.ledger.drains.readable(), gang.id()).record.state() ==
           proto::DrainRecord::RUNNING;
  };
  cluster.moves_a_second = std::numeric_limits<double>::infinity();
  std::optional<uint64_t> room;
  for (const auto& [rack, leader] : cluster.ledger.leaders.readable()) {
    auto asked = specs.extract(rack);
    RackSpec spec = asked ? std::move(asked.mapped()) : RackSpec();
    const uint64_t cap = value_at(caps, ledger::rack_identity(rack));
    spec.cap = reserves.part_of_spelling(
        rack, cluster.records.cap_within(rack, cap > 0 ? cap : cluster.settings.default_cap));
    spec.reserve = reserves.of(rack, spec.cap) +
                   Reserves::for_leaders(spec.senders.size() + value_at(receivers, rack), spec.cap);
    if (reserves.is_outgrown(rack, spec.cap) && pausing_.is_due() &&
        std::ranges::any_of(spec.gangs, is_running)) {
      const auto pause = [this, rack, gangs = spec.gangs] {
        return pause_outgrown(cluster, rack, gangs);
      };
      cluster.term.start("pausing the drains of " + rack, pausing_.run(kReservesLast, pause));
    }
    cluster.moves_a_second =
        std::min(cluster.moves_a_second, reserves.moves_a_second(rack, spec.cap));
    if (const auto most = reserves.most_catch_up_room(rack, spec.cap))
      room = std::min(room.value_or(*most), *most);
    cluster.racks.set_spec(rack, std::move(spec));
  }
  if (room != published_room_ && limiting_room_.is_due()) limit_room(room);
}

void Reconciler::limit_room(std::optional<uint64_t> room) {
  const auto publish = [this, room]() -> Task<> {
    bool is_stored = false;
    co_await try_await(publish_room_limit(cluster, room), is_stored);
    published_room_ = is_stored ? room : UINT64_MAX;
  };
  cluster.term.start("limiting the room for catching up",
                     limiting_room_.run(kReservesLast, publish));
}

void Reconciler::judge_leaders() {
  for (const auto& [id, drain] : drains_) {
    const bool is_overdue = drain->watchdog().is_overdue();
    const Duration stalled = is_overdue ? LeaderCase::kPatienceWithOrders : drain->stalled_for();
    if (stalled < LeaderCase::kPatience) continue;
    leader_judge_.note_stall(stalled, drain->dispatcher().racks_with_moves_due());
    if (is_overdue) leader_judge_.note_stall(stalled, drain->watchdog().working_racks());
  }
  bool has_work = !drains_.empty();
  for (const auto& [id, stager] : stagers_) {
    if (!stager->is_at_work()) continue;
    has_work = true;
    for (const auto& [other_id, other] : stagers_) stager->watchdog().allow_for(other->watchdog());
    if (stager->watchdog().stalled_for() >= LeaderCase::kPatience)
      leader_judge_.note_stall(stager->watchdog().stalled_for(),
                               stager->watchdog().working_racks());
  }
  if (now() >= repairs_listed_ + kListRepairsEvery) {
    repairing_racks_ = images.racks_lacking_replicas();
    repairs_listed_ = now();
  }
  for (const std::string& rack : repairing_racks_) leader_judge_.note_repair(rack);
  leader_judge_.step(has_work);
}

// For the other control hosts: see stand_by() in coordinator.cc.
void Reconciler::publish_silent_racks() {
  const Names racks = cluster.racks.silent();
  const auto& told =
      value_at(cluster.records.unreachable_racks.readable(), kUnreachableRacks).record;
  const bool is_ours = told.term() == cluster.term.number();
  if (is_ours ? std::ranges::equal(racks, told.racks()) : racks.empty()) return;
  proto::UnreachableRacks silence;
  silence.set_term(cluster.term.number());
  silence.mutable_racks()->Add(racks.begin(), racks.end());
  etcd::Transaction transaction;
  cluster.records.unreachable_racks.renew(transaction, kUnreachableRacks, silence);
  const auto tell = [this, transaction]() -> Task<> {
    co_await try_await(cluster.term.write(transaction));  // a later step may tell them again
  };
  cluster.term.start("telling of silent racks", publishing_.run(0s, tell));
}

Task<Semaphore::Permit> Reconciler::await_turn() {
  Semaphore::Permit permit = co_await one_change_.acquire();
  co_await cluster.term.settle_changes();  // the last turn may have ended with an unanswered write
  co_return std::move(permit);
}

OtherDrains Reconciler::other_drains(const std::string& drain) const {
  OtherDrains others;
  for (const auto& [id, other] : drains_) {
    if (id != drain) other->add_reservations(others);
  }
  return others;
}

OtherDrains Reconciler::other_drains_and_stagings(const std::string& staging) const {
  OtherDrains others = other_drains(staging);
  for (const std::string& id : cluster.records.open_stagings()) {
    for (const proto::StagedGuest& staged : record_of(id).staging().guests()) {
      const proto::GuestRecord* guest = cluster.records.guest(staged.guest());
      if (id != staging && guest != nullptr && guest->owner() == staged.source())
        others.memory[staged.destination()] += staged.memory_bytes();
    }
  }
  return others;
}

bool Reconciler::awaits_staged_holders() const {
  return std::ranges::any_of(stagers_,
                             [](const auto& each) { return each.second->awaits_holders(); });
}

void Reconciler::hand_over_staging(proto::DrainRecord& adopting) const {
  if (const auto& stager = value_at(stagers_, adopting.gang().id()))
    stager->hand_over(*adopting.mutable_staging());
}

std::string Reconciler::drain_of(const std::string& guest) const {
  for (const auto& [id, drain] : drains_) {
    if (drain->includes(guest)) return id;
  }
  return "";
}

Task<> Reconciler::await_new_rules() {
  const auto are_in_force = [&] {
    return std::ranges::none_of(drains_,
                                [](auto& each) { return each.second->may_act_on_old_rules(); });
  };
  if (co_await cluster.term.until(are_in_force, kWithdrawalWait)) co_return;
  throw Error(Error::kUnknown, "the rules are stored, but older orders are still being withdrawn");
}

bool Reconciler::has_taken_up(const std::string& drain) const {
  return drains_.contains(drain) || !cluster.records.open_drains().contains(drain);
}

const proto::DrainRecord& Reconciler::record_of(const std::string& drain) const {
  if (const auto* record = cluster.ledger.drains.find(drain)) return *record;
  cluster.ledger.drains.require_readable(drain);
  throw Error(Error::kNotFound, "there is no drain {}; see `gangway drains list`", drain);
}

api::Drain Reconciler::progress(const std::string& drain, const SafetyEvidence& evidence) const {
  const proto::DrainRecord& record = record_of(drain);
  if (cluster.records.open_stagings().contains(drain) && stagers_.contains(drain))
    return stagers_.at(drain)->progress();
  const auto& known = value_at(drains_, drain);
  api::Drain progress = record.state() == proto::DrainRecord::FINISHED
                            ? final_progress(cluster, record, evidence)
                        : known ? known->progress(record)
                                : summarise(cluster.records, record);
  add_stranded(cluster, progress);
  return progress;
}

}  // namespace gangway::control
