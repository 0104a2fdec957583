#pragma once

#include <set>

#include "base/async.h"
#include "base/file.h"

namespace gangway::dedup {

// The memory of one page cache, as two files that have no names and lie on no disk.
struct CacheFiles {
  std::shared_ptr<const File> pages;   // for a vault::Arena
  std::shared_ptr<const File> labels;  // for CacheLabels
};

// Keeps the files of a host's page caches while no daemon runs. Loop only.
class CacheHolder {
 public:
  // For the next daemon. Its systemd unit returns in half a second, and an upgrade in some seconds.
  static constexpr Duration kHeldFor = 1min;

  virtual ~CacheHolder() = default;

  // The gangs for which an earlier daemon has left files, until those are opened or dropped.
  virtual std::set<std::string> left() const = 0;
  // Returns those files, which stay held, or else empty ones. Throws Error.
  virtual Task<CacheFiles> open(std::string gang) = 0;
  // From now on they outlast this daemon. It may be repeated. Throws Error.
  virtual void hold(const std::string& gang, const CacheFiles& files) = 0;
  virtual void drop(const std::string& gang) = 0;  // whether or not it has any

  // An empty file like `pages`, which ends with this daemon. Null if it makes none. Throws Error.
  virtual std::shared_ptr<const File> make_scratch() { return nullptr; }
};

}  // namespace gangway::dedup
