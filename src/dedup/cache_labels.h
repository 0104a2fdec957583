#pragma once

#include "base/file.h"
#include "vault/arena.h"
#include "vault/frame.h"

namespace gangway::dedup {

// Says what a page cache's frames are and where they lie, for the next daemon. See docs/vault.md.
// Nothing here is proof: each page is hashed when it is read. One thread at a time.
class CacheLabels {
 public:
  struct Label {
    vault::Frame::Label frame;  // its kind and its fingerprints
    vault::Arena::Place place;
    size_t plain_size = 0;
    bool compress_to_spill = false;
  };
  struct Contents {
    size_t spilled = 0;            // so many frames came before these
    std::vector<Label> in_memory;  // oldest first
  };

  explicit CacheLabels(std::shared_ptr<const File> file) : file_(std::move(file)) {}

  // Once, before the others. It cuts the file off at the first label that is torn, and empties one
  // that another version has written. All of them throw Error.
  Contents read();
  void add(const Label& label);
  void note_spilled(size_t frames);  // in all; before their memory is used again

 private:
  const std::shared_ptr<const File> file_;
  uint64_t end_ = 0;
};

}  // namespace gangway::dedup
