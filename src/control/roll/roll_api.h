#pragma once

#include "control/coordinator/coordinator.h"
#include "proto/roll.pb.h"

namespace gangway::control {

// The requests about rolls. coordinator.h has the rules for every call.
class RollApi {
 public:
  explicit RollApi(Coordinator& coordinator) : coordinator_(coordinator) {}

  Task<api::RollPlan> plan(api::RollRequest request);
  Task<api::Roll> start(api::RollRequest request, std::string actor);
  Task<api::Roll> advance(api::AdvanceRoll request, std::string actor);
  Task<api::Roll> cancel(api::CancelRoll request, std::string actor);
  api::Roll get(const std::string& id) const;
  api::RollList list() const;

 private:
  api::Roll with_open_drains(api::Roll roll) const;

  Coordinator& coordinator_;
  Records& records_ = coordinator_.records();
};

}  // namespace gangway::control
