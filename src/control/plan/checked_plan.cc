#include "control/plan/checked_plan.h"

#include "control/plan/copy_comparison.h"
#include "control/plan/nova_scheduler.h"
#include "control/plan/planned_files.h"

namespace gangway::control {
namespace {

constexpr Duration kWaitForHosts = 20s;  // from the dry run's start
constexpr Duration kLeastWait = 2s;
constexpr Duration kAskAgain = 250ms;

// A plan whose destinations have said that they could run their domains. It waits for a late host
// only if some domain has no other.
Task<Plan> plan_with_able_hosts(ClusterView& cluster, const Survey& survey, PlanRequest request,
                                Time began) {
  const Time deadline = began + kWaitForHosts;
  HostChecks& checks = survey.hosts();
  for (;;) {
    const uint64_t news = checks.news();
    Plan plan = co_await make_plan(cluster, survey, request);
    check_hosts(plan, checks);
    const bool lacks_hosts = std::ranges::any_of(plan.steps, &Plan::Step::may_fit_later);
    const auto has_answers = [&] {
      const bool is_outdated = checks.news() != news;
      return lacks_hosts && !is_outdated ? !checks.is_asking() : !checks.awaits_prompt_answers();
    };
    co_await cluster.term.until(has_answers, deadline - now());
    if (checks.news() == news || now() >= deadline)
      co_await ask_nova_scheduler(cluster, plan, checks, began);
    for (const Plan::Step& step : plan.steps) {
      const api::PlannedMove& move = step.move;
      if (move.destination().empty() || checks.accepts(move.guest(), move.destination())) continue;
      plan.totals.add_obstacles(fmt::format("{}: {} has not said whether it could run it",
                                            move.guest(), move.destination()));
    }
    if ((checks.news() == news && plan.totals.obstacles().empty()) || now() >= deadline)
      co_return plan;
  }
}

// A plan whose destinations have the same base images as its sources. What is still unknown when
// the time is up becomes an obstacle.
Task<Plan> plan_with_same_copies(ClusterView& cluster, const Survey& survey, PlanRequest request,
                                 Time began) {
  Plan plan = co_await plan_with_able_hosts(cluster, survey, request, began);
  for (;;) {
    const CopyComparison copies =
        co_await compare_copies(cluster, survey.hosts(), plan, began + kWaitForAnswers);
    if (copies.undecided.empty() || now() > began + kWaitForReadings || cluster.term.over()) {
      for (const auto& [guest, reason] : copies.undecided)
        plan.totals.add_obstacles(fmt::format("{}: {}", guest, reason));
      co_return plan;
    }
    if (copies.ruled_out.empty()) {
      co_await sleep(kAskAgain);
      continue;
    }
    plan = co_await plan_with_able_hosts(cluster, survey, request, began);
  }
}

}  // namespace

Task<Plan> make_checked_plan(ClusterView& cluster, const Survey& survey, PlanRequest request,
                             Time began) {
  for (;;) {
    Plan plan = co_await plan_with_same_copies(cluster, survey, request, began);
    const FilesCheck files =
        co_await check_local_files(cluster, survey.hosts(), plan, request,
                                   std::max(began + kWaitForAnswers - now(), kLeastWait));
    if (files.has_ruled_out && now() < began + kWaitForReadings && !cluster.term.over()) continue;
    for (const auto& [guest, reason] : files.left_over)
      plan.totals.add_obstacles(fmt::format("{}: {}", guest, reason));
    co_return plan;
  }
}

}  // namespace gangway::control
