#include "control/places/rack_steps.h"

#include "base/names.h"
#include "control/places/homes.h"
#include "ledger/rules/bounded_lists.h"
#include "ledger/rules/outcome.h"

namespace gangway::control {

using api::Roll;

constexpr int kMaxStayed = 50;  // they go into the roll's record

// A shutdown may be ordered until the check has ended, and only then are the hosts asked for the
// last time.
Hold::State state_of_hold(const Roll& roll, const Roll::Rack& rack) {
  if (rack.step() < Roll::Rack::DRAINED) return Hold::EMPTYING;
  if (!rack.failure().empty()) return Hold::TOLD_SAFE;
  if (rack.step() == Roll::Rack::RUNNING) return Hold::COMMAND_MAY_RUN;
  if (rack.step() == Roll::Rack::CHECKING) return Hold::CHECK_MAY_RUN;
  return awaits_hosts(rack) && roll.state() == Roll::RUNNING ? Hold::AWAITING_HOSTS
                                                             : Hold::TOLD_SAFE;
}

bool may_be_going_down(const Records& records, const Roll& roll, const Roll::Rack& rack) {
  return state_of_hold(roll, rack) == Hold::COMMAND_MAY_RUN ||
         !ledger::hosts_going_down(rack.boots(), boots_in(records)).empty();
}

void note_exemptions(const api::RollRequest& request, Roll::Rack& rack) {
  for (Roll::Boot& boot : *rack.mutable_boots()) {
    boot.clear_is_exempt();
    if (has(request.no_reboot(), rack.name()) || has(request.no_reboot(), boot.host()))
      boot.set_is_exempt(true);
  }
}

Roll with_boots_of_holds(const Records& records, Roll roll) {
  for (Roll::Rack& rack : *roll.mutable_racks()) {
    const Hold* hold = ledger::hold_of_roll(records.place(rack.name()), roll.id());
    if (hold != nullptr && !hold->boots().empty()) *rack.mutable_boots() = hold->boots();
  }
  return roll;
}

std::string reason_of(const Roll& roll) {
  const std::string& reason = roll.request().drain().reason();
  return reason.empty() ? "roll " + roll.id() : printable(reason, Newlines::kReplace);
}

void set_step(Roll::Rack& rack, Roll::Rack::Step step) {
  rack.set_step(step);
  rack.set_since_unix_ms(unix_ms());
  rack.clear_failure();
  if (step != Roll::Rack::DRAINING && step != Roll::Rack::RETURNING) return;
  rack.set_request_id(random_id());
  rack.clear_drain();
}

void count_work(Roll::Rack& rack, int64_t until_unix_ms) {
  rack.set_work_seconds(rack.work_seconds() +
                        std::max<int64_t>(0, until_unix_ms - rack.since_unix_ms()) / 1e3);
}

void count_interrupted_work(const Records& records, const Roll& roll, Roll::Rack& rack) {
  if (!is_at_work(rack)) return;
  const bool goes_on = rack.step() == Roll::Rack::BOOTING && may_be_going_down(records, roll, rack);
  const int64_t timeout = rack.since_unix_ms() + 1e3 * roll.request().host_timeout_seconds();
  count_work(rack, goes_on ? std::min(unix_ms(), timeout) : roll.changed_unix_ms());
}

void check_may_run_again(const Records& records, const Roll& roll, const Roll::Rack& rack,
                         const api::RollRequest& request) {
  if (rack.step() != Roll::Rack::RUNNING || has(request.rerun(), rack.name())) return;
  if (rack.failure().empty()) {
    throw Error(Error::kConflict,
                "roll {1} cannot know whether its command for {0} has ended. Make sure that it "
                "has, and repeat this with `--ran {0}` if its work is done, or with `--rerun {0}`",
                rack.name(), roll.id());
  }
  // If two runs each queued a reboot, the first would end the hold of both.
  if (const Names due = ledger::reboots_due(rack.boots(), boots_in(records)); !due.empty()) {
    throw Error(Error::kConflict,
                "the failed command for {0} may have ordered a reboot of {1}. Wait for that, or "
                "make sure that none is queued and repeat this with `--rerun {0}`, or give `--ran "
                "{0}` if its work is done",
                rack.name(), *due.begin());
  }
}

api::DrainRequest changed_limits(const Roll& roll, const api::RollRequest& next) {
  const api::DrainRequest& before = roll.request().drain();
  api::DrainRequest limits = next.drain();
  if (limits.cap_bits_per_second() == before.cap_bits_per_second())
    limits.clear_cap_bits_per_second();
  if (limits.cpu_cores() == before.cpu_cores()) limits.clear_cpu_cores();
  if (limits.max_pause_us() == before.max_pause_us()) limits.clear_max_pause_us();
  return limits;
}

void replace_request(Roll& roll, const api::RollRequest& request) {
  *roll.mutable_request() = request;
  roll.set_until_unix_ms(request.until_seconds() > 0 ? unix_ms() + 1e3 * request.until_seconds()
                                                     : 0);
  if (request.until_unix_ms() != 0) roll.set_until_unix_ms(request.until_unix_ms());
}

api::DrainRequest drain_request_of(const Records& records, const Roll& roll) {
  api::DrainRequest request = roll.request().drain();
  request.set_reason(reason_of(roll));
  for (const Roll::Rack& rack : roll.racks()) {
    if (rack.step() == Roll::Rack::DONE && !roll.request().return_guests() &&
        !records.hosts_in(rack.name()).empty()) {
      request.add_prefer(rack.name());
    }
  }
  return request;
}

void note_stayed(Roll::Rack& rack, const api::Drain& drain) {
  rack.clear_stayed();
  size_t total = 0;
  const auto add = [&](const std::string& name, const auto& guests) {
    total += guests.size() + ledger::count_unlisted(drain, name, guests.size());
    for (api::Straggler guest : guests) {
      guest.set_reason(excerpt(guest.reason()));
      if (rack.stayed_size() < kMaxStayed) *rack.add_stayed() = std::move(guest);
    }
  };
  add("lost", drain.lost());
  add("unknown", drain.unknown());
  add("refusals", drain.refusals());
  add("gone", drain.gone());
  ledger::note_total(rack, "stayed", rack.stayed_size(), total);
}

std::string why_it_failed(const api::Drain& drain) {
  if (drain.result() == proto::DrainRecord::CANCELLED) return "was cancelled";
  if (std::string why = ledger::why_guests_are_amiss(drain); !why.empty()) return why;
  if (drain.result() == proto::DrainRecord::DRAINED) return "";
  if (drain.moves().refused() > 0) return "has left guests behind";
  return "is not complete: " +
         (drain.stalled_on().empty() ? drain.not_safe_because() : drain.stalled_on());
}

double drain_seconds_of(const Roll& roll, const api::Plan& plan) {
  return std::max(plan.seconds(), plan.host_seconds()) * (roll.request().return_guests() ? 2 : 1);
}

// The racks that are done show how long the commands take.
std::string why_too_late(const Roll& roll, double drain_seconds) {
  double work = 0;
  for (const Roll::Rack& rack : roll.racks()) work = std::max(work, rack.work_seconds());
  const Duration needed = from_seconds(drain_seconds + work);
  const Duration left = std::max<int64_t>(0, roll.until_unix_ms() - unix_ms()) * 1ms;
  if (roll.until_unix_ms() == 0 || needed < left) return "";
  if (left == 0s) return "the window has ended";
  return fmt::format("it would take about {}, and the window has {} left", format_duration(needed),
                     format_duration(left));
}

std::string staging_reason_of(const Roll& roll) { return "roll " + roll.id(); }

Names visitors_of(const Records& records, const proto::DrainRecord& staging) {
  Names visitors;
  for (const auto& [id, stored] : records.rolls.readable()) {
    const Roll& roll = stored.record;
    if (staging.reason() != staging_reason_of(roll) || !roll.request().return_guests()) continue;
    for (const Roll::Rack& rack : roll.racks()) {
      if (rack.step() == Roll::Rack::DONE) continue;
      for (const std::string& drain : rack.drains()) {
        for (const auto& [guest, home] : guests_taken_from(records, rack.name(), drain))
          visitors.insert(guest);
      }
    }
  }
  return visitors;
}

}  // namespace gangway::control
