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
  Time seen_paused = now();    // for the last time
  bool is_end_unseen = false;  // `ended` is then only the earliest that it can have been

  Duration length() const { return std::min(ended, now()) - began; }

  void write(const Path& directory) const;
  static std::optional<PauseNote> read(const Path& directory);
  // These three do nothing if it has ended, or there is none. The first comes just before a resume,
  // in which the daemon may die. The last is for a guest that is found to have run.
  static void renew(const Path& directory);
  static void end(const Path& directory, Time at = now());
  static void end_unseen(const Path& directory);
  static void remove(const Path& directory);
};

}  // namespace gangway::move
