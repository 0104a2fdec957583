#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"

namespace gangway {

struct CommandResult {
  std::optional<int> status;  // absent if it did not exit by itself
  std::string output;         // the last line that it printed, or else what became of it
  bool is_silent = false;     // it has exited, and printed nothing
};

// With kKill a shell starts the program, so one that cannot be run exits with 126 or 127. The
// program then has a session of its own, and whatever kills it kills that whole session.
enum class IfWeDie { kRunOn, kKill };

// Runs an administrator's program, which is looked for in PATH. `environment` ("NAME=value") is
// added to ours. At the timeout it is killed, with its process group. It blocks, and does not
// throw.
CommandResult run_command(std::vector<std::string> command, std::vector<std::string> environment,
                          Duration timeout, IfWeDie if_we_die = IfWeDie::kRunOn);

}  // namespace gangway
