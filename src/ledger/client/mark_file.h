#pragma once

#include "base/async.h"
#include "base/file.h"
#include "proto/ledger.pb.h"

namespace gangway::ledger {

// A host's high-water mark: the latest moment of the store that it has seen. The mark is saved in
// the background, so that no paused guest waits for a disk. It lives as long as the loop runs. Loop
// only.
class MarkFile {
 public:
  explicit MarkFile(Path path);  // blocks. With an empty path, nothing is saved

  const proto::StoreMark& get() const { return mark_; }  // its store is 0 if there is none
  void set(proto::StoreMark mark);

 private:
  Task<> save();

  const Path path_;
  proto::StoreMark mark_;
  bool unsaved_ = false;
  bool saving_ = false;
};

}  // namespace gangway::ledger
