#include "rack/inbound_grants.h"

#include "support/members.h"

namespace gangway::rack {
namespace {

constexpr size_t kAsks = 500;
constexpr size_t kBytes = 2 * kMiB;

// The test plays the other rack's leader, which grants whatever is asked.
class InboundGrantsTest : public testing::Test {
 protected:
  struct Heard {
    void note(const proto::ReleaseGrant& report) { unused += report.unused(); }

    uint32_t idle_percent = 0;
    size_t asks_passed_on = 0;
    uint64_t granted = 0, unused = 0;
  };

  InboundGrantsTest() {
    net::Network& other = members_.host("b1");
    other.router().on<proto::AskGrant>(
        net::Allow::kHosts, [&heard = heard_](auto& ask, auto&) -> Task<proto::Grant> {
          heard.asks_passed_on += ask.urgency() == proto::AskGrant::CATCHING_UP;
          heard.granted += ask.bytes();
          heard.note(ask.release());
          proto::Grant grant;
          grant.set_bytes(ask.bytes());
          grant.set_idle_percent(heard.idle_percent);
          co_return grant;
        });
    other.router().on<proto::ReleaseGrant>(
        net::Allow::kHosts, [&heard = heard_](auto& report, auto&) -> Task<proto::Done> {
          heard.note(report);
          co_return proto::Done();
        });
    proto::Holdings none;
    account_->use(result_of(members_.host("a1").dial("b1", other.address())), none);
  }

  void take_all() {
    proto::AskGrant request;
    request.set_bytes(kBytes);
    request.set_urgency(proto::AskGrant::CATCHING_UP);
    for (size_t taken = 1; taken <= kAsks; ++taken) {
      ASSERT_EQ(result_of(grants_->take(request, 10e9)).bytes(), kBytes);
      ASSERT_LE(taken * kBytes, heard_.granted - heard_.unused);
    }
  }

  Members members_;
  Heard& heard_ = forever<Heard>();
  const std::shared_ptr<GrantAccount> account_ = std::make_shared<GrantAccount>("b");
  const std::shared_ptr<InboundGrants> grants_ = std::make_shared<InboundGrants>(account_);
};

TEST_F(InboundGrantsTest, ComeFromAStockWhileThatUplinkHasRoomAndTheRestGoesBack) {
  heard_.idle_percent = 50;
  take_all();
  EXPECT_LT(heard_.asks_passed_on, kAsks / 2);
  run_until([&] { return heard_.granted - heard_.unused == kAsks * kBytes; });
}

TEST_F(InboundGrantsTest, AreAskedForOneByOneWhileThatUplinkIsNearlyFull) {
  heard_.idle_percent = 10;
  take_all();
  EXPECT_EQ(heard_.asks_passed_on, kAsks);
  EXPECT_EQ(heard_.granted, kAsks * kBytes);
}

}  // namespace
}  // namespace gangway::rack
