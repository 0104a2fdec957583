#pragma once

#include <list>

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// Orders the passes of one staging, and follows them to their ends. A pass leaves nothing in the
// ledger, so a new coordinator simply orders it again. Loop only.
//
// Passes wait, and the staging's cap does not count, at any rack that a running drain uses.
class Passes {
 public:
  explicit Passes(ClusterView& cluster) : cluster_(cluster) {}

  struct Ended {
    std::string guest;
    uint32_t round = 0;
    proto::StagePass pass;
  };

  void add(const proto::DrainRecord& staging, const proto::StagedGuest& guest, double core_bytes);
  // Stops the passes that the record no longer wants, orders others, and adds all that to `specs`,
  // which must have the drains' wishes already. A pass that is STOPPED is ordered again later.
  std::vector<Ended> step(const proto::DrainRecord& staging,
                          std::map<std::string, RackSpec>& specs);
  std::vector<Ended> fail_all(const std::string& reason);  // without waiting for their leaders

  void hold_cap(uint64_t cap, RackSpec& rack) const;  // unless a drain uses that rack

  struct Work {
    Names racks;         // at either end of a pass
    uint64_t bytes = 0;  // the memory of the guests whose passes have started
  };
  Work work() const;

  bool empty() const { return passes_.empty(); }
  size_t running() const;
  double seconds_left(uint64_t cap) const;                     // by the plan
  const std::string& yields_to() const { return yields_to_; }  // a drain, if any pass does

 private:
  struct Pass {
    proto::MoveOrder order;  // its id is 0 until it is given
    std::string source_rack;
    std::string dedup_domain;
    uint32_t round = 0;
    std::optional<Time> withdrawn;
  };

  std::string why_impossible(const Pass& pass) const;
  std::optional<proto::StagePass> result_of(const Pass& pass) const;
  std::string drain_that_uses(const RackSpec& rack) const;
  void list(Pass& pass, uint64_t cap, std::map<std::string, RackSpec>& specs);

  ClusterView& cluster_;
  std::list<Pass> passes_;        // in the plan's order
  Records::Counts ordered_from_;  // by source rack, and by source host
  std::string yields_to_;
};

}  // namespace gangway::control
