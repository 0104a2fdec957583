// Keeps the source's libvirt from changing the owners of its spare copy's files (storage/owners.h).
//
// A lock ends with its daemon, and a libvirt with `remember_owner = 0` heeds none. But libvirt
// passes over a file on a read-only mount. So each such file is mounted onto itself, read-only, for
// as long as the source's copy is spare. That affects only this host, and needs no daemon.
//
// Any thread may call. No call throws, or waits long for storage that hangs.
#pragma once

#include <memory>

#include "base/file.h"

namespace gangway::libvirt {

class ReadOnlyMounts {
 public:
  explicit ReadOnlyMounts(const Path& notes);

  void add() const;
  void remove() const;  // whichever daemon has added them

 private:
  struct State;

  void set(bool is_wanted) const;

  const std::shared_ptr<State> state_;
};

}  // namespace gangway::libvirt
