#pragma once

#include "control/fleet/cluster_view.h"
#include "nova/cloud.h"

namespace gangway::control {

// The host for whose cordon Gangway has disabled this service. Empty if it has not.
std::string cordon_of(const nova::ComputeService& service);

// The hosts that give the same name in Nova as another. Gangway would act on the wrong one.
Names hosts_with_namesakes(const ClusterView& cluster);

// Keeps the compute service of each cordoned host disabled, so that Nova starts nothing there. The
// reason that it gives Nova is its only record, so it never enables what others have disabled.
// Loop only.
class NovaCordons {
 public:
  NovaCordons(ClusterView& cluster, nova::Cloud& cloud) : cluster_(cluster), cloud_(cloud) {}

  void step(const Changes& changes);
  bool lags_at(const std::string& host) const;  // Nova may not know of its cordon, or of its end
  const std::string& error() const { return error_; }

 private:
  Task<> tell_nova();

  ClusterView& cluster_;
  nova::Cloud& cloud_;
  SoleTask telling_;
  Time next_comparison_{}, next_look_{};
  std::optional<Names> told_;  // the cordoned hosts, as Nova last had them
  std::string error_;
};

}  // namespace gangway::control
