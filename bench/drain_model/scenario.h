#pragma once

#include "base/file.h"
#include "placement/placement.h"

namespace gangway::model {

// A scenario file as the model needs it: the coordinator's view, and the truth beside it.
struct Scenario {
  struct Piece {  // one sample's worth of a guest's memory
    placement::Sample sample;
    double compressed_bytes;
  };
  struct Guest {
    std::vector<Piece> pieces;  // in the order in which they are offered
    double hot_bytes = 0;
  };
  placement::Problem problem;
  std::vector<Guest> guests;  // by mover
  int source_hosts = 0;
  double floor_seconds = 0;
};

// `host_speed` is what every host tells the coordinator of itself.
Scenario read_scenario(const Path& file, uint64_t seed, double host_speed);

}  // namespace gangway::model
