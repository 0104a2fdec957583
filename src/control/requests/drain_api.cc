#include "control/requests/drain_api.h"

#include <ranges>

#include "control/coordinator/reconciler.h"
#include "control/drain/dry_run.h"
#include "control/drain/report.h"
#include "control/places/cordons.h"
#include "control/places/drain_request.h"
#include "control/places/hosts_back.h"
#include "control/recover/guest_state.h"
#include "control/requests/cluster_api.h"
#include "control/safety/sightings.h"
#include "control/state/request_ids.h"
#include "control/state/reserves.h"
#include "control/state/staging_record.h"
#include "ledger/server/disputes.h"

namespace gangway::control {
namespace {

using State = proto::DrainRecord;

constexpr Duration kMaxWatch = 10s;
constexpr Duration kProbationPollInterval = 250ms;
constexpr size_t kMaxFirst = 100;  // of one drain

bool may_say(const ledger::Ledger& ledger, const api::Drain& progress) {
  return !progress.safe_to_switch_off() || !ledger::is_on_probation(ledger);
}

void check_store_survives(const ClusterView& cluster, const proto::DrainRecord& drain, Time asked) {
  const std::string reason = cluster.quorum.why_needed(drain, asked);
  if (reason.empty()) return;
  throw Error(Error::kConflict,
              "{} could not be switched off: {}; drain fewer control hosts at a time",
              listed(drain.places()), reason);
}

std::string describe_start(const proto::DrainRecord& drain) {
  const std::string what = drain.kind() == State::MOVE_GUESTS
                               ? "to move to " + listed(drain.targets())
                           : is_routed(drain) ? "uncordoned, and its guests are to return"
                                              : "started";
  return fmt::format("{}, with a cap of {}{}{}", what, format_bit_rate(drain.cap_bits_per_second()),
                     drain.reason().empty() ? "" : ": ", drain.reason());
}

// Moves that have been ordered keep their limit, so a lower one could not be promised.
std::string raise_max_pause(proto::Gang& gang, uint64_t microseconds) {
  check_max_pause(microseconds);
  if (microseconds == gang.max_pause_us()) return "";
  if (microseconds < gang.max_pause_us()) {
    throw Error(
        Error::kConflict,
        "drain {} allows pauses of {}, and that can only be raised; cancel it, and drain again",
        gang.id(), format_duration(gang.max_pause_us() * 1us));
  }
  gang.set_max_pause_us(microseconds);
  return "pauses allowed up to " + format_duration(microseconds * 1us);
}

// Changes the record as asked, and says what was done; nothing if there is nothing to do.
std::string apply_update(proto::DrainRecord& drain, const api::UpdateDrain& request) {
  const auto enter = [&](State::State state, std::string done) {
    if (drain.state() == state) return std::string();
    if (drain.state() == State::PAUSED && drain.paused_unix_ms() != 0)
      drain.set_paused_ms(drain.paused_ms() +
                          std::max<int64_t>(0, unix_ms() - drain.paused_unix_ms()));
    drain.set_paused_unix_ms(state == State::PAUSED ? unix_ms() : 0);
    drain.set_state(state);
    return done;
  };
  // A cancelled drain may wait for minutes under a low cap, which also holds back restores.
  const bool hastens_end =
      drain.state() == State::CANCELLING && request.action() == api::UpdateDrain::SET_CAP;
  if (drain.state() != State::RUNNING && drain.state() != State::PAUSED && !hastens_end) {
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
    case api::UpdateDrain::SET_MAX_PAUSE:
      if (is_staging(drain))
        throw Error(Error::kInvalid, "a staging pauses no guest; give --max-pause to its drain");
      return raise_max_pause(*drain.mutable_gang(), request.max_pause_us());
    default:
      throw Error(Error::kInvalid,
                  "a drain can be paused, resumed, cancelled or given a new limit");
  }
}

const proto::DrainRecord& drain_that_moves(const Records& records, const std::string& name) {
  const std::string& host = existing(records, name).owner();
  require_open_drains_of(records, host);
  for (const std::string& id : records.open_drains()) {
    const proto::DrainRecord& drain = *records.ledger.drains.find(id);
    if (drain.state() <= State::PAUSED && records.evicts(drain, name, host)) return drain;
  }
  throw Error(Error::kInvalid, "{} is on {}, and no open drain is to move it from there", name,
              host);
}

// Those that were put first earlier follow them, unless they have left.
void put_first(const Records& records, std::vector<std::string> names, proto::DrainRecord& drain) {
  for (const std::string& name : drain.first()) {
    const proto::GuestRecord* guest = records.guest(name);
    if (guest != nullptr && records.evicts(drain, name, guest->owner()) && !has(names, name))
      names.push_back(name);
  }
  if (names.size() > kMaxFirst) {
    throw Error(
        Error::kInvalid,
        "at most {} guests of a drain can be first; use `gangway group set --priority` for more",
        kMaxFirst);
  }
  drain.mutable_first()->Assign(names.begin(), names.end());
}

}  // namespace

Task<SafetyEvidence> DrainApi::ask_about(std::string drain) {
  const auto reconciler = coordinator_.reconciler();
  const auto emptied = [&] {
    std::map<std::string, proto::DrainRecord> found;
    for (const auto& [id, stored] : ledger_.drains.readable()) {
      if ((drain.empty() || id == drain) && stored.record.state() == State::FINISHED &&
          why_not_emptied(records_, stored.record).empty()) {
        found[id].mutable_places()->CopyFrom(stored.record.places());
      }
    }
    return found;
  };
  // A drain that ends meanwhile would be left without evidence.
  for (;;) {
    const auto asked = emptied();
    const auto places = std::views::values(asked);
    const SafetyEvidence evidence =
        co_await gather_evidence(reconciler->cluster, {places.begin(), places.end()});
    co_await coordinator_.catch_up();
    if (reconciler != coordinator_.reconciler()) throw not_leader();
    const auto judged = emptied();
    if (std::ranges::includes(std::views::keys(asked), std::views::keys(judged)))
      co_return evidence;
  }
}

Task<> DrainApi::look_again(api::Drain& progress) {
  const auto reconciler = coordinator_.reconciler();
  const proto::DrainRecord& drain = reconciler->record_of(progress.id());
  if (progress.state() != State::FINISHED || drain.routes().empty() || drain.has_trial()) co_return;
  const Sightings sightings = co_await look_at_guests(reconciler->cluster, drain);
  co_await coordinator_.catch_up();
  if (reconciler != coordinator_.reconciler()) throw not_leader();
  update_gone_guests(records_, sightings, progress);
}

Task<api::Drain> DrainApi::confirmed_progress(std::string drain) {
  for (;; co_await sleep(kProbationPollInterval)) {
    const SafetyEvidence evidence = co_await ask_about(drain);
    api::Drain progress = coordinator_.reconciler()->progress(drain, evidence);
    co_await look_again(progress);
    if (may_say(ledger_, progress)) co_return progress;
  }
}

Task<api::DrainList> DrainApi::confirmed_list() {
  const api::DrainList list = list_drains(co_await ask_about(""));
  for (const api::Drain& drain : list.drains()) check_may_say(drain);
  co_return list;
}

Task<api::Report> DrainApi::confirmed_report(std::string drain) {
  api::Report confirmed = report(drain, co_await ask_about(drain));
  co_await look_again(*confirmed.mutable_drain());
  co_return confirmed;
}

void DrainApi::check_may_say(const api::Drain& progress) const {
  if (may_say(ledger_, progress)) return;
  throw Error(Error::kUnknown, "the store has only just been found, and hosts may yet dispute it");
}

Task<api::Drain> DrainApi::start_drain_for(api::DrainRequest request, std::string actor,
                                           Holder holder, std::function<void()> check_wanted) {
  const Names homes(request.return_to().begin(), request.return_to().end());
  const Uncordon uncordon(records_, homes, {.holder = holder, .must_open = true});
  const Uncordon own_cordons(records_, homes, {.holder = holder});
  const auto lifting = homes.empty() ? nullptr : coordinator_.reconciler()->lifting;
  const RequestId request_id(records_, request.request_id(), outline_of(request));
  const auto reconciler = co_await coordinator_.confirmed_reconciler();
  LeaderTerm& term = reconciler->cluster.term;
  if (request.places().empty()) co_await reconciler->cluster.await_polled();
  if (const std::string id = request_id.earlier_drain(); !id.empty()) {
    co_await term.until([&] { return reconciler->has_taken_up(id); }, 1s);
    co_return co_await confirmed_progress(id);
  }
  co_await ask_unheard_hosts_again(reconciler->cluster, homes);
  api::Cordon give_up;
  give_up.set_cordoned(false);
  for (const auto& [place, after] : own_cordons.check()) {
    if (after.cordoned() && holder.roll.empty()) *give_up.mutable_places() = request.return_to();
  }
  proto::DrainRecord drain = draft_drain(records_, reconciler->cluster.settings, request);
  check_racks_are_whole(records_, drain);
  resolve_deadline(request);
  // A return that others' cordons hold up still gives up its own, or each would wait for the other.
  if (!give_up.places().empty()) co_await ClusterApi(coordinator_).cordon(give_up, holder.owner);
  uncordon.check();
  const Time asked = now();
  co_await look_at_guests_without_moves(reconciler->cluster, drain);
  co_await reconciler->cluster.quorum.refresh_for(drain, asked);
  if (request.deadline_seconds() > 0) {
    const api::Plan plan = co_await plan_drain(request, holder.owner);
    if (!plan.deadline_obstacle().empty()) {
      throw Error(Error::kConflict,
                  "the drain would take about {}, and no cap of its own makes that {}: {}",
                  format_duration(from_seconds(plan.seconds())),
                  format_duration(from_seconds(plan.deadline_seconds())), plan.deadline_obstacle());
    }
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
  if (request.deadline_seconds() > 0)  // the plan has taken some of it
    drain.set_deadline_seconds(
        std::max(1e-3, request.deadline_seconds() - to_seconds(now() - asked)));
  drain.set_coordinator_term(term.number());

  const auto permit = co_await reconciler->await_turn();
  // Its client may have given up meanwhile. One that is still waiting sends it again.
  if (reconciler->last_withdrawal > asked)
    throw Error(Error::kUnknown, "this request may be older than another change; send it again");
  drain.set_started_after(ledger_.cache.revision());
  std::string id;
  co_await term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    id = request_id.earlier_drain();  // another with its id may have overtaken it
    if (!id.empty()) return {};
    check_wanted();
    const auto* same = same_drain(records_, drain);
    if (same != nullptr) check_may_join(*same, request);
    if (same == nullptr) check_store_survives(reconciler->cluster, drain, asked);
    if (same == nullptr) check_may_move_definitions(records_, drain, holder.owner);
    // The names of a request that joins are cordoned too, since each cordon is lifted by its name.
    for (const auto& place : drain.places())
      stage_place(records_, transaction, place, place_event::Take{holder, drain.reason()});
    uncordon.stage(transaction);
    id = (same != nullptr ? same : &drain)->gang().id();
    Event event{actor, "drain", listed(subjects_of(drain)), id, describe_start(drain)};
    if (same == nullptr) {
      proto::DrainRecord record = drain;
      etcd::Revision revision = 0;
      if (adopt_staging(records_, record)) {
        reconciler->hand_over_staging(record);
        event.drain = id = record.gang().id();
        revision = ledger_.drains.revision(id);
      }
      if (revision == 0) {
        check_may_open_another(records_);
        share_fingerprints_with_open_gangs(records_, *record.mutable_gang());
      }
      cancel_overtaken_stagings(records_, record, transaction);
      ledger_.drains.put(transaction, id, revision, record);
    }
    request_id.stage_job(transaction, id);
    if (same == nullptr) return event;
    const auto is_cordoned = [&](const std::string& place) {
      return records_.place(place).cordoned();
    };
    if (request.request_id() == 0 && homes.empty() &&
        std::ranges::all_of(drain.places(), is_cordoned))
      return {};
    event.kind = homes.empty() ? "cordon" : "uncordon";
    event.text = homes.empty() ? "takes no more guests" : "takes guests again";
    if (drain.kind() == State::MOVE_GUESTS) {
      event.kind = "drain";
      event.text = "asked again to move to " + listed(drain.targets());
    }
    if (!drain.reason().empty()) event.text += ": " + drain.reason();
    return event;
  });
  co_await term.until([&] { return reconciler->has_taken_up(id); }, 1s);
  co_return co_await confirmed_progress(id);
}

