#pragma once

#include "control/cluster_view.h"

namespace gangway::control {

// One guest's way through a drain.
//
// Failed attempts do not show that a guest cannot be moved: other moves, a fault or a passing
// overload may be to blame. So a guest that keeps failing is only *suspect*. It waits for the
// others, and is then given *trials*: alone, after ever longer rests. It is refused when it has
// failed three in a row, with no sign of trouble during them or between them.
//
// A guest whose own host predicts too long a pause is not tried. It is refused once the host has
// kept saying so for kPauseUnfitWait, which a passing overload would not last.
struct GuestProgress {
  static constexpr Duration kPauseUnfitWait = 15s;

  enum Stage {
    kGone,     // moved, restarted elsewhere, or deleted
    kWaiting,  // for its turn, or for a plan
    kOrdered,  // listed with its rack's lead
    kMoving,   // the ledger has its move as open
    kDown,     // not running, so it cannot be moved
  };

  std::string name;
  Stage stage = kGone;
  std::string source;
  proto::GuestDefinition definition;  // only what placement needs

  // From the latest plan.
  std::string destination;  // empty if it has none
  double core_bytes = 0;
  double host_seconds = 0;
  std::string no_place;        // why it has none
  bool may_fit_later = false;  // a host is only away, a disk full, or a restart under way
  Time hope_until;             // of finding one
  std::string pause_unfit;     // why its pause cannot fit, if it cannot
  std::optional<Time> pause_unfit_since;

  // While it is ordered.
  proto::MoveOrder order;
  ClusterView::Reservation reservation;
  ClusterView::Reservation disk_reservation;  // and while it is moving
  bool on_trial = false;                      // that order is one

  double share_left = 1;  // of its pages, while it is moving

  // From its aborted attempts.
  uint32_t attempts = 0;
  uint32_t overruns = 0;
  std::string last_failure;
  std::string tried;  // the last destination
  std::map<std::string, Time> avoid_until;
  Time not_before;
  Time failed;           // when the last one did
  uint32_t trials = 0;   // since it became suspect
  uint32_t strikes = 0;  // the last so many of those had no excuse

  std::string stranded;  // why, if it is

  // `undisturbed`: nothing but the guest is known to have been in the way since it last failed.
  void note_abort(const proto::MoveRecord& move, bool undisturbed);
  void forgive_overruns();
  void note_pause_unfit(const std::string& reason);  // empty if it fits
  void note_no_place(const std::string& reason, bool may_pass);
  std::string why_no_place() const;  // and what an administrator can do about it
  double bytes_left() const { return stage == kMoving ? core_bytes * share_left : core_bytes; }
  Names hosts_to_avoid() const;
  bool is_suspect() const;
  bool given_up() const;        // whatever a plan might say
  std::string refusal() const;  // why the drain would leave it behind if it ended now, or empty
};

}  // namespace gangway::control
