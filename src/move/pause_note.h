#pragma once

#include <optional>

#include "base/file.h"
#include "base/units.h"

namespace gangway::move {

// Says since when a move has kept its guest paused at the source, so that the pause can be reported
// by whoever resumes the guest, even by the next daemon. It is a file in the instance's directory,
// and does not outlast the boot. It is only for statistics, so no call throws, or waits for a disk.
struct PauseNote {
  uint64_t move = 0;
  Time began;

  void write(const Path& directory) const;
  static std::optional<PauseNote> take(const Path& directory);  // reads and removes it
  static void remove(const Path& directory);
};

}  // namespace gangway::move
