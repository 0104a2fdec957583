// Which hosts are asked whether they could run a drain's domains, and what their answers cost.
#include "domains_fixture.h"

namespace gangway::control {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// 24 domains leave the rack `from`. Each of the racks t0 to t7 has room for all of them.
class HostChecksTest : public DomainsTest {
 protected:
  static constexpr int kDomains = 24, kRacks = 8, kHosts = 4;

  Task<> prepare(bool has_own_directories = false) {
    co_await racks_->add_rack("from", 2, kDomains * kGuest, /*with_libvirt=*/true);
    for (int rack = 0; rack < kRacks; ++rack) {
      co_await racks_->add_rack(fmt::format("t{}", rack), kHosts, kDomains * kGuest,
                                /*with_libvirt=*/true);
      for (int i = 1; i <= kHosts; ++i) hosts_.push_back(fmt::format("t{}-h{:02}", rack, i));
    }
    for (int i = 0; i < kDomains; ++i) {
      proto::LibvirtDomain& domain = *racks_
                                          ->start_domain(fmt::format("from-h0{}", 1 + i % 2),
                                                         fmt::format("d{}", i), 10 + i, kGuest)
                                          .mutable_libvirt();
      const std::string directory = has_own_directories ? fmt::format("/nfs/d{}", i) : "/nfs";
      domain.add_needs("bridge br0");
      domain.add_needs("storage 7f " + directory);
      domain.add_needs(fmt::format("write {}/disk-{}.qcow2", directory, i));
    }
    for (const char* rack : {"r1", "r2", "r3"}) co_await cordon(rack);
    co_await eventually([&] {
      return guests_in("from") == kDomains && cluster().inventory.silent_hosts().empty();
    });
  }

  void for_all(const std::function<void(SimulatedRacks::Libvirt&)>& change,
               std::string_view except = "none") {
    for (const std::string& host : hosts_) {
      if (!host.starts_with(except)) change(racks_->libvirt(host));
    }
  }
  size_t needs_asked() {
    size_t sum = 0;
    for_all([&](auto& libvirt) { sum += std::exchange(libvirt.needs, 0); });
    return sum;
  }
  Task<api::Plan> plan() { return drain_api().plan_drain(request("from")); }
  static Names destinations(const api::Plan& plan) {
    Names hosts;
    for (const api::PlannedMove& move : plan.moves()) hosts.insert(move.destination());
    return hosts;
  }
  Task<> expect_all_move() {
    const api::Drain done = co_await drain("from");
    EXPECT_EQ(done.moves().committed(), kDomains);
    EXPECT_EQ(done.moves().aborted(), 0);
  }

