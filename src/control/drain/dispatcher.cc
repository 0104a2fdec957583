#include "control/drain/dispatcher.h"

#include "base/core_wait.h"
#include "control/fleet/tombstone.h"
#include "ledger/rules/proofs.h"

namespace gangway::control {
namespace {

constexpr double kCalm = 0.25;  // of starvation()
constexpr Duration kLongestWaitForCalm = 30s;
constexpr Duration kRestBeforeLastStop = 5s;  // the drain may have no other move to wait for
// A daemon restarts within this time, and then still has the pages that it had pulled.
constexpr Duration kLongestWaitForReturn = 5s;
constexpr Duration kWindDown = 6s;  // pages of an aborted move go on crossing for a while

// Whether a guest's restore may be using that rack's uplink.
bool is_restoring_across(const Records& records, const std::string& rack) {
  if (value_at(records.states(), proto::GuestRecord::RESTORING) == 0) return false;
  for (const std::string& host : records.hosts_in(rack)) {
    for (const std::string& name : records.ledger.guests_of(host)) {
      const proto::GuestRecord& guest = *records.ledger.guests.find(name);
      const auto is_remote = [&](const std::string& holder) {
        return records.rack_of(holder) != records.rack_of(guest.owner());
      };
      if (guest.state() == proto::GuestRecord::RESTORING &&
          std::ranges::any_of(guest.image().hosts(), is_remote)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

void Dispatcher::step() {
  copies_.step();
  for (auto& [rack, source] : state_.sources) prune_queue(source);
  // Orders that are given while a plan is being made take room that the plan counted on. A new plan
  // would have the same problem, so planning waits until there is nothing else to order.
  if (std::exchange(was_crowded_out_, false) && !has_ordered_) state_.invalidate_plan();
  has_ordered_ = false;
  unplanned_rank_.reset();
  for (const auto& [name, entry] : state_.guests) {
    if (entry.awaits_plan())
      unplanned_rank_ = std::max(unplanned_rank_.value_or(INT64_MIN),
                                 cluster_.rank(entry.definition, state_.record));
  }
  idle_steps_ = state_.has_moves() || state_.withdrawing > 0 ? 0 : std::min(idle_steps_ + 1, 2);
}

// Withdraws what can no longer be done, and drops from the queue whatever has left it.
void Dispatcher::prune_queue(Source& source) {
  source.queue.remove_if([&](LeavingGuest* entry) {
    if (entry->stage == Stage::kOrdered && (!may_have_order(*entry, entry->destination) ||
                                            has_old_rules(*entry) || entry->awaits_manager()))
      withdraw(*entry);
    return entry->stage != Stage::kOrdered &&
           (entry->stage != Stage::kWaiting || entry->destination.empty());
  });
}

bool Dispatcher::may_start(const LeavingGuest& entry, const std::string& host) {
  if (!is_due(entry, host) || !is_its_turn(entry) || awaits_calm(entry, host)) return false;
  if (host != entry.destination) return suits(entry, host);
  const bool fits = has_room(entry, host);
  was_crowded_out_ |= !fits;
  return fits;
}

bool Dispatcher::is_being_asked(const LeavingGuest& entry, const std::string& host) const {
  if (!entry.is_domain || !suits(entry, host)) return false;
  return is_possible(entry, host) ? copies_.has_yet_to_ask(entry, host)
                                  : state_.survey.hosts().awaits_prompt_answer_of(host);
}

// Without an index of the rack's pages, a redirected move would send them all again.
bool Dispatcher::may_divert(const LeavingGuest& entry, const std::string& host) const {
  return (entry.stage != Stage::kMoving || state_.record.gang().dedup() == proto::Gang::RACK) &&
         suits(entry, host) && copies_.lets_divert(entry, host) && is_possible(entry, host);
}

bool Dispatcher::has_room(const LeavingGuest& entry, const std::string& host) const {
  return cluster_.fits(entry.definition, host) &&
         cluster_.has_disks_for(host, copies_of(entry), disk_bytes(entry));
}

// For a host that the plan did not choose.
bool Dispatcher::suits(const LeavingGuest& entry, const std::string& host) const {
  if (!has_room(entry, host) || entry.left_hosts.contains(host) ||
      has(entry.retry.failed_hosts(), host)) {
    return false;
  }
  const std::string& group = entry.definition.group();
  return !cluster_.is_exclusive(group) ||
         std::ranges::none_of(state_.guests, [&](const auto& other) {
           return other.second.stage == Stage::kWaiting && other.second.destination == host &&
                  other.second.definition.group() == group;
         });
}

// A guest that is retried alone waits for all other moves of its racks, and they then wait for it.
// No guest overtakes one of a higher rank that is only waiting for a plan, as after an abort.
bool Dispatcher::is_its_turn(const LeavingGuest& entry) const {
  if (unplanned_rank_ && *unplanned_rank_ > cluster_.rank(entry.definition, state_.record))
    return false;
  if (solo_ != nullptr && solo_->is_solo_retry &&
      (solo_->stage == Stage::kOrdered || solo_->stage == Stage::kMoving)) {
    return false;
  }
  if (entry.retry.has_one_stop_left() && now() < entry.retry.failed_at + kRestBeforeLastStop)
    return false;
  return !entry.retry.needs_solo_retry() ||
         (idle_steps_ == 2 && !state_.has_moves() &&
          !state_.is_busy(cluster_.records.rack_of(entry.source)) &&
          !state_.is_busy(cluster_.records.rack_of(entry.destination)));
}

bool Dispatcher::is_possible(const LeavingGuest& entry, const std::string& host) const {
  return state_.record.state() == proto::DrainRecord::RUNNING && !state_.closing.is_running() &&
         cluster_.racks.live(entry.source) &&
         cluster_.why_held_on_host(entry.name, entry.source).empty() &&
         (!entry.is_retry() || state_.stall.allows_retries()) && cluster_.takes_guests(host) &&
         cluster_.records.may_enter(state_.record, host) &&
         state_.survey.hosts().may_start(entry.name, host) &&
         cluster_.racks.reachable(cluster_.records.rack_of(host));
}

// An order is given and kept by the same rule, or it would be withdrawn at once.
bool Dispatcher::may_have_order(const LeavingGuest& entry, const std::string& host) const {
  return is_possible(entry, host) && copies_.lets_pass(entry, host);
}

bool Dispatcher::has_old_rules(const LeavingGuest& entry) const {
  return entry.stage == Stage::kOrdered &&
         entry.group_rules != cluster_.records.groups.revision(entry.definition.group());
}

bool Dispatcher::may_act_on_old_rules() const {
  return state_.withdrawing > 0 || std::ranges::any_of(state_.guests, [&](const auto& entry) {
           return has_old_rules(entry.second);
         });
}

bool Dispatcher::is_due(const LeavingGuest& entry, const std::string& host) const {
  return entry.stage == Stage::kWaiting && !entry.awaits_manager() && !entry.retry.given_up() &&
         now() >= entry.retry.not_before && !awaits_its_last_host(entry) &&
         cluster_.may_move_more(entry.definition.group()) && may_have_order(entry, host) &&
         !cluster_.has_yet_to_settle(entry.name, entry.source) &&
         !cluster_.has_yet_to_settle(entry.name, host) && !replanner_.is_worth_waiting_for(entry) &&
         cluster_.racks.expects(cluster_.records.rack_of(host), state_.id(),
                                state_.record.cap_bits_per_second());
}

// The attempt may have failed because that host's daemon ended, which only its rack's next report
// shows. A domain then waits for the daemon, since no other host has its pages.
bool Dispatcher::awaits_its_last_host(const LeavingGuest& entry) const {
  if (entry.retry.attempts == 0 || now() >= entry.retry.failed_at + kLongestWaitForReturn)
    return false;
  const std::string host = entry.retry.host_to_return_to();
  if (host.empty()) return false;
  if (host == entry.destination)
    return cluster_.racks.reported_at(cluster_.records.rack_of(host)) < entry.retry.failed_at;
  return entry.is_domain && (!cluster_.racks.live(host) || !cluster_.inventory.knows(host) ||
                             state_.plan != PlanState::kCurrent);
}

bool Dispatcher::awaits_calm(const LeavingGuest& entry, const std::string& host) const {
  if (!entry.is_domain || !entry.retry.has_one_stop_left() ||
      now() >= entry.retry.failed_at + kLongestWaitForCalm) {
    return false;
  }
  const Duration wait =
      std::max(cluster_.racks.core_wait(entry.source), cluster_.racks.core_wait(host));
  return starvation(wait, cluster_.max_pause(entry.definition, state_.record.gang())) > kCalm;
}

bool Dispatcher::start(LeavingGuest& entry, const std::string& host) {
  if (!may_start(entry, host)) return false;
  entry.destination = host;
  entry.disk_reservation = reserve_disks(entry, host);
  entry.order = make_order(entry, host);
  entry.group_rules = cluster_.records.groups.revision(entry.definition.group());
  entry.is_solo_retry = entry.retry.needs_solo_retry();
  if (entry.is_solo_retry) solo_ = &entry;
  state_.set_stage(entry, Stage::kOrdered);
  entry.ordered_at = now();
  entry.reservation = cluster_.reserve(host, entry.definition, ClusterView::Purpose::kMove);
  has_ordered_ = true;
  return true;
}

void Dispatcher::divert(LeavingGuest& entry, const std::string& host) {
  if (!may_divert(entry, host)) return;
  if (entry.stage != Stage::kMoving) {
    if (entry.stage == Stage::kOrdered) withdraw(entry);
    entry.destination = host;
    entry.has_pages_there = false;
    return;
  }
  spdlog::info("redirecting from {} to {}: guest={} drain={}", entry.destination, host, entry.name,
               state_.id());
  entry.redirect = {make_order(entry, host),
                    cluster_.reserve(host, entry.definition, ClusterView::Purpose::kMove),
                    reserve_disks(entry, host)};
}

Names Dispatcher::racks_with_moves_due() const {
  Names racks;
  const auto add = [&](const LeavingGuest& entry) {
    for (const std::string* host : {&entry.source, &entry.destination})
      racks.insert(cluster_.records.rack_of(*host));
  };
  for (const auto& [rack, source] : state_.sources) {
    for (const LeavingGuest* entry : source.queue) {
      if (entry->stage == Stage::kOrdered ||
          (is_due(*entry, entry->destination) && is_its_turn(*entry)))
        add(*entry);
    }
  }
  for (const LeavingGuest* entry : state_.moving) {
    if (entry->redirect) add(*entry);
  }
  return racks;
}

double Dispatcher::disk_bytes(const LeavingGuest& entry) const {
  return state_.survey.content(entry.definition)->disk_bytes();
}

ClusterView::Reservation Dispatcher::reserve_disks(const LeavingGuest& entry,
                                                   const std::string& host) {
  return cluster_.reserve_disks(host, copies_of(entry), disk_bytes(entry));
}

proto::MoveOrder Dispatcher::make_order(const LeavingGuest& entry, const std::string& host) const {
  const proto::HostRecord& destination = *cluster_.ledger.hosts.find(host);
  proto::MoveOrder order;
  order.set_id(random_id());
  order.set_gang(state_.id());
  order.set_guest(entry.name);
  order.set_source(entry.source);
  order.set_destination(destination.name());
  order.set_destination_rack(destination.rack());
  order.set_destination_address(destination.address());
  order.set_term(cluster_.term.number());
  order.set_core_bytes(entry.bytes_left());
  order.set_max_pause_us(
      to_microseconds(cluster_.max_pause(entry.definition, state_.record.gang())));
  if (const auto limit = cluster_.max_slowdown(entry.definition, state_.record.gang()))
    order.set_max_slowdown(*limit);
  if (entry.stage == Stage::kMoving) order.set_replaces(entry.move);
  if (const proto::GuestRecord* guest = cluster_.records.guest(entry.name)) {
    order.set_uuid(guest->definition().libvirt().uuid());
    order.set_domain_digest(guest->definition().libvirt().digest());
  }
  order.set_stops_in_vain(entry.retry.stops_in_vain());
  if (entry.is_domain) *order.mutable_intake() = intakes_.of(state_, host);
  ledger::sign_order(state_.record, order);
  return order;
}

// The source may have the order already, and may open the move at any later time. So the move's
// room, and its place in its group's limit, stay reserved until a tombstone prevents that.
void Dispatcher::withdraw(LeavingGuest& entry) {
  GANGWAY_CHECK(entry.stage == Stage::kOrdered && entry.reservation);
  ++state_.withdrawing;
  state_.start_task(
      "withdrawing an order",
      [this, order = entry.order, reservation = entry.reservation]() mutable -> Task<> {
        while (co_await try_await(write_tombstone(cluster_, order)) && !cluster_.term.over())
          co_await sleep(100ms);
        reservation.reset();
        --state_.withdrawing;
        replanner_.note_freed_room();
        cluster_.term.wake();
      });
  state_.set_stage(entry, Stage::kWaiting);
}

void Dispatcher::withdraw_all() {
  for (auto& [name, entry] : state_.guests) {
    if (entry.stage == Stage::kOrdered) withdraw(entry);
  }
}

void Dispatcher::add_specs(std::map<std::string, RackSpec>& specs) const {
  // A drain that moves nothing must not keep lost guests down with its cap.
  const bool is_idle = state_.record.state() == proto::DrainRecord::PAUSED && !state_.has_moves() &&
                       state_.withdrawing == 0 && now() > state_.last_decision + kWindDown;
  for (const auto& [rack, counters] : state_.uplinks_at_start) {
    RackSpec& spec = specs[rack];
    uint64_t cap = state_.record.cap_bits_per_second();
    if (is_idle && is_restoring_across(cluster_.records, rack))
      cap = std::max(cap, cluster_.settings.default_cap);
    spec.cap = spec.cap == 0 ? cap : std::min(spec.cap, cap);
    spec.gangs.push_back(state_.record.gang());
    for (const auto& [sender, source] : state_.sources) {
      if (sender != rack) spec.senders.insert(sender);
    }
  }
  const auto list = [&](const LeavingGuest& entry, uint64_t id) -> RackSpec& {
    RackSpec& spec = specs[cluster_.records.rack_of(entry.source)];
    proto::OpenMove& move = spec.moves.emplace_back();
    move.set_id(id);
    move.set_source(entry.source);
    move.set_priority(entry.priority);
    return spec;
  };
  for (const auto& [rack, source] : state_.sources) {
    for (const LeavingGuest* entry : source.queue) {
      if (entry->stage == Stage::kOrdered)
        list(*entry, entry->order.id()).orders.push_back(entry->order);
    }
  }
  for (const LeavingGuest* entry : state_.moving) {
    RackSpec& spec = list(*entry, entry->move);
    if (entry->redirect && is_possible(*entry, entry->redirect->order.destination()))
      spec.orders.push_back(entry->redirect->order);
  }
}

}  // namespace gangway::control