Task<api::Plan> DrainApi::plan_drain(api::DrainRequest request, std::string owner) {
  const auto reconciler = co_await coordinator_.confirmed_reconciler();
  ClusterView& cluster = reconciler->cluster;
  request.clear_request_id();  // a plan never has the id of a drain
  co_await cluster.await_polled();
  resolve_deadline(request);
  const Names homes(request.return_to().begin(), request.return_to().end());
  Uncordon(records_, homes, {.holder = {owner}, .must_open = true}).check();
  proto::DrainRecord drain = draft_drain(records_, reconciler->cluster.settings, request);
  check_racks_are_whole(records_, drain);
  const Time asked = now();
  const auto gone = gone_guests(records_, co_await look_at_guests_without_moves(cluster, drain));
  co_await cluster.quorum.refresh_for(drain, asked);
  check_store_survives(cluster, drain, asked);
  const auto* same = same_drain(records_, drain);
  if (same != nullptr) {  // the request would get that drain's limits, and wait for all of it
    check_may_join(*same, request);
    *drain.mutable_places() = same->places();
    drain.set_cap_bits_per_second(same->cap_bits_per_second());
    *drain.mutable_to() = same->to();
    if (!is_routed(drain)) *drain.mutable_targets() = same->targets();
    *drain.mutable_first() = same->first();
    proto::Gang gang = same->gang();
    gang.set_id(drain.gang().id());
    gang.set_secret(drain.gang().secret());
    *drain.mutable_gang() = std::move(gang);
  } else {
    check_may_move_definitions(records_, drain, owner);
    adopt_staging(records_, drain);
  }
  OtherDrains others = reconciler->other_drains(same != nullptr ? same->gang().id() : "");
  api::Plan plan = co_await dry_run(cluster, drain, std::move(others), request.deadline_seconds());
  *plan.mutable_gone() = gone;
  co_return plan;
}

