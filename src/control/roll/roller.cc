#include "control/roll/roller.h"

#include "control/drain/report.h"
#include "control/places/cordons.h"
#include "control/places/drain_request.h"
#include "control/places/hosts_back.h"
#include "control/places/rack_steps.h"
#include "control/places/start_bans.h"
#include "control/requests/drain_api.h"
#include "control/roll/staging_ahead.h"
#include "control/state/request_ids.h"

namespace gangway::control {
namespace {

using api::Roll;

// For a rack that has been emptied to be safe, or for a drain to be allowed. A change of
// coordinator or a restart of a daemon is over by then.
constexpr Duration kPatience = 2min;
constexpr Duration kSaveInterval = 10s;  // of a step's length, which must outlast its client

bool needs_check(const Roll::Rack& rack) {
  return rack.step() == Roll::Rack::CHECKING || awaits_hosts(rack);
}

}  // namespace

const Roll& stored_roll(const Records& records, const std::string& id) {
  if (const Roll* roll = records.rolls.find(id)) return *roll;
  records.rolls.require_readable(id);
  throw Error(Error::kNotFound, "there is no roll {:.64}; see `gangway rolls list`", id);
}

Roller::Roller(Coordinator& coordinator, const std::string& id, std::string actor)
    : coordinator_(coordinator),
      actor_(std::move(actor)),
      roll_(with_boots_of_holds(cluster_.records, stored_roll(cluster_.records, id))) {}

Task<> Roller::take_over(api::RollRequest request) {
  const RequestId request_id(cluster_.records, request);
  if (request_id.earlier() != nullptr) co_return;
  for (const auto* names : {&request.ran(), &request.rerun()}) {
    for (const std::string& name : *names) {
      if (rack_named(name).step() == Rack::RUNNING) continue;
      const bool is_handover = names == &request.ran() && roll_.started_by() != actor_;
      if (is_handover && needs_check(rack_named(name))) continue;
      throw Error(Error::kInvalid, "the command of {} is not in doubt; leave that option out",
                  name);
    }
  }
  roll_.set_started_by(actor_);
  for (Rack& rack : *roll_.mutable_racks()) {
    if (cluster_.records.open_drains().contains(rack.drain()))
      check_may_join(reconciler_->record_of(rack.drain()), changed_limits(roll_, request));
    count_interrupted_work(cluster_.records, roll_, rack);
    for (Roll::Boot& boot : *rack.mutable_boots()) {
      const bool has_run = rack.step() > Rack::RUNNING || has(request.ran(), rack.name());
      boot.set_must_end(boot.must_end() || (has_run && request.await_reboot()));
    }
    note_exemptions(request, rack);
    if (rack.step() == Rack::RUNNING) co_await note_shutdowns(cluster_, *rack.mutable_boots());
    if (has(request.ran(), rack.name()) || needs_check(rack)) {
      set_step(rack, Rack::BOOTING);
    } else if (rack.step() == Rack::DRAINED || rack.step() == Rack::RUNNING) {
      check_may_run_again(cluster_.records, roll_, rack, request);
      set_step(rack, Rack::DRAINING);  // guests may have come since
    } else if (!rack.failure().empty()) {
      set_step(rack, rack.step());
    }
  }
  roll_.set_state(Roll::RUNNING);
  roll_.clear_cause();
  roll_.clear_stopped_because();
  const bool is_new = roll_.request().runner() == 0;
  replace_request(roll_, request);
  const StageMore cordon = [&](etcd::Transaction& to) {
    request_id.stage_job(to, roll_.id());
    for (const Rack& rack : roll_.racks()) {
      // A stopped roll's rack may have been uncordoned, and its check may order a reboot.
      if (awaits_hosts(rack) &&
          ledger::hold_of_roll(cluster_.records.place(rack.name()), roll_.id()) == nullptr)
        stage_place(cluster_.records, to, rack.name(),
                    place_event::Take{holder(), reason_of(roll_)});
      if (has(request.ran(), rack.name())) stage_hold(to, rack, /*former_owner_is_done=*/true);
    }
  };
  co_await save_with(listed(request.racks()), is_new ? "" : "goes on", cordon);
}

Task<> Roller::cancel(bool has_ended) {
  if (is_open(roll_)) {
    co_await cancel_stagings(coordinator_, roll_, actor_);
    roll_.set_state(Roll::CANCELLED);
    co_await save(listed(roll_.request().racks()), "cancelled");
  }
  if (!has_ended) co_return;
  for (Rack& rack : *roll_.mutable_racks()) {
    if (!is_out(rack)) continue;
    const Hold* hold = ledger::hold_of_roll(known_place(cluster_.records, rack.name()), roll_.id());
    if (hold == nullptr || !ledger::may_be_going_down(*hold, boots_in(cluster_.records))) continue;
    rack.set_failure("the roll was cancelled, and its command has ended");
    rack.clear_boots();
    co_await save(rack.name(), "its command has ended, and no host is yet to go down");
  }
}

Task<> Roller::advance(api::AdvanceRoll request) {
  const bool is_latest = request.runner() != 0 && request.runner() == roll_.request().runner();
  if (!is_latest && !is_open(roll_)) co_return;
  if (!is_latest)
    throw Error(Error::kConflict, "another `gangway roll` has taken over roll {}", roll_.id());
  // A cancelled roll's commands run on, and hold their racks until they are known to have ended.
  for (const auto& outcome : request.outcomes()) co_await note_outcome(outcome);

  const auto is_at = [&](const Rack& rack, Rack::Step step) {
    return roll_.state() == Roll::RUNNING && rack.step() == step;
  };
  for (Rack& rack : *roll_.mutable_racks()) {
    if (roll_.state() == Roll::RUNNING && rack.step() != Rack::DONE &&
        cluster_.records.hosts_in(rack.name()).empty() &&
        !may_be_going_down(cluster_.records, roll_, rack) &&
        cluster_.ledger.hosts.unreadable().empty()) {
      co_await leave_out(rack);
    }
    if (roll_.state() == Roll::RUNNING && awaits_hosts(rack)) co_await await_hosts(rack);
    if (is_at(rack, Rack::RETURNING) && rack.boots().empty()) co_await reopen(rack);
  }
  if (roll_.state() == Roll::RUNNING) co_await start_next_racks();
  for (Rack& rack : *roll_.mutable_racks()) {
    if (is_at(rack, Rack::DRAINING)) co_await follow_drain(rack);
  }
  co_await stage_ahead(request);
  if (std::ranges::any_of(roll_.racks(), is_at_work) &&
      (unix_ms() - roll_.changed_unix_ms()) * 1ms >= kSaveInterval)
    co_await save("", "");
  // This comes last, and is for one rack, so that nothing delays the reply once that is found safe.
  for (Rack& rack : *roll_.mutable_racks()) {
    if ((is_at(rack, Rack::DRAINED) || is_at(rack, Rack::RUNNING)) &&
        !has(request.running(), rack.name()) && roll_.run_now().empty()) {
      co_await allow_command(rack);
    }
  }
}

// For a rack that has no host under its name.
Task<> Roller::leave_out(Rack& rack) {
  for (const std::string& name : cluster_.ledger.spellings_of(rack.name())) {
    if (cluster_.records.hosts_in(name).empty()) continue;
    const std::string why = fmt::format(
        "its hosts now call it {0}; cancel this roll, and go on with a new one that names {0}",
        name);
    co_return co_await stop(rack, Roll::HOSTS, why);
  }
  co_await enter(rack, Rack::DONE, "is left out, since all its hosts have been forgotten");
}

// The uplinks are idle from the start of the last command until the racks take guests again.
Task<> Roller::stage_ahead(const api::AdvanceRoll& request) {
  if (roll_.state() != Roll::RUNNING || roll_.request().without_staging()) co_return;
  double longest = 0;
  bool is_under_way = false;
  for (const Rack& rack : roll_.racks()) {
    longest = std::max(longest, rack.drain_seconds());
    if (rack.step() == Rack::WAITING || rack.step() == Rack::DONE) continue;
    is_under_way = rack.step() == Rack::RUNNING
                       ? has(request.running(), rack.name())
                       : rack.step() == Rack::BOOTING || rack.step() == Rack::CHECKING;
    if (!is_under_way) co_return;
  }
  if (!is_under_way || !why_too_late(roll_, longest).empty()) co_return;
  if (co_await stage_next_racks(coordinator_, roll_, actor_)) co_await save("", "");
}

Task<> Roller::note_outcome(api::AdvanceRoll::Outcome outcome) {
  Rack& rack = rack_named(outcome.rack());
  const bool is_check = outcome.step() == Rack::CHECKING;
  if (!is_check && outcome.step() != Rack::RUNNING)
    throw Error(Error::kInvalid, "only the steps RUNNING and CHECKING have outcomes");
  if (rack.step() != outcome.step() || !rack.failure().empty()) co_return;  // a repeat
  co_await note_shutdowns(cluster_, *rack.mutable_boots());
  if (!outcome.failure().empty()) {
    count_work(rack);
    const std::string reason =
        fmt::format("its {} {}", is_check ? "check" : "command", excerpt(outcome.failure()));
    co_return co_await stop(rack, is_check ? Roll::CHECK : Roll::COMMAND, reason);
  }
  const Names due = ledger::reboots_due(rack.boots(), boots_in(cluster_.records));
  if (is_check && !due.empty())
    co_return co_await stop(rack, Roll::HOSTS, *due.begin() + " is about to go down");
  if (is_check && !is_open(roll_))
    co_return co_await stop(rack, Roll::CHECK, "the roll was cancelled, and its check has ended");
  co_await enter(rack, is_check ? Rack::RETURNING : Rack::BOOTING,
                 is_check ? "" : "its command has succeeded");
}

// Racks start together, once all before them are done. One that started beside another's return
// would take that rack's guests along. They are cordoned at once, or they would get each other's.
Task<> Roller::start_next_racks() {
  api::DrainRequest next = drain_request_of(cluster_.records, roll_);
  for (const Rack& rack : roll_.racks()) {
    if (rack.step() == Rack::DONE) continue;
    if (rack.step() != Rack::WAITING) co_return;
    if (std::cmp_less(next.places_size(), roll_.request().at_once())) next.add_places(rack.name());
  }
  if (next.places().empty()) {
    roll_.set_state(Roll::DONE);
    co_return co_await save(listed(roll_.request().racks()),
                            fmt::format("ended, after {} moves", roll_.moves().committed()));
  }
  Rack& first = rack_named(next.places(0));
  first.set_since_unix_ms(roll_.changed_unix_ms());
  const Names names(next.places().begin(), next.places().end());
  co_await ask_unheard_hosts_again(cluster_, names);
  for (const std::string& name : next.places()) {
    const std::string why = why_going_down(cluster_.records, name);
    if (!why.empty()) co_return co_await wait_or_stop(first, kPatience, Roll::REFUSED, why);
  }
  proto::DrainRecord all;
  *all.mutable_places() = next.places();
  const Time asked = now();
  co_await cluster_.quorum.refresh_for(all, asked);
  if (const std::string why = cluster_.quorum.why_needed(all, asked); !why.empty()) {
    // A control host of the last rack may still be booting.
    const Duration patience = from_seconds(roll_.request().host_timeout_seconds());
    co_return co_await wait_or_stop(first, patience, Roll::REFUSED, why);
  }
  if (const std::string why = co_await why_window_is_missed(next); !why.empty())
    co_return co_await stop(first, Roll::WINDOW, why);
  for (const std::string& name : names) set_step(rack_named(name), Rack::DRAINING);
  const StageMore cordon = [&](etcd::Transaction& to) {
    for (const std::string& name : names)
      stage_place(cluster_.records, to, name, place_event::Take{holder(), reason_of(roll_)});
  };
  co_await save_with("", "", cordon);
}

// The racks that are done correct a plan that is too short.
Task<std::string> Roller::why_window_is_missed(api::DrainRequest next) {
  if (roll_.until_unix_ms() == 0) co_return "";
  const api::Plan plan = co_await DrainApi(coordinator_).plan_drain(next);
  double drains = drain_seconds_of(roll_, plan);
  for (const Rack& rack : roll_.racks()) drains = std::max(drains, rack.drain_seconds());
  co_return why_too_late(roll_, drains);
}

Task<> Roller::start_drain(Rack& rack) {
  api::DrainRequest request = drain_request_of(cluster_.records, roll_);
  request.set_request_id(rack.request_id());
  *(rack.step() == Rack::DRAINING ? request.add_places() : request.add_return_to()) = rack.name();
  proto::DrainRecord emptied;
  *emptied.mutable_places() = request.places();
  // A roll that is repeated may have another window than the one in which it started this rack.
  if (!rack.drains().empty() && !cluster_.records.guests_in(emptied).empty()) {
    if (const std::string why = co_await why_window_is_missed(request); !why.empty())
      co_return co_await stop(rack, Roll::WINDOW, why);
  }
  api::Drain drain;
  DrainApi drains(coordinator_);
  const std::function<void()> check = [this] { check_unchanged(); };
  if (const auto error =
          co_await try_await(drains.start_drain_for(request, actor_, holder(), check), drain)) {
    if (error->kind() == Error::kUnknown) throw Error(*error);
    const Duration patience = error->kind() == Error::kConflict ? kPatience : 0s;
    co_return co_await wait_or_stop(rack, patience, Roll::REFUSED, error->what());
  }
  rack.set_drain(drain.id());
  co_await save("", "");
}

Task<> Roller::follow_drain(Rack& rack) {
  if (!rack.drain().empty() && cluster_.ledger.retired.revision(rack.drain()) != 0)
    co_await enter(rack, rack.step());
  if (rack.drain().empty()) co_await start_drain(rack);
  if (rack.drain().empty() || cluster_.records.open_drains().contains(rack.drain())) co_return;

  api::Drain drain = reconciler_->progress(rack.drain());
  co_await DrainApi(coordinator_).look_again(drain);  // its client may have been away for hours
  rack.add_drains(drain.id());
  const double paused = reconciler_->record_of(drain.id()).paused_ms() / 1e3;
  rack.set_drain_seconds(rack.drain_seconds() + std::max(0.0, drain.elapsed_seconds() - paused));
  note_stayed(rack, drain);
  rack.mutable_shut_down()->MergeFrom(drain.shut_down());
  add_counts(*roll_.mutable_moves(), drain.moves());
  if (const std::string why = why_it_failed(drain); !why.empty())
    co_return co_await stop(rack, Roll::GUESTS, fmt::format("drain {} {}", drain.id(), why));
  const bool is_last = rack.step() == Rack::RETURNING;
  co_await enter(rack, is_last ? Rack::DONE : Rack::DRAINED, is_last ? "is done" : "");
}

Task<bool> Roller::is_safe(Rack& rack) {
  api::WatchDrain request;
  request.set_id(rack.drain());
  const api::Drain drain = co_await DrainApi(coordinator_).watch_drain(request);
  if (drain.safe_to_switch_off()) {
    if (ledger::hold_of_roll(known_place(cluster_.records, rack.name()), roll_.id()) != nullptr)
      co_return true;
    co_await enter(rack, Rack::DRAINING);  // it is safe only while somebody else keeps it so
    co_return false;
  }
  const bool is_empty =
      why_not_emptied(cluster_.records, reconciler_->record_of(drain.id())).empty();
  co_await wait_or_stop(rack, is_empty ? kPatience : 0s, Roll::GUESTS,
                        "it is not safe to switch off, because " + drain.not_safe_because());
  co_return false;
}

// The store may be slow to take the step, and until then the rack can be uncordoned. So it is found
// safe a second time, and by then no domain can start there.
Task<> Roller::allow_command(Rack& rack) {
  if (rack.step() == Rack::DRAINED) {
    if (!co_await is_safe(rack)) co_return;
    const double way_back = roll_.request().return_guests() ? rack.drain_seconds() : 0;
    if (const std::string why = why_too_late(roll_, way_back); !why.empty())
      co_return co_await stop(rack, Roll::WINDOW, why);
    note_boots(cluster_, roll_, rack);
    co_await enter(rack, Rack::RUNNING, "is safe to switch off, and its command is to run");
  }
  const std::string why = co_await ban_starts(cluster_, rack.name());
  if (!co_await is_safe(rack)) co_return;
  if (!why.empty()) co_return co_await wait_or_stop(rack, kPatience, Roll::GUESTS, why);
  if (has_new_boot(cluster_.records, rack)) {  // which is not the work of the command
    note_boots(cluster_, roll_, rack);
    co_return co_await save("", "");
  }
  roll_.set_run_now(rack.name());
}

Task<> Roller::await_hosts(Rack& rack) {
  const api::RollRequest& request = roll_.request();
  const std::string before = rack.SerializeAsString();
  const std::string why = co_await why_hosts_are_not_back(cluster_, *rack.mutable_boots());
  if (why.empty() && rack.step() == Rack::RETURNING) {
    rack.clear_boots();
    co_return co_await enter(rack, Rack::RETURNING);
  }
  if (rack.SerializeAsString() != before) co_await save("", "");
  if (why.empty()) co_return co_await enter(rack, Rack::CHECKING, "its hosts are back");
  co_await wait_or_stop(rack, from_seconds(request.host_timeout_seconds()), Roll::HOSTS, why);
}

Task<> Roller::reopen(Rack& rack) {
  if (roll_.request().return_guests() || !rack.drain().empty())
    co_return co_await follow_drain(rack);
  // Its own hold is the roll's to lift, whoever has taken another meanwhile.
  const auto uncordon = [&] {
    return Uncordon(cluster_.records, {rack.name()}, {.holder = holder()});
  };
  const Names hosts = cluster_.records.hosts_in(rack.name());
  const proto::DrainRecord* other =
      hosts.empty() ? nullptr : cluster_.records.drain_of(*hosts.begin());
  if (other != nullptr && has(other->places(), rack.name())) {
    const std::string why = fmt::format("drain {} is emptying it again", other->gang().id());
    co_return co_await wait_or_stop(rack, kPatience, Roll::REFUSED, why);
  }
  const Names left = ledger::owners_of(uncordon().check().at(rack.name()));
  rack.mutable_cordoned_for()->Assign(left.begin(), left.end());
  set_step(rack, Rack::DONE);
  const StageMore lift = [&](etcd::Transaction& to) { uncordon().stage(to); };
  std::string text = "is done";
  if (!rack.cordoned_for().empty())
    text += ", and stays cordoned for " + listed(rack.cordoned_for());
  co_await save_with(rack.name(), text, lift);
  if (!cluster_.records.place(rack.name()).cordoned())
    cluster_.term.announce({actor_, "uncordon", rack.name(), "", "takes guests again"});
}

Roll::Rack& Roller::rack_named(const std::string& name) {
  for (Rack& rack : *roll_.mutable_racks()) {
    if (rack.name() == name) return rack;
  }
  throw Error(Error::kInvalid, "{:.64} is not a rack of roll {}", name, roll_.id());
}

Task<> Roller::enter(Rack& rack, Rack::Step step, std::string text) {
  if (rack.step() >= Rack::RUNNING && rack.step() <= Rack::CHECKING) count_work(rack);
  if (step == Rack::RUNNING) rack.clear_work_seconds();  // of an earlier run
  set_step(rack, step);
  return save(rack.name(), std::move(text));
}

Task<> Roller::wait_or_stop(Rack& rack, Duration patience, Roll::Cause cause, std::string reason) {
  if ((unix_ms() - rack.since_unix_ms()) * 1ms >= patience)
    co_return co_await stop(rack, cause, reason);
  rack.set_waiting_for(reason);
}

Task<> Roller::stop(Rack& rack, Roll::Cause cause, std::string reason) {
  rack.set_failure(reason);
  if (roll_.state() == Roll::RUNNING) {
    roll_.set_state(Roll::STOPPED);
    roll_.set_cause(cause);
    roll_.set_stopped_because(fmt::format("{}: {}", rack.name(), reason));
  }
  if (cause == Roll::WINDOW) co_await cancel_stagings(coordinator_, roll_, actor_);
  co_await save(rack.name(), "stopped: " + reason);
}

void Roller::check_unchanged() const {
  const Records& records = cluster_.records;
  if (with_boots_of_holds(records, stored_roll(records, roll_.id())).SerializeAsString() != stored_)
    throw Error(Error::kUnknown, "roll {} has just changed; try again", roll_.id());
}

void Roller::stage_hold(etcd::Transaction& to, const Rack& rack, bool former_owner_is_done) const {
  stage_place(cluster_.records, to, rack.name(),
              place_event::Advance{holder(), state_of_hold(roll_, rack), rack.boots(),
                                   former_owner_is_done});
}

// It takes its turn, so an uncordon either sees the new step or is seen by the next check.
Task<> Roller::save_with(std::string subject, std::string text, StageMore stage_more) {
  roll_.set_changed_unix_ms(unix_ms());
  Roll record = roll_;
  for (Rack& rack : *record.mutable_racks()) rack.clear_waiting_for();
  std::optional permit = co_await reconciler_->await_turn();
  const Records& records = cluster_.records;
  const Names banned = banned_hosts(records, roll_.id());
  bool has_tried = false;
  co_await cluster_.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    // A write without an event may have been beaten by its own twin (etcd/client.h).
    if (std::exchange(has_tried, true) &&
        stored_roll(records, roll_.id()).SerializeAsString() == record.SerializeAsString()) {
      return {};
    }
    check_unchanged();
    records.rolls.put(transaction, roll_.id(), records.rolls.revision(roll_.id()), record);
    if (stage_more) stage_more(transaction);
    for (const Rack& rack : roll_.racks()) {
      if (is_out(rack) || ledger::hold_of_roll(records.place(rack.name()), roll_.id()) != nullptr)
        stage_hold(transaction, rack);
    }
    if (text.empty()) return {};
    return Event{actor_, "roll", subject, "", text};
  });
  stored_ = record.SerializeAsString();
  permit.reset();
  co_await lift_start_bans(cluster_, roll_.id(), banned);
}

}  // namespace gangway::control
