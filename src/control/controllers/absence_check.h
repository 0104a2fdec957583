#pragma once

#include "control/cluster_view.h"

namespace gangway::control {

// Checks a leader's report that a host is unreachable, by dialling that host. Otherwise a hostile
// leader could report an image's holder as unreachable, in order to get the new replica. Loop only.
class AbsenceCheck {
 public:
  explicit AbsenceCheck(ClusterView& cluster) : cluster_(cluster) {}

  // Whether the host has failed to answer since its leader lost it, and has not answered since. It
  // does not wait, but starts another try if one is due.
  bool confirms(const std::string& host);

 private:
  struct Probe {
    Time last_start;
    std::optional<Time> silent_at;  // the start of the last try, if that failed
    bool running = false;
  };

  Task<> try_to_reach(proto::HostRecord host);

  ClusterView& cluster_;
  std::map<std::string, Probe> probes_;
};

}  // namespace gangway::control
