#include <cmath>
#include <numeric>

#include "control/drain/drain.h"
#include "ledger/proofs.h"
#include "ledger/uncommitted.h"

namespace gangway::control {
namespace {

// A short list of orders leaves more guests to be planned again, and a long one gives the lead
// more choice, and enough to do between two Directs when guests are small.
constexpr size_t kFewestOrders = 8;
constexpr size_t kMostOrders = 24;
constexpr size_t kGuestsPerOrder = 6;
constexpr uint64_t kThinCap = 20'000'000;

// By then, a rack that has not heard of the drain is in trouble, and is not waited for.
constexpr Duration kNewsTravels = 2s;

constexpr size_t kFewestPerDestination = 6;  // moves, where destinations are the bottleneck

// Afterwards the move has been opened, or can never be opened.
Task<> write_tombstone(ClusterView& cluster, proto::MoveOrder order) {
  const ledger::Ledger& ledger = cluster.ledger;
  const std::string name = ledger::move_name(order.id());
  co_await cluster.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    const auto* guest = ledger.guests.find(order.guest());
    if (guest == nullptr || guest->move().id() == order.id() || ledger.moves.find(name) ||
        ledger::is_uncommitted(*guest, order.id())) {
      return {};
    }
    proto::MoveRecord tombstone;
    tombstone.set_id(order.id());
    tombstone.set_guest(order.guest());
    tombstone.set_source(order.source());
    tombstone.set_outcome(proto::MoveRecord::NEVER_OPENED);
    tombstone.set_reason("its order was withdrawn");
    tombstone.set_decided_unix_ms(unix_ms());
    ledger.guests.expect(transaction, order.guest(), ledger.guests.revision(order.guest()));
    ledger.moves.put(transaction, name, 0, tombstone);
    return {};
  });
}

}  // namespace

// Where sources can send more than destinations can take, their leads cannot tell how many moves
// to run, and would share the destinations equally. The largest source would then be left to finish
// alone, on its one uplink. So each gets a number of moves in proportion to what it has left.
void Drain::give_orders() {
  double bytes_left = 0;
  uint64_t sending = 0;
  for (auto& [rack, source] : sources_) {
    take_stock(rack, source);
    bytes_left += source.bytes_left;
    if (source.bytes_left > 0)
      sending += cluster_.records.cap_within(rack, record_.cap_bits_per_second());
  }
  if (last_tried_ != nullptr && last_tried_->on_trial &&
      (last_tried_->stage == GuestProgress::kOrdered ||
       last_tried_->stage == GuestProgress::kMoving)) {
    return;
  }
  const size_t destinations = destination_caps_.size();
  const bool funnel =
      destinations > 0 && sending > std::reduce(destination_caps_.begin(), destination_caps_.end());
  const size_t moves = std::clamp(leavers_.size() / (2 * kGuestsPerOrder),
                                  destinations * kFewestPerDestination, destinations * kMostOrders);
  for (auto& [rack, source] : sources_) {
    size_t most = record_.cap_bits_per_second() < kThinCap
                      ? kFewestOrders
                      : std::clamp(source.guests / kGuestsPerOrder, kFewestOrders, kMostOrders);
    if (funnel) {
      const size_t share = std::max(1.0, std::round(moves * source.bytes_left / bytes_left));
      most = std::min(most, share - std::min(share, source.moving));
    }
    give_orders(source, most);
  }
  if (in_stage_[GuestProgress::kOrdered] == 0 && moving_.empty() && withdrawing_ == 0)
    consider_trial();
}

void Drain::consider_trial() {
  for (auto& [rack, source] : sources_) {
    for (GuestProgress* leaver : source.queue) {
      if (!leaver->is_suspect() || !is_due(*leaver)) continue;
      if (is_busy(rack) || is_busy(cluster_.records.rack_of(leaver->destination))) continue;
      if (!order(*leaver)) {
        stale_plan_ = true;
        continue;
      }
      source.ordered.push_back(leaver);
      last_tried_ = leaver;
      return;
    }
  }
}

// Withdraws what can no longer be done, and drops from the queue whatever has left it.
void Drain::take_stock(const std::string& rack, Source& source) {
  source.ordered.clear();
  source.bytes_left = 0;
  source.moving = 0;
  for (auto entry = source.queue.begin(); entry != source.queue.end();) {
    GuestProgress& leaver = **entry;
    if (leaver.stage == GuestProgress::kOrdered && !is_possible(leaver)) withdraw(leaver);
    if (leaver.stage == GuestProgress::kOrdered) {
      source.ordered.push_back(&leaver);
    } else if (leaver.stage != GuestProgress::kWaiting || leaver.destination.empty()) {
      entry = source.queue.erase(entry);
      continue;
    }
    source.bytes_left += leaver.bytes_left();
    ++entry;
  }
  for (GuestProgress* leaver : moving_) {
    if (cluster_.records.rack_of(leaver->source) != rack) continue;
    ++source.moving;
    if (const auto* guest = cluster_.ledger.guests.find(leaver->name)) {
      // Pages that are written again are no progress when they are sent again.
      leaver->share_left =
          std::min(leaver->share_left, cluster_.racks.share_left(rack, guest->move().id()));
    }
    source.bytes_left += leaver->bytes_left();
  }
  // A rack that cannot send must not keep its share from the others.
  if (source.moving == 0 && !cluster_.racks.reachable(rack)) source.bytes_left = 0;
}

