#pragma once

#include <sys/stat.h>

#include <map>

#include "base/file.h"
#include "rack/member.h"

namespace gangway::agent {

// The read-only files that an open drain has put on this host for one domain alone. If a snapshot
// is merged during the drain, such a file becomes that domain's disk, and the copy here is only in
// its way. Any other file at a disk's path may be somebody's template. Loop only.
class PlacedFiles {
 public:
  explicit PlacedFiles(const rack::Member& member) : member_(member) {}

  void add(const Path& path, std::string gang, std::string uuid, const struct stat& status);
  void note_use(const Path& path, const std::string& uuid);  // by any move
  // Returns it as it was placed, and forgets it. If it then stays, plans are refused again.
  std::optional<struct stat> take(const Path& path, const std::string& gang,
                                  const std::string& uuid);
  // Whether that need of a plan is for a disk at such a path. Its move looks more closely.
  bool is_about_one(std::string_view need) const;

 private:
  struct Placed {
    std::string gang, uuid;
    struct stat status;
  };

  bool is_open(const std::string& gang) const;

  const rack::Member& member_;
  std::map<Path, Placed> files_;
};

}  // namespace gangway::agent
