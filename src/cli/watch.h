#pragma once

#include "cli/client.h"

namespace gangway::cli {

enum class Progress {
  kScreen,  // redrawn in place
  kLines,   // one now and then, for a pipe
  kNone,
};

// Shows a drain's progress until it has finished, however long the coordinator may be away, and
// returns its last state. Ctrl-C ends the program, saying that the drain goes on.
api::Drain watch(Client& client, api::Drain drain, Progress progress);

}  // namespace gangway::cli
