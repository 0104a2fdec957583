#include "rack/late_hosts.h"

#include <gmock/gmock.h>

namespace gangway::rack {
namespace {

// Each letter is a host, and a capital is its daemon after a restart.
class LateHosts : public testing::Test {
 protected:
  LateHosts() {
    view_.set_cap_bits_per_second(1);
    late_among("abcde");
  }

  std::string late_among(std::string_view hosts) {
    proto::RackView next = view_;
    next.clear_hosts();
    for (const char letter : hosts) {
      proto::RackView::Host& host = *next.add_hosts();
      host.set_name(std::string(1, static_cast<char>(std::tolower(letter))));
      host.set_incarnation(letter);
    }
    mark_late_hosts(view_, next);
    view_ = next;
    std::string late;
    for (const auto& host : view_.hosts()) late += host.late() ? host.name() : "";
    return late;
  }

  proto::RackView view_;
};

TEST_F(LateHosts, AreThoseThatJoinDuringADrainUntilItIsOver) {
  EXPECT_EQ(late_among("Abcde"), "");
  view_.add_gangs();
  EXPECT_EQ(late_among("Abcd"), "");
  EXPECT_EQ(late_among("AbcdE"), "e");
  EXPECT_EQ(late_among("ABcdE"), "be");
  view_.clear_gangs();
  EXPECT_EQ(late_among("ABcdE"), "");
}

TEST_F(LateHosts, AreMarkedByALeaderThatHasNotHeardOfDrainsYet) {
  view_.clear_cap_bits_per_second();
  EXPECT_EQ(late_among("Abcde"), "a");
}

TEST_F(LateHosts, AreFewerThanHalfOfTheRack) {
  view_.add_gangs();
  EXPECT_EQ(late_among("ABcde"), "ab");
  EXPECT_EQ(late_among("ABcd"), "");
}

}  // namespace
}  // namespace gangway::rack
