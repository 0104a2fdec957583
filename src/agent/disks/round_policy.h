#pragma once

#include "move/local_disks.h"

namespace gangway::agent {

// Decides from the rounds of a guest's local disks when it may be paused, and how hard it is
// throttled until then. A state machine without I/O.
class DiskRoundPolicy {
 public:
  DiskRoundPolicy(Duration max_pause, double max_throttle)
      : max_pause_(max_pause), max_throttle_(max_throttle) {}

  struct Round {
    Time began;
    Duration took;
    uint64_t written_bytes;   // by the guest, since the round before
    uint64_t read_bytes = 0;  // those, and the metadata of qcow2 images
  };
  void after_round(const Round& round);
  move::LeavingDisks::Advice advise(Time now) const;

 private:
  Duration allowance() const;
  void give_up(const Round& round, std::string_view why);

  const Duration max_pause_;
  const double max_throttle_;
  std::optional<Round> last_;
  Duration shortest_ = Duration::max();
  int short_rounds_ = 0;  // in a row
  Duration in_long_rounds_{};
  int stalled_rounds_ = 0;  // since they last got shorter
  Duration stalled_for_{};
  Duration waited_for_hosts_{};
  double throttle_ = 0;
  std::optional<Error> why_never_;
};

}  // namespace gangway::agent
