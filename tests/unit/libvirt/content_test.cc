#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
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

class KeptDigests : public testing::Test {
 protected:
  KeptDigests() { replace_file(image_, "first"); }
  ~KeptDigests() override { std::filesystem::remove(image_); }

  std::optional<std::string> await_digest() const { return poll_digest(image_, now() + 60s); }

  // The clock of file systems is coarse.
  void change_ctime() const {
    const auto stamp = [&] {
      struct stat status{};
      ::stat(image_.c_str(), &status);
      return std::pair(status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
    };
    for (const auto before = stamp(); stamp() == before;) ::chmod(image_.c_str(), 0600);
  }

  const Path image_ = Path(testing::TempDir()) / ("digest-" + std::to_string(::getpid()));
};

TEST_F(KeptDigests, TakeHolesForZerosWithoutReadingThem) {
  const auto bytes_read = [] {
    std::string name;
    uint64_t bytes = 0;
    std::ifstream("/proc/self/io") >> name >> bytes;
    return bytes;
  };
  std::string content(64 * kMiB + 7, '\0');
  content.replace(0, 5, "first");
  content[20 * kMiB - 1] = 'x';
  std::filesystem::resize_file(image_, content.size());
  File::open(image_, O_WRONLY).write_at(20 * kMiB - 1, as_bytes(std::string_view("x")));
  const uint64_t before = bytes_read();
  const auto of_sparse = await_digest();
  EXPECT_LT(bytes_read() - before, 12 * kMiB);
  replace_file(image_, content);
  EXPECT_EQ(await_digest(), of_sparse);
  content[40 * kMiB] = 'y';
  replace_file(image_, content);
  EXPECT_NE(await_digest(), of_sparse);
}

TEST_F(KeptDigests, OutlastALabelling) {
  const auto digest = await_digest();
  const auto labelling = expect_labelling({image_});
  change_ctime();
  EXPECT_EQ(poll_digest(image_), digest);
}

TEST_F(KeptDigests, DoNotOutlastAnOverwritingBeforeTheLabelling) {
  const auto digest = await_digest();
  const auto written = std::filesystem::last_write_time(image_);
  std::ofstream(image_) << "other";
  std::filesystem::last_write_time(image_, written);
  change_ctime();
  const auto labelling = expect_labelling({image_});
  EXPECT_NE(await_digest(), digest);
}

}  // namespace
}  // namespace gangway::libvirt
