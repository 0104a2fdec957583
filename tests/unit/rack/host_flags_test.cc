#include "rack/host_flags.h"

#include <gmock/gmock.h>

namespace gangway::rack {
namespace {

// Each letter is a host, and a capital is its daemon after a restart.
class HostFlags : public testing::Test {
 protected:
  HostFlags() {
    view_.set_cap_bits_per_second(1);
    without_shards("abcde");
  }

  std::string without_shards(std::string_view hosts, std::string_view slow = "") {
    proto::RackView next = view_;
    next.clear_hosts();
    for (const char letter : hosts) {
      proto::RackView::Host& host = *next.add_hosts();
      host.set_name(std::string(1, static_cast<char>(std::tolower(letter))));
      host.set_incarnation(letter);
      if (slow.find(letter) != slow.npos) host.set_slow(proto::SLOW_DISK);
    }
    flag_hosts(view_, next);
    view_ = next;
    std::string names;
    for (const auto& host : view_.hosts()) names += host.without_shards() ? host.name() : "";
    return names;
  }

  proto::RackView view_;
};

TEST_F(HostFlags, HostsThatJoinDuringADrainHaveNoShardsUntilItIsOver) {
  EXPECT_EQ(without_shards("Abcde"), "");
  view_.add_gangs();
  EXPECT_EQ(without_shards("Abcd"), "");
  EXPECT_EQ(without_shards("AbcdE"), "e");
  EXPECT_EQ(without_shards("ABcdE"), "be");
  view_.clear_gangs();
  EXPECT_EQ(without_shards("ABcdE"), "");
}

TEST_F(HostFlags, ALeaderThatHasNotHeardOfDrainsYetAssumesOne) {
  view_.clear_cap_bits_per_second();
  EXPECT_EQ(without_shards("Abcde"), "a");
}

TEST_F(HostFlags, FewerThanHalfOfTheRackGoWithoutShardsForJoiningLate) {
  view_.add_gangs();
  EXPECT_EQ(without_shards("ABcde"), "ab");
  EXPECT_EQ(without_shards("ABcd"), "");
}

TEST_F(HostFlags, ASlowHostLosesItsShardsForTheRestOfTheDrain) {
  view_.add_gangs();
  EXPECT_EQ(without_shards("abcde", "c"), "c");
  EXPECT_EQ(slowness_in(view_, "c"), proto::SLOW_DISK);
  EXPECT_EQ(without_shards("abcde"), "c");
  EXPECT_EQ(slowness_in(view_, "c"), proto::NOT_SLOW);
}

TEST_F(HostFlags, AtMostHalfAreSlowAndTheFirstStaySo) {
  view_.add_gangs();
  EXPECT_EQ(without_shards("abcde", "de"), "de");
  EXPECT_EQ(without_shards("abcde", "abcde"), "de");
  EXPECT_EQ(slowness_in(view_, "a"), proto::NOT_SLOW);
}

}  // namespace
}  // namespace gangway::rack