  std::vector<std::string> hosts_;
};

TEST_F(HostChecksTest, OnlyDestinationsAreAskedAndEachNeedOnce) {
  test([&]() -> Task<> {
    co_await prepare();
    const Names used = destinations(co_await plan());
    for (const std::string& host : hosts_)
      EXPECT_EQ(racks_->libvirt(host).needs > 0, used.contains(host)) << host;
    // A name and a disk for each domain, and the bridge and the storage for each destination.
    EXPECT_EQ(needs_asked(), 2 * kDomains + 2 * used.size());
  });
}

TEST_F(HostChecksTest, TheOneRackWithTheStorageIsFoundWithFewQuestions) {
  test([&]() -> Task<> {
    co_await prepare(/*has_own_directories=*/true);
    for_all([](auto& libvirt) { libvirt.lacks = "/nfs"; }, "t6");
    const api::Plan planned = co_await plan();
    EXPECT_THAT(destinations(planned), testing::Each(testing::StartsWith("t6")));
    EXPECT_THAT(planned.obstacles(), IsEmpty());
    EXPECT_LT(needs_asked(), 3 * (3 * kDomains + hosts_.size()));  // all to all would be 2,336
    co_await expect_all_move();
  });
}

TEST_F(HostChecksTest, AHostIsRuledOutOnlyByItsOwnAnswer) {
  test([&]() -> Task<> {
    co_await prepare(/*has_own_directories=*/true);
    for_all([](auto& libvirt) { libvirt.lacks = "/nfs"; });
    racks_->complete_answer = [](const proto::AskLibvirt& asked, proto::LibvirtAnswer& answer) {
      for (int i = 0; answer.host() == "t5-h03" && i < asked.needs_size(); ++i) {
        if (asked.needs(i).find("/nfs/d17") != std::string::npos) answer.mutable_lacks()->erase(i);
      }
    };
    const api::Plan planned = co_await plan();
    for (const api::PlannedMove& move : planned.moves()) {
      EXPECT_EQ(move.destination(), move.guest() == "d17" ? "t5-h03" : "");
      if (move.guest() != "d17") EXPECT_THAT(move.refused(), HasSubstr("31 more) has no /nfs"));
    }
    const api::Drain done = co_await drain("from");
    EXPECT_EQ(done.moves().committed(), 1);
    EXPECT_EQ(done.moves().refused(), kDomains - 1);
  });
}

TEST_F(HostChecksTest, APlanLooksBeyondItsShortlistOfRacksOnlyIfItMust) {
  test([&]() -> Task<> {
    co_await prepare();
    for (int rack = 0; rack < 45; ++rack) {  // these are roomier than t0 to t7
      co_await racks_->add_rack(fmt::format("u{}", rack), 2, 8 * kDomains * kGuest,
                                /*with_libvirt=*/true);
      for (int i = 1; i <= 2; ++i) hosts_.push_back(fmt::format("u{}-h{:02}", rack, i));
    }
    co_await coordinator().catch_up();
    co_await eventually([&] { return cluster().inventory.silent_hosts().empty(); });
    proto::DrainRecord record;
    record.add_places("from");
    Shortlist shortlist(cluster());
    const auto is_listed = [&](const auto& rack) { return shortlist.has(record, rack.first); };
    EXPECT_EQ(std::ranges::count_if(cluster().records.racks(), is_listed), 40);
    EXPECT_FALSE(shortlist.has(record, "t6"));

    for_all([](auto& libvirt) { libvirt.lacks = "br0"; }, "t6");
    co_await expect_all_move();
    EXPECT_EQ(guests_in("t6"), kDomains);
  });
}

TEST_F(HostChecksTest, TheDomainsOfAHostThatHangsGoElsewhere) {
  test([&]() -> Task<> {
    co_await prepare();
    const std::string hung = *destinations(co_await plan()).begin();
    racks_->libvirt(hung).hangs = true;
    const api::Plan planned = co_await plan();
    EXPECT_THAT(destinations(planned), testing::Each(testing::Not(testing::AnyOf(hung, ""))));
    EXPECT_THAT(planned.obstacles(), IsEmpty());
    co_await expect_all_move();
    EXPECT_EQ(guests_in(hung), 0);
    racks_->libvirt(hung).hangs = false;
  });
}

TEST_F(HostChecksTest, MovesStartWhileSlowStorageIsStillBeingLookedAt) {
  test([&]() -> Task<> {
    co_await prepare();
    for_all([](auto& libvirt) { libvirt.lookup = 400ms; });
    for (const char* host : {"t0-h03", "t0-h04"}) co_await cordon(host);
    racks_->complete_answer = [&](const proto::AskLibvirt& asked, proto::LibvirtAnswer& answer) {
      if (!asked.needs().empty()) racks_->libvirt(answer.host()).hangs = true;
    };
    const api::Drain started = co_await start(request("from", "t0"));
    co_await eventually([&] { return guests_in("t0") > 0; });
    EXPECT_GT(guests_in("from"), 0);
    racks_->complete_answer = nullptr;
    for_all([](auto& libvirt) { libvirt.hangs = false; });
    EXPECT_EQ((co_await finish(started)).moves().committed(), kDomains);
  });
}

}  // namespace
}  // namespace gangway::control
