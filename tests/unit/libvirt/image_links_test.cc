#include <gtest/gtest.h>
#include <sys/mount.h>

#include <thread>

#include "libvirt/migration/image_links.h"
#include "libvirt/migration/leftovers.h"
#include "libvirt/migration/notes.h"
#include "support/scratch.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

class LinksOfMoves : public testing::Test {
 protected:
  // The body has its own /run.
  void test(const std::function<void()>& body) {
    replace_unsynced_file(image_, "data");
    std::jthread([&] {
      if (::unshare(CLONE_NEWNS) != 0 || ::mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) != 0 ||
          ::mount("", "/run", "tmpfs", 0, nullptr) != 0) {
        GTEST_SKIP() << "needs a mount namespace";
      }
      fs::create_directories(kBesideLibvirt);
      body();
    }).join();
  }

  ImageLinks images_of(const std::string& instance) const {
    proto::LibvirtDomain domain;
    domain.set_uuid("u");
    fs::create_directories(notes_of(instance));
    replace_unsynced_file(notes_of(instance) / kDomainNote, domain.SerializeAsString());
    return {notes_of(instance), domain, guest::Process(0, File())};
  }
  // Its daemon dies at once.
  void begin_move(const std::string& instance) const {
    OpenDisk disk{.path = image_, .descriptor = image_};
    disk.facts.set_written(true);
    images_of(instance).keep({disk}, random_id());
  }
  size_t links() const { return fs::hard_link_count(image_) - 1; }

  const Scratch scratch_;
  const Path image_ = scratch_ / "image", run_dir_ = scratch_ / "run";
};

TEST_F(LinksOfMoves, AnEarlierSourceLeavesTheLinkOfALaterMove) {
  test([&] {
    begin_move("earlier");
    begin_move("later");
    images_of("earlier").settle();
    EXPECT_EQ(links(), 1);
    images_of("later").settle();
    EXPECT_EQ(links(), 0);
  });
}

TEST_F(LinksOfMoves, AForgottenListLeavesTheLinkOfALaterMove) {
  test([&] {
    begin_move("earlier");
    fs::create_directories(run_dir_ / "later");
    begin_move("later");
    tidy_forgotten("", run_dir_, Forgotten::kAll);
    EXPECT_EQ(links(), 1);
    images_of("later").settle();
    EXPECT_EQ(links(), 0);
  });
}

}  // namespace
}  // namespace gangway::libvirt
