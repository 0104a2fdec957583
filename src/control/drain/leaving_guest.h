#pragma once

#include "control/drain/retry_policy.h"
#include "control/fleet/cluster_view.h"
#include "control/state/stall_clock.h"

namespace gangway::control {

enum class Stage {
  kGone,     // moved, restarted elsewhere, or deleted
  kWaiting,  // for its turn, or for a plan
  kOrdered,  // listed with its rack's leader
  kMoving,   // the ledger has its move as open
  kDown,     // not running, so it cannot be moved
};

// The state of one guest in a drain.
//
// A guest whose own host predicts too long a pause is not tried. It is refused once the host has
// kept saying so for kPauseUnfitWait, which a passing overload would not last.
struct LeavingGuest {
  static constexpr Duration kPauseUnfitWait = 15s;

  std::string name;
  Stage stage = Stage::kGone;
  std::string source;
  proto::GuestDefinition definition;  // only what placement needs
  bool is_domain = false;
  bool is_latecomer = false;  // a domain that others have started during the drain

  // From the latest plan.
  std::string destination;          // empty if it has none
  Time placed_at;                   // since when it has had one
  bool is_placed_by_guess = false;  // its pages had not been sampled
  double core_bytes = 0;
  bool writes_fast = false;  // so much of `core_bytes` is for pages that it will send again
  double write_bytes_per_second = 0;  // that its rounds put on the core
  bool has_pages_there = false;       // from a staging, or from an earlier attempt
  double host_seconds = 0;
  double work = 0;
  std::string no_place;        // why it has none
  bool may_fit_later = false;  // a host is only unreachable, a disk full, or a restart under way
  bool cannot_move = false;    // as in Plan::Step
  std::string pause_unfit;     // why its pause cannot fit, if it cannot
  std::optional<Time> pause_unfit_since;
  std::string awaited_reading;  // see CopyGate

  // Whether its manager has prepared that destination: see control/nova/hooks.h.
  enum class Manager { kNone, kUnasked, kBusy, kReady };
  Manager manager = Manager::kNone;
  bool awaits_manager() const { return manager == Manager::kUnasked || manager == Manager::kBusy; }

  // While it is ordered.
  proto::MoveOrder order;
  ClusterView::Reservation reservation;
  ClusterView::Reservation disk_reservation;  // and while it is moving
  Time ordered_at;                            // likewise
  float priority = 0;                         // likewise: see proto::OpenMove
  bool is_solo_retry = false;
  etcd::Revision group_rules = 0;  // under which the order was given

  // While it is moving.
  uint64_t move = 0;
  double share_left = 1;  // of its pages
  double sent_bytes = 0;
  double throttle = 0;  // these two as in api::MovingGuest
  double writes_now = 0;
  bool has_sent_cold_pages = false;
  std::optional<Time> awaits_destination_since;  // to begin it
  PaceMeter pace;
  // An order that would replace that move. It cannot be withdrawn, and lapses when the move ends.
  struct Redirect {
    proto::MoveOrder order;
    ClusterView::Reservation reservation, disk_reservation;
  };
  std::optional<Redirect> redirect;
  Names left_hosts;  // from which its moves were redirected

  RetryPolicy retry;
  std::string start_error;  // why it could not be restarted, if it could not

  void note_open(const proto::OpenedMove& opened);
  // `undisturbed` means that no other cause than the guest itself has been seen since its last
  // failure.
  void note_abort(const proto::MoveRecord& move, bool undisturbed);
  void note_pause_unfit(const std::string& reason);  // empty if it fits
  std::string why_no_place() const;                  // and what an administrator can do about it
  bool awaits_plan() const {
    return stage == Stage::kWaiting && destination.empty() && no_place.empty() &&
           pause_unfit.empty() && !retry.given_up();
  }
  bool is_retry() const { return retry.attempts >= StallClock::kFreeAttempts; }
  double bytes_left() const;
  std::string refusal() const;  // why the drain would leave it behind if it ended now, or empty
};

}  // namespace gangway::control
