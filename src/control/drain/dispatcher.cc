#include "control/drain/dispatcher.h"

#include <cmath>
#include <numeric>
#include <ranges>

#include "base/core_wait.h"
#include "control/drain/tombstone.h"
#include "ledger/rules/proofs.h"

namespace gangway::control {
namespace {

// A short list of orders leaves more guests to be planned again, and a long one gives the leader
// more choice, and enough to do between two SyncRacks when guests are small.
constexpr size_t kMinOrders = 8;
constexpr size_t kMaxOrders = 24;
constexpr size_t kMaxOrdersByHosts = 64;
constexpr size_t kGuestsPerOrder = 6;
constexpr Duration kOrderBurst = 200ms;  // see ClusterView::moves_a_second
constexpr uint64_t kThinCap = 20'000'000;
// By then, a rack that has not heard of the drain is in trouble, and is not waited for.
constexpr Duration kPropagationDelay = 2s;
constexpr size_t kMinPerDestination = 6;  // moves, where destinations are the bottleneck
constexpr double kFullUplink = 0.7;       // a share of the cap
constexpr double kCalm = 0.25;            // of starvation()
constexpr Duration kLongestWaitForCalm = 30s;

using End = std::string LeavingGuest::*;  // the source or the destination

// How many of a list of orders one host may have. A slow host's orders stay listed for long, and
// must not keep the other hosts' from the leader.
size_t fair_share(const DrainState::Source& source, End end, size_t orders) {
  absl::flat_hash_set<std::string_view> hosts;
  for (const LeavingGuest* entry : source.queue) {
    if (hosts.size() >= orders / 2) break;
    hosts.insert(entry->*end);
  }
  return hosts.empty() ? orders : (orders + hosts.size() - 1) / hosts.size();
}

size_t count_like(const DrainState::Source& source, End end, const LeavingGuest& entry) {
  return std::ranges::count(source.ordered, entry.*end, end);
}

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

// Where sources can send more than destinations can take, their leaders cannot tell how many moves
// to run, and would share the destinations equally. The largest source would then be left to finish
// alone, on its one uplink. So each gets a number of moves in proportion to what it has left.
void Dispatcher::step() {
  copies_.step();
  double bytes_left = 0;
  uint64_t sending = 0;
  for (auto& [rack, source] : state_.sources) {
    prune_queue(rack, source);
    bytes_left += source.bytes_left;
    if (source.bytes_left > 0)
      sending += cluster_.records.cap_within(rack, state_.record.cap_bits_per_second());
  }
  if (solo_ != nullptr && solo_->is_solo_retry &&
      (solo_->stage == Stage::kOrdered || solo_->stage == Stage::kMoving)) {
    return;
  }
  const auto& caps = replanner_.destination_caps();
  const size_t destinations = caps.size();
  const auto is_full = [&](const std::string& rack) {
    return cluster_.racks.uplink(rack).share_of_cap() > kFullUplink;
  };
  const bool funnel =
      destinations > 0 && sending > std::reduce(caps.begin(), caps.end()) &&
      (!state_.outlook.are_hosts_the_limit() || std::ranges::any_of(state_.entered, is_full));
  const size_t moves = std::clamp(state_.guests.size() / (2 * kGuestsPerOrder),
                                  destinations * kMinPerDestination, destinations * kMaxOrders);
  for (auto& [rack, source] : state_.sources) {
    size_t max = state_.record.cap_bits_per_second() < kThinCap
                     ? kMinOrders
                     : std::clamp(source.guests / kGuestsPerOrder, kMinOrders, kMaxOrders);
    // The orders of busy hosts stay listed, and a host that becomes free must find one of its own.
    if (max > kMinOrders && state_.outlook.are_hosts_the_limit())
      max = std::max(max, std::min(2 * cluster_.records.hosts_in(rack).size(), kMaxOrdersByHosts));
    if (funnel) {
      const size_t share = std::max(1.0, std::round(moves * source.bytes_left / bytes_left));
      max = std::min(max, share - std::min(share, source.moving));
    }
    give_orders(source, max);
  }
  if (!state_.has_moves() && state_.withdrawing == 0) consider_solo_retry();
}

void Dispatcher::give_orders(Source& source, size_t max) {
  const auto is_expected = [&](const LeavingGuest* entry) {
    return cluster_.racks.expects(cluster_.records.rack_of(entry->destination), state_.id(),
                                  state_.record.cap_bits_per_second());
  };
  // A leader starts what it is given at once. Without this wait, the first rack to hear of the
  // drain would get all the first moves, and the others would be idle until those ended.
  const auto is_awaited = [&](const LeavingGuest* entry) {
    return is_due(*entry) && !is_expected(entry);
  };
  if (now() < state_.began + kPropagationDelay &&
      std::ranges::any_of(source.queue | std::views::take(max), is_awaited)) {
    return;
  }
  const size_t max_from_host = fair_share(source, &LeavingGuest::source, max);
  const size_t max_to_host = fair_share(source, &LeavingGuest::destination, max);
  bool crowded_out = false;
  for (LeavingGuest* entry : source.queue) {
    if (source.ordered.size() >= max || now() < cluster_.next_order) break;
    if (!have_cores_for(*entry)) continue;
    if (entry->retry.needs_solo_retry() || !is_due(*entry) || !is_expected(entry)) continue;
    if (count_like(source, &LeavingGuest::source, *entry) >= max_from_host ||
        (cluster_.racks.is_slow(entry->destination) &&
         count_like(source, &LeavingGuest::destination, *entry) >= max_to_host)) {
      continue;
    }
    if (order(*entry)) {
      source.ordered.push_back(entry);
      cluster_.next_order = std::max(cluster_.next_order, now() - kOrderBurst) +
                            from_seconds(1 / cluster_.moves_a_second);
    } else {
      crowded_out = true;
    }
  }
  // Orders that are given while a plan is being made take room that the plan counted on. A new plan
  // would have the same problem, so planning waits until there is nothing else to order.
  if (crowded_out && source.ordered.size() < max) state_.invalidate_plan();
}

void Dispatcher::consider_solo_retry() {
  for (auto& [rack, source] : state_.sources) {
    for (LeavingGuest* entry : source.queue) {
      if (!entry->retry.needs_solo_retry() || !is_due(*entry)) continue;
      if (state_.is_busy(rack) || state_.is_busy(cluster_.records.rack_of(entry->destination)))
        continue;
      if (!order(*entry)) {
        state_.invalidate_plan();
        continue;
      }
      source.ordered.push_back(entry);
      solo_ = entry;
      return;
    }
  }
}

// Withdraws what can no longer be done, and drops from the queue whatever has left it.
void Dispatcher::prune_queue(const std::string& rack, Source& source) {
  source.ordered.clear();
  source.bytes_left = 0;
  source.moving = 0;
  for (auto next = source.queue.begin(); next != source.queue.end();) {
    LeavingGuest& entry = **next;
    if (entry.stage == Stage::kOrdered &&
        (!is_possible(entry, entry.destination) || has_old_rules(entry) || entry.awaits_manager()))
      withdraw(entry);
    if (entry.stage == Stage::kOrdered) {
      source.ordered.push_back(&entry);
      take_slot(entry);
    } else if (entry.stage != Stage::kWaiting || entry.destination.empty()) {
      next = source.queue.erase(next);
      continue;
    }
    source.bytes_left += entry.bytes_left();
    ++next;
  }
  for (LeavingGuest* entry : state_.moving) {
    if (cluster_.records.rack_of(entry->source) != rack) continue;
    ++source.moving;
    take_slot(*entry);
    if (const auto* progress = cluster_.racks.progress(rack, entry->move)) {
      // Pages that are written again are no progress when they are sent again.
      entry->share_left = std::min<double>(entry->share_left, progress->share_left());
    }
    source.bytes_left += entry->bytes_left();
  }
  // A rack that cannot send must not keep its share from the others.
  if (source.moving == 0 && !cluster_.racks.reachable(rack)) source.bytes_left = 0;
}

bool Dispatcher::is_possible(const LeavingGuest& entry, const std::string& host) const {
  return state_.record.state() == proto::DrainRecord::RUNNING && !state_.closing.is_running() &&
         cluster_.racks.live(entry.source) &&
         cluster_.why_held_on_host(entry.name, entry.source).empty() &&
         (!entry.is_retry() || state_.stall.allows_retries()) && cluster_.takes_guests(host) &&
         state_.survey.hosts().may_start(entry.name, host) && copies_.lets_pass(entry, host) &&
         cluster_.racks.reachable(cluster_.records.rack_of(host));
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

bool Dispatcher::is_due(const LeavingGuest& entry) const {
  return entry.stage == Stage::kWaiting && !entry.awaits_manager() && !entry.retry.given_up() &&
         now() >= entry.retry.not_before && is_possible(entry, entry.destination) &&
         !cluster_.has_yet_to_settle(entry.name, entry.source) &&
         !cluster_.has_yet_to_settle(entry.name, entry.destination) &&
         cluster_.may_move_more(entry.definition.group()) &&
         (state_.survey.knows(entry.name) || !replanner_.awaits_survey());
}

bool Dispatcher::have_cores_for(const LeavingGuest& entry) const {
  if (!entry.is_domain) return true;
  if (entry.retry.has_one_stop_left() && now() < entry.retry.failed_at + kLongestWaitForCalm) {
    const Duration wait = std::max(cluster_.racks.core_wait(entry.source),
                                   cluster_.racks.core_wait(entry.destination));
    if (starvation(wait, cluster_.max_pause(entry.definition, state_.record.gang())) > kCalm)
      return false;
  }
  return cluster_.overload.has_room(state_.ends(entry.source, entry.destination),
                                    entry.retry.needs_quiet_hosts(), now());
}

// At each step, since a move may have been redirected, or ordered by an earlier coordinator.
void Dispatcher::take_slot(LeavingGuest& entry) {
  if (!entry.is_domain) return;
  const Overload::Ends ends = state_.ends(
      entry.source, entry.redirect ? entry.redirect->order.destination() : entry.destination);
  entry.slot = cluster_.overload.take(ends, entry.retry.needs_quiet_hosts());
  const Duration max_pause = cluster_.max_pause(entry.definition, state_.record.gang());
  for (const proto::HostRecord* end : ends) {
    if (end != nullptr)
      cluster_.overload.note_core_wait(*end, cluster_.racks.core_wait(end->name()), max_pause,
                                       now());
  }
}

bool Dispatcher::order(LeavingGuest& entry) {
  GANGWAY_CHECK(entry.stage == Stage::kWaiting && !state_.closing.is_running());
  if (!cluster_.fits(entry.definition, entry.destination)) return false;
  entry.disk_reservation = reserve_disks(entry, entry.destination);
  if (!entry.disk_reservation) return false;
  entry.order = make_order(entry, entry.destination);
  entry.group_rules = cluster_.records.groups.revision(entry.definition.group());
  entry.is_solo_retry = entry.retry.needs_solo_retry();
  state_.set_stage(entry, Stage::kOrdered);
  entry.ordered_at = now();
  take_slot(entry);
  entry.reservation =
      cluster_.reserve(entry.destination, entry.definition, ClusterView::Purpose::kMove);
  return true;
}

// Without an index of the rack's pages, a redirected move would send them all again.
bool Dispatcher::send_to(LeavingGuest& entry, const std::string& host) {
  if (entry.redirect || !is_possible(entry, host)) return false;
  if (entry.manager >= LeavingGuest::Manager::kBusy) return false;
  if (entry.stage != Stage::kMoving) {
    if (!cluster_.has_disks_for(host, copies_of(entry), disk_bytes(entry))) return false;
    if (entry.stage == Stage::kOrdered) withdraw(entry);
    entry.destination = host;
    return true;
  }
  if (state_.record.gang().dedup() != proto::Gang::RACK) return false;
  if (entry.is_domain &&
      !cluster_.overload.has_room_for_redirect(*cluster_.ledger.hosts.find(host), now())) {
    return false;
  }
  const ClusterView::Reservation disks = reserve_disks(entry, host);
  if (!disks) return false;
  spdlog::info("redirecting from {} to {}: guest={} drain={}", entry.destination, host, entry.name,
               state_.id());
  entry.redirect = {make_order(entry, host),
                    cluster_.reserve(host, entry.definition, ClusterView::Purpose::kMove), disks};
  take_slot(entry);
  return true;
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
  order.set_host_seconds(entry.host_seconds);
  if (entry.core_bytes > 0)
    order.set_write_bytes_per_second(
        state_.survey.content(entry.definition)->write_bytes_per_second());
  order.set_max_pause_us(
      to_microseconds(cluster_.max_pause(entry.definition, state_.record.gang())));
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
  // Drains that leave the same rack take turns in its list.
  for (const auto& [rack, source] : state_.sources) {
    for (const LeavingGuest* entry : source.queue) {
      if (entry->stage == Stage::kWaiting) specs[rack].unordered_bytes += entry->core_bytes;
    }
    auto& orders = specs[rack].orders;
    for (size_t i = 0; i < source.ordered.size(); ++i) {
      const LeavingGuest& entry = *source.ordered[i];
      orders.insert(orders.begin() + std::min(2 * i + 1, orders.size()), entry.order)
          ->set_destination_is_busy(entry.is_domain &&
                                    cluster_.racks.core_wait(entry.destination) > 0s);
    }
  }
  for (const LeavingGuest* entry : state_.moving) {
    if (entry->redirect && is_possible(*entry, entry->redirect->order.destination()))
      specs[cluster_.records.rack_of(entry->source)].orders.push_back(entry->redirect->order);
  }
}

}  // namespace gangway::control
