#include <thread>

#include "support/loopback.h"

namespace gangway {
namespace {

// The pools' threads still work for one test when the next begins.
TEST(CapturedLog, MayBeginWhileAnotherThreadLogs) {
  constexpr int kLines = 200'000;
  const CapturedLog first;
  std::atomic<int> lines = 0;
  const auto log = [&] {
    while (++lines < kLines) spdlog::info("a line");
  };
  const std::jthread one(log), two(log), three(log);
  while (lines < kLines) const CapturedLog next;
}

}  // namespace
}  // namespace gangway
