#include "control/drain/drain_state.h"

#include "control/state/reserves.h"
#include "ledger/rules/uncommitted.h"

namespace gangway::control {

constexpr uint64_t kMostBytesOfMove = kGiB * kMiB;  // so that no sum overflows

DrainState::DrainState(ClusterView& cluster, const proto::DrainRecord& drain, StartTask start_task)
    : cluster(cluster), start_task(std::move(start_task)), record(drain) {
  for (const auto& host : cluster.records.sources_of(record)) {
    use_rack(sources.try_emplace(cluster.records.rack_of(host)).first->first);
  }
  for (const std::string& rack : record.staging().entered()) use_rack(*entered.insert(rack).first);
  for (const auto& guest : cluster.records.guests_in(record)) note_guest(guest);
  for (const auto& move : cluster.records.moves_of(id()))
    note_move(*cluster.ledger.moves.find(move));
  for (const auto& [name, event] : cluster.records.events.readable()) {
    if (event.record.kind() == kOffRack) note_guest(event.record.subject());
  }
  // A shut-off domain is none of its guests, but a rack that forgets the drain takes no more disks.
  for (const auto& guest : cluster.records.moving()) {
    const proto::OpenedMove& move = cluster.ledger.guests.find(guest)->move();
    const std::string& rack = cluster.records.rack_of(move.destination());
    if (move.gang() == id() && !rack.empty()) use_rack(rack);
  }
  for (const auto& guest : cluster.records.uncommitted()) {
    const proto::MoveRecord& move = cluster.ledger.guests.find(guest)->uncommitted().move();
    if (move.gang() == id() && !cluster.records.guest(guest)->definition().libvirt().is_shut_off())
      note_guest_of(move);
  }
}

DrainState::Followed DrainState::follow(const Changes& changes) {
  GANGWAY_CHECK(cluster.records.open_drains().contains(id()));
  const uint64_t max_pause_us = record.gang().max_pause_us();
  const uint64_t cap = record.cap_bits_per_second();
  record = *cluster.ledger.drains.find(id());
  if (record.cap_bits_per_second() > cap) {
    for (auto& [name, entry] : guests) entry.retry.too_fast = 0;
  }
  if (record.gang().max_pause_us() > max_pause_us) {
    stall.restart(now());
    for (auto& [name, entry] : guests) {
      entry.retry.reset_overruns();
      entry.retry.excuse_stops();
    }
  }
  for (const auto& guest : changes.guests) note_guest(guest);
  // A host may come into the drain with its guests, as when its unreadable record is repaired.
  for (const auto& host : changes.hosts) {
    if (!cluster.records.covers(record, host)) continue;
    for (const auto& guest : cluster.records.guests_of(host)) {
      const bool is_own = cluster.records.guest(guest)->owner() == host;
      const auto known = guests.find(guest);
      if (is_own && (known == guests.end() || known->second.stage == Stage::kGone))
        note_guest(guest);
    }
  }
  // A destination has no rack while its record is unreadable. That rack must still be told of the
  // drain, or it could not count the resends.
  if (entered.contains("") && !changes.hosts.empty()) {
    for (const auto& name : cluster.records.moves_of(id())) {
      const std::string& host = cluster.ledger.moves.find(name)->destination();
      use_rack(*entered.insert(cluster.records.rack_of(host)).first);
    }
  }
  for (const auto& name : changes.moves) {
    const auto* move = cluster.ledger.moves.find(name);
    if (move == nullptr) continue;
    note_move(*move);
    if (move->gang() == id()) judge_hosts_by(*move);
  }
  count_stops();
  excuse_stops_after_failures();
  for (const auto& host : changes.hosts) failing.excuse(host);
  note_sent();
  for (LeavingGuest* entry : moving) note_progress(*entry);
  knew_guests_ = cluster.is_polled();
  // In a large fleet, some host is always coming or going.
  const auto matters = [&](const std::string& host) {
    return cluster.records.covers(record, host) ||
           !survey.racks().leaves_out(cluster.records.rack_of(host));
  };
  followed_.needs_plan |=
      std::ranges::any_of(changes.hosts, matters) || changes.places || changes.drains;
  followed_.needs_survey |= !changes.hosts.empty();
  return std::exchange(followed_, {});
}

void DrainState::note_sent() {
  for (LeavingGuest* entry : moving) {
    const auto* told = cluster.racks.progress(cluster.records.rack_of(entry->source), entry->move);
    const proto::GuestRecord* guest = cluster.ledger.guests.find(entry->name);
    if (told == nullptr || guest == nullptr || guest->move().gang() != id()) continue;
    // A host may say anything, and a new leader has yet to hear from it.
    Sent& known = sent[entry->move];
    known.bytes = std::clamp(told->wire_bytes(), known.bytes, kMostBytesOfMove);
    if (told->slowdown() <= 1) known.slowdown = std::max<double>(known.slowdown, told->slowdown());
    entry->sent_bytes = known.bytes;
  }
  std::erase_if(sent, [&](const auto& each) {
    const proto::MoveRecord* move = cluster.ledger.moves.find(ledger::move_name(each.first));
    return move != nullptr && move->has_stats();
  });
}

void DrainState::note_progress(LeavingGuest& entry) {
  if (entry.is_domain) {
    const Duration max_pause = cluster.max_pause(entry.definition, record.gang());
    for (const std::string* host : {&entry.source, &entry.destination})
      cluster.strain.note_core_wait(*host, cluster.racks.core_wait(*host), max_pause, now());
  }
  const std::string& rack = cluster.records.rack_of(entry.source);
  const proto::MoveProgress* told = cluster.racks.progress(rack, entry.move);
  const std::optional<Time> since = std::exchange(entry.awaits_destination_since, {});
  if (told == nullptr) return;
  // Pages that are written again are no progress when they are sent again.
  entry.share_left = std::min<double>(entry.share_left, told->share_left());
  entry.has_sent_cold_pages |= told->bulk_done();
  // A host may say anything, even NaN.
  entry.throttle = told->throttle() > 0 ? std::min<double>(told->throttle(), 1) : 0;
  const double writes = told->write_bytes_per_second();
  entry.writes_now = writes > 0 ? std::min<double>(writes, kMostBytesOfMove) : 0;
  entry.pace.note(*told, cluster.racks.reported_at(rack));
  if (told->awaits_destination()) {
    entry.awaits_destination_since = since.value_or(now());
    failing.note_waiting(entry.destination, now() - *entry.awaits_destination_since,
                         entry.definition.memory_bytes(), now());
  } else if (since) {
    failing.note_begun(now() - *since);
  }
}

void DrainState::use_rack(const std::string& rack) {
  if (!uplinks_at_start.contains(rack)) uplinks_at_start[rack] = cluster.racks.uplink(rack);
}

// A new coordinator learns here of the racks that the earlier one had replicas copied to.
void DrainState::note_replicas(const proto::Image& image) {
  if (image.off_rack().drain() != id()) return;
  Names hosts(image.hosts().begin(), image.hosts().end());
  hosts.insert(image.wanted().begin(), image.wanted().end());
  for (const std::string& host : hosts) {
    if (!replica_hosts.insert(host).second) continue;
    const std::string& rack = cluster.records.rack_of(host);
    if (!rack.empty() && rack != image.rack() &&
        record.cap_bits_per_second() >= Reserves(cluster.records).lowest_cap(rack))
      cluster.replica_racks[id()].insert(rack);
  }
}

void DrainState::note_guest(const std::string& name) {
  const auto* guest = cluster.records.guest(name);
  if (guest != nullptr && guest->image().off_rack().drain() == id()) {
    off_rack_pages[name] = guest->image().off_rack().pages();
  }
  if (guest != nullptr) {
    for (const proto::Image* image : ledger::images_of(*guest)) note_replicas(*image);
  }
  const auto known = guests.find(name);
  guest_changes += known != guests.end();
  if (guest == nullptr || guest->definition().libvirt().is_shut_off() ||
      !cluster.records.evicts(record, name, guest->owner())) {
    if (known != guests.end()) set_stage(known->second, Stage::kGone);
    return;
  }
  LeavingGuest& entry = guests[name];
  if (known == guests.end()) {
    ++in_stage_[static_cast<int>(entry.stage)];
    entry.is_latecomer = guest->definition().has_libvirt() && knew_guests_;
    sources.try_emplace(cluster.records.rack_of(guest->owner()));
  }
  if (const std::string& rack = cluster.records.rack_of(guest->owner()); !rack.empty())
    use_rack(rack);
  if (entry.source != guest->owner()) set_stage(entry, Stage::kGone);
  entry.name = name;
  entry.source = guest->owner();
  entry.definition = guest->definition();
  entry.is_domain = entry.definition.has_libvirt();
  entry.definition.clear_kind();
  entry.start_error.clear();
  if (guest->has_move()) {
    set_stage(entry, Stage::kMoving);
    entry.note_open(guest->move());
    use_rack(*entered.insert(cluster.records.rack_of(entry.destination)).first);
  } else if (guest->state() != proto::GuestRecord::RUNNING || guest->has_uncommitted()) {
    set_stage(entry, Stage::kDown);
    if (guest->state() == proto::GuestRecord::FAILED) {
      entry.start_error = guest->last_error().empty() ? "no reason was given" : guest->last_error();
    }
  } else if (entry.stage != Stage::kWaiting && entry.stage != Stage::kOrdered) {
    set_stage(entry, Stage::kWaiting);
    entry.destination.clear();
    followed_.needs_plan = true;
  }
}

LeavingGuest& DrainState::note_guest_of(const proto::MoveRecord& move) {
  use_rack(*entered.insert(cluster.records.rack_of(move.destination())).first);
  if (!guests.contains(move.guest())) ++in_stage_[static_cast<int>(Stage::kGone)];
  return guests[move.guest()];
}

void DrainState::note_move(const proto::MoveRecord& move) {
  const auto known = guests.find(move.guest());
  if (known != guests.end() && known->second.stage == Stage::kOrdered &&
      known->second.order.id() == move.id()) {
    set_stage(known->second, Stage::kWaiting);
    known->second.retry.not_before = now() + 100ms;
  }
  if (move.gang() != id() || move.domain().definition().libvirt().is_shut_off()) return;
  last_decision = now();
  const std::string& rack = cluster.records.rack_of(move.destination());
  LeavingGuest& entry = note_guest_of(move);
  if (move.has_domain() && move.outcome() != proto::MoveRecord::COMMITTED) {
    entry.retry.note_stops(move);
    without_stats_.insert(move.guest());
  }
  if (move.outcome() == proto::MoveRecord::COMMITTED) {
    survey.note_arrival(move.guest(), rack);
  } else if (move.outcome() == proto::MoveRecord::REDIRECTED) {
    entry.left_hosts.insert(move.destination());
  } else {
    entry.note_abort(move, is_undisturbed(move, entry));
    if (move.abort_cause() == proto::MoveRecord::PAUSE)
      followed_.needs_survey = true;  // will it ever fit?
    // Pauses overrun while hosts fail, which says nothing of what a guest can do afterwards.
    if (move.abort_cause() == proto::MoveRecord::FAULT) {
      for (auto& [name, other] : guests) other.retry.reset_overruns();
      has_new_fault_ = true;
    }
    followed_.needs_plan = true;
  }
}

// A source reports a move's stats after its end, but before it settles it, and so before a retry.
void DrainState::count_stops() {
  std::erase_if(without_stats_, [&](const std::string& name) {
    RetryPolicy& retry = guests.at(name).retry;
    const bool had_given_up = retry.given_up();
    for (const uint64_t id : std::set(retry.moves_without_stats())) {
      if (const auto* move = cluster.ledger.moves.find(ledger::move_name(id)))
        retry.note_stops(*move);
    }
    followed_.needs_plan |= retry.given_up() != had_given_up;
    return retry.moves_without_stats().empty();
  });
}

// An abort alone is not enough, since one guest's attempts may all fail by its own doing. A rack
// may tell of its failure before the abort or after it.
void DrainState::excuse_stops_after_failures() {
  if (!has_new_fault_) return;
  const Time known = last_failure_at_;
  for (const auto& [rack, uplink] : uplinks_at_start)
    last_failure_at_ = std::max(last_failure_at_, cluster.racks.last_failure_at(rack));
  if (last_failure_at_ == known) return;
  has_new_fault_ = false;
  for (auto& [name, entry] : guests) {
    followed_.needs_plan |= entry.retry.given_up();
    entry.retry.excuse_stops();
  }
}

void DrainState::judge_hosts_by(const proto::MoveRecord& move) {
  if (cluster.racks.live(move.source())) failing.note_decided(move, now());
  const proto::MoveStats& stats = move.stats();
  const bool was_cut_short =
      move.abort_cause() == proto::MoveRecord::PAUSE || !stats.cancelled_pause_us().empty();
  const bool is_timed = move.outcome() == proto::MoveRecord::COMMITTED && stats.max_pause_us() > 0;
  if (!move.has_domain() || !(was_cut_short || is_timed)) return;
  const double stood_us = 1.0 * stats.pause_us() + stats.pause().quiet_stop_us();
  for (const std::string& host : {move.source(), move.destination()})
    cluster.strain.note_pause(host, was_cut_short ? 1 : stood_us / stats.max_pause_us(), now());
}

// A slow store excuses only the attempt that it delayed, because some stores are always slow now
// and then.
bool DrainState::is_undisturbed(const proto::MoveRecord& move, const LeavingGuest& entry) const {
  const auto is_calm = [&](const std::string& host) {
    const std::string& rack = cluster.records.rack_of(host);
    return cluster.racks.live(host) && cluster.racks.reachable(rack) &&
           cluster.racks.last_failure_at(rack) < entry.retry.failed_at && !is_busy(rack);
  };
  return cluster.term.last_slow_store() < entry.retry.not_before && is_calm(move.source()) &&
         is_calm(move.destination());
}

bool DrainState::is_busy(const std::string& rack) const {
  const Records& records = cluster.records;
  return std::ranges::any_of(records.moving(), [&](const std::string& name) {
    const proto::GuestRecord& guest = *records.ledger.guests.find(name);
    return records.rack_of(guest.owner()) == rack ||
           records.rack_of(guest.move().destination()) == rack;
  });
}

void DrainState::set_stage(LeavingGuest& entry, Stage stage) {
  GANGWAY_CHECK(count(entry.stage) > 0);
  --in_stage_[static_cast<int>(entry.stage)];
  ++in_stage_[static_cast<int>(stage)];
  entry.stage = stage;
  if (stage != Stage::kOrdered) entry.reservation.reset();
  if (stage != Stage::kOrdered && stage != Stage::kMoving) entry.disk_reservation.reset();
  if (stage == Stage::kMoving) {
    moving.insert(&entry);
  } else {
    moving.erase(&entry);
    entry.share_left = 1;
    entry.redirect.reset();
  }
  GANGWAY_CHECK(moving.size() == count(Stage::kMoving));
}

}  // namespace gangway::control
