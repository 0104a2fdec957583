#include "control/plan/need_answers.h"

#include <gtest/gtest.h>

namespace gangway::control {
namespace {

// Ten domains, each with a directory of its own. Twenty hosts lack that of the first.
class NeedAnswersTest : public testing::Test {
 protected:
  static constexpr int kHosts = 20;

  NeedAnswersTest() {
    for (int i = 0; i < 10; ++i) {
      proto::GuestDefinition& guest = guests_.emplace_back();
      guest.set_name(fmt::format("d{}", i));
      guest.mutable_libvirt()->set_name(guest.name());
      guest.mutable_libvirt()->set_digest(1);
      guest.mutable_libvirt()->add_needs(fmt::format("storage 7f /nfs/d{}", i));
      guest.mutable_libvirt()->add_needs(fmt::format("write /nfs/d{}/disk", i));
      answers_.of(guest);
    }
    for (int host = 0; host < kHosts; ++host) answer(0, 0, host, "lacks it");
  }

  bool answer(int guest, int need, int host, const std::string& reason) {
    return NeedAnswers::note(*answers_.of(guests_[guest])[need], std::to_string(host), reason);
  }

  NeedAnswers answers_;
  std::vector<proto::GuestDefinition> guests_;
};

TEST_F(NeedAnswersTest, AHostIsInDoubtUntilItHasMetOneNeedOfTheFamily) {
  EXPECT_EQ(answers_.of(guests_[1])[0]->doubted().size(), kHosts);
  EXPECT_TRUE(answer(2, 0, 5, ""));
  answer(3, 0, 5, "lacks it");
  EXPECT_FALSE(answers_.of(guests_[1])[0]->doubted().contains("5"));
}

TEST_F(NeedAnswersTest, AnExpectedRefusalDoesNotSetADomainApart) {
  answer(1, 0, 3, "lacks it");
  EXPECT_EQ(answers_.key_of(guests_[1]), answers_.key_of(guests_[2]));
  EXPECT_NE(answers_.key_of(guests_[0]), answers_.key_of(guests_[2]));
}

TEST_F(NeedAnswersTest, RefusalsOfDifferentNeedsAddUp) {
  for (int host = 0; host < kHosts; ++host) answer(1, host < 3 ? 0 : 1, host, "lacks it");
  const NeedAnswers::Needs telling = answers_.telling(guests_[1]);
  for (int host = 0; host < kHosts; ++host)
    EXPECT_NE(answers_.refusal(guests_[1], telling, std::to_string(host)), nullptr) << host;
}

}  // namespace
}  // namespace gangway::control
