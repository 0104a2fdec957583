#pragma once

#include "control/coordinator/coordinator.h"

namespace gangway::control {

// The requests that start and plan stagings. DrainApi watches, changes and lists them.
// coordinator.h has the rules for every call.
class StagingApi {
 public:
  explicit StagingApi(Coordinator& coordinator) : coordinator_(coordinator) {}

  // These throw kConflict if a drain is emptying any of the places, or two stagings have them.
  Task<api::Drain> start(api::StageRequest request, std::string actor);
  Task<api::Plan> plan(api::StageRequest request);

 private:
  Coordinator& coordinator_;
  Records& records_ = coordinator_.records();
};

}  // namespace gangway::control
