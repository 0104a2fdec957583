#pragma once

#include "control/fleet/cluster_view.h"

namespace gangway::control {

// The racks among which one drain looks for destinations, so that its surveys and plans cost the
// same in a fleet of any size. In a fleet of up to 40 racks it has them all. Loop only.
class Shortlist {
 public:
  explicit Shortlist(const ClusterView& cluster) : cluster_(cluster) {}

  // The first call chooses roomy racks that could take the drain's guests several times over.
  // Drains of different places choose different ones among racks that are alike.
  bool has(const proto::DrainRecord& drain, const std::string& rack);
  bool leaves_out(const std::string& rack) const { return left_out_.contains(rack); }
  // For a drain that is short of places. Returns false if no rack was left out.
  bool widen();

  std::optional<Names> only;  // while it is set, it has these racks, and chooses no others

 private:
  void choose(const proto::DrainRecord& drain);
  void take_next();

  const ClusterView& cluster_;
  bool has_chosen_ = false;
  size_t taken_ = 0;
  std::vector<std::string> reserve_;  // the racks that are left out, with the best last
  Names left_out_;
};

}  // namespace gangway::control
