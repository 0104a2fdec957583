#pragma once

#include <optional>

#include "base/file.h"
#include "base/units.h"

namespace gangway::move {

// Says for how long a move has kept its guest paused at this end, so that even the next daemon can
// report that. It is a file in the instance's directory, and does not outlast the boot. It is only
// for statistics, so no call throws, or waits for a disk.
struct PauseNote {
  uint64_t move = 0;
  Time began;
  Time ended = Time::max();

  Duration length() const { return std::min(ended, now()) - began; }

  void write(const Path& directory) const;
  static std::optional<PauseNote> read(const Path& directory);
  static void end(const Path& directory, Time at = now());  // unless it has ended, or there is none
  static void remove(const Path& directory);
};

}  // namespace gangway::move
