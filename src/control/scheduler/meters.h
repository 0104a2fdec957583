// What the scheduler remembers between its decisions. These are state machines without I/O.
#pragma once

#include <map>
#include <string>

#include "base/units.h"
#include "control/scheduler/decide.h"
#include "proto/rack.pb.h"

namespace gangway::control {

// Finds one move's Pace in the reports of its progress.
class PaceMeter {
 public:
  void note(const proto::MoveProgress& progress, Time reported);  // a report may come twice
  std::optional<Pace> pace() const;

 private:
  std::optional<Time> noted_;
  double bytes_ = 0, share_left_ = 0, waited_ = 0;  // as last noted
  // These fade with age.
  double seconds_ = 0;
  Pace sums_;
};

// Tells each host's Strain from its core wait (base/core_wait.h) and from its pauses.
class StrainMeter {
 public:
  // The wait is 0 unless the host is short of cores.
  void note_core_wait(const std::string& host, Duration wait, Duration max_pause, Time now);
  // `share` is of the pause's limit, and is 1 if it was cut short.
  void note_pause(const std::string& host, double share, Time now);
  Strain of(const std::string& host, Time now) const;

 private:
  struct Host {
    Time busy_at;
    Time crowded_until, starved_until;
  };
  std::map<std::string, Host> hosts_;  // those that have ever been busy
};

}  // namespace gangway::control
