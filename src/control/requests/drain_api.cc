#include "control/requests/drain_api.h"

#include "control/drain/dry_run.h"
#include "control/drain/report.h"
#include "control/drain/safety.h"
#include "control/reconciler.h"
#include "control/requests/drain_request.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

using State = proto::DrainRecord;

constexpr Duration kMaxWatch = 10s;
constexpr Duration kProbationPollInterval = 250ms;

bool may_say(const ledger::Ledger& ledger, const api::Drain& progress) {
  return !progress.safe_to_switch_off() || !ledger::is_on_probation(ledger);
}

void check_store_survives(const ClusterView& cluster, const proto::DrainRecord& drain) {
  const std::string reason = cluster.quorum.why_needed(drain);
  if (reason.empty()) return;
  throw Error(Error::kConflict,
              "{} could not be switched off: {}; drain fewer members of the store at a time",
              listed(drain.places()), reason);
}

// Changes the record as asked, and says what was done; nothing if there is nothing to do.
std::string apply_update(proto::DrainRecord& drain, const api::UpdateDrain& request) {
  const auto enter = [&](State::State state, std::string done) {
    if (drain.state() == state) return std::string();
    drain.set_state(state);
    return done;
  };
  if (drain.state() != State::RUNNING && drain.state() != State::PAUSED) {
    if (request.action() == api::UpdateDrain::CANCEL) return "";
    throw Error(Error::kConflict, "drain {} has {}", request.id(),
                drain.state() == State::CANCELLING ? "been cancelled" : "ended");
  }
  switch (request.action()) {
    case api::UpdateDrain::PAUSE:
      return enter(State::PAUSED, "paused");
    case api::UpdateDrain::RESUME:
      return enter(State::RUNNING, "resumed");
    case api::UpdateDrain::CANCEL:
      return enter(State::CANCELLING, "cancelled");
    case api::UpdateDrain::SET_CAP:
      check_cap(request.cap_bits_per_second());
      if (drain.cap_bits_per_second() == request.cap_bits_per_second()) return "";
      drain.set_cap_bits_per_second(request.cap_bits_per_second());
      return "cap set to " + format_bit_rate(request.cap_bits_per_second());
    case api::UpdateDrain::SET_CPU:
      check_cpu(request.cpu_cores());
      if (drain.gang().cpu_cores() == request.cpu_cores()) return "";
      drain.mutable_gang()->set_cpu_cores(request.cpu_cores());
      return fmt::format("CPU set to {} cores of each host", request.cpu_cores());
    default:
      throw Error(Error::kInvalid,
                  "a drain can be paused, resumed, cancelled or given a new cap or CPU limit");
  }
}

}  // namespace

Task<> DrainApi::refresh_quorum(std::string drain) {
  const auto reconciler = coordinator_.reconciler();
  const Time asked = now();
  std::vector<proto::DrainRecord> finished;
  for (const auto& [id, stored] : ledger_.drains.all()) {
    if ((drain.empty() || id == drain) && stored.record.state() == State::FINISHED)
      finished.emplace_back().mutable_places()->CopyFrom(stored.record.places());
  }
  for (const auto& each : finished) {
    co_await reconciler->cluster.quorum.refresh_for(each, asked);
    if (why_not_emptied(records_, each).empty()) {
      co_await reconciler->cluster.libvirt.list_domains(each, asked);
    }
  }
}

Task<api::Drain> DrainApi::confirmed_progress(std::string drain) {
  for (;; co_await sleep(kProbationPollInterval)) {
    co_await refresh_quorum(drain);
    co_await coordinator_.catch_up();
    const api::Drain progress = coordinator_.reconciler()->progress(drain);
    if (may_say(ledger_, progress)) co_return progress;
  }
}

void DrainApi::check_may_say(const api::Drain& progress) const {
  if (may_say(ledger_, progress)) return;
  throw Error(Error::kUnknown, "the store has only just been found, and hosts may yet dispute it");
}

