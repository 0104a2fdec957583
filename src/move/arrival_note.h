#pragma once

#include <optional>

#include "base/file.h"
#include "base/ids.h"
#include "base/units.h"

namespace gangway::move {

// What a destination knows of a guest from the arrival of its root until the ledger has heard how
// it started. The note outlasts the instance and the daemon, but not the boot.
//
// A domain that has run may have written to its disks, so its source's copy must never run again.
// Only a note can say that it has not run. Without one, it may have.
//
// Any thread may call, one at a time. The calls wait for no disk.
class ArrivalNote {
 public:
  enum class Stage {
    kNeverRan,    // Gangway has not made it run
    kMayHaveRun,  // it has been told to, and nobody has seen it run
    kStarted,     // it is running or suspended, as it was at its source
    kRefused,     // it has never run, and nobody can make it run any more
  };

  // `directory` is the instance's. It need not exist.
  ArrivalNote(const Path& directory, const std::string& guest, InstanceId instance);

  std::optional<Stage> stage() const { return stage_; }
  // How long the guest has stood still here. It grows until kStarted.
  Duration held() const;

  void write(Stage stage);  // the first call marks the arrival of the root
  void remove();

 private:
  const Path file_;
  const InstanceId instance_;
  std::optional<Stage> stage_;
  Time began_{};
  Time written_{};
};

}  // namespace gangway::move
