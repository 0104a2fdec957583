#include <fcntl.h>
#include <gtest/gtest.h>

#include <thread>

#include "base/units.h"
#include "libvirt/storage/content.h"

namespace gangway::libvirt {
namespace {

TEST(PolledDigests, TellOfAFileThatCannotBeRead) {
  const Path unreadable = "/proc/self/mem";  // nothing is mapped at its start
  const File held(::open(unreadable.c_str(), O_RDONLY | O_CLOEXEC), unreadable);  // keeps its inode
  std::optional<std::string> digest;
  for (const Time deadline = now() + 60s; !digest && now() < deadline;) {
    digest = poll_digest(unreadable);
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_EQ(digest, "");
  EXPECT_EQ(poll_digest(unreadable), "");
}

TEST(PolledDigests, TellOfAFileThatCannotBeOpened) {
  EXPECT_EQ(poll_digest("/proc/self/none"), "");
}

}  // namespace
}  // namespace gangway::libvirt