Task<api::Drain> DrainApi::start_drain(api::DrainRequest request, std::string actor) {
  const auto reconciler = co_await coordinator_.confirmed_reconciler();
  LeaderTerm& term = reconciler->cluster.term;
  proto::DrainRecord drain = draft_drain(records_, reconciler->cluster.settings, request);
  co_await reconciler->cluster.quorum.refresh_for(drain);
  if (request.deadline_seconds() > 0 && same_drain(records_, drain) == nullptr) {
    const api::Plan plan = co_await plan_drain(request);
    if (!plan.meets_deadline()) {
      throw Error(Error::kConflict, "at {} the drain would take about {}; {} needs a cap of {}",
                  format_bit_rate(plan.cap_bits_per_second()),
                  format_duration(from_seconds(plan.seconds())),
                  format_duration(from_seconds(plan.deadline_seconds())),
                  format_bit_rate(plan.cap_for_deadline()));
    }
  }
  drain.set_started_by(actor);
  drain.set_started_unix_ms(unix_ms());
  drain.set_started_after(ledger_.cache.revision());
  drain.set_coordinator_term(term.number());

  const auto permit = co_await reconciler->one_change.acquire();
  std::string id = drain.gang().id();
  co_await term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    if (ledger_.drains.find(id) != nullptr) return {};
    if (const auto* same = same_drain(records_, drain)) {
      id = same->gang().id();
      return {};
    }
    check_store_survives(reconciler->cluster, drain);
    ledger_.drains.put(transaction, id, 0, drain);
    for (const auto& place : drain.places()) {
      proto::PlaceRecord record = records_.place(place);
      record.set_cordoned(true);
      ledger_.places.put(transaction, place, ledger_.places.revision(place), record);
    }
    return Event{actor, "drain", listed(drain.places()), id,
                 "started, with a cap of " + format_bit_rate(drain.cap_bits_per_second())};
  });
  co_await term.until([&] { return reconciler->has_taken_up(id); }, 1s);
  co_return co_await confirmed_progress(id);
}

Task<api::Plan> DrainApi::plan_drain(api::DrainRequest request) {
  const auto reconciler = co_await coordinator_.confirmed_reconciler();
  ClusterView& cluster = reconciler->cluster;
  const proto::DrainRecord drain = draft_drain(records_, reconciler->cluster.settings, request);
  co_await cluster.term.until([&] { return cluster.racks.all_polled(); }, RackLinks::kTimeout);
  co_await cluster.quorum.refresh_for(drain);
  check_store_survives(cluster, drain);
  const auto* same = same_drain(records_, drain);
  OtherDrains others = reconciler->other_drains(same != nullptr ? same->gang().id() : "");
  co_return co_await dry_run(cluster, drain, std::move(others), request.deadline_seconds());
}

Task<api::Drain> DrainApi::watch_drain(api::WatchDrain request) {
  const auto reconciler = coordinator_.reconciler();
  co_await reconciler->cluster.term.until(
      [&] { return !records_.open_drains().contains(request.id()); },
      std::min<Duration>(request.wait_ms() * 1ms, kMaxWatch));
  co_return co_await confirmed_progress(request.id());
}

Task<api::Drain> DrainApi::update_drain(api::UpdateDrain request, std::string actor) {
  const auto reconciler = co_await coordinator_.confirmed_reconciler();
  co_await reconciler->cluster.term.change([&](etcd::Transaction& transaction) {
    proto::DrainRecord drain = reconciler->record_of(request.id());
    const std::string done = apply_update(drain, request);
    if (!done.empty()) {
      ledger_.drains.put(transaction, request.id(), ledger_.drains.revision(request.id()), drain);
    }
    return Event{actor, "drain", listed(drain.places()), request.id(), done};
  });
  // A cancellation is reported only when no guest is moving any more.
  const bool cancelling = request.action() == api::UpdateDrain::CANCEL;
  co_await reconciler->cluster.term.until(
      [&] { return !cancelling || !records_.open_drains().contains(request.id()); }, 5s);
  co_return co_await confirmed_progress(request.id());
}

api::DrainList DrainApi::list_drains() {
  const auto reconciler = coordinator_.reconciler();
  api::DrainList list;
  for (const auto& [id, drain] : ledger_.drains.all())
    *list.add_drains() = reconciler->progress(id);
  std::sort(
      list.mutable_drains()->pointer_begin(), list.mutable_drains()->pointer_end(),
      [](const auto* a, const auto* b) { return a->started_unix_ms() < b->started_unix_ms(); });
  return list;
}

api::Report DrainApi::report(const std::string& drain) {
  const api::Drain progress = coordinator_.reconciler()->progress(drain);
  check_may_say(progress);
  return make_report(records_, progress);
}

}  // namespace gangway::control
