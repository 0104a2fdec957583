#include "control/roll/rack_steps.h"

#include "control/roll/going_down.h"

namespace gangway::control {

using api::Roll;

constexpr int kMaxStayed = 50;          // they go into the roll's record
constexpr int kMaxFormerRunners = 100;  // likewise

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

void check_may_run_again(const Records& records, Roll roll, const Roll::Rack& rack,
                         const api::RollRequest& request) {
  if (rack.step() != Roll::Rack::RUNNING || has(request.rerun(), rack.name())) return;
  if (rack.failure().empty()) {
    throw Error(Error::kConflict,
                "roll {1} cannot know whether its command for {0} has ended. Make sure that it "
                "has, and repeat this with `--ran {0}` if its work is done, or with `--rerun {0}`",
                rack.name(), roll.id());
  }
  // If two runs each queued a reboot, the first would end the hold of both.
  *roll.mutable_request()->mutable_no_reboot() = request.no_reboot();
  if (const Names due = reboots_due(records, roll, rack); !due.empty()) {
    throw Error(Error::kConflict,
                "the failed command for {0} may have ordered a reboot of {1}. Wait for that, or "
                "make sure that none is queued and repeat this with `--rerun {0}`, or give `--ran "
                "{0}` if its work is done",
                rack.name(), *due.begin());
  }
}

bool has_had_runner(const Roll& roll, uint64_t runner) {
  return roll.request().runner() == runner || std::ranges::count(roll.former_runners(), runner) > 0;
}

void replace_request(Roll& roll, const api::RollRequest& request) {
  auto& former = *roll.mutable_former_runners();
  if (roll.request().runner() != 0) former.Add(roll.request().runner());
  if (former.size() > kMaxFormerRunners) former.erase(former.begin());
  *roll.mutable_request() = request;
  roll.set_until_unix_ms(request.until_seconds() > 0 ? unix_ms() + 1e3 * request.until_seconds()
                                                     : 0);
  if (request.until_unix_ms() != 0) roll.set_until_unix_ms(request.until_unix_ms());
}

api::DrainRequest drain_request_of(const Records& records, const Roll& roll) {
  api::DrainRequest request = roll.request().drain();
  if (request.reason().empty()) request.set_reason("roll " + roll.id());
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
  for (const auto* guests : {&drain.lost(), &drain.refusals(), &drain.gone()}) {
    for (api::Straggler guest : *guests) {
      guest.set_reason(excerpt(guest.reason()));
      if (rack.stayed_size() < kMaxStayed) *rack.add_stayed() = std::move(guest);
    }
  }
}

std::string why_it_failed(const api::Drain& drain) {
  if (drain.result() == proto::DrainRecord::CANCELLED) return "was cancelled";
  if (drain.moves().lost() > 0) return "has seen guests go down";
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

}  // namespace gangway::control
