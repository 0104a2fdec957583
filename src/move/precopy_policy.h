#pragma once

#include <cstddef>
#include <optional>
#include <random>

#include "move/downtime_budget.h"

namespace gangway::move {

// Decides when a move quiets its guest's I/O, how many rounds it makes, how hard it throttles the
// guest, and when it pauses it. A state machine without I/O.
class PrecopyPolicy {
 public:
  // The budget must outlive it.
  PrecopyPolicy(const DowntimeBudget& budget, uint64_t memory_bytes, uint64_t seed)
      : budget_(budget), memory_bytes_(memory_bytes), random_(seed) {}

  // During the first pass: whether to check all memory now, so that both end at about the same
  // time.
  bool should_check_ahead(size_t pages_sent, size_t pages_left, Duration elapsed) const;
  // The same for the source of a domain, whose hypervisor makes a pass of its own. These counts
  // leave out zero pages.
  static bool should_begin_own_pass(size_t pages_sent, size_t pages_left, Duration elapsed);
  // Before each round: whether it leaves out the hot pages, of all that are due. They would only be
  // written again while the others are sent.
  bool should_skip_hot_pages(size_t due, size_t hot);

  struct Round {
    size_t sent;  // pages
    Duration took;
    size_t left;  // pages that were written meanwhile
    // Over a short time. A long round hides it, as the same pages are written many times.
    double written_per_second;
    Duration left_at_cap = Duration::max();  // if the uplink were all that those pages waited for
    Duration read_time{};                    // predicted, for the memory that the pause must read
    bool reads_all = false;                  // so another quiet stop would not shorten that
    bool prepared = true;                    // both ends are ready for a switchover
    Time now{};
    bool skipped_hot = false;             // so those are still among the pages left
    std::optional<Time> preparing_since;  // if a pass towards `prepared` is under way
  };
  enum class Step {
    kSendAgain,
    kWait,     // the pages left would fit, but something else does not yet: wait, and send again
    kRest,     // a host is busy: wait for a turn, but only for rest(), and send again
    kQuiesce,  // make another quiet stop, and send again
    kSwitchOver,
    kGiveUp,
  };
  Step after_round(const Round& round);
  // After kWait: how long to wait, so that the next round is still a short one.
  Duration delay(const Round& round) const;
  Duration rest() const { return rest_; }
  void after_cancellation(Time now);

  double throttle() const { return throttle_; }  // the share of its time to hold the guest back for
  Duration final_pages_time() const { return final_pages_time_; }  // as last predicted

 private:
  double check_seconds() const;
  bool is_preparation_stuck(const Round& round);
  Step when_pages_fit(const Round& round);
  Step when_stalled(const Round& round);

  const DowntimeBudget& budget_;
  const uint64_t memory_bytes_;
  std::minstd_rand random_;
  size_t last_cold_ =
      SIZE_MAX;  // pages in the last round that left out the hot ones; 0 once none may
  Duration final_pages_time_{};
  size_t fewest_left_ = SIZE_MAX;
  int stalled_rounds_ = 0;  // since it last got nearer
  Duration stalled_for_{};
  Duration waited_for_hosts_{};
  Duration rest_{};
  int cancellations_ = 0;
  std::optional<Time> stuck_pass_;  // as Round::preparing_since
  int stuck_passes_ = 0;
  Time back_off_until_{};
  bool has_quiesced_again_ = false;
  double throttle_ = 0;
};

}  // namespace gangway::move
