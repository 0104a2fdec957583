#pragma once

#include <mutex>

#include "base/error.h"
#include "base/units.h"

namespace gangway::libvirt {

// Remembers why an instance's moves have failed, if the next would fail for the same reason. Each
// would cost the guest a pause. Any thread may call.
class LearnedObstacles {
 public:
  Error note(std::string reason);  // returns the error for the move that has found it out
  void note_if_lasting(const Error& error);

  std::string recent();  // empty if there is none

 private:
  std::mutex mutex_;  // for the rest
  std::string recent_;
  Time stands_until_;
};

}  // namespace gangway::libvirt
