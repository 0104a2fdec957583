#include "control/staging/stager.h"

#include "control/drain/dry_run.h"
#include "control/drain/report.h"
#include "control/drain/resend_counter.h"
#include "control/places/rack_steps.h"
#include "control/state/staging_record.h"
#include "ledger/rules/bounded_lists.h"

namespace gangway::control {
namespace {

using proto::DrainRecord;
using proto::StagePass;

// A round in which passes fail is planned again, after 1, 2, 4 and 8 s. That outlasts a daemon's
// restart and a change of leader.
constexpr int kMaxPlans = 5;
constexpr Duration kFirstRetry = 1s;
// The record has every guest, so it is not written for each. A new coordinator repeats the passes
// that it does not know of, and those send only what has changed.
constexpr Duration kStoreInterval = 10s;
constexpr Duration kRest = 50ms;
// Passes go on in a rack that is out of reach, even after their round has ended. Once they are
// withdrawn, their last pages have this long to cross under the cap.
constexpr Duration kLastPages = 3s;

std::string shortfall_of(const StagePass& pass) {
  if (pass.outcome() == StagePass::DONE) return "";
  if (!pass.reason().empty()) return excerpt(pass.reason());
  return pass.outcome() == StagePass::NO_DISK ? "its destination has no disk for the rest"
                                              : "its pass was cut short";
}

Names source_racks(const Records& records, const proto::Staging& staging) {
  Names racks;
  for (const std::string& place : staging.places())
    racks.insert(records.racks().contains(place) ? place : records.rack_of(place));
  return racks;
}

// This is never stored, since the pages outlast a reboot, and count again after an uncordon.
void note_pages_out_of_reach(const ClusterView& cluster, const StagedHosts& holders,
                             DrainRecord& staging) {
  const StagedRacks racks(cluster.records, staging);
  for (proto::StagedGuest& guest : *staging.mutable_staging()->mutable_guests()) {
    if (!guest.shortfall().empty() || guest.round() != staging.staging().round()) continue;
    const std::string why = racks.can_take(guest) ? holders.why_not_held(guest)
                                                  : cluster.records.rack_of(guest.destination()) +
                                                        " has its pages, but cannot take it now";
    if (!why.empty()) guest.set_shortfall(why + "; repeat `gangway stage`");
  }
}

}  // namespace

void Stager::step(std::map<std::string, RackSpec>& specs) {
  const DrainRecord& current = record();
  for (const Passes::Ended& ended : passes_.step(current, specs)) note(ended);
  watchdog_.step(current, passes_);
  if (watchdog_.has_run_out()) {
    const std::string reason =
        "the staging made no progress for " + format_duration(StallClock::kLimit);
    for (const Passes::Ended& ended : passes_.fail_all(reason)) note(ended);
    plans_ = kMaxPlans;
  }
  if (cluster_.records.open_stagings().contains(id_)) {
    const proto::Staging& staging = current.staging();
    Names racks = source_racks(cluster_.records, staging);
    racks.insert(staging.entered().begin(), staging.entered().end());
    for (const std::string& rack : racks) {
      specs[rack].gangs.push_back(current.gang());
      // An earlier coordinator's passes may still be sending while this one plans. The count of
      // resends uses the uplinks too.
      if (!cluster_.racks.reachable(rack)) strays_until_[rack] = now() + kLastPages;
      const bool may_have_strays = now() < value_at(strays_until_, rack);
      if (may_have_strays || (passes_.empty() && (!is_ready(staging) || is_ending())))
        passes_.hold_cap(current.cap_bits_per_second(), specs[rack]);
      if (!uplinks_at_start_.contains(rack)) uplinks_at_start_[rack] = cluster_.racks.uplink(rack);
    }
    if (passes_.running() == 0) forecast_.rebase();
    forecast_.observe(passes_.seconds_left(current.cap_bits_per_second()), now());
  }
  if (task_.is_due()) take_next_step();
}

void Stager::take_next_step() {
  const DrainRecord& current = record();
  const bool is_open = cluster_.records.open_stagings().contains(id_);
  const bool is_idle = passes_.empty();
  if (is_open && is_ending()) return start("ending", &Stager::finish);
  if (current.state() <= DrainRecord::PAUSED && holders_.is_review_due(current.staging()) &&
      (!std::exchange(has_just_reviewed_, true) || awaits_holders())) {
    return start("reviewing", &Stager::review);
  }
  has_just_reviewed_ = false;  // a host that never answers must leave time for the rest
  if (is_open && is_idle && current.state() == DrainRecord::RUNNING &&
      !is_ready(current.staging()) && cluster_.is_polled() && !awaits_holders()) {
    if (planned_round_ != current.staging().round()) return start("planning", &Stager::plan);
    const auto is_new = [&](const std::string& guest) { return !has(planned_for_, guest); };
    may_do_better_ = may_do_better_ ||
                     std::ranges::any_of(cluster_.records.guests_in(as_drain(current)), is_new);
    if (!may_do_better_ || plans_ >= kMaxPlans)
      return start("ending a round of", &Stager::end_round);
    if (now() >= last_result_ + kFirstRetry * (1 << (plans_ - 1)))
      return start("planning", &Stager::plan);
  }
  if (news_ != stored_news_ && (is_idle || now() >= stored_ + kStoreInterval))
    start("storing", &Stager::store_news);
}

bool Stager::is_over() const {
  return !cluster_.records.open_stagings().contains(id_) &&
         !cluster_.records.open_drains().contains(id_) && passes_.empty() && news_ == stored_news_;
}

bool Stager::is_at_work() const {
  return cluster_.records.open_stagings().contains(id_) && !is_ready(record().staging());
}

// A round that is at work is let end, however short a time the staging is to be kept.
bool Stager::has_expired() const {
  const proto::Staging& staging = record().staging();
  const bool rests =
      is_ready(staging) || (record().state() == DrainRecord::PAUSED && passes_.running() == 0);
  return rests && cluster_.ledger.clock_ms() >= staging.expires_clock_ms();
}

bool Stager::is_ending() const {
  return has_expired() || (passes_.empty() && record().state() == DrainRecord::CANCELLING);
}

void Stager::note(const Passes::Ended& ended) {
  const StagePass& pass = ended.pass;
  ++news_;
  if (pass.outcome() == StagePass::DONE) watchdog_.restart();
  // A round ends on answers from after its last pass.
  for (const proto::StagedGuest& guest : record().staging().guests()) {
    if (passes_.empty() || guest.guest() == ended.guest) holders_.ask_again(guest.destination());
  }
  last_result_ = now();
  add_counts(pages_, pass.pages());
  saw_failure_ |= pass.outcome() == StagePass::FAILED || pass.saw_failure() ||
                  pass.pages().lost_in_flight() > 0;
  may_do_better_ |= pass.outcome() == StagePass::FAILED || pass.outcome() == StagePass::GONE;
  if (pass.outcome() != StagePass::STOPPED) results_[ended.guest] = ended;
}

void Stager::add_news(proto::Staging& staging) const {
  *staging.mutable_pages() = pages_;
  if (saw_failure_) staging.set_destination_failed(true);
  for (proto::StagedGuest& guest : *staging.mutable_guests()) {
    const auto result = results_.find(guest.guest());
    if (result == results_.end()) continue;
    const StagePass& pass = result->second.pass;
    guest.set_shortfall(shortfall_of(pass));
    if (pass.outcome() != StagePass::DONE && pass.outcome() != StagePass::NO_DISK) continue;
    guest.set_round(result->second.round);
    guest.set_staged_pages(pass.staged_pages());
    guest.set_changing_pages(pass.changing_pages());
  }
}

void Stager::hand_over(proto::Staging& staging) const {
  add_news(staging);
  // What an earlier coordinator saw has gone with it.
  const bool knows_all = record().coordinator_term() == cluster_.term.number();
  for (const auto& [rack, uplink] : uplinks_at_start_) {
    if (knows_all && cluster_.racks.last_failure_at(rack) <= began_) continue;
    if (has(staging.entered(), rack)) staging.set_destination_failed(true);
    if (source_racks(cluster_.records, staging).contains(rack)) staging.set_source_failed(true);
  }
}

void Stager::start(std::string what, Task<> (Stager::*body)()) {
  const auto run = task_.run(kRest, [self = shared_from_this(), body] { return (*self.*body)(); });
  cluster_.term.start(fmt::format("{} staging {}", what, id_), run);
}

Task<> Stager::store(std::function<std::string(DrainRecord&)> change) {
  uint64_t news = 0;
  co_await cluster_.term.change([&](etcd::Transaction& transaction) -> std::optional<Event> {
    news = news_;
    DrainRecord next = record();
    if (!next.has_staging() || next.state() == DrainRecord::FINISHED) return {};
    add_news(*next.mutable_staging());
    const std::string text = change(next);
    cluster_.ledger.drains.put(transaction, id_, cluster_.ledger.drains.revision(id_), next);
    if (text.empty()) return {};
    return Event{
        .kind = "staging", .subject = listed(next.staging().places()), .drain = id_, .text = text};
  });
  stored_news_ = news;
  stored_ = now();
}

Task<> Stager::store_news() {
  return store([](DrainRecord&) { return ""; });
}

// The ends of a pass ask the ledger for their orders, so the plan is stored before any is given.
Task<> Stager::plan() {
  const uint32_t round = record().staging().round();
  std::vector<std::string> guests = cluster_.records.guests_in(as_drain(record()));
  const api::Plan plan = co_await dry_run(cluster_, as_drain(record()), others_(), 0,
                                          visitors_of(cluster_.records, record()));
  const auto is_current = [&](const DrainRecord& staging) {
    return is_staging(staging) && staging.staging().round() == round;
  };
  co_await store([&](DrainRecord& next) {
    if (is_current(next)) apply_plan(cluster_.records, plan, *next.mutable_staging());
    return "";
  });
  if (!is_current(record())) co_return;
  plans_ = std::exchange(planned_round_, round) == round ? plans_ + 1 : 1;
  planned_for_ = std::move(guests);
  results_.clear();
  last_result_ = now();
  may_do_better_ = false;
  for (const api::PlannedMove& move : plan.moves()) {
    const proto::StagedGuest& guest = ledger::staged_guest(record().staging(), move.guest());
    if (!move.destination().empty() && !guest.destination().empty() && guest.round() != round)
      passes_.add(record(), guest, move.core_bytes());
  }
  cluster_.term.wake();
}

Task<> Stager::end_round() {
  return store([this](DrainRecord& next) -> std::string {
    proto::Staging& staging = *next.mutable_staging();
    if (!is_staging(next) || staging.round() != planned_round_ || is_ready(staging)) return {};
    DrainRecord seen = next;
    note_pages_out_of_reach(cluster_, holders_, seen);
    const api::Staged staged = summarise_staging(cluster_.records, seen);
    staging.set_seconds(staged.seconds());
    staging.set_ended_round(staging.round());
    staging.set_round_ended_unix_ms(unix_ms());
    staging.set_expires_clock_ms(cluster_.ledger.clock_ms() + 1e3 * staging.keep_seconds());
    return fmt::format("{} of {} guests staged; {} sent in all", staged.staged_guests(),
                       staged.guests(), format_bytes(staged.pages().wire_bytes()));
  });
}

// The resends are counted first, since the hosts erase their records with the pages.
Task<> Stager::finish() {
  const uint64_t counted_news = news_;
  DrainRecord counted = record();
  hand_over(*counted.mutable_staging());
  const Names entered(counted.staging().entered().begin(), counted.staging().entered().end());
  for (const std::string& rack : entered) co_await cluster_.racks.refresh(rack);
  const api::Drain resends = co_await count_resends({cluster_, counted, entered, began_});
  co_await store([&](DrainRecord& next) -> std::string {
    if (!is_staging(next) || !is_ending() || news_ != counted_news) return {};
    const bool is_cancelled = next.state() == DrainRecord::CANCELLING;
    api::Drain summary = progress();
    add_resends(resends, summary);
    next.set_state(DrainRecord::FINISHED);
    next.set_result(DrainRecord::CANCELLED);
    next.clear_vault_key();
    next.mutable_staging()->clear_guests();
    summary.set_state(next.state());
    summary.set_result(next.result());
    summary.clear_waiting_for();
    summary.clear_seconds_left();
    summary.mutable_staged()->set_ready(false);
    summary.mutable_staged()->set_expired(!is_cancelled);
    next.set_summary(summary.SerializeAsString());
    return is_cancelled ? "its pages are erased" : "expired; its pages are erased";
  });
  for (const std::string& rack : entered) {
    for (const std::string& host : cluster_.records.hosts_in(rack))
      cluster_.racks.request_reconcile(host);
  }
}

api::Drain Stager::progress() const {
  DrainRecord current = record();
  add_news(*current.mutable_staging());
  note_pages_out_of_reach(cluster_, holders_, current);
  api::Drain progress = summarise(cluster_.records, current);
  api::Staged& staged = *progress.mutable_staged();
  staged.set_staging_guests(passes_.running());
  const size_t unlisted = ledger::count_unlisted(staged, "shortfalls", staged.shortfalls_size());
  for (const std::string& host : cluster_.records.hosts_in(as_drain(std::move(current)))) {
    if (cluster_.inventory.knows(host) || !cluster_.is_polled()) continue;
    api::Straggler& shortfall = *staged.add_shortfalls();
    shortfall.set_source(host);
    shortfall.set_reason("that host has not listed its domains");
  }
  ledger::note_total(staged, "shortfalls", staged.shortfalls_size(),
                     staged.shortfalls_size() + unlisted);
  if (staged.ready()) return progress;
  for (const auto& [rack, at_first] : uplinks_at_start_)
    *progress.add_uplinks() = cluster_.racks.uplink_since(at_first);
  progress.set_seconds_left(passes_.empty() ? 0 : forecast_.seconds_left());
  if (progress.state() == DrainRecord::PAUSED) {
    progress.set_waiting_for("an administrator to resume it");
  } else if (passes_.running() == 0 && !passes_.yields_to().empty()) {
    progress.set_waiting_for(fmt::format("drain {}, which needs its uplinks", passes_.yields_to()));
  } else if (passes_.empty()) {
    progress.set_waiting_for("a plan");
  }
  return progress;
}

}  // namespace gangway::control
