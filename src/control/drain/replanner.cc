#include "control/drain/replanner.h"

namespace gangway::control {
namespace {

// A guest sent to the wrong rack costs about as long as this, so the survey is worth waiting for.
constexpr Duration kSurveyWait = 1s;
constexpr Duration kSurveyAgain = 3s;
constexpr Duration kLookForRoomAgain = 1s;
constexpr Duration kAskLibvirtAgain = 30s;  // about a domain that has a destination
constexpr size_t kWorthCorrecting = 30;     // guests for each destination

}  // namespace

void Replanner::step(DrainState::Followed followed) {
  stale_ |= followed.needs_plan;
  guests_changed_ |= followed.guests_changed;
  if (followed.needs_plan) next_asking_ = now();
  if (followed.needs_survey) next_survey_ = now();
  if (state_.record.state() == proto::DrainRecord::RUNNING && cluster_.racks.all_polled()) {
    consider_surveying();
    consider_asking_libvirt();
    consider_planning();
  }
}

void Replanner::consider_asking_libvirt() {
  stale_ |= std::exchange(libvirt_rounds_, cluster_.libvirt.rounds()) != cluster_.libvirt.rounds();
  if (now() < next_asking_) return;
  next_asking_ = now() + kLookForRoomAgain;
  for (const auto& [name, entry] : state_.guests) {
    if (entry.stage != Stage::kWaiting && entry.stage != Stage::kOrdered) continue;
    const Duration age = entry.no_place.empty() ? kAskLibvirtAgain : kSurveyAgain;
    cluster_.libvirt.want(name, std::max(state_.began, now() - age));
  }
}

void Replanner::consider_surveying() {
  if (surveying_ || now() < next_survey_) return;
  surveyed_ = now();
  next_survey_ = now() + kSurveyAgain;
  std::vector<std::string> unknown;
  std::vector<std::string> doubtful;  // their pauses may not fit
  for (const auto& [name, entry] : state_.guests) {
    if (entry.stage == Stage::kGone || entry.stage == Stage::kDown) continue;
    if (!cluster_.racks.live(entry.source)) continue;
    if (!state_.survey.knows(name)) {
      unknown.push_back(name);
    } else if (entry.stage == Stage::kWaiting &&
               (entry.pause_unfit_since || entry.retry.overruns > 0)) {
      doubtful.push_back(name);
    }
  }
  if (unknown.empty() && doubtful.empty()) return;
  surveying_ = true;
  state_.start_task("surveying", [this, unknown, doubtful] { return survey(unknown, doubtful); });
}

Task<> Replanner::survey(std::vector<std::string> unknown, std::vector<std::string> doubtful) {
  if (!unknown.empty()) {
    co_await try_await(state_.survey.take(state_.record, unknown));
    spdlog::info("surveyed {} guests in {} (drain={})", unknown.size(),
                 format_duration(now() - surveyed_), state_.id());
    stale_ = true;
  }
  if (!doubtful.empty()) co_await try_await(state_.survey.take_pauses(state_.record, doubtful));
  for (const std::string& name : doubtful) {
    const LeavingGuest& entry = state_.guests.at(name);
    const Duration limit = cluster_.max_pause(entry.definition, state_.record.gang());
    stale_ |= state_.survey.why_pause_cannot_fit(name, limit).empty() ==
              entry.pause_unfit_since.has_value();
  }
  surveying_ = false;
  cluster_.term.wake();
}

bool Replanner::awaits_survey() const { return surveying_ && now() < surveyed_ + kSurveyWait; }

void Replanner::consider_planning() {
  const size_t waiting = state_.count(Stage::kWaiting);
  // Estimates drift from the truth, so racks that must finish together need correcting. But how far
  // the open moves have come is a guess, which in a small drain errs by more than the drift.
  stale_ |= waiting >= kWorthCorrecting * destination_caps_.size() &&
            waiting <= waiting_when_planned_ / 2;
  stale_ |= unplaced_ && now() >= next_plan_ + kLookForRoomAgain;
  // A guest that was deleted, or restarted elsewhere, has not taken the place that it was given.
  stale_ |=
      unplaced_ && guests_changed_ && state_.count(Stage::kOrdered) == 0 && state_.moving.empty();
  if (!stale_ || planning_ || waiting == 0 || now() < next_plan_) return;
  if (waiting_when_planned_ == 0 && (awaits_survey() || cluster_.libvirt.is_asking())) return;
  planning_ = true;
  state_.start_task("planning", [this]() -> Task<> {
    const Time start = now();
    const auto error = co_await try_await(plan());
    planning_ = false;
    next_plan_ = now() + 2 * (now() - start);
    cluster_.term.wake();
    if (error) throw Error(*error);
  });
}

Task<> Replanner::plan() {
  GANGWAY_CHECK(planning_);
  const Time start = now();
  stale_ = guests_changed_ = false;
  waiting_when_planned_ = state_.count(Stage::kWaiting);
  const Plan plan = co_await make_plan(cluster_, state_.survey, plan_request());
  if (state_.forecast.history().empty() &&
      state_.record.coordinator_term() == cluster_.term.number()) {
    state_.planned_seconds = to_seconds(now() - state_.began) + plan.totals.seconds();
  }
  adopt(plan);
  state_.forecast.rebase();
  spdlog::info("planned {} moves in {}: {} to cross in {:.1f} s (drain={})", plan.steps.size(),
               format_duration(now() - start), format_bytes(plan.totals.core_bytes()),
               plan.totals.seconds(), state_.id());
}

PlanRequest Replanner::plan_request() const {
  PlanRequest request{.drain = state_.record, .others = others_()};
  for (const auto& [name, entry] : state_.guests) {
    // The ledger may be a step ahead of this drain.
    if (entry.stage == Stage::kGone || cluster_.ledger.guests.find(name) == nullptr) continue;
    if (entry.stage == Stage::kOrdered || entry.stage == Stage::kMoving) {
      request.underway.push_back({name, entry.destination, entry.bytes_left()});
    } else if (entry.stage == Stage::kWaiting && !entry.retry.given_up()) {
      request.waiting.push_back({name, cluster_.records.rack_of(entry.retry.last_destination),
                                 entry.retry.hosts_to_avoid()});
    }
  }
  return request;
}

void Replanner::adopt(const Plan& plan) {
  for (auto& [rack, source] : state_.sources) {
    source.queue.remove_if(
        [](const LeavingGuest* entry) { return entry->stage != Stage::kOrdered; });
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
      LeavingGuest& entry = state_.guests.at(move.guest());
      if (entry.stage != Stage::kWaiting || entry.retry.last_destination.empty() == retries)
        continue;
      ++planned;
      entry.destination = move.destination();
      entry.core_bytes = move.core_bytes();
      entry.host_seconds = host_seconds;
      entry.note_pause_unfit(pause_unfit ? move.refused() : "");
      entry.no_place = pause_unfit ? "" : move.refused();
      entry.may_fit_later = may_fit_later;
      if (entry.destination.empty()) {
        unplaced_ |= !pause_unfit;
      } else {
        state_.use_rack(move.destination_rack());
        state_.sources[cluster_.records.rack_of(entry.source)].queue.push_back(&entry);
      }
    }
  }
  // An order may have been withdrawn meanwhile, and its guest is then in no queue.
  const auto expected = std::ranges::count_if(state_.guests, [](const auto& entry) {
    return entry.second.stage == Stage::kWaiting && !entry.second.retry.given_up();
  });
  stale_ |= std::cmp_less(planned, expected);
}

}  // namespace gangway::control
