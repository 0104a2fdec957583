// Keeps the source's libvirt from changing the owners of its spare copy's files (owners.h).
//
// A lock ends with its daemon, and a libvirt with `remember_owner = 0` heeds none. But libvirt
// passes over a file on a read-only mount. So each such file is mounted onto itself, read-only, for
// as long as the source's copy is spare. That affects only this host, and needs no daemon.
//
// Any thread may call. No call throws, or waits long for storage that hangs.
#pragma once

#include <memory>

#include "base/file.h"

namespace gangway::guest::libvirt {

class Shield {
 public:
  explicit Shield(const Path& directory);  // the instance's

  void raise() const;
  void lower() const;  // whichever daemon has raised it

  // For a daemon that starts: those whose directories have been lost with `run_dir`.
  static void lower_forgotten(const Path& run_dir);

 private:
  struct State;

  void set(bool is_wanted) const;

  const std::shared_ptr<State> state_;
};

}  // namespace gangway::guest::libvirt
