#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "base/units.h"

namespace gangway::cli {

// One of the administrator's commands for a rack. It shares our terminal, so that it can ask for a
// password, and Ctrl-C reaches it. It runs on if we end. Make it only while the loop is at rest.
class Shell {
 public:
  // With `patience`, the command lasts until every process that it has started has ended. They may
  // outlive its shell by that long.
  Shell(const std::string& command, const std::string& rack, bool to_stderr,
        std::optional<Duration> patience);

  // Nothing while it runs, and then once as in api::AdvanceRoll::Outcome. Throws if its end will
  // never be known.
  std::optional<std::string> failure() const;

 private:
  std::string rack_;
  pid_t reaper_ = 0;
};

}  // namespace gangway::cli
