#pragma once

#include "control/drain/drain_state.h"
#include "control/drain/plan.h"

namespace gangway::control {

// Surveys a drain's guests, and plans every move that has not been ordered yet. It plans again
// whenever anything has changed. Loop only.
class Replanner {
 public:
  Replanner(DrainState& state, std::function<OtherDrains()> others)
      : state_(state), others_(std::move(others)) {}

  void step(DrainState::Followed followed);
  void invalidate() { stale_ = true; }
  void note_freed_room() { stale_ |= unplaced_ || planning_; }

  bool is_stale() const { return stale_; }
  bool is_planning() const { return planning_; }
  bool has_started() const { return waiting_when_planned_ > 0; }
  bool awaits_survey() const;
  const std::vector<uint64_t>& destination_caps() const { return destination_caps_; }

 private:
  void consider_asking_libvirt();
  void consider_surveying();
  Task<> survey(std::vector<std::string> unknown, std::vector<std::string> doubtful);
  void consider_planning();
  Task<> plan();
  PlanRequest plan_request() const;
  void adopt(const Plan& plan);

  DrainState& state_;
  ClusterView& cluster_ = state_.cluster;
  const std::function<OtherDrains()> others_;

  bool surveying_ = false;
  Time surveyed_;  // when the last survey began
  Time next_survey_;
  Time next_asking_;
  uint64_t libvirt_rounds_ = 0;  // that the last step knew of

  bool planning_ = false;
  bool stale_ = true;            // a plan can become stale while it is being made
  bool guests_changed_ = false;  // since the last plan began
  bool unplaced_ = false;        // the last plan left a guest out
  Time next_plan_;
  size_t waiting_when_planned_ = 0;
  std::vector<uint64_t> destination_caps_;  // of the racks that the last plan fills
};

}  // namespace gangway::control
