#include "dedup/in_flight_pages.h"

#include <gmock/gmock.h>

namespace gangway::dedup {
namespace {

using Stage = InFlightPages::Stage;
using testing::ElementsAre;

void run_ready_tasks() {
  loop().restart();
  loop().poll();
}

TEST(InFlightPages, AreHeldByOneReservationUntilItEnds) {
  InFlightPages pages;
  const std::vector<page::Fingerprint> fingerprints{7, 8, 7};
  InFlightPages::Reservation second(pages, fingerprints);
  {
    InFlightPages::Reservation first(pages, fingerprints);
    EXPECT_TRUE(first.try_add(0, Stage::kPulling));
    EXPECT_TRUE(first.try_add(1, Stage::kClaiming));
    EXPECT_FALSE(first.try_add(2, Stage::kClaiming));
    EXPECT_FALSE(second.try_add(0, Stage::kClaiming));
    second.release({0, 1});
    EXPECT_THAT(pages.being_pulled(), ElementsAre(7));
  }
  EXPECT_TRUE(second.try_add(0, Stage::kClaiming));
}

TEST(InFlightPages, KeepANeighbourWaitingOnlyWhileTheyDependOnNoNeighbour) {
  InFlightPages pages;
  const std::vector<page::Fingerprint> fingerprints{7};
  InFlightPages::Reservation reservation(pages, fingerprints);
  reservation.try_add(0, Stage::kClaiming);
  TaskGroup neighbour;
  TaskGroup local;
  neighbour.start(pages.wait_until_past(Stage::kPulling, fingerprints));
  const std::array<page::Fingerprint, 1> seven{7};
  local.start(pages.wait_until_past(Stage::kCopying, seven));
  run_ready_tasks();
  EXPECT_EQ(neighbour.running(), 1);

  reservation.set_stage({0}, Stage::kCopying);
  run_ready_tasks();
  EXPECT_EQ(neighbour.running(), 0);
  EXPECT_EQ(local.running(), 1);

  reservation.release_all();
  run_ready_tasks();
  EXPECT_EQ(local.running(), 0);
}

}  // namespace
}  // namespace gangway::dedup
