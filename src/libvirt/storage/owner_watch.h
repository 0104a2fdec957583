// Gives a file back to its owner as soon as this host has given it to root.
//
// That is the last guard in a Prepare that fails for a reason that checks/labelled_files.h cannot
// foresee. The guest's writes may fail in between.
#pragma once

#include <sys/stat.h>

#include <future>
#include <map>
#include <vector>

#include "base/file.h"

namespace gangway::libvirt {

class OwnerWatch {
 public:
  // Notes the owners, which blocks. The watch lasts until the object ends, and then looks once
  // more.
  explicit OwnerWatch(const std::vector<Path>& paths);

  const std::map<Path, struct stat>& noted() const { return noted_; }  // those that are not root's

 private:
  std::map<Path, struct stat> noted_;
  std::promise<void> end_;
};

}  // namespace gangway::libvirt