void Drain::give_orders(Source& source, size_t most) {
  bool crowded_out = false;
  // Or the first rack to hear of the drain would get every order, and the others would be idle.
  size_t places_kept = 0;
  for (GuestProgress* leaver : source.queue) {
    if (source.ordered.size() + places_kept >= most) break;
    if (leaver->is_suspect() || !is_due(*leaver)) continue;
    if (!cluster_.racks.expects(cluster_.records.rack_of(leaver->destination), id(),
                                record_.cap_bits_per_second())) {
      places_kept += now() < began_ + kNewsTravels;
    } else if (order(*leaver)) {
      source.ordered.push_back(leaver);
    } else {
      crowded_out = true;
    }
  }
  // Orders given during a plan take room that it counted on. To plan again at once would only
  // repeat that, so it waits until there is nothing else to order.
  stale_plan_ |= crowded_out && source.ordered.size() < most;
}

bool Drain::is_possible(const GuestProgress& leaver) const {
  return record_.state() == proto::DrainRecord::RUNNING && !closing_ &&
         cluster_.racks.live(leaver.source) && cluster_.takes_guests(leaver.destination) &&
         cluster_.racks.reachable(cluster_.records.rack_of(leaver.destination));
}

bool Drain::is_due(const GuestProgress& leaver) const {
  return leaver.stage == GuestProgress::kWaiting && !leaver.given_up() &&
         now() >= leaver.not_before && is_possible(leaver) &&
         cluster_.may_move_more(leaver.definition.group()) &&
         (survey_.knows(leaver.name) || !awaits_survey());
}

bool Drain::order(GuestProgress& leaver) {
  if (!cluster_.fits(leaver.definition, leaver.destination)) return false;
  const auto content = survey_.content(leaver.definition);
  leaver.disk_reservation =
      cluster_.reserve_disks(leaver.destination, record_.gang().copies(), content->disk_bytes());
  if (!leaver.disk_reservation) return false;

  const proto::HostRecord& destination = *cluster_.ledger.hosts.find(leaver.destination);
  leaver.order.set_id(random_id());
  leaver.order.set_gang(id());
  leaver.order.set_guest(leaver.name);
  leaver.order.set_source(leaver.source);
  leaver.order.set_destination(destination.name());
  leaver.order.set_destination_rack(destination.rack());
  leaver.order.set_destination_address(destination.address());
  leaver.order.set_term(cluster_.term.number());
  leaver.on_trial = leaver.is_suspect();
  leaver.order.set_core_bytes(leaver.core_bytes);
  leaver.order.set_host_seconds(leaver.host_seconds);
  leaver.order.set_write_bytes_per_second(leaver.core_bytes > 0 ? content->write_bytes_per_second()
                                                                : 0);
  leaver.order.set_max_pause_us(
      to_microseconds(cluster_.max_pause(leaver.definition, record_.gang())));
  ledger::sign_order(record_, leaver.order);
  set_stage(leaver, GuestProgress::kOrdered);
  leaver.reservation =
      cluster_.reserve(destination.name(), leaver.definition, ClusterView::Purpose::kMove);
  return true;
}

// The source may have the order already, and open it at any later time. So its room, and its
// group's turn, stay booked until a tombstone rules that out.
void Drain::withdraw(GuestProgress& leaver) {
  ++withdrawing_;
  cluster_.term.start(
      "withdrawing an order",
      [this, self = shared_from_this(), order = leaver.order,
       reservation = leaver.reservation]() mutable -> Task<> {
        while (co_await attempt(write_tombstone(cluster_, order)) && !cluster_.term.over())
          co_await sleep(100ms);
        reservation.reset();
        --withdrawing_;
        stale_plan_ |= unplaced_ || planning_;
        cluster_.term.wake();
      });
  set_stage(leaver, GuestProgress::kWaiting);
}

void Drain::add_specs(std::map<std::string, RackSpec>& specs) const {
  for (const auto& [rack, counters] : touched_) {
    RackSpec& spec = specs[rack];
    const uint64_t cap = record_.cap_bits_per_second();
    spec.cap = spec.cap == 0 ? cap : std::min(spec.cap, cap);
    spec.gangs.push_back(record_.gang());
  }
  // Drains that leave the same rack take turns in its list.
  for (const auto& [rack, source] : sources_) {
    for (const GuestProgress* leaver : source.queue) {
      if (leaver->stage == GuestProgress::kWaiting)
        specs[rack].unordered_bytes += leaver->core_bytes;
    }
    auto& orders = specs[rack].orders;
    for (size_t i = 0; i < source.ordered.size(); ++i) {
      orders.insert(orders.begin() + std::min(2 * i + 1, orders.size()), source.ordered[i]->order);
    }
  }
}

void Drain::add_reservations(OtherDrains& others) const {
  for (const auto& [rack, counters] : touched_) {
    others.caps[rack].push_back(record_.cap_bits_per_second());
  }
  for (const auto& [name, leaver] : leavers_) {
    if (leaver.stage != GuestProgress::kWaiting || leaver.destination.empty()) continue;
    others.memory[leaver.destination] += leaver.definition.memory_bytes();
  }
}

}  // namespace gangway::control
