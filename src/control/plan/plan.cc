#include "control/plan/plan.h"

#include "control/nova/limits.h"
#include "control/plan/path_load.h"
#include "control/plan/planner.h"
#include "control/state/staging_record.h"

namespace gangway::control {
namespace {

// A domain has no replicas. Its host's neighbours only mirror the record from which resends are
// counted, so it does without them if it would otherwise be left behind. Returns whether any would.
bool open_small_racks(const Records& records, const Plan& plan, PlanRequest& request) {
  Names refused;
  for (const Plan::Step& step : plan.steps) {
    if (!step.move.destination().empty() || step.may_fit_later || step.pause_unfit) continue;
    const proto::GuestRecord* guest = records.guest(step.move.guest());
    if (guest != nullptr && guest->definition().has_libvirt()) refused.insert(step.move.guest());
  }
  for (PlanRequest::Waiting& each : request.waiting)
    each.takes_small_racks |= refused.contains(each.guest);
  return !refused.empty();
}

}  // namespace

api::PlannedMove refused_move(const proto::GuestRecord& guest, const std::string& reason) {
  api::PlannedMove move;
  move.set_guest(guest.definition().name());
  move.set_source(guest.owner());
  move.set_memory_bytes(guest.definition().memory_bytes());
  move.set_refused(reason);
  return move;
}

void check_hosts(const Plan& plan, HostChecks& checks) {
  checks.begin_plan(plan.permitted);
  for (const Plan::Step& step : plan.steps) {
    const api::PlannedMove& move = step.move;
    if (!move.destination().empty()) {
      checks.note_placed(move.guest(), move.destination());
    } else if (!step.pause_unfit) {
      checks.note_unplaced(move.guest());
    }
    for (const std::string& host : step.also_ask) checks.note_placed(move.guest(), host);
  }
}

Task<Plan> make_plan(const ClusterView& cluster, const Survey& survey, PlanRequest request) {
  if (cluster.nova) {
    const auto names = request.waiting | std::views::transform(&PlanRequest::Waiting::guest);
    co_await NovaLimits::fetch(cluster, {names.begin(), names.end()});
  }
  const StagedRacks staged_racks(cluster.records, request.drain);
  for (PlanRequest::Waiting& each : request.waiting) {
    const proto::StagedGuest& staged = ledger::staged_guest(request.drain.staging(), each.guest);
    each.takes_small_racks = staged_racks.can_take(staged) && staged_racks.is_small(staged);
  }
  Plan plan = co_await place_guests(cluster, survey, request);
  if (plan.has_small_racks && open_small_racks(cluster.records, plan, request))
    plan = co_await place_guests(cluster, survey, request);
  HostLoad load;
  for (const Plan::Step& step : plan.steps) {
    const api::PlannedMove& move = step.move;
    const proto::GuestRecord* guest = cluster.records.guest(move.guest());
    if (guest == nullptr || move.destination().empty()) continue;
    plan.totals.set_staged_bytes(plan.totals.staged_bytes() +
                                 survey.staged_bytes(move.guest(), move.destination_rack()));
    load.add(load_of(cluster, survey, request.drain,
                     {.source = move.source(),
                      .destination = move.destination(),
                      .guest = guest->definition(),
                      .is_domain = guest->definition().has_libvirt(),
                      .core_bytes = static_cast<double>(move.core_bytes()),
                      .work = step.work}));
  }
  if (!request.drain.staging().entered().empty())
    plan.totals.set_staging(request.drain.gang().id());
  plan.totals.set_seconds(std::max(plan.totals.seconds(), load.seconds()));
  std::map<std::string, int64_t> ranks;
  for (Plan::Step& step : plan.steps) {
    const proto::GuestRecord* guest = cluster.records.guest(step.move.guest());
    if (guest == nullptr) continue;
    step.move.set_priority(cluster.priority(guest->definition()));
    if (const int64_t rank = cluster.rank(guest->definition(), request.drain))
      ranks[step.move.guest()] = rank;
    if (!step.move.throttled().empty() &&
        cluster.max_slowdown(guest->definition(), request.drain.gang()))
      step.move.mutable_throttled()->append("; it is refused if --max-slowdown is not enough");
  }
  std::ranges::stable_sort(plan.steps, std::greater(), [&](const Plan::Step& step) {
    return value_at(ranks, step.move.guest());
  });
  for (Plan::Step& step : plan.steps) {
    const proto::GuestSurvey& pause = survey.pause(step.move.guest());
    if (pause.reads_all_because().empty()) continue;
    step.move.set_reads_all_because(pause.reads_all_because());
    step.move.set_pause_seconds(pause.pause_us() / 1e6);
  }
  co_return plan;
}

}  // namespace gangway::control
