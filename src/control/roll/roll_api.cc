#include "control/roll/roll_api.h"

#include "control/drain/dry_run.h"
#include "control/places/drain_request.h"
#include "control/places/rack_steps.h"
#include "control/requests/drain_api.h"
#include "control/roll/roller.h"
#include "control/roll/staging_ahead.h"
#include "control/state/request_ids.h"

namespace gangway::control {
namespace {

using api::Roll;

constexpr uint32_t kMaxAtOnce = 10;  // their drains must all be kept until the last has ended
constexpr double kDefaultHostTimeout = 1800;
constexpr double kMaxSeconds = 366 * 24 * 3600;
constexpr size_t kEndedRollsKept = 20;
constexpr size_t kRacksAskedAtOnce = 64;

// Returns the request with its defaults filled in, or throws.
api::RollRequest checked(const ClusterView& cluster, api::RollRequest request) {
  if (request.racks().empty()) throw Error(Error::kInvalid, "name at least one rack");
  bool goes_on = false;  // the hosts of an open roll's rack may have been forgotten
  for (const auto& [id, stored] : cluster.records.rolls.all()) {
    const api::RollRequest& earlier = stored.record.request();
    if (!is_open(stored.record) || !std::ranges::equal(earlier.racks(), request.racks())) continue;
    goes_on = true;
    if (earlier.drain().has_cap_bits_per_second() && !request.drain().has_cap_bits_per_second())
      request.mutable_drain()->set_cap_bits_per_second(earlier.drain().cap_bits_per_second());
    if (earlier.drain().has_max_slowdown() && !request.drain().has_max_slowdown())
      request.mutable_drain()->set_max_slowdown(earlier.drain().max_slowdown());
  }
  Names seen;
  for (const std::string& rack : request.racks()) {
    if (!goes_on) {
      check_rack(cluster.records, rack);
      proto::DrainRecord alone;
      alone.add_places(rack);
      check_racks_are_whole(cluster.records, alone);
    }
    if (!seen.insert(rack).second) throw Error(Error::kInvalid, "{} is named twice", rack);
    if (has(request.ran(), rack) && has(request.rerun(), rack))
      throw Error(Error::kInvalid, "{} cannot have both --ran and --rerun", rack);
  }
  for (const std::string& place : request.no_reboot()) {
    if (!seen.contains(place) && !cluster.records.settings.readable().contains(place))
      check_place(cluster.records, place);
  }
  if (request.at_once() > kMaxAtOnce)
    throw Error(Error::kInvalid, "at most {} racks can be rolled at once", kMaxAtOnce);
  for (const double seconds : {request.until_seconds(), request.host_timeout_seconds()}) {
    if (!(seconds >= 0 && seconds <= kMaxSeconds))
      throw Error(Error::kInvalid, "a roll's window and its timeout must be from 0 to a year");
  }
  if (request.until_unix_ms() < 0)
    throw Error(Error::kInvalid, "a roll's window cannot end before 1970");
  if (request.at_once() == 0) request.set_at_once(1);
  if (request.host_timeout_seconds() == 0) request.set_host_timeout_seconds(kDefaultHostTimeout);
  api::DrainRequest drain = request.drain();
  const int names = drain.places_size() + drain.to_size() + drain.guests_size() +
                    drain.return_to_size() + drain.prefer_size();
  if (names > 0 || drain.deadline_seconds() != 0)
    throw Error(Error::kInvalid, "a roll's `drain` must name no place, guest or deadline");
  if (drain.move_definitions())
    throw Error(Error::kInvalid, "a roll moves no definitions, since its racks come back");
  const auto has_hosts = [&](auto& rack) { return !cluster.records.hosts_in(rack).empty(); };
  const auto known = std::ranges::find_if(request.racks(), has_hosts);
  if (known == request.racks().end()) return request;
  drain.add_places(*known);
  draft_drain(cluster.records, cluster.settings, drain);
  if (request.has_stage_cap_bits_per_second()) {
    drain.set_cap_bits_per_second(request.stage_cap_bits_per_second());
    draft_drain(cluster.records, cluster.settings, drain);
  }
  return request;
}

// The roll that this request has started, or is to go on with. Null if there is none.
const Roll* same_roll(const Records& records, const api::RollRequest& request) {
  if (const auto* earlier = RequestId(records, request).earlier())
    return &stored_roll(records, earlier->record.job());
  for (const auto& [id, stored] : records.rolls.all()) {
    const auto& racks = stored.record.request().racks();
    if (!is_open(stored.record)) continue;
    if (std::ranges::equal(racks, request.racks())) return &stored.record;
    const auto shared = std::ranges::find_first_of(racks, request.racks());
    if (shared == racks.end()) continue;
    throw Error(Error::kConflict,
                "roll {0} of {1:.300} has {2} too; name the same racks to go on with it, or run "
                "`gangway rolls cancel {0}`",
                id, listed(racks), *shared);
  }
  return nullptr;
}

std::vector<std::string> racks_left(const Records& records, const api::RollRequest& request) {
  const Roll* roll = same_roll(records, request);
  std::vector<std::string> racks;
  for (int i = 0; i < request.racks_size(); ++i) {
    if (records.hosts_in(request.racks(i)).empty()) continue;
    if (roll == nullptr || roll->racks(i).step() != Roll::Rack::DONE)
      racks.push_back(request.racks(i));
  }
  return racks;
}

// By the first of each set of racks that would be off together: why the store cannot spare them.
Task<std::map<std::string, std::string>> needed_by_store(ClusterView& cluster,
                                                         std::vector<std::string> racks,
                                                         size_t at_once) {
  std::map<std::string, std::string> reasons;
  const Time asked = now();
  for (size_t first = 0; first < racks.size(); first += at_once) {
    proto::DrainRecord together;
    together.mutable_places()->Add(racks.begin() + first,
                                   racks.begin() + std::min(first + at_once, racks.size()));
    co_await cluster.quorum.refresh_for(together, asked);
    const std::string why = cluster.quorum.why_needed(together, asked);
    if (why.empty()) continue;
    reasons[racks[first]] =
        fmt::format("{} could not be switched off: {}", listed(together.places()), why);
  }
  co_return reasons;
}

// Its runner comes with Roller::take_over().
Roll new_roll(const Records& records, const api::RollRequest& request, const std::string& actor) {
  Roll roll;
  roll.set_id(fmt::format("r-{:010x}", random_id() % (uint64_t{1} << 40)));
  *roll.mutable_request() = request;
  roll.mutable_request()->clear_runner();
  roll.set_started_by(actor);
  int64_t started = unix_ms();  // it orders the rolls, even if a clock was set back
  for (const auto& [id, stored] : records.rolls.all())
    started = std::max(started, stored.record.started_unix_ms() + 1);
  roll.set_started_unix_ms(started);
  for (const std::string& rack : request.racks()) roll.add_racks()->set_name(rack);
  return roll;
}

void stage_removal_of_oldest(const Records& records, etcd::Transaction& transaction) {
  std::map<etcd::Revision, std::string> ended;
  for (const auto& [id, stored] : records.rolls.readable()) {
    const Roll& roll = stored.record;
    const auto may_hold = [&](const Roll::Rack& rack) {
      const ledger::Place& place = records.place(rack.name());
      return !ledger::has_known_holds(place) || ledger::hold_of_roll(place, id) != nullptr;
    };
    if (!is_open(roll) && std::ranges::none_of(roll.racks(), may_hold)) ended[stored.revision] = id;
  }
  if (ended.size() >= kEndedRollsKept)
    records.rolls.erase(transaction, ended.begin()->second, ended.begin()->first);
}

// An administrator may delete a roll's unreadable record. Its holds stay.
Task<Roll> end_deleted_roll(Reconciler& reconciler, std::string id, std::string actor) {
  const Records& records = reconciler.cluster.records;
  const auto permit = co_await reconciler.await_turn();
  co_await reconciler.cluster.term.change([&](etcd::Transaction& to) {
    const Names racks = racks_held_by(records, id);
    for (const std::string& rack : racks) {
      const Holder holder{ledger::hold_of_roll(records.place(rack), id)->owner(), id};
      stage_place(records, to, rack, place_event::Advance{holder, Hold::TOLD_SAFE});
    }
    return Event{actor, "roll", listed(racks), "",
                 "its command has ended, and no host is yet to go down"};
  });
  Roll roll;
  roll.set_id(id);
  roll.set_state(Roll::CANCELLED);
  co_return roll;
}

}  // namespace

Task<api::RollPlan> RollApi::plan(api::RollRequest request) {
  const auto reconciler = co_await coordinator_.informed_reconciler();
  ClusterView& cluster = reconciler->cluster;
  request = checked(cluster, std::move(request));
  request.set_runner(random_id());
  const std::vector<std::string> racks = racks_left(records_, request);
  api::RollPlan plan;
  if (racks.empty()) co_return plan;
  const auto needed = co_await needed_by_store(cluster, racks, request.at_once());
  api::DrainRequest first = request.drain();
  double memory = 0;  // counted once for each move
  std::vector<api::RollPlan::Rack> foreseen(racks.size());
  co_await for_each_index(racks.size(), kRacksAskedAtOnce, [&](size_t i) -> Task<> {
    foreseen[i] = co_await foresee_rack(cluster, racks[i]);
  });
  // The first drain is that of the first racks with any guest. All of those are cordoned together.
  const auto has_guests = [](const api::RollPlan::Rack& rack) { return rack.guests() > 0; };
  const size_t busy = std::ranges::find_if(foreseen, has_guests) - foreseen.begin();
  const bool is_new = same_roll(records_, request) == nullptr;
  for (size_t i = 0; i < racks.size(); ++i) {
    const std::string& name = racks[i];
    api::RollPlan::Rack& rack = *plan.add_racks() = foreseen[i];
    if (const auto why = why_going_down(records_, name); is_new && !why.empty())
      rack.add_obstacles(why);
    if (needed.contains(name)) rack.add_obstacles(needed.at(name));
    // The guests of the very first racks find none that is done.
    const bool is_first = std::cmp_less_equal(plan.racks_size(), request.at_once());
    const bool twice =
        request.return_guests() || (is_first && std::ssize(racks) == request.racks_size());
    plan.set_moves(plan.moves() + rack.guests() * (twice ? 2 : 1));
    memory += rack.memory_bytes() * (twice ? 2.0 : 1.0);
    if (busy < racks.size() && i / request.at_once() == busy / request.at_once())
      first.add_places(name);
  }
  if (first.places().empty() || !needed.empty()) co_return plan;
  *plan.mutable_first() = co_await DrainApi(coordinator_).plan_drain(first);
  Roll roll;
  replace_request(roll, request);
  if (const auto why = why_too_late(roll, drain_seconds_of(roll, plan.first())); !why.empty())
    plan.mutable_racks(busy)->add_obstacles("It would miss --until: " + why);
  if (plan.first().memory_bytes() > 0)
    plan.set_seconds(plan.first().seconds() * memory / plan.first().memory_bytes());
  co_return plan;
}

Task<Roll> RollApi::start(api::RollRequest request, std::string actor) {
  const auto reconciler = co_await coordinator_.confirmed_reconciler();
  request = checked(reconciler->cluster, std::move(request));
  if (request.runner() == 0) throw Error(Error::kInvalid, "a roll needs a `runner` that is not 0");
  if (same_roll(records_, request) == nullptr) {
    if (request.ran_size() + request.rerun_size() > 0)
      throw Error(Error::kInvalid, "no roll of those racks is open; leave out --ran and --rerun");
    const auto needed = co_await needed_by_store(
        reconciler->cluster, {request.racks().begin(), request.racks().end()}, request.at_once());
    if (!needed.empty()) throw Error(Error::kConflict, "{}", needed.begin()->second);
  }
  std::string id;
  {
    const auto permit = co_await reconciler->await_turn();
    co_await reconciler->cluster.term.change([&](etcd::Transaction& to) -> std::optional<Event> {
      if (const Roll* same = same_roll(records_, request)) {
        id = same->id();
        return {};
      }
      const Roll roll = new_roll(records_, request, actor);
      id = roll.id();
      records_.rolls.put(to, id, 0, roll);
      stage_removal_of_oldest(records_, to);
      const std::string& reason = request.drain().reason();
      return Event{actor, "roll", listed(request.racks()), "",
                   fmt::format("started as {}{}{}", id, reason.empty() ? "" : ": ", reason)};
    });
  }
  Roller roller(coordinator_, id, actor);
  co_await roller.take_over(request);
  co_return with_open_drains(roller.roll());
}

Task<Roll> RollApi::advance(api::AdvanceRoll request, std::string actor) {
  co_await coordinator_.informed_reconciler();
  Roller roller(coordinator_, request.id(), actor);
  co_await roller.advance(request);
  co_return with_open_drains(roller.roll());
}

Task<Roll> RollApi::cancel(api::CancelRoll request, std::string actor) {
  const auto reconciler = co_await coordinator_.confirmed_reconciler();
  if (records_.rolls.at(request.id()).revision == 0 && request.ended() &&
      !racks_held_by(records_, request.id()).empty())
    co_return co_await end_deleted_roll(*reconciler, request.id(), actor);
  Roller roller(coordinator_, request.id(), actor);
  co_await roller.cancel(request.ended());
  co_return with_open_drains(roller.roll());
}

Roll RollApi::get(const std::string& id) const {
  return with_open_drains(with_boots_of_holds(records_, stored_roll(records_, id)));
}

api::RollList RollApi::list() const {
  api::RollList list;
  for (const auto& [id, stored] : records_.rolls.readable()) *list.add_rolls() = get(id);
  std::sort(
      list.mutable_rolls()->pointer_begin(), list.mutable_rolls()->pointer_end(),
      [](const Roll* a, const Roll* b) { return a->started_unix_ms() < b->started_unix_ms(); });
  return list;
}

Roll RollApi::with_open_drains(Roll roll) const {
  explain_lack_of_staging(roll);
  api::DrainRequest& drain = *roll.mutable_request()->mutable_drain();  // tools read these three
  drain.set_dedup(drain.dedup());
  drain.set_verify_full(drain.verify_full());
  drain.set_compress(!drain.has_compress() || drain.compress());
  for (const Roll::Rack& rack : roll.racks()) {
    if (records_.open_drains().contains(rack.drain()))
      *roll.add_open_drains() = coordinator_.reconciler()->progress(rack.drain());
  }
  return roll;
}

}  // namespace gangway::control
