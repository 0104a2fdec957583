#include <gtest/gtest.h>
#include <sys/mount.h>

#include <thread>

#include "guest/libvirt/hold.h"
#include "guest/libvirt/migration/own_images.h"
#include "support/scratch.h"

namespace gangway::guest::libvirt {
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

  OwnImages images_of(const std::string& instance) const {
    proto::LibvirtDomain domain;
    domain.set_uuid("u");
    fs::create_directories(run_dir_ / instance);
    return {run_dir_ / instance, domain, Process(0, File())};
  }
  OwnImages begin_move(const std::string& instance) const {
    OpenDisk disk{.path = image_, .descriptor = image_};
    disk.facts.set_written(true);
    OwnImages images = images_of(instance);
    images.keep({disk});
    return images;
  }
  // The lists stay, as if the source's daemon had died before it tidied up.
  void leave_lists_of(const std::string& instance) const {
    const OwnImages images = begin_move(instance);
    const Path list = run_dir_ / instance / "images";
    const std::string text = read_file(list);
    images.settle();
    replace_unsynced_file(list, text);
    replace_unsynced_file(make_path_beside_libvirt(instance + ".images"), text);
  }
  bool has_link() const { return fs::hard_link_count(image_) == 2; }

  const Scratch scratch_;
  const Path image_ = scratch_ / "image", run_dir_ = scratch_ / "run";
};

TEST_F(LinksOfMoves, AnEarlierSourceLeavesTheLinkOfALaterMove) {
  test([&] {
    leave_lists_of("earlier");
    const OwnImages later = begin_move("later");
    images_of("earlier").settle();
    EXPECT_TRUE(has_link());
    later.settle();
    EXPECT_FALSE(has_link());
  });
}

TEST_F(LinksOfMoves, AForgottenListLeavesTheLinkOfALaterMove) {
  test([&] {
    leave_lists_of("earlier");
    fs::remove_all(run_dir_);
    const OwnImages later = begin_move("later");
    remove_forgotten_links(run_dir_);
    EXPECT_TRUE(has_link());
    later.settle();
    EXPECT_FALSE(has_link());
  });
}

}  // namespace
}  // namespace gangway::guest::libvirt
