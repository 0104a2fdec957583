#include "control/drain/drain.h"

#include "control/drain/report.h"

namespace gangway::control {
namespace {

// A guest sent to the wrong rack costs about as long as this, so the survey is worth waiting for.
constexpr Duration kSurveyWait = 1s;
constexpr Duration kSurveyAgain = 3s;
constexpr Duration kLookForRoomAgain = 1s;
constexpr size_t kWorthCorrecting = 30;  // guests for each destination

}  // namespace

Drain::Drain(ClusterView& cluster, const proto::DrainRecord& record,
             std::function<OtherDrains()> others)
    : cluster_(cluster), record_(record), others_(std::move(others)), survey_(cluster) {
  for (const auto& host : cluster.records.hosts_in(record)) {
    touch(sources_.try_emplace(cluster.records.rack_of(host)).first->first);
  }
  for (const auto& guest : cluster.records.guests_in(record)) note_guest(guest);
  for (const auto& move : cluster.records.moves_of(id()))
    note_move(*cluster.ledger.moves.find(move));
  for (const auto& [name, event] : cluster.records.events.all()) {
    if (event.record.kind() == kAstray) note_guest(event.record.subject());
  }
  for (const auto& guest : cluster.records.uncommitted()) {
    const proto::MoveRecord& move = cluster.ledger.guests.find(guest)->uncommitted().move();
    if (move.gang() == id()) note_leaver_of(move);
  }
}

void Drain::step(const Changes& changes) {
  record_ = *cluster_.ledger.drains.find(id());
  for (const auto& guest : changes.guests) note_guest(guest);
  for (const auto& name : changes.moves) {
    if (const auto* move = cluster_.ledger.moves.find(name)) note_move(*move);
  }
  stale_plan_ |= !changes.hosts.empty() || changes.places || changes.drains;
  if (!changes.hosts.empty()) next_survey_ = now();
  if (record_.state() == proto::DrainRecord::RUNNING && cluster_.racks.all_polled()) {
    consider_surveying();
    consider_planning();
  }
  give_orders();
  if (changes.places || changes.drains) forecast_.rebase();
  update_forecast();
  consider_closing();
}

void Drain::touch(const std::string& rack) {
  if (!touched_.contains(rack)) touched_[rack] = cluster_.racks.uplink(rack);
}

void Drain::note_guest(const std::string& name) {
  const auto* guest = cluster_.ledger.guests.find(name);
  if (guest != nullptr && guest->image().astray().drain() == id()) {
    pages_astray_[name] = guest->image().astray().pages();
  }
  const auto known = leavers_.find(name);
  leavers_changed_ |= known != leavers_.end();
  if (guest == nullptr || !cluster_.records.covers(record_, guest->owner())) {
    if (known != leavers_.end()) set_stage(known->second, GuestProgress::kGone);
    return;
  }
  GuestProgress& leaver = leavers_[name];
  if (known == leavers_.end()) {
    ++in_stage_[leaver.stage];
    ++sources_[cluster_.records.rack_of(guest->owner())].guests;
  }
  if (leaver.source != guest->owner()) set_stage(leaver, GuestProgress::kGone);
  leaver.name = name;
  leaver.source = guest->owner();
  leaver.definition = guest->definition();
  leaver.definition.clear_kind();
  leaver.stranded.clear();
  if (guest->has_move()) {
    set_stage(leaver, GuestProgress::kMoving);
    leaver.destination = guest->move().destination();
    touch(*entered_.insert(cluster_.records.rack_of(leaver.destination)).first);
  } else if (guest->state() != proto::GuestRecord::RUNNING || guest->has_uncommitted()) {
    set_stage(leaver, GuestProgress::kDown);
    if (guest->state() == proto::GuestRecord::STRANDED) {
      leaver.stranded = guest->trouble().empty() ? "no reason was given" : guest->trouble();
    }
  } else if (leaver.stage != GuestProgress::kWaiting && leaver.stage != GuestProgress::kOrdered) {
    set_stage(leaver, GuestProgress::kWaiting);
    leaver.destination.clear();
    stale_plan_ = true;
  }
}

GuestProgress& Drain::note_leaver_of(const proto::MoveRecord& move) {
  touch(*entered_.insert(cluster_.records.rack_of(move.destination())).first);
  if (!leavers_.contains(move.guest())) ++in_stage_[GuestProgress::kGone];
  return leavers_[move.guest()];
}

void Drain::note_move(const proto::MoveRecord& move) {
  const auto known = leavers_.find(move.guest());
  if (known != leavers_.end() && known->second.stage == GuestProgress::kOrdered &&
      known->second.order.id() == move.id()) {
    set_stage(known->second, GuestProgress::kWaiting);
    known->second.not_before = now() + 100ms;
  }
  if (move.gang() != id()) return;
  last_decision_ = now();
  const std::string& rack = cluster_.records.rack_of(move.destination());
  GuestProgress& leaver = note_leaver_of(move);
  if (move.outcome() == proto::MoveRecord::COMMITTED) {
    survey_.note_arrival(move.guest(), rack);
    // The move may have taken less disk than it had booked, which the next reports will show.
    for (auto& [name, other] : leavers_) {
      if (!other.may_fit_later) continue;
      other.hope_until = std::max(other.hope_until, now() + 2 * DiskBookings::kReportDelay);
    }
  } else {
    leaver.note_abort(move, is_undisturbed(move, leaver));
    if (move.blame() == proto::MoveRecord::PAUSE) next_survey_ = now();  // will it ever fit?
    // Pauses overrun while hosts fail, which says nothing of what a guest can do afterwards.
    if (move.blame() == proto::MoveRecord::FAULT) {
      for (auto& [name, other] : leavers_) other.forgive_overruns();
    }
    stale_plan_ = true;
  }
}

// A slow store excuses only the attempt that it slowed: some are slow every now and then for ever.
bool Drain::is_undisturbed(const proto::MoveRecord& move, const GuestProgress& leaver) const {
  const auto is_calm = [&](const std::string& host) {
    const std::string& rack = cluster_.records.rack_of(host);
    return cluster_.racks.live(host) && cluster_.racks.reachable(rack) &&
           cluster_.racks.last_failure_at(rack) < leaver.failed && !is_busy(rack);
  };
  return cluster_.term.last_slow_store() < leaver.not_before && is_calm(move.source()) &&
         is_calm(move.destination());
}

// With the moves of any drain.
bool Drain::is_busy(const std::string& rack) const {
  const Records& records = cluster_.records;
  return std::ranges::any_of(records.moving(), [&](const std::string& name) {
    const proto::GuestRecord& guest = *records.ledger.guests.find(name);
    return records.rack_of(guest.owner()) == rack ||
           records.rack_of(guest.move().destination()) == rack;
  });
}

void Drain::set_stage(GuestProgress& leaver, GuestProgress::Stage stage) {
  --in_stage_[leaver.stage];
  ++in_stage_[stage];
  leaver.stage = stage;
  if (stage != GuestProgress::kMoving) leaver.share_left = 1;
  if (stage != GuestProgress::kOrdered) leaver.reservation.reset();
  if (stage != GuestProgress::kOrdered && stage != GuestProgress::kMoving)
    leaver.disk_reservation.reset();
  if (stage == GuestProgress::kMoving) {
    moving_.insert(&leaver);
  } else {
    moving_.erase(&leaver);
  }
}

// ---- Planning. Whatever has not been ordered is planned afresh whenever anything has changed.

void Drain::consider_surveying() {
  if (surveying_ || now() < next_survey_) return;
  surveyed_ = now();
  next_survey_ = now() + kSurveyAgain;
  std::vector<std::string> unknown;
  std::vector<std::string> doubtful;  // their pauses may not fit
  for (const auto& [name, leaver] : leavers_) {
    if (leaver.stage == GuestProgress::kGone || leaver.stage == GuestProgress::kDown) continue;
    if (!cluster_.racks.live(leaver.source)) continue;
    if (!survey_.knows(name)) {
      unknown.push_back(name);
    } else if (leaver.stage == GuestProgress::kWaiting &&
               (leaver.pause_unfit_since || leaver.overruns > 0)) {
      doubtful.push_back(name);
    }
  }
  if (unknown.empty() && doubtful.empty()) return;
  surveying_ = true;
  cluster_.term.start("surveying", [this, self = shared_from_this(), unknown, doubtful] {
    return survey(unknown, doubtful);
  });
}

Task<> Drain::survey(std::vector<std::string> unknown, std::vector<std::string> doubtful) {
  if (!unknown.empty()) {
    co_await attempt(survey_.take(record_, unknown));
    spdlog::info("surveyed {} guests in {} (drain={})", unknown.size(),
                 format_duration(now() - surveyed_), id());
    stale_plan_ = true;
  }
  if (!doubtful.empty()) co_await attempt(survey_.take_pauses(record_, doubtful));
  for (const std::string& name : doubtful) {
    const GuestProgress& leaver = leavers_.at(name);
    const Duration limit = cluster_.max_pause(leaver.definition, record_.gang());
    stale_plan_ |=
        survey_.why_pause_cannot_fit(name, limit).empty() == leaver.pause_unfit_since.has_value();
  }
  surveying_ = false;
  cluster_.term.wake();
}

bool Drain::awaits_survey() const { return surveying_ && now() < surveyed_ + kSurveyWait; }

void Drain::consider_planning() {
  const size_t waiting = in_stage_[GuestProgress::kWaiting];
  // Estimates drift from the truth, so racks that must finish together need correcting. But how far
  // the open moves have come is a guess, which in a small drain errs by more than the drift.
  stale_plan_ |= waiting >= kWorthCorrecting * destination_caps_.size() &&
                 waiting <= waiting_when_planned_ / 2;
  stale_plan_ |= unplaced_ && now() >= next_plan_ + kLookForRoomAgain;
  // A guest that was deleted, or restarted elsewhere, has not taken the place that it was given.
  stale_plan_ |=
      unplaced_ && leavers_changed_ && in_stage_[GuestProgress::kOrdered] == 0 && moving_.empty();
  if (!stale_plan_ || planning_ || waiting == 0 || now() < next_plan_) return;
  if (waiting_when_planned_ == 0 && awaits_survey()) return;
  planning_ = true;
  cluster_.term.start("planning", [this, self = shared_from_this()]() -> Task<> {
    const Time start = now();
    const auto error = co_await attempt(plan());
    planning_ = false;
    next_plan_ = now() + 2 * (now() - start);
    cluster_.term.wake();
    if (error) throw Error(*error);
  });
}

Task<> Drain::plan() {
  const Time start = now();
  stale_plan_ = leavers_changed_ = false;
  waiting_when_planned_ = in_stage_[GuestProgress::kWaiting];
  const Plan plan = co_await make_plan(cluster_, survey_, plan_request());
  if (forecast_.history().empty() && record_.coordinator_term() == cluster_.term.number()) {
    planned_seconds_ = to_seconds(now() - began_) + plan.totals.seconds();
  }
  adopt(plan);
  forecast_.rebase();
  spdlog::info("planned {} moves in {}: {} to cross in {:.1f} s (drain={})", plan.steps.size(),
               format_duration(now() - start), format_bytes(plan.totals.core_bytes()),
               plan.totals.seconds(), id());
}

PlanRequest Drain::plan_request() const {
  PlanRequest request{.drain = record_, .others = others_()};
  for (const auto& [name, leaver] : leavers_) {
    // The ledger may be a step ahead of the leavers.
    if (leaver.stage == GuestProgress::kGone || cluster_.ledger.guests.find(name) == nullptr)
      continue;
    if (leaver.stage == GuestProgress::kOrdered || leaver.stage == GuestProgress::kMoving) {
      request.underway.push_back({name, leaver.destination, leaver.bytes_left()});
    } else if (leaver.stage == GuestProgress::kWaiting && !leaver.given_up()) {
      request.waiting.push_back(
          {name, cluster_.records.rack_of(leaver.tried), leaver.hosts_to_avoid()});
    }
  }
  return request;
}

void Drain::adopt(const Plan& plan) {
  for (auto& [rack, source] : sources_) {
    source.queue.remove_if(
        [](const GuestProgress* leaver) { return leaver->stage != GuestProgress::kOrdered; });
  }
  destination_caps_.clear();
  for (const auto& uplink : plan.totals.uplinks()) {
    if (uplink.bytes_in() > 0) destination_caps_.push_back(uplink.cap_bits_per_second());
  }
  unplaced_ = false;
  size_t planned = 0;
  // Second attempts go first: the destination has many of their pages, which are growing stale.
  for (const bool retries : {true, false}) {
    for (const auto& [move, host_seconds, may_fit_later, pause_unfit] : plan.steps) {
      GuestProgress& leaver = leavers_.at(move.guest());
      if (leaver.stage != GuestProgress::kWaiting || leaver.tried.empty() == retries) continue;
      ++planned;
      leaver.destination = move.destination();
      leaver.core_bytes = move.core_bytes();
      leaver.host_seconds = host_seconds;
      leaver.note_pause_unfit(pause_unfit ? move.refused() : "");
      leaver.note_no_place(pause_unfit ? "" : move.refused(), may_fit_later);
      if (leaver.destination.empty()) {
        unplaced_ |= !pause_unfit;
      } else {
        touch(move.destination_rack());
        sources_[cluster_.records.rack_of(leaver.source)].queue.push_back(&leaver);
      }
    }
  }
  // An order may have been withdrawn meanwhile, and its guest is then in no queue.
  const auto expected = std::ranges::count_if(leavers_, [](const auto& entry) {
    return entry.second.stage == GuestProgress::kWaiting && !entry.second.given_up();
  });
  stale_plan_ |= std::cmp_less(planned, expected);
}

}  // namespace gangway::control
