#pragma once

#include "control/drain/drain_state.h"
#include "control/plan/plan.h"

namespace gangway::control {

// Surveys a drain's guests, and plans every move that has not been ordered yet. It plans again
// whenever anything has changed. Loop only.
class Replanner {
 public:
  Replanner(DrainState& state, std::function<OtherDrains()> others)
      : state_(state), others_(std::move(others)) {}

  void step(DrainState::Followed followed);
  void note_freed_room();

  // Whether it has been planned, if only by an earlier coordinator.
  bool has_started() const { return last_.waiting > 0 || state_.is_taken_up_late; }
  // Whether the guest was placed by a guess, and a better plan is about to come.
  bool is_worth_waiting_for(const LeavingGuest& entry) const;

 private:
  void guess_at_unplanned_guests();
  bool knows_enough();
  bool awaits_first_survey() const;
  void consider_surveying();
  Task<> survey(std::vector<std::string> unknown, std::vector<std::string> doubtful);
  bool is_worth_correcting() const;
  void consider_planning();
  Task<> plan();
  PlanRequest plan_request() const;
  void refresh(const std::string& source);
  void adopt(const Plan& plan);

  DrainState& state_;
  ClusterView& cluster_ = state_.cluster;
  const std::function<OtherDrains()> others_;

  bool is_surveying_ = false;
  Time survey_began_;  // the latest
  bool has_own_lists_ = false;
  Time next_survey_;
  std::map<std::string, Time> next_refresh_;  // by source
  uint64_t news_of_hosts_ = 0;                // that the last step knew of

  struct LastPlan {
    size_t waiting = 0;  // these two as it began
    uint64_t guest_changes = 0;
    size_t left_out = 0;      // guests for which it found no place
    size_t destinations = 0;  // the racks that it fills
  };
  LastPlan last_;
  Time next_plan_;
};

}  // namespace gangway::control
