#pragma once

#include <map>

#include "base/async.h"
#include "base/file.h"
#include "proto/domains.pb.h"

namespace gangway::agent {

// This host's move files, by their domains' UUIDs. One that
// cannot be read has the move 0, and its UUID for a guest's name. Loop only.
class MoveFiles {
 public:
  explicit MoveFiles(Path directory);  // it reads them all, and blocks

  const std::map<std::string, proto::MoveFile>& all() const { return files_; }
  const proto::MoveFile* find(const std::string& uuid) const;
  Path path_of(const std::string& uuid) const { return directory_ / uuid; }

  // These three survive a loss of power. If the first throws, the file may exist, so it is listed.
  Task<> write(proto::MoveFile file);
  Task<> set_stamp(std::string uuid, uint64_t stamp);
  Task<> remove(std::string uuid);
  Task<> read_again(std::string uuid);  // an administrator may have removed it, or put it back

 private:
  const Path directory_;
  std::map<std::string, proto::MoveFile> files_;
};

}  // namespace gangway::agent
