#include "dedup/bypass.h"

#include "proto/dedup.pb.h"
#include "support/loopback.h"

namespace gangway::dedup {
namespace {

using testing::ElementsAre;
using testing::Optional;

// A rack in which "server" has the shard of `page_`, and never answers a bypass.
class BypassTest : public testing::Test {
 protected:
  struct Host {
    net::Network& network;
    RackPeers peers;
    std::shared_ptr<Bypass> bypass = std::make_shared<Bypass>(peers, "d-1");
    std::vector<page::Fingerprint> stored = {};
    bool answers = true;
    bool lists = true;
  };

  BypassTest() {
    for (const char* name : {"server", "next", "paused", "other"}) add(name);
    host("server").answers = false;
    while (host("server").peers.server_of(shard_of(page_)) != 0) ++page_;
  }
  ~BypassTest() override {
    for (const auto& [name, each] : hosts_) each->bypass->stop();
  }

  Host& add(const std::string& name) {
    net::Network& network = loopback_.join({name, net::Identity::Role::kHost, "r1"});
    Host& host = forever<Host>(network, RackPeers(network, view_, changed_));
    route(host);
    proto::RackView::Host& entry = *view_.add_hosts();
    entry.set_name(name);
    entry.set_address(network.address());
    view_.set_id(view_.id() + 1);
    changed_.notify();
    return *(hosts_[name] = &host);
  }

  void route(Host& host) {
    net::Router& router = host.network.router();
    const auto rack = net::Allow::kOwnRack;
    CondVar& changed = changed_;
    router.on<proto::Bypass>(rack, [&](auto& request, net::Call& call) -> Task<proto::Bypassed> {
      co_await changed.until([&] { return host.answers; });
      co_return co_await host.bypass->answer(request, call.caller().name, [&](auto page) {
        return std::ranges::count(host.stored, page) > 0;
      });
    });
    router.on<proto::Witness>(rack, [&](auto& request, net::Call&) -> Task<proto::Witnessed> {
      co_await changed.until([&] { return host.answers; });
      co_return co_await host.bypass->witness(request);
    });
    router.on<proto::ListBypassed>(
        rack, [&](auto& request, net::Call&) { return host.bypass->list_won(request); });
    router.on<proto::ListShards>(
        rack, [&](auto& request, net::Call&) -> Task<proto::ShardContents> {
          co_await changed.until([&] { return host.lists; });
          proto::ShardContents reply;
          reply.set_shards(request.shards_size());
          reply.mutable_stored()->Add(host.stored.begin(), host.stored.end());
          co_return reply;
        });
  }

  Host& host(const std::string& name) { return *hosts_.at(name); }

  void start() {
    for (const auto& [name, each] : hosts_) each->bypass->start();
    for (const auto& [name, each] : hosts_) result_of(each->bypass->await_start());
    while (host("server").lists &&
           result_of(host("next").bypass->answer({}, "", nullptr)).listed_in_view() != view_.id()) {
      result_of(sleep(1ms));
    }
  }

  // Returns once all have answered who will.
  std::shared_ptr<Bypass::Attempt> attempt(const std::string& name = "paused") {
    const auto replies = std::make_shared<ptrdiff_t>(1);
    auto attempt = host(name).bypass->attempt({page_}, [replies] { ++*replies; });
    const auto answers = [](const auto& each) { return each.second->answers; };
    run_until([&] { return *replies == std::ranges::count_if(hosts_, answers); });
    return attempt;
  }

  proto::Witnessed tell_a_witness() {
    return result_of(host("server").bypass->tell_a_witness({&page_, 1}, 1ms));
  }

  Loopback loopback_;
  proto::RackView& view_ = forever<proto::RackView>();
  CondVar& changed_ = forever<CondVar>();
  std::map<std::string, Host*> hosts_;
  page::Fingerprint page_ = 1;
};

TEST_F(BypassTest, IsWonWithoutTheServerAndMakesTheWinnerEveryClaimantsRival) {
  start();
  EXPECT_THAT(attempt()->decide(0), Optional(std::string_view()));
  EXPECT_EQ(host("other").bypass->rival_for(page_), "paused");
  EXPECT_EQ(tell_a_witness().promised_to().at(0), "paused");
  EXPECT_EQ(attempt("other")->decide(0), std::nullopt);
}

TEST_F(BypassTest, IsNotWonWithoutAnotherHost) {
  start();
  host("other").answers = false;
  EXPECT_EQ(attempt()->decide(0), std::nullopt);
  host("server").answers = true;
  EXPECT_EQ(attempt()->decide(0), std::nullopt);
}

TEST_F(BypassTest, NamesAHostThatHasThePage) {
  start();
  host("other").stored = {page_};
  EXPECT_THAT(attempt()->decide(0), Optional(std::string_view("other")));
}

TEST_F(BypassTest, IsEndedByTheQuestionOfAHostThatHasWonTheClaim) {
  start();
  const auto undecided = attempt();
  EXPECT_THAT(result_of(host("other").bypass->ask("paused", {&page_, 1})).has(), ElementsAre());
  EXPECT_EQ(undecided->decide(0), std::nullopt);
}

TEST_F(BypassTest, IsRefusedForAPageOfWhichTheServerHasToldAnyWitness) {
  start();
  host("next").answers = false;
  tell_a_witness();
  host("next").answers = true;
  EXPECT_EQ(attempt()->decide(0), std::nullopt);
}

TEST_F(BypassTest, IsRefusedForAPageThatTheServerHadBeforeThisView) {
  host("server").stored = {page_};
  start();
  EXPECT_EQ(attempt()->decide(0), std::nullopt);
}

TEST_F(BypassTest, IsNotWonUntilTheServersPagesHaveBeenListed) {
  host("server").lists = false;
  start();
  EXPECT_EQ(attempt()->decide(0), std::nullopt);
}

TEST_F(BypassTest, IsNotWonOnceAHostHasJoined) {
  start();
  const auto undecided = attempt();
  add("new");
  EXPECT_EQ(undecided->decide(0), std::nullopt);
}

TEST_F(BypassTest, AHostThatJoinsLearnsWhatWasWon) {
  start();
  ASSERT_TRUE(attempt()->decide(0));
  Bypass& joined = *add("new").bypass;
  joined.start();
  result_of(joined.await_start());
  EXPECT_EQ(joined.rival_for(page_), "paused");
}

}  // namespace
}  // namespace gangway::dedup
