#include "base/error.h"

#include <cstdlib>

namespace gangway {

void invariant_failed(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: invariant failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace gangway
