#pragma once

#include <cstddef>
#include <optional>
#include <random>

#include "move/downtime_budget.h"
#include "move/late_pauses.h"
#include "move/slowdown_meter.h"

namespace gangway::move {

// Decides when a move quiets its guest's I/O, how many rounds it makes, how hard it throttles the
// guest, and when it pauses it. A state machine without I/O.
class PrecopyPolicy {
 public:
  // The budget must outlive it. `steady_throttle` is the SlowdownMeter's.
  PrecopyPolicy(const DowntimeBudget& budget, uint64_t memory_bytes, uint64_t seed,
                LatePauses::History earlier = {}, double steady_throttle = SlowdownMeter::kNoLimit)
      : budget_(budget),
        memory_bytes_(memory_bytes),
        steady_throttle_(steady_throttle),
        random_(seed),
        late_pauses_(earlier) {}

  struct FirstPass {
    size_t sent;  // pages
    size_t left;
    Duration elapsed;

    double seconds_left() const;
  };
  // Whether to check that many pages now, so that both end at about the same time.
  static bool should_check_ahead(const FirstPass& pass, size_t pages_to_read);
  // Whether to make the quiet stop sooner still. The pass's own reads then replace the sweep, but
  // the pause must read what is written meanwhile: `read_time` for each second.
  bool should_quiesce_early(const FirstPass& pass, Duration read_time) const;
  // Whether another quiet stop would cost the guest less than it takes off the pause's reading.
  bool is_worth_another_stop(Duration read_time, Duration read_time_after_it) const;
  // After a round: whether the destination should check its new pages before the pause, which would
  // otherwise take `read_time` for them.
  bool should_check_again(size_t new_pages, Duration read_time);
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
    bool skipped_hot = false;                         // so those are still among the pages left
    Duration read_time_after_stop = Duration::max();  // as read_time, after another quiet stop
    std::optional<Time> preparing_since;              // if a pass towards `prepared` is under way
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
  Duration waited_for_hosts() const { return waited_for_hosts_ - rest_; }  // before that rest
  Duration rest() const { return rest_; }
  void after_rest(Duration rested) { waited_for_hosts_ += rested - rest_; }  // a turn cuts it short

  // The work that the guest's writes gave a pause.
  struct LatePause {
    size_t final_pages = 0;
    size_t pages_to_read = 0;  // 0 if it had to read all memory, whatever the guest wrote
    Duration took{};           // from the pause's start, until that work ended or was given up
  };
  void after_late_pause(const LatePause& pause);
  const LatePauses::History& late_pauses() const { return late_pauses_; }
  void after_cancellation(Time now);  // of such a pause, if the move goes on
  // The guest has no stop to waste. So its next pause waits, this much longer at most, for rounds
  // that are quick enough for it.
  void save_last_stop(Duration patience) { last_stop_patience_ = patience; }
  bool has_quick_rounds() const;

  double throttle() const { return throttle_; }  // the share of its time to hold the guest back for
  Duration final_pages_time() const { return final_pages_time_; }  // as last predicted

 private:
  double check_seconds() const;
  bool is_preparation_stuck(const Round& round);
  bool saves_last_stop(const Round& round);
  Step wait_unthrottled();
  Step when_pages_fit(const Round& round);
  Step when_stalled(const Round& round);
  double hardest_throttle(const Round& round) const;

  const DowntimeBudget& budget_;
  const uint64_t memory_bytes_;
  const double steady_throttle_;
  std::minstd_rand random_;
  LatePauses::History late_pauses_;
  size_t last_cold_ =
      SIZE_MAX;  // pages in the last round that left out the hot ones; 0 once none may
  size_t checked_again_ = SIZE_MAX;  // pages, the last time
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
  Duration last_stop_patience_{};
  std::optional<Time> last_stop_saved_since_;
  int quick_rounds_ = 0;  // in a row
  bool has_quiesced_again_ = false;
  double throttle_ = 0;
};

}  // namespace gangway::move
