#pragma once

#include "control/plan/plan.h"
#include "control/state/numbering.h"
#include "control/state/reserves.h"

namespace gangway::control {

double speed_of(const ClusterView& cluster, const std::string& host);  // as in Problem::Host

// Finds the hosts that a plan may use, with the room on each, and adds them and all racks to a
// Problem. It reads the cluster and the survey only while it is being made.
class Destinations {
 public:
  Destinations(const ClusterView& cluster, const Survey& survey, const PlanRequest& request,
               placement::Problem& problem);

  // A host that the drain is permitted to use, even if it cannot just now.
  struct Candidate {
    uint64_t free_memory = 0;
    std::vector<int> groups;
    std::string rack;
    PagePools free_pools;

    void take(const placement::Problem::Mover& mover) {
      free_memory -= mover.memory;
      free_pools.take(mover.memory, mover.huge);
      if (mover.group != placement::kNoGroup) groups.push_back(mover.group);
    }
  };

  Numbering racks, hosts, groups;  // as in the Problem
  std::vector<uint64_t> caps;      // by rack
  absl::flat_hash_map<std::string, Candidate> candidates;
  std::vector<std::string> permitted;                       // the candidates' names
  std::vector<std::string> in_large_racks, in_small_racks;  // the same, as in PlanRequest::Waiting
  bool has_small_racks = false;                             // as in Plan

 private:
  uint64_t cap_of(const std::string& rack) const;
  void add_rack(const std::string& name, const Names& members);
  void add_hosts(int rack, const Names& members);
  Candidate room_on(const std::string& host);

  const ClusterView& cluster_;
  const Survey& survey_;
  const PlanRequest& request_;
  const proto::DrainRecord& drain_ = request_.drain;
  const Reserves reserves_{cluster_.records};
  const bool uses_small_racks_ =
      std::ranges::any_of(request_.waiting, &PlanRequest::Waiting::takes_small_racks);
  placement::Problem& problem_;
};

}  // namespace gangway::control
