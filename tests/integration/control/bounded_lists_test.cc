// Lists that are too long for a drain's record.
#include "control/places/rack_steps.h"
#include "domains_fixture.h"

namespace gangway::control {
namespace {

using testing::Pair;
using testing::UnorderedElementsAre;

class BoundedLists : public DomainsTest {
 protected:
  Task<> define_shut_off(std::string host, int first, int count) {
    for (int number = first; number < first + count; ++number) {
      racks_->start_domain(host, fmt::format("off-{}", number), number, kGuest);
      racks_->libvirt(host).domains[SimulatedRacks::uuid(number)].set_state(
          proto::Inventory::Domain::SHUT_OFF);
    }
    co_await look_at(host);
  }
};

TEST_F(BoundedLists, APlanListsEveryShutOffDomainAndADrainCountsThem) {
  test([&]() -> Task<> {
    co_await define_shut_off(kSource, 100, 560);
    EXPECT_EQ((co_await drain_api().plan_drain(request("r3", "r2"))).inactive_domains_size(), 560);

    const api::Drain ended = co_await finish(co_await start(request("r3", "r2")));
    const auto has_totals = [&](int now) {
      return UnorderedElementsAre(Pair("left_inactive", 560), Pair("inactive_domains", now),
                                  Pair("inactive_domains on " + kSource, now));
    };
    EXPECT_EQ(ended.inactive_domains_size(), 500);
    EXPECT_THAT(ended.totals(), has_totals(560));
    co_await define_shut_off(kSource, 1000, 10);
    EXPECT_THAT(coordinator().reconciler()->progress(ended.id()).totals(), has_totals(570));

    // A coordinator that has never heard from the host goes by the record.
    co_await go_away(kSource);
    co_await depose();
    EXPECT_THAT(coordinator().reconciler()->progress(ended.id()).totals(), has_totals(560));
  });
}

TEST(StayedInARoll, CountsThoseThatItsDrainCouldNotList) {
  api::Drain drain;
  for (int i = 0; i < 60; ++i) drain.add_refusals();
  drain.add_gone();
  (*drain.mutable_totals())["gone"] = 700;
  api::Roll::Rack rack;
  note_stayed(rack, drain);
  EXPECT_EQ(rack.stayed_size(), 50);
  EXPECT_THAT(rack.totals(), UnorderedElementsAre(Pair("stayed", 760)));
}

}  // namespace
}  // namespace gangway::control
