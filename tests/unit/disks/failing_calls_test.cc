// Each look and each sync fails in turn, in each step that renames, syncs or deletes a disk.
#include <fcntl.h>

#include "disks/custody.h"
#include "disks/hints.h"
#include "support/scratch.h"
#include "support/sweep.h"

namespace gangway::disks {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::EndsWith;
using testing::IsEmpty;

constexpr uint64_t kMove = 0xabc;

class DisksWithFailingCalls : public testing::Test {
 protected:
  DisksWithFailingCalls() {
    domain_.add_local_files()->set_path("/images/db");
    domain_.mutable_local_files(0)->set_is_written(true);
    hidden_ = hidden_name(kMove, domain_, 0);
  }

  void start_with(const std::string& name) const {
    fs::remove_all(images_);
    fs::create_directory(images_);
    scratch_.write("images/" + name, "disk");
  }
  void start_torn() const {
    start_with(hidden_);
    custody().mark_torn(place("db"), File::open(images_ / hidden_, O_RDONLY));
    custody().lend_names();
  }
  void start_whole() const {
    start_torn();
    custody().take_names_back();
    custody().mark_whole(1);
  }
  Place place(const std::string& name) const {
    return directories_.find("/images/" + name).value();
  }
  std::set<std::string> copies() const {
    std::set<std::string> names;
    for (const Path& file : fs::directory_iterator(images_)) {
      if (read_file(file).starts_with("disk")) names.insert(file.filename());
    }
    return names;
  }
  Custody custody() const { return {directories_, kMove, domain_}; }

  // As in a daemon, a step that throws is repeated.
  void sweep_to(const std::function<void()>& prepare, const std::function<void()>& step,
                const auto& end) const {
    sweep(scratch_path_, prepare, step, [&](bool has_thrown) {
      if (has_thrown) step();
      EXPECT_THAT(copies(), end);
    });
  }

  const Scratch scratch_;
  const Path images_ = scratch_ / "images", scratch_path_ = images_.parent_path();
  const Directories directories_{{"/images"}, scratch_path_};
  proto::GuestDefinition guest_;
  proto::LibvirtDomain& domain_ = *guest_.mutable_libvirt();
  std::string hidden_;
};

TEST_F(DisksWithFailingCalls, ASourceThatAbortsHasItsDisk) {
  const auto leave = [&] {
    custody().hide(place("db"), File::open(images_ / "db", O_RDONLY));
    custody().sync();
  };
  sweep(
      scratch_path_, [&] { start_with("db"); }, leave,
      [&](bool has_thrown) {
        EXPECT_TRUE(has_thrown || copies() == std::set{hidden_});
        custody().claim();
        EXPECT_THAT(copies(), ElementsAre("db"));
      });
}

TEST_F(DisksWithFailingCalls, AWinnerGetsItsDisk) {
  sweep_to([&] { start_with(hidden_); }, [&] { custody().claim(); }, ElementsAre("db"));
  sweep_to([&] { start_whole(); }, [&] { custody().claim(); }, ElementsAre("db"));
}

TEST_F(DisksWithFailingCalls, ALoserKeepsItsCopyUnderAnotherName) {
  sweep_to([&] { start_with(hidden_); }, [&] { custody().give_up(Custody::Fate::kOld, "b"); },
           ElementsAre(EndsWith(".old")));
  sweep_to([&] { start_whole(); }, [&] { custody().give_up(Custody::Fate::kKept); },
           ElementsAre(EndsWith(".kept")));
}

TEST_F(DisksWithFailingCalls, ATornCopyNeverOutlastsItsMark) {
  const auto remove = [&] {
    for (const Torn& torn : find_torn(directories_)) remove_torn(torn.mark);
  };
  sweep(
      scratch_path_, [&] { start_torn(); }, remove,
      [&](bool) {
        remove();
        EXPECT_THAT(copies(), IsEmpty());
      });
  sweep_to([&] { start_torn(); }, [&] { custody().give_up(Custody::Fate::kKept); }, IsEmpty());
  start_torn();
  expect_no_other_answer(scratch_path_, [&] { return custody().why_missing(); });
}

TEST_F(DisksWithFailingCalls, NoNameStaysThatCouldNotBeSynced) {
  const auto link = [&] { place("base").link_from(File::open(images_ / "copy", O_RDONLY)); };
  sweep(
      scratch_path_, [&] { start_with("copy"); }, link,
      [&](bool has_thrown) { EXPECT_EQ(copies().contains("base"), !has_thrown); });
}

// By then it may have the names of a move, and an abort makes a hint of it again.
TEST_F(DisksWithFailingCalls, NoLaterAttemptFindsWhatCouldNotBeSynced) {
  start_torn();
  proto::FileFacts facts;
  facts.set_size(4);
  {
    const Copy copy(find_regular_file(place("db")), "db", facts);
    bool has_thrown = false;
    EXPECT_THAT(fail_nth_call(
                    1, scratch_path_, [&] { copy.sync(); }, has_thrown),
                testing::StartsWith("fdatasync"));
    EXPECT_TRUE(has_thrown);
  }
  give_up_as_hints(directories_, "d-1", kMove, guest_);
  EXPECT_THAT(copies(), IsEmpty());
}

}  // namespace
}  // namespace gangway::disks
