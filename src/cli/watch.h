#pragma once

#include "cli/client.h"

namespace gangway::cli {

enum class Progress {
  kScreen,  // redrawn in place
  kLines,   // one now and then, for a pipe
  kNone,
};

// Shows a drain's progress until it has finished, and returns its last state. It waits for an
// unreachable coordinator without limit. Ctrl-C ends the program, with a message that the drain
// continues.
api::Drain watch(Client& client, api::Drain drain, Progress progress);
Progress progress_for(bool json);  // and for what standard output is

}  // namespace gangway::cli
