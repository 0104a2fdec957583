#pragma once

#include "drain/cluster.h"

namespace gangway::drain {

// One guest's way through a drain.
struct Leaver {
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
  bool heavy = false;
  std::string no_place;  // why it has none
  Time hope_until;       // of finding one

  // While it is ordered.
  proto::MoveOrder order;
  Cluster::Booking booking;

  // From its aborted attempts.
  uint32_t attempts = 0;
  uint32_t overruns = 0;
  std::string last_failure;
  std::string tried;  // the last destination
  std::map<std::string, Time> avoid_until;
  Time not_before;

  std::string stranded;  // why, if it is

  void note_abort(const proto::MoveRecord& move);
  void note_no_place(const std::string& reason, bool may_fit_later);
  double bytes_left() const { return stage == kMoving ? core_bytes / 2 : core_bytes; }
  Names hosts_to_avoid() const;
  bool given_up() const;        // whatever a plan might say
  std::string refusal() const;  // why the drain would leave it behind if it ended now, or empty
};

}  // namespace gangway::drain
