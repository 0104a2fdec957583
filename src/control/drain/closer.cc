#include "control/drain/closer.h"

#include "control/drain/progress.h"
#include "control/drain/resend_counter.h"
#include "control/fleet/inactive_domains.h"
#include "control/recover/domain_troubles.h"
#include "ledger/rules/outcome.h"

namespace gangway::control {
namespace {

constexpr Duration kStatsWait = 1s;
// Pages that were being pulled go on crossing for a while, and the count of resends must follow
// them.
constexpr Duration kStatsWaitAfterAbort = 6s;
// They take longer under a low cap or on a slow link, and would cross again in the next drain if
// this one closed meanwhile. By this time their calls have timed out.
constexpr Duration kLongestWindDown = 11min;
constexpr Duration kSettleWait = 10s;  // a keeper restores autostart before it settles
constexpr Duration kRefusalStands = 1s;
constexpr Duration kHostsWait = 60s;
constexpr Duration kFirstHostsPoll = 5ms;  // mostly only a notice is still on its way
constexpr Duration kHostsPollInterval = 100ms;
constexpr Duration kNovaPollInterval = 1s;

bool awaits_administrator(const proto::MoveRecord* move) {
  return move->domain().wait().cause() == proto::Verdict::Wait::DISKS &&
         !move->domain().wait().boot_id().empty();
}

// A host that fencing has just switched off may be back in a moment. That is worth waiting for,
// unless the drain cannot succeed anyway.
bool is_wait_in_vain(const DrainState& state, const SafetyEvidence& evidence) {
  const ClusterView& cluster = state.cluster;
  return std::ranges::any_of(evidence.survey.answers, [&](const auto& each) {
    const auto& [host, answer] = each;
    if (std::ranges::any_of(cluster.records.unsettled_on(host), awaits_administrator)) return true;
    return answer.kind == HostAnswer::kOff && !cluster.fencing.stays_off(host) &&
           (cluster.ledger.power.revision(host) <= state.record.started_after() ||
            !why_a_domain_is_left(cluster, state.record).empty() ||
            !progress_of(state, state.record).lost().empty());
  });
}

size_t unsettled_ends(const DrainState& state) {
  size_t ends = 0;
  for (const std::string& name : state.cluster.records.moves_of(state.id()))
    ends += state.cluster.ledger.moves.find(name)->domain().unsettled_size();
  return ends;
}

}  // namespace

void Closer::step() {
  if (!state_.closing.is_due() || state_.count(Stage::kOrdered) > 0) return;
  // A refusal stands only if it is the result of a plan that knew of every change.
  const bool is_stale = state_.plan == PlanState::kStale || state_.plan == PlanState::kMakingStale;
  const bool planning_due = state_.record.state() == proto::DrainRecord::RUNNING && is_stale &&
                            state_.count(Stage::kWaiting) > 0;
  if (planning_due || !blocked_on(state_).empty()) {
    if (!planning_due && !state_.is_planning())
      refusing_since_.reset();  // plans recur while room is lacking
    return;
  }
  // Recoveries that are under way may have reserved the very room that the plan found lacking.
  if (state_.record.state() == proto::DrainRecord::RUNNING &&
      state_.count(Stage::kGone) < state_.guests.size()) {
    if (!refusing_since_) refusing_since_ = now();
    if (now() < *refusing_since_ + kRefusalStands) return;
  }
  if (now() < state_.last_decision + kStatsWaitAfterAbort && !has_all_stats()) return;
  if (now() < state_.last_decision + kLongestWindDown && !awaited_pages(state_).empty()) return;
  if (now() < state_.last_decision + kSettleWait && !are_ends_settled()) return;
  if (shutdowns_.step() || definitions_.step()) return;
  state_.start_task("closing drain " + state_.id(),
                    state_.closing.run(50ms, [this] { return close(); }));
}

bool Closer::has_all_stats() const {
  return std::ranges::all_of(cluster_.records.moves_of(state_.id()), [&](const std::string& name) {
    const proto::MoveRecord& move = *cluster_.ledger.moves.find(name);
    const bool winding_down =
        move.outcome() == proto::MoveRecord::ABORTED && cluster_.racks.live(move.source());
    const Duration wait = winding_down ? kStatsWaitAfterAbort : kStatsWait;
    return move.has_stats() || unix_ms() > move.decided_unix_ms() + wait / 1ms;
  });
}

// A destination that hangs has only an empty QEMU to tidy up, which no drained host waits for.
bool Closer::are_ends_settled() const {
  return std::ranges::all_of(cluster_.records.moves_of(state_.id()), [&](const std::string& name) {
    const proto::Verdict& verdict = cluster_.ledger.moves.find(name)->domain();
    return std::ranges::none_of(verdict.unsettled(), [&](const std::string& host) {
      return cluster_.racks.live(host) &&
             (host == verdict.keeper() || !state_.failing.has_hung(host));
    });
  });
}

bool Closer::is_empty() const {
  if (is_routed(state_.record)) return cluster_.records.guests_in(state_.record).empty();
  return std::ranges::all_of(cluster_.records.hosts_in(state_.record), [&](const auto& host) {
    return cluster_.records.guests_of(host).empty();
  });
}

// The sources end their paused instances only after the commits. And a domain that has only just
// been started is about to be listed, and then moved. Another drain's log is on its way to a new
// mirror. A destination that is silent may be back in a moment.
Task<SafetyEvidence> Closer::wait_for_hosts() {
  Time deadline = now() + kHostsWait;
  size_t unsettled = unsettled_ends(state_);
  state_.losses.forget_answers();
  for (Duration rest = kFirstHostsPoll;; rest = std::min(2 * rest, kHostsPollInterval)) {
    SafetyEvidence evidence;
    TaskGroup questions;
    questions.start(state_.losses.ask_destinations());
    questions.start(
        [&]() -> Task<> { evidence = co_await gather_evidence(cluster_, {state_.record}); });
    questions.start(
        [&]() -> Task<> { sightings_ = co_await look_at_guests(cluster_, state_.record); });
    co_await questions.join();
    // A source's hooks take turns, and each ends within this time.
    if (const size_t left = unsettled_ends(state_); left < unsettled) {
      unsettled = left;
      deadline = now() + kHostsWait;
    }
    // Paused copies are not worth a wait if the drain cannot end as safe anyway.
    if (!evidence.with_spare_copies.empty() &&
        !why_not_emptied(cluster_.records, state_.record).empty()) {
      state_.awaited_on_hosts.clear();
      co_return evidence;
    }
    std::string in_use = why_hosts_are_in_use(cluster_, state_.record, evidence);
    if (!in_use.empty() && evidence.with_spare_copies.empty()) in_use.insert(0, "libvirt: ");
    state_.awaited_on_hosts =
        in_use.empty() ? why_logs_are_needed(cluster_, state_.record, evidence.logs) : in_use;
    const std::string in_nova = awaited_nova_task(cluster_.records, state_.record, evidence);
    if (state_.awaited_on_hosts.empty()) state_.awaited_on_hosts = in_nova;
    if (state_.awaited_on_hosts.empty())
      state_.awaited_on_hosts = state_.losses.awaited_destination();
    if (state_.awaited_on_hosts.empty()) state_.awaited_on_hosts = awaited_answer(sightings_);
    if (state_.awaited_on_hosts.empty() || is_wait_in_vain(state_, evidence) || now() >= deadline ||
        !is_empty() || state_.record.state() != proto::DrainRecord::RUNNING ||
        cluster_.term.over()) {
      state_.awaited_on_hosts.clear();
      co_return evidence;
    }
    co_await sleep(evidence.nova_tasks.empty() ? rest : kNovaPollInterval);
  }
}

Task<> Closer::close() {
  const size_t counted_moves = cluster_.records.moves_of(state_.id()).size();
  const api::Drain resends =
      co_await count_resends({cluster_, state_.record, state_.entered, state_.began,
                              state_.is_taken_up_late, state_.replica_hosts});
  const SafetyEvidence evidence = co_await wait_for_hosts();
  if (definitions_.step()) co_return;  // the hosts may have only just listed some
  const std::string on_hosts = why_hosts_are_in_use(cluster_, state_.record, evidence);
  // Judged on the ledger as it is now, and written only if the record is still the same.
  const etcd::Revision revision = cluster_.ledger.drains.revision(state_.id());
  const auto* current = cluster_.ledger.drains.find(state_.id());
  if (current == nullptr || current->state() != state_.record.state() ||
      !blocked_on(state_).empty() || cluster_.records.moves_of(state_.id()).size() > counted_moves)
    co_return;
  GANGWAY_CHECK(!state_.has_moves());
  proto::DrainRecord record = *current;

  api::Drain summary = progress_of(state_, record);
  const bool empty = is_empty();
  const bool cancelled = record.state() == proto::DrainRecord::CANCELLING;
  const bool stalled = record.state() == proto::DrainRecord::CLOSING;
  if (!empty && !cancelled && !stalled && summary.moves().refused() == 0) co_return;
  const bool is_sure =
      !ledger::misses_a_guest(record.kind(), gone_guests(cluster_.records, sightings_)) &&
      cluster_.ledger.hosts.unreadable().empty() &&
      why_a_domain_is_left(cluster_, record).empty() &&
      std::ranges::all_of(cluster_.records.hosts_in(record), [&](auto& host) {
        return cluster_.ledger.unreadable_record_about(host).empty() &&
               (cluster_.inventory.knows(host) ||
                (evidence.survey.of(host).kind == HostAnswer::kOff &&
                 cluster_.fencing.stays_off(host)));
      });
  record.set_result(cancelled          ? proto::DrainRecord::CANCELLED
                    : empty && is_sure ? proto::DrainRecord::DRAINED
                                       : proto::DrainRecord::INCOMPLETE);
  record.set_state(proto::DrainRecord::FINISHED);
  record.clear_vault_key();  // from now on a log's key lasts only as long as an image in it
  record.clear_staging();    // the summary has its totals
  summary.set_state(record.state());
  summary.set_result(record.result());
  const bool safe = on_hosts.empty() && why_not_safe(cluster_, record, evidence).empty();
  // What is stored leaves the store's members out, since one that is down may come back.
  summary.set_safe_to_switch_off(why_not_emptied(cluster_.records, record).empty() &&
                                 on_hosts.empty());
  if (empty) summary.set_not_safe_because(on_hosts);
  update_inactive_domains(cluster_, record, summary);
  update_gone_guests(cluster_.records, sightings_, summary);
  if (safe) summary.set_safe_unix_ms(unix_ms());
  shutdowns_.add_to(summary);
  definitions_.add_to(summary);
  add_resends(resends, summary);
  summary.set_seconds_left(0);
  summary.clear_stragglers();
  summary.mutable_totals()->erase("stragglers");
  summary.clear_waiting_for();
  summary.mutable_forecasts()->Add(state_.forecast.history().begin(),
                                   state_.forecast.history().end());
  record.set_summary(summary.SerializeAsString());

  etcd::Transaction transaction;
  cluster_.ledger.drains.put(transaction, state_.id(), revision, record);
  const char* verdict = safe ? "; safe to switch off" : "; NOT safe to switch off";
  const Event event{
      .kind = "finished",
      .subject = listed(subjects_of(record)),
      .drain = state_.id(),
      .text = fmt::format("{} of {} guests moved in {:.1f} s{}", summary.moves().committed(),
                          summary.moves().guests(), summary.elapsed_seconds(),
                          is_routed(record) ? "" : verdict)};
  co_await cluster_.term.write(std::move(transaction),
                               record.has_trial() ? std::nullopt : std::optional(event));
  if (record.result() == proto::DrainRecord::DRAINED) state_.outlook.learn();
}

}  // namespace gangway::control
