#pragma once

#include "control/controllers/domain_search.h"

namespace gangway::control {

// Tells of a domain that two hosts run under two names, as they can after `virsh migrate --dname`.
// Each copy has a healthy record, so Recovery does not see it. This changes no record, and each
// term finds out anew. Loop only.
class Twins {
 public:
  explicit Twins(ClusterView& cluster) : cluster_(cluster) {}

  void step();

  // What to tell an administrator, by guest.
  const std::map<std::string, std::string>& troubles() const { return troubles_; }

 private:
  struct Case {
    Time since = now();
    bool is_confirmed = false;
  };
  bool confirm(const std::vector<const proto::GuestRecord*>& copies, Time since);

  ClusterView& cluster_;
  DomainSearch search_{cluster_};
  std::map<std::string, Case> cases_;  // by UUID
  std::map<std::string, std::string> troubles_;
};

}  // namespace gangway::control