Task<api::Drain> DrainApi::watch_drain(api::WatchDrain request) {
  const auto reconciler = coordinator_.reconciler();
  const auto is_done = [&] {
    return records_.open_stagings().contains(request.id())
               ? reconciler->record_of(request.id()).state() != State::CANCELLING &&
                     is_ready(reconciler->record_of(request.id()).staging())
               : !records_.open_drains().contains(request.id());
  };
  co_await reconciler->cluster.term.until(is_done,
                                          std::min<Duration>(request.wait_ms() * 1ms, kMaxWatch));
  co_return co_await confirmed_progress(request.id());
}

Task<api::Drain> DrainApi::update_drain(api::UpdateDrain request, std::string actor) {
  const auto reconciler = co_await coordinator_.confirmed_reconciler();
  if (request.action() == api::UpdateDrain::CANCEL) reconciler->last_withdrawal = now();
  co_await reconciler->cluster.term.change([&](etcd::Transaction& transaction) {
    proto::DrainRecord drain = reconciler->record_of(request.id());
    const uint64_t old_cap = drain.cap_bits_per_second();
    const std::string done = apply_update(drain, request);
    const Reserves reserves(records_);
    if (drain.cap_bits_per_second() != old_cap)
      reserves.check(is_staging(drain) ? as_drain(drain) : drain);
    // The racks that it copies replicas between have its cap too. Raising that only helps them.
    for (const std::string& rack : value_at(reconciler->cluster.replica_racks, request.id())) {
      if (drain.cap_bits_per_second() < old_cap) reserves.check(rack, drain.cap_bits_per_second());
    }
    if (!done.empty()) {
      ledger_.drains.put(transaction, request.id(), ledger_.drains.revision(request.id()), drain);
    }
    return Event{actor, is_staging(drain) ? "staging" : "drain", listed(subjects_of(drain)),
                 request.id(), done};
  });
  if (request.action() == api::UpdateDrain::SET_CAP)
    co_await reconciler->cluster.racks.await_caps();
  // A cancellation is reported only when no guest is moving any more.
  const bool cancelling = request.action() == api::UpdateDrain::CANCEL;
  co_await reconciler->cluster.term.until(
      [&] {
        return !cancelling || !(records_.open_drains().contains(request.id()) ||
                                records_.open_stagings().contains(request.id()));
      },
      5s);
  co_return co_await confirmed_progress(request.id());
}

