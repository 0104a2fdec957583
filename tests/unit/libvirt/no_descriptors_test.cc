// A list that cannot be opened just now must not count as an empty one.
#include <gtest/gtest.h>
#include <sys/resource.h>

#include "libvirt/storage/identity.h"
#include "libvirt/storage/owners.h"

namespace gangway::libvirt {
namespace {

class NoDescriptors : public testing::Test {
 protected:
  NoDescriptors() {
    replace_unsynced_file(folder_ / "owners", "a file");
    getrlimit(RLIMIT_NOFILE, &limit_);
    system_error("");  // a sanitizer needs a pipe when it first sees a type of object
  }
  ~NoDescriptors() override { std::filesystem::remove_all(folder_); }

  // Only for so long, since sanitizers need descriptors too.
  template <typename Work>
  auto without_descriptors(Work work) -> std::optional<decltype(work())> {
    const rlimit none{0, limit_.rlim_max};
    std::optional<decltype(work())> result;
    setrlimit(RLIMIT_NOFILE, &none);
    try {
      result = work();
    } catch (const Error&) {
      result.reset();
    }
    setrlimit(RLIMIT_NOFILE, &limit_);
    return result;
  }

  std::string pattern_ = std::filesystem::temp_directory_path() / "gangway-lists-XXXXXX";
  const Path folder_ = mkdtemp(pattern_.data());
  rlimit limit_{};
};

TEST_F(NoDescriptors, ACopyStillOwnsItsDisks) {
  const OwnerLock owners(folder_ / "owners");
  EXPECT_NE(without_descriptors([&] { return owners.has_files(); }), std::optional(false));
}

TEST_F(NoDescriptors, NoStorageIsTakenForLocal) {
  ASSERT_TRUE(storage_identity(folder_));
  EXPECT_FALSE(without_descriptors([&] { return storage_identity(folder_); }).has_value());
}

}  // namespace
}  // namespace gangway::libvirt
