#pragma once

#include "sim/fakes/store.h"

namespace gangway::sim {

// Puts an empty store, or a backup, in the place of the real one for a while.
class WrongStore {
 public:
  // Returns once every host has seen and saved a later moment than the backup's.
  void take_backup();
  bool has_backup() const { return backup_.has_value(); }

  // Returns after how long the real store is back.
  Duration serve_for(Duration length);

  // For a cluster at rest. No guest may start or end and no log may go, even as daemons restart.
  // If there is a `wiped` host, it comes back meanwhile with an empty disk, and so without a mark.
  void serve_and_audit(uint64_t default_cap, Machine* wiped);

 private:
  std::optional<Store> backup_;
};

}  // namespace gangway::sim
