// What the dry run makes of its hosts' answers about copies of a base image.
#include <absl/strings/match.h>
#include <gmock/gmock.h>

#include "control/coordinator/reconciler.h"
#include "fixture.h"

namespace gangway::control {
namespace {

using testing::HasSubstr;
using testing::Not;

class CopyComparisonTest : public CoordinatorTest {
 protected:
  void start_domain(const std::string& name, uint64_t number, const std::string& host = "r3-h01") {
    proto::GuestDefinition& domain = racks_->start_domain(host, name, number, kGuest);
    domain.mutable_libvirt()->add_needs("content local-1/2 /images/base.img");
    for (const std::string& need : more_needs_) domain.mutable_libvirt()->add_needs(need);
  }

  // r3-h01 runs the domain `based`, and r2-h01 could run it.
  Task<> prepare() {
    racks_->complete_answer = [this](const proto::AskLibvirt& asked, proto::LibvirtAnswer& answer) {
      for (int i = 0; i < asked.needs_size(); ++i) {
        const std::string kind = asked.needs(i).substr(0, asked.needs(i).find(' '));
        if (!answers_.contains(kind)) continue;
        (*answer.mutable_lacks())[i] = answers_[kind];
        is_comparing_ = true;
      }
    };
    for (const auto* name : {"r2-h01", "r3-h01"}) co_await racks_->add_libvirt(name);
    co_await coordinator().catch_up();
    start_domain("based", 1);
  }

  Task<std::string> obstacles() {
    const api::Plan plan = co_await drain_api().plan_drain(request("r3-h01", "r2"));
    co_return fmt::format("{}", fmt::join(plan.obstacles(), "; "));
  }

  // A slow answer is an obstacle too, so the dry run is repeated.
  Task<> expect_obstacles(testing::Matcher<std::string> expected) {
    std::string said;
    for (const Time deadline = now() + kTimeout; now() < deadline;) {
      is_comparing_ = false;
      said = co_await obstacles();
      if (is_comparing_ && expected.Matches(said)) co_return;
    }
    ADD_FAILURE() << said;
  }

  Task<> expect_to_await(std::string kind, std::string host) {
    answers_[kind] = "?40";
    co_await prepare();
    const api::Drain started = co_await start(request("r3-h01", "r2"));
    co_await eventually([&] {
      const api::Drain drain = drain_api().report(started.id()).drain();
      return absl::StrContains(
          drain.DebugString(),
          "base.img on " + host + " is being read, to compare it with its copy (40%)");
    });
    EXPECT_TRUE(control_->ledger.moves.all().empty());
    answers_[kind] = "=12";
    EXPECT_TRUE((co_await finish(started)).safe_to_switch_off());
  }

  std::map<std::string, std::string> answers_;  // by the kind of need
  std::vector<std::string> more_needs_;
  bool is_comparing_ = false;
};

TEST_F(CopyComparisonTest, AHostThatCannotReadItsCopyIsNamed) {
  test([&]() -> Task<> {
    co_await prepare();
    answers_["duplicate"] = "!";
    answers_["original"] = "=12";
    co_await expect_obstacles(HasSubstr("r2-h01 cannot read /images/base.img"));
  });
}

TEST_F(CopyComparisonTest, ADrainWaitsWhileAnImageOfTheNextBootIsRead) {
  test([&]() -> Task<> {
    more_needs_ = {"unopened /images/base.img"};
    answers_["original"] = "=12";
    co_await expect_to_await("duplicate", "r2-h01");
  });
}

TEST_F(CopyComparisonTest, ADrainWaitsWhileAnOpenImageIsRead) {
  test([&]() -> Task<> {
    answers_["original"] = "=12";
    co_await expect_to_await("duplicate", "r2-h01");
  });
}

TEST_F(CopyComparisonTest, ADrainWaitsWhileASourceReadsAnImageThatHasNoCopy) {
  test([&]() -> Task<> {
    more_needs_ = {"unopened /images/base.img"};
    co_await expect_to_await("original", "r3-h01");
  });
}

TEST_F(CopyComparisonTest, ADrainOrdersNoMoveToAHostWithAnotherImageForTheNextBoot) {
  test([&]() -> Task<> {
    more_needs_ = {"unopened /images/base.img"};
    answers_["duplicate"] = "=34";
    answers_["original"] = "=12";
    co_await prepare();
    EXPECT_THAT((co_await drain("r3-h01", "r2")).DebugString(), HasSubstr("with other content"));
    EXPECT_TRUE(control_->ledger.moves.all().empty());
  });
}

// A source that hears nothing from a host gets no second move to it, so some leave their plan.
TEST_F(CopyComparisonTest, AnOrderToAHostThatThePlanDidNotChooseIsNotWithdrawn) {
  test([&]() -> Task<> {
    constexpr int kSources = 2, kHosts = 8, kDomains = 32;
    answers_["duplicate"] = answers_["original"] = "=12";
    co_await prepare();
    co_await racks_->add_rack("from", kSources, kDomains * kGuest, /*with_libvirt=*/true);
    co_await racks_->add_rack("to", kHosts, kDomains * kGuest, /*with_libvirt=*/true);
    for (int i = 0; i < kDomains; ++i)
      start_domain(fmt::format("d{}", i), 10 + i, fmt::format("from-h0{}", 1 + i % kSources));
    co_await eventually([&] { return guests_in("from") == kDomains && racks_->cap("to") > 0; });
    racks_->progress.set_is_silent(true);
    api::DrainRequest slow = request("from", "to");
    slow.set_cap_bits_per_second(300'000'000);
    EXPECT_EQ((co_await finish(co_await start(slow))).moves().committed(), kDomains);
    for (const auto& [name, move] : control_->ledger.moves.readable())
      EXPECT_NE(move.record.outcome(), proto::MoveRecord::NEVER_OPENED) << move.record.guest();
  });
}

TEST_F(CopyComparisonTest, ADomainThatLeavesDuringTheReadingIsNoObstacle) {
  test([&]() -> Task<> {
    co_await prepare();
    start_domain("other", 2);
    answers_["duplicate"] = answers_["original"] = "?";
    TaskGroup leaving;
    leaving.start([&]() -> Task<> {
      co_await eventually([&] { return is_comparing_; });
      racks_->libvirt("r3-h01").domains.erase(SimulatedRacks::uuid(2));
      answers_["duplicate"] = answers_["original"] = "=12";
    });
    std::string said;
    for (const Time deadline = now() + kTimeout; !is_comparing_ && now() < deadline;)
      said = co_await obstacles();
    co_await leaving.join();
    EXPECT_THAT(said, Not(HasSubstr("the domain other")));
  });
}

}  // namespace
}  // namespace gangway::control
