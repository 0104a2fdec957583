#pragma once

#include "control/plan/survey.h"
#include "proto/api.pb.h"

namespace gangway::control {

// The memory and uplinks that other drains plan to use.
struct OtherDrains {
  absl::flat_hash_map<std::string, uint64_t> memory;  // by host, beyond their reservations
  std::map<std::string, std::vector<uint64_t>> caps;  // by rack: that of each drain that uses it
};

struct PlanRequest {
  struct Waiting {
    std::string guest;
    std::string tried_rack;
    Names avoid;                            // hosts
    std::vector<std::string> failed_hosts;  // as in RetryPolicy
    std::string returns_to;                 // as RetryPolicy::host_to_return_to()
    bool takes_small_racks = false;         // those with fewer than `copies` uncordoned hosts
  };
  struct Underway {  // not to be changed, but the rest must be planned around it
    std::string guest, destination;
    double bytes_left = 0;
  };
  struct Taken {  // by the orders and open moves of waiting guests, which only a dry run has
    uint64_t memory = 0;
    PagePools huge;
    double disk = 0;
    Names groups;
  };
  proto::DrainRecord drain;
  std::vector<Waiting> waiting;
  std::vector<Underway> underway;
  OtherDrains others;
  std::map<std::string, Taken> taken;  // by host
};

struct Plan {
  struct Step {
    api::PlannedMove move;
    double host_seconds = 0;     // as in Placement::Move
    double work = 0;             // likewise
    bool may_fit_later = false;  // it is refused only for want of something that may come back
    bool pause_unfit =
        false;  // it is refused because its host predicts too long a pause, or too many writes
    bool cannot_move = false;  // it is refused for what it is or needs, and not for want of room
    // The hosts that this drain may not use, and that must refuse it too before that is true.
    std::vector<std::string> also_ask;
  };
  std::vector<Step> steps;             // one for each waiting guest, in order
  api::Plan totals;                    // without its moves
  std::vector<std::string> permitted;  // the hosts that it could have used
  bool has_small_racks = false;        // a permitted one has libvirt
};

// Builds a placement problem from the cluster's current state, and solves it off the loop. It
// leaves out the guests that have gone.
Task<Plan> make_plan(const ClusterView& cluster, const Survey& survey, PlanRequest request);

// Has the plan's destinations asked whether they could run their domains.
void check_hosts(const Plan& plan, HostChecks& checks);

api::PlannedMove refused_move(const proto::GuestRecord& guest, const std::string& reason);

}  // namespace gangway::control
