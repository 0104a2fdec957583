// Makes one look at a file, or one sync, fail with EIO. A test program is linked with this library.
// A lab preloads it, and its daemons then share the plan in the file that FAILING_CALLS names: see
// tests/e2e/test_failing_calls.py.
#pragma once

#include <atomic>
#include <cstdint>

namespace gangway {

struct FailingCalls {
  std::atomic<int64_t> left;  // the call that brings this down to 0 fails
  char part[248];             // only a call whose path has this part counts
  char failed[256];           // "CALL PATH"
};

FailingCalls& failing_calls();

}  // namespace gangway
