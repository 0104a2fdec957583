// A test program leaves as the daemon does, without the destructors of statics. The pools' threads
// may still be at work for the last test, and use what those would free, such as the logger.
#include <gmock/gmock.h>

#include <cstdio>
#include <cstdlib>

extern "C" [[gnu::weak]] void __lsan_do_leak_check();  // NOLINT: the sanitizer's, if there is one

int main(int argc, char** argv) {
  testing::InitGoogleMock(&argc, argv);
  const int status = RUN_ALL_TESTS();
  std::fflush(nullptr);
  if (__lsan_do_leak_check != nullptr) __lsan_do_leak_check();
  std::_Exit(status);
}