Task<api::DrainList> DrainApi::move_first(api::VmNames request, std::string actor) {
  if (request.names().empty() || std::cmp_greater(request.names_size(), kMaxFirst))
    throw Error(Error::kInvalid, "name from 1 to {} guests", kMaxFirst);
  const auto reconciler = co_await coordinator_.informed_reconciler();
  std::map<std::string, std::vector<std::string>> by_drain;
  co_await reconciler->cluster.term.change([&](etcd::Transaction& transaction) {
    by_drain.clear();
    for (const std::string& name : request.names()) {
      auto& names = by_drain[drain_that_moves(records_, name).gang().id()];
      if (!has(names, name)) names.push_back(name);
    }
    for (const auto& [id, names] : by_drain) {
      proto::DrainRecord drain = *ledger_.drains.find(id);
      put_first(records_, names, drain);
      ledger_.drains.put(transaction, id, ledger_.drains.revision(id), drain);
    }
    return Event{actor, "drain", listed(request.names()), by_drain.begin()->first, "to move first"};
  });
  api::DrainList list;
  for (const auto& [id, names] : by_drain) *list.add_drains() = co_await confirmed_progress(id);
  co_return list;
}

api::DrainList DrainApi::list_drains(const SafetyEvidence& evidence) {
  const auto reconciler = coordinator_.reconciler();
  // The store's revisions give the order. Clocks may have been set back.
  std::set<std::pair<int64_t, std::string>> drains;
  for (const auto& [id, drain] : ledger_.drains.readable()) {
    drains.emplace(drain.record.started_after(), id);
  }
  api::DrainList list;
  for (const auto& [revision, id] : drains) *list.add_drains() = reconciler->progress(id, evidence);
  for (const auto& [id, entry] : ledger_.drains.unreadable()) list.add_unreadable(id);
  return list;
}

api::Report DrainApi::report(const std::string& drain, const SafetyEvidence& evidence) {
  const api::Drain progress = coordinator_.reconciler()->progress(drain, evidence);
  check_may_say(progress);
  return make_report(records_, progress);
}

}  // namespace gangway::control
