#include "control/staging/pass_watchdog.h"

#include "control/drain/watchdog.h"

namespace gangway::control {
namespace {

constexpr Duration kLookInterval = StallClock::kReport / 2;

}  // namespace

void PassWatchdog::restart() {
  stall_->restart(now());
  results_.restart(now());
}

void PassWatchdog::allow_for(const PassWatchdog& other) {
  const auto is_ours = [&](const std::string& rack) { return work_.racks.contains(rack); };
  if (work_.bytes == 0 && other.work_.bytes > 0 && std::ranges::any_of(other.work_.racks, is_ours))
    restart();
}

void PassWatchdog::step(const proto::DrainRecord& staging, const Passes& passes) {
  if (staging.state() == proto::DrainRecord::PAUSED || passes.empty() ||
      !passes.yields_to().empty()) {
    work_ = {};
    return restart();
  }
  if (now() < next_look_) return;
  next_look_ = now() + kLookInterval;

  work_ = passes.work();
  uint64_t cap = staging.cap_bits_per_second();
  stall_->tick(now(), StallClock::Moves::kSome);
  if (const double left = passes.seconds_left(cap); left < std::exchange(seconds_left_, left))
    stall_->note_work(now());
  for (const std::string& rack : work_.racks) cap = cluster_.records.cap_within(rack, cap);
  results_.tick(now(), work_.bytes, cap);
  if (stall_->stalled_for() >= kLookInterval) ask_hosts();
}

void PassWatchdog::ask_hosts() {
  std::map<std::string, proto::AskLastWork> questions;
  for (const std::string& rack : work_.racks) {
    for (const std::string& host : cluster_.records.hosts_in(rack)) {
      if (cluster_.racks.live(host)) questions[rack].add_hosts(host);
    }
  }
  cluster_.term.start("asking hosts for their progress",
                      [&cluster = cluster_, questions, stall = stall_] {
                        return ask_for_work(cluster, questions, *stall);
                      });
}

// A pass shows no sign of work while it first reads its guest.
Duration PassWatchdog::unexcused() const {
  return stall_->stalled_for() - from_seconds(work_.bytes / OverdueClock::kSlowestBytesPerSecond);
}

Duration PassWatchdog::stalled_for() const {
  return std::max(unexcused(), results_.is_overdue() ? LeaderCase::kPatienceWithOrders : 0s);
}

}  // namespace gangway::control
