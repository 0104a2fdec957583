#include "dedup/resend_count.h"

#include <random>

#include "support/loopback.h"

namespace gangway::dedup {
namespace {

using testing::HasSubstr;
using testing::Pair;
using vault::Origin;

// Three hosts. Each has its own frames and those of the next, which take several replies to list.
class CountOfResends : public testing::Test {
 protected:
  static constexpr size_t kHosts = 3;
  static constexpr size_t kFramesOfHost = 2 * CoreTransferLog::kFramesInReply + 5;
  static constexpr size_t kPagesInFrame = 7;

  struct Host {
    net::Network& network;
    RackPeers peers;
    CoreTransferLog record;
    size_t fingerprints_sent = 0;
    size_t parts_counted = 0;
  };

  CountOfResends() {
    for (size_t i = 0; i < kHosts; ++i) add_host("h" + std::to_string(i));
    for (size_t i = 0; i < kHosts * kFramesOfHost; ++i) {
      std::vector<page::Fingerprint> frame(kPagesInFrame);
      std::ranges::generate(frame, std::ref(random_));
      pages_.insert(pages_.end(), frame.begin(), frame.end());
      add({i % kHosts, (i + 1) % kHosts}, Origin::kCore, frame);
    }
  }

  void add_host(const std::string& name) {
    net::Network& network = loopback_.join({name, net::Identity::Role::kHost, "r1"});
    proto::RackView::Host& listed = *view_.add_hosts();
    listed.set_name(name);
    listed.set_address(network.address());
    Host& host = forever<Host>(network, RackPeers(network, view_, forever<CondVar>()));
    hosts_.push_back(&host);
    network.router().on<proto::ListCoreTransfers>(
        net::Allow::kOwnRack,
        [&](auto& list, auto&) -> Task<proto::CoreTransfers> { co_return host.record.list(list); });
    network.router().on<proto::ListPart>(
        net::Allow::kOwnRack, [&](auto& list, auto&) -> Task<proto::CoreTransfers> {
          proto::CoreTransfers reply = co_await host.record.list_part(list);
          for (const auto& each : reply.frames())
            host.fingerprints_sent += each.fingerprints_size();
          co_return reply;
        });
    network.router().on<proto::CountPart>(net::Allow::kOwnRack, [&](auto& part, auto&) {
      if (before_parts_) std::exchange(before_parts_, nullptr)();
      ++host.parts_counted;
      return count_part(host.peers, part);
    });
  }

  void add(std::vector<size_t> hosts, Origin origin, std::vector<page::Fingerprint> frame) {
    const CoreTransfer transfer{random_(), origin, share_fingerprints(std::move(frame))};
    for (const size_t host : hosts) hosts_[host]->record.add(transfer);
  }

  std::map<std::string, uint64_t> count() {
    Host& leader = *hosts_[0];
    auto& ledger = forever<ledger::Client>(leader.network, std::vector{loopback_.next_address()});
    auto& member =
        forever<rack::Member>(leader.network, ledger, [] { return proto::HostHealth(); });
    const auto reply = result_of(count_resends(member, leader.peers, leader.record, {}));
    return {reply.resent().begin(), reply.resent().end()};
  }

  Loopback loopback_;
  proto::RackView& view_ = forever<proto::RackView>();
  std::vector<Host*> hosts_;
  std::mt19937_64 random_{1};
  std::vector<page::Fingerprint> pages_;
  std::function<void()> before_parts_;
};

TEST_F(CountOfResends, SendsEachFingerprintOnceAndSpreadsThatOverTheHosts) {
  EXPECT_THAT(count(), testing::IsEmpty());
  size_t sent = 0;
  for (const Host* host : hosts_) {
    sent += host->fingerprints_sent;
    EXPECT_NEAR(host->fingerprints_sent * kHosts / static_cast<double>(pages_.size()), 1, 0.1);
  }
  EXPECT_EQ(sent, pages_.size());
}

TEST_F(CountOfResends, IsExactHoweverManyHostsKnowOfAFrame) {
  add({2}, Origin::kCoreAfterLostHost, {pages_.begin(), pages_.begin() + 200});
  add({0, 1, 2, 2}, Origin::kCoreAfterLostHost, {pages_.begin(), pages_.begin() + 10});
  add({1, 0}, Origin::kCoreAfterDamage, {pages_.end() - 300, pages_.end()});
  EXPECT_THAT(count(), testing::UnorderedElementsAre(Pair(HasSubstr("was lost"), 210),
                                                     Pair(HasSubstr("damaged"), 300)));
}

TEST_F(CountOfResends, NeedsASlowHostOnlyForWhatNoOtherKnows) {
  view_.mutable_hosts(1)->set_slow(proto::SLOW_CORES);
  add({1}, Origin::kCoreAfterLostHost, {pages_.begin(), pages_.begin() + 200});
  EXPECT_THAT(count(), testing::ElementsAre(Pair(HasSubstr("was lost"), 200)));
  EXPECT_EQ(hosts_[1]->fingerprints_sent, 200);
  EXPECT_EQ(hosts_[1]->parts_counted, 0);
}

TEST_F(CountOfResends, FailsIfAHostHasReadItsRecordAgainMeanwhile) {
  before_parts_ = [&] { hosts_[1]->record = CoreTransferLog(); };
  EXPECT_THAT([&] { count(); }, Fails(Error::kConflict, "read its record again"));
}

}  // namespace
}  // namespace gangway::dedup
