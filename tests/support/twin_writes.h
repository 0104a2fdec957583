#pragma once

#include <cstddef>

namespace gangway {

// While this lives, etcd gets this process's writes twice, and only the second copy is answered.
// A slow store does that by chance (etcd/hedge.h). Every other write to the same keys is spared, so
// that a caller who tries again gets through. The program must be linked with `--wrap`.
class TwinWrites {
 public:
  TwinWrites();
  ~TwinWrites();
  size_t count() const;  // of the writes whose first copy has succeeded
};

}  // namespace gangway
