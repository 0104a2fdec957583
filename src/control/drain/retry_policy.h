#pragma once

#include "control/state/records.h"

namespace gangway::control {

// Decides when a guest whose move was aborted is tried again, and when the drain gives up on it.
//
// Failed attempts do not show that a guest cannot be moved: the cause may be other moves, a fault
// or a passing overload. So a guest that keeps failing waits for the others, and is then retried
// alone, after ever longer delays. The drain gives up after three such failures in a row, if there
// was no sign of trouble during them or between them. It gives up at once if the source says that
// no move could succeed, and after a few attempts if the guest's devices keep writing as they are
// loaded, or its handovers keep being undone. A guest that writes too fast for its limit on
// slowdown gets one more attempt, alone.
//
// A domain is stopped in vain three times at most, unless hosts fail. Its last stop waits for half
// idle racks, and then for calm hosts, so that a passing cause does not use it up.
class RetryPolicy {
 public:
  static constexpr uint32_t kMaxStopsInVain = 3;

  // Returns whether that destination is to be avoided for a while.
  bool note_abort(const proto::MoveRecord& move, bool solo, bool undisturbed);
  void reset_overruns();
  void excuse_stops();  // when a rack has lost a host or a leader, or the limit has risen
  Names hosts_to_avoid() const;
  // Each host, as often as it has counted as failed. A plan tries the others first, however long
  // ago that was.
  const std::vector<std::string>& failed_hosts() const { return failed_hosts_; }
  // The host of its last attempt, which has many of its pages; or empty if that host has failed it.
  std::string host_to_return_to() const {
    return has(failed_hosts_, last_destination) ? "" : last_destination;
  }
  // For each move of a domain that has ended without a commit, and again once it has its stats.
  void note_stops(const proto::MoveRecord& move);
  const std::set<uint64_t>& moves_without_stats() const { return moves_without_stats_; }
  // Those that were late, and those that failed for one and the same reason.
  uint32_t stops_in_vain() const { return late_stops() + repeated_failures(); }
  bool has_one_stop_left() const { return stops_in_vain() + 1 >= kMaxStopsInVain; }
  // That have no other move.
  bool needs_quiet_hosts() const { return overruns >= 2 || has_one_stop_left(); }
  bool needs_solo_retry() const;
  bool given_up() const;  // whatever a plan might say
  std::string why_given_up() const;

  uint32_t attempts = 0;
  uint32_t overruns = 0;
  uint32_t too_fast = 0;  // attempts at which it wrote too fast for its limit on slowdown
  std::string last_failure;
  std::string last_destination;
  Time failed_at;
  Time not_before;

 private:
  uint32_t late_stops() const;
  uint32_t repeated_failures() const;

  std::map<std::string, Time> avoid_until_;
  std::vector<std::string> failed_hosts_;
  std::map<uint64_t, uint32_t> stops_;            // the late ones, by move
  std::map<uint64_t, std::string> failed_stops_;  // the reason, by move
  std::set<uint64_t> moves_without_stats_;
  uint32_t solo_retries_ = 0;
  uint32_t solo_failures_ = 0;  // in a row, and with no excuse
  uint32_t device_writes_ = 0;
  uint32_t undone_handovers_ = 0;
  bool has_had_fault_ = false;  // the first is not held against its destination
  bool is_unmovable_ = false;
};

}  // namespace gangway::control
