#pragma once

#include "cli/client.h"
#include "proto/roll.pb.h"

namespace gangway::cli {

struct RollCommands {
  std::string run;
  std::string check;   // empty if there is none
  bool quiet = false;  // no progress is printed, and the commands print to standard error
};

// Advances a roll that this client has taken over, and runs its commands as the coordinator allows.
// Returns once the roll has ended or stopped, and no command runs.
api::Roll run_roll(Client& client, api::Roll roll, const RollCommands& commands);

}  // namespace gangway::cli
