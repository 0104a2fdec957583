#include "base/pool.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <thread>

#include "base/bytes.h"

namespace gangway {
namespace {

void use_openssl_on_a_pool() {
  run([] { return blocking().run([] { random_id(); }); });
}

// Handlers run in reverse order, so this one comes after any that OpenSSL's first use adds.
void exit_and_work_on() {
  std::atexit([] { std::thread(random_id).join(); });
  use_openssl_on_a_pool();
  std::exit(0);
}

TEST(Pool, ItsThreadsMayUseOpenSslWhileTheProcessExits) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // a new process, which has not used it yet
  EXPECT_EXIT(exit_and_work_on(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace gangway
