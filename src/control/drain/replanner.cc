#include "control/drain/replanner.h"

#include <ranges>

#include "ledger/rules/staging.h"

namespace gangway::control {
namespace {

// A guest sent to the wrong rack costs about as long as this, so the survey is worth waiting for.
constexpr Duration kSurveyWait = 1s;
// Hosts that say that they are hashing get this share of the drain's time. Without samples one
// drain took 89 s in place of 53.
constexpr double kPatienceForHashing = 0.05;
constexpr Duration kSurveyAgain = 3s;
constexpr Duration kLookForRoomAgain = 1s;
constexpr Duration kRefreshAgain = 20s;
constexpr size_t kWorthCorrecting = 30;  // guests for each destination

}  // namespace

void Replanner::step(DrainState::Followed followed) {
  const uint64_t news = state_.survey.hosts().news();
  if (std::exchange(news_of_hosts_, news) != news || followed.needs_plan) state_.invalidate_plan();
  if (followed.needs_survey) next_survey_ = now();
  if (state_.is_taken_up_late) guess_at_unplanned_guests();
  if (state_.record.state() == proto::DrainRecord::RUNNING && knows_enough()) {
    consider_surveying();
    consider_planning();
  }
}

// An earlier coordinator's plan is not stored. The forecast and the scheduler need some figures for
// the moves that it has opened, and for the other guests until they are planned again.
void Replanner::guess_at_unplanned_guests() {
  const Records& records = cluster_.records;
  for (auto& [name, entry] : state_.guests) {
    if (entry.work > 0 || (entry.stage != Stage::kMoving && !entry.awaits_plan())) continue;
    const auto content = state_.survey.content(entry.definition);
    const bool crosses = records.rack_of(entry.source) != records.rack_of(entry.destination);
    entry.core_bytes = crosses ? content->compressed_bytes() : 0;
    entry.work = content->host_work(content->compressed_bytes());
  }
}

// A new coordinator needs many seconds to hear of a large fleet's domains. Meanwhile a drain goes
// on into the racks that it has entered.
bool Replanner::knows_enough() {
  Shortlist& shortlist = state_.survey.racks();
  if (cluster_.is_polled()) {
    if (std::exchange(shortlist.only, std::nullopt)) state_.invalidate_plan();
    return true;
  }
  if (shortlist.only) return true;
  const auto used = std::views::keys(state_.uplinks_at_start);
  if (state_.entered.empty() || !cluster_.inventory.load_first({used.begin(), used.end()}))
    return false;
  // The domains of the last lists reach the drain only in the next step.
  if (std::exchange(has_own_lists_, true)) shortlist.only = state_.entered;
  return shortlist.only.has_value();
}

void Replanner::note_freed_room() {
  if (last_.left_out > 0 || state_.is_planning()) state_.invalidate_plan();
}

void Replanner::consider_surveying() {
  if (is_surveying_ || now() < next_survey_) return;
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
  is_surveying_ = true;
  survey_began_ = now();
  state_.start_task("surveying", [this, unknown, doubtful] { return survey(unknown, doubtful); });
}

Task<> Replanner::survey(std::vector<std::string> unknown, std::vector<std::string> doubtful) {
  if (!unknown.empty()) {
    co_await try_await(state_.survey.take(state_.record, unknown, kPatienceForHashing));
    spdlog::info("surveyed {} guests in {} (drain={})", unknown.size(),
                 format_duration(now() - survey_began_), state_.id());
    state_.invalidate_plan();
  }
  if (!doubtful.empty()) co_await try_await(state_.survey.take_pauses(state_.record, doubtful));
  for (const std::string& name : doubtful) {
    const LeavingGuest& entry = state_.guests.at(name);
    const Duration limit = cluster_.max_pause(entry.definition, state_.record.gang());
    const bool fits = state_.survey.why_pause_cannot_fit(name, limit).empty();
    if (fits == entry.pause_unfit_since.has_value()) state_.invalidate_plan();
  }
  is_surveying_ = false;
  cluster_.term.wake();
}

// A drain that is under way plans without it, so that its destinations are asked meanwhile.
bool Replanner::awaits_first_survey() const {
  return !has_started() && is_surveying_ &&
         (now() < survey_began_ + kSurveyWait || state_.survey.awaits_hashing());
}

bool Replanner::is_worth_waiting_for(const LeavingGuest& entry) const {
  return entry.is_placed_by_guess && now() < survey_began_ + kSurveyWait &&
         (is_surveying_ || state_.survey.knows(entry.name));
}

bool Replanner::is_worth_correcting() const {
  // Estimates drift from the truth, so racks that must finish together need correcting. But how far
  // the open moves have come is a guess, which in a small drain errs by more than the drift.
  const size_t waiting = state_.count(Stage::kWaiting);
  if (waiting >= kWorthCorrecting * last_.destinations && waiting <= last_.waiting / 2) return true;
  // A guest that was deleted, or restarted elsewhere, has not taken the place that it was given.
  const bool may_have_room = state_.guest_changes != last_.guest_changes && !state_.has_moves();
  return last_.left_out > 0 && (may_have_room || now() >= next_plan_ + kLookForRoomAgain);
}

void Replanner::consider_planning() {
  if (is_worth_correcting()) state_.invalidate_plan();
  if (state_.plan != PlanState::kStale || state_.count(Stage::kWaiting) == 0) return;
  if (now() < next_plan_ || awaits_first_survey()) return;
  state_.plan = PlanState::kMakingStale;  // until plan() has read the state
  state_.start_task("planning", [this]() -> Task<> {
    const Time start = now();
    const auto error = co_await try_await(plan());
    state_.plan = state_.plan == PlanState::kMaking ? PlanState::kCurrent : PlanState::kStale;
    next_plan_ = now() + 2 * (now() - start);
    cluster_.term.wake();
    if (error) throw Error(*error);
  });
}

Task<> Replanner::plan() {
  GANGWAY_CHECK(state_.is_planning());
  const Time start = now();
  state_.plan = PlanState::kMaking;
  last_.guest_changes = state_.guest_changes;
  last_.waiting = state_.count(Stage::kWaiting);
  const Plan plan = co_await make_plan(cluster_, state_.survey, plan_request());
  if (state_.forecast.history().empty() &&
      state_.record.coordinator_term() == cluster_.term.number()) {
    state_.planned_seconds = to_seconds(now() - state_.began) + plan.totals.seconds();
  }
  check_hosts(plan, state_.survey.hosts());
  adopt(plan);
  state_.outlook.rebase();
  spdlog::info("planned {} moves in {}: {} to cross in {:.1f} s (drain={})", plan.steps.size(),
               format_duration(now() - start), format_bytes(plan.totals.core_bytes()),
               plan.totals.seconds(), state_.id());
}

PlanRequest Replanner::plan_request() const {
  PlanRequest request{.drain = state_.record, .others = others_()};
  for (const auto& [name, entry] : state_.guests) {
    // The ledger may be a step ahead of this drain.
    if (entry.stage == Stage::kGone || cluster_.records.guest(name) == nullptr) continue;
    if (entry.stage == Stage::kOrdered || entry.stage == Stage::kMoving) {
      request.underway.push_back({name, entry.destination, entry.bytes_left()});
    } else if (entry.stage == Stage::kWaiting && !entry.retry.given_up()) {
      request.waiting.push_back({name, cluster_.records.rack_of(entry.retry.last_destination),
                                 entry.retry.hosts_to_avoid(), entry.retry.failed_hosts(),
                                 entry.retry.host_to_return_to()});
    }
  }
  return request;
}

// An idle host does not read its domains again, and none may be refused for what it once needed.
void Replanner::refresh(const std::string& source) {
  Time& next = next_refresh_[source];
  if (now() < next) return;
  next = now() + kRefreshAgain;
  state_.start_task("looking at " + source, [this, source]() -> Task<> {
    co_await cluster_.inventory.look_at(source);
    state_.invalidate_plan();
  });
}

void Replanner::adopt(const Plan& plan) {
  for (auto& [rack, source] : state_.sources) {
    source.queue.remove_if(
        [](const LeavingGuest* entry) { return entry->stage != Stage::kOrdered; });
  }
  last_.destinations = std::ranges::count_if(
      plan.totals.uplinks(), [](const auto& uplink) { return uplink.bytes_in() > 0; });
  last_.left_out = 0;
  size_t planned = 0;
  // Second attempts go first: the destination has many of their pages, which are growing stale.
  for (const bool retries : {true, false}) {
    for (const auto& [move, host_seconds, work, may_fit_later, pause_unfit, cannot_move, also_ask] :
         plan.steps) {
      LeavingGuest& entry = state_.guests.at(move.guest());
      if (entry.stage != Stage::kWaiting || entry.retry.last_destination.empty() == retries)
        continue;
      ++planned;
      if (entry.destination.empty()) entry.placed_at = now();
      entry.destination = move.destination();
      entry.is_placed_by_guess = !state_.survey.knows(entry.name);
      entry.has_pages_there =
          entry.destination == entry.retry.host_to_return_to() ||
          entry.destination ==
              ledger::staged_guest(state_.record.staging(), entry.name).destination();
      entry.core_bytes = move.core_bytes();
      entry.writes_fast = !move.throttled().empty() && move.core_bytes() > 0;
      entry.write_bytes_per_second =
          move.core_bytes() > 0 ? state_.survey.content(entry.definition)->write_bytes_per_second()
                                : 0;
      entry.host_seconds = host_seconds;
      entry.work = work;
      entry.note_pause_unfit(pause_unfit ? move.refused() : "");
      entry.no_place = pause_unfit ? "" : move.refused();
      entry.cannot_move = cannot_move;
      entry.may_fit_later = may_fit_later || state_.survey.racks().only;
      if (entry.destination.empty()) {
        last_.left_out += !pause_unfit;
        if (entry.is_domain) refresh(entry.source);
      } else {
        if (retries) state_.survey.hosts().ask_again(entry.name, entry.destination);
        state_.use_rack(move.destination_rack());
        state_.sources[cluster_.records.rack_of(entry.source)].queue.push_back(&entry);
      }
    }
  }
  // An order may have been withdrawn meanwhile, and its guest is then in no queue.
  const auto expected = std::ranges::count_if(state_.guests, [](const auto& entry) {
    return entry.second.stage == Stage::kWaiting && !entry.second.retry.given_up();
  });
  if (std::cmp_less(planned, expected)) state_.invalidate_plan();
}

}  // namespace gangway::control
