#include "rack/budget.h"

#include <gmock/gmock.h>

#include <random>

namespace gangway::rack {
namespace {

using proto::AskGrant;

constexpr Time kStart = Time() + 1h;

// Greedy senders, whose bytes cross at some moment between their grant and its settlement.
class Traffic {
 public:
  using Delay = std::function<Duration(Time)>;

  Traffic(uint64_t cap, int senders, Duration length, const Delay& core_transfer,
          const Delay& settling) {
    Budget budget;
    budget.set_cap(cap);
    std::multimap<Time, uint64_t> settlements;
    for (int i = 0; i < senders; ++i) budget.ask(kGiB, AskGrant::BULK, kStart);
    for (Time now = kStart; now < kStart + length;) {
      for (; !settlements.empty() && settlements.begin()->first <= now;
           settlements.erase(settlements.begin())) {
        budget.release(settlements.begin()->second, now);
      }
      for (const Budget::Grant& grant : budget.grant(now)) {
        const Time crossed = now + core_transfer(now);
        core_transfers_[crossed] += grant.bytes;
        total_ += grant.bytes;
        settlements.emplace(crossed + settling(now), grant.bytes);
        budget.ask(1 + random_() % (2 * budget.largest_grant()),
                   static_cast<AskGrant::Urgency>(random_() % 3), now);
      }
      // It is called no more often than it asks to be.
      now = std::min(budget.next_chance(now),
                     settlements.empty() ? Time::max() : settlements.begin()->first);
      now = std::max(now, last_ + 1us);
      last_ = now;
    }
  }

  uint64_t bits_in_all() const { return 8 * total_; }
  uint64_t bits_in_busiest_second() const {
    uint64_t most = 0;
    uint64_t sum = 0;
    auto first = core_transfers_.begin();
    for (const auto& [time, bytes] : core_transfers_) {
      for (sum += bytes; first->first <= time - 1s; ++first) sum -= first->second;
      most = std::max(most, sum);
    }
    return 8 * most;
  }

 private:
  std::mt19937_64 random_{1};
  std::map<Time, uint64_t> core_transfers_;
  uint64_t total_ = 0;
  Time last_ = kStart;
};

TEST(Budgets, HoldEverySecondUnderTheCapWhateverTheDelays) {
  for (int seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const uint64_t cap = std::array{1e6, 40e6, 1e9, 25e9}[seed % 4];
    const Duration longest = std::array<Duration, 4>{1ms, 50ms, 900ms, 3s}[seed / 4 % 4];
    const Traffic::Delay anything = [&](Time) { return Duration(random() % longest.count()); };
    // All that was granted during a partition crosses the instant it heals.
    const Traffic::Delay partitions = [&](Time now) {
      const Duration into = (now - kStart) % (2 * longest);
      return into < longest ? Duration() : 2 * longest - into;
    };
    const Traffic::Delay nothing = [](Time) { return Duration(); };
    const Traffic traffic(cap, 1 + random() % 40, 10s, seed / 16 % 2 == 0 ? anything : partitions,
                          seed / 32 % 2 == 0 ? nothing : anything);
    EXPECT_LE(traffic.bits_in_busiest_second(), cap) << "seed " << seed;
    EXPECT_GT(traffic.bits_in_all(), cap / 100) << "seed " << seed;
  }
}

TEST(Budgets, KeepTheCapFullWhenDeliveryIsPrompt) {
  const Traffic::Delay short_hop = [](Time) { return 1ms; };
  EXPECT_GT(Traffic(1e9, 3, 20s, short_hop, short_hop).bits_in_all(), 0.985 * 20e9);
}

TEST(Budgets, GrantNothingUntilTheCapIsSet) {
  Budget budget;
  budget.ask(100, AskGrant::PAUSED, kStart);
  EXPECT_THAT(budget.grant(kStart + 1h), testing::IsEmpty());
  EXPECT_EQ(budget.next_chance(kStart + 1h), Time::max());
}

TEST(Budgets, PutAPausedGuestFirstButStarveNobody) {
  Budget budget;
  budget.set_cap(1e9);
  const auto overdue = budget.ask(1, AskGrant::BULK, kStart - 2s);
  const auto bulk = budget.ask(1, AskGrant::BULK, kStart);
  const auto catching_up = budget.ask(1, AskGrant::CATCHING_UP, kStart + 1ms);
  const auto paused = budget.ask(1, AskGrant::PAUSED, kStart + 2ms);
  std::vector<Budget::AskId> order;
  for (const Budget::Grant& grant : budget.grant(kStart + 2ms)) order.push_back(grant.id);
  EXPECT_THAT(order, testing::ElementsAre(overdue, paused, catching_up, bulk));
}

TEST(Budgets, ServeAPausedGuestWhileTheOthersWaitForTheNextSecond) {
  Budget budget;
  budget.set_cap(25e9);
  Time now = kStart;
  const auto granted = [&](AskGrant::Urgency urgency) {
    budget.ask(kMiB, urgency, now);
    return budget.grant(now += 400us).size();
  };
  budget.adopt(budget.bytes_per_second() / 4);  // they are slow to arrive
  while (granted(AskGrant::BULK) > 0) budget.release(kMiB, now);
  ASSERT_GT(budget.next_chance(now), now + 50ms);
  EXPECT_EQ(granted(AskGrant::PAUSED), 1);
}

TEST(Budgets, ServeAHigherPrioritySoonerButNotBeforeTheUrgent) {
  Budget budget;
  budget.set_cap(800e6);
  const auto little = budget.ask(1, AskGrant::BULK, kStart, 0.1);
  const auto much = budget.ask(1, AskGrant::BULK, kStart + 1ms, 1e9);
  const auto catching_up = budget.ask(1, AskGrant::CATCHING_UP, kStart + 2ms);
  std::vector<Budget::AskId> order;
  for (const Budget::Grant& grant : budget.grant(kStart + 2ms)) order.push_back(grant.id);
  EXPECT_THAT(order, testing::ElementsAre(catching_up, much, little));
}

TEST(Budgets, LetPriorityAndUrgencyPassALongQueue) {
  Budget budget;
  budget.set_cap(800e6);
  for (int i = 0; i < 100; ++i) budget.ask(kGiB, AskGrant::BULK, kStart + 3ms * i);
  const auto favoured = budget.ask(1, AskGrant::BULK, kStart + 300ms, 1);
  const auto catching_up = budget.ask(1, AskGrant::CATCHING_UP, kStart + 300ms);
  const auto grants = budget.grant(kStart + 300ms);
  EXPECT_EQ(grants.at(0).id, catching_up);
  EXPECT_EQ(grants.at(1).id, favoured);
}

// Senders that ask again as soon as they are granted, for ten seconds.
class Contest {
 public:
  struct Sender {
    std::string rack;
    AskGrant::Urgency urgency = AskGrant::BULK;
    int asks = 1;  // at a time
    bool releases = true;
    Duration begins{};
  };
  static constexpr Duration kLength = 10s;

  Contest(uint64_t cap, const std::vector<Sender>& senders)
      : granted_(senders.size()), first_wait_(senders.size(), Duration::max()) {
    budget_.set_cap(cap);
    std::map<Budget::AskId, size_t> askers;
    for (Time now = kStart; now < kStart + kLength; now += 1ms) {
      const auto ask = [&](size_t i) {
        askers[budget_.ask(kGiB, senders[i].urgency, now, 1, senders[i].rack)] = i;
      };
      for (size_t i = 0; i < senders.size(); ++i) {
        for (int k = 0; now == kStart + senders[i].begins && k < senders[i].asks; ++k) ask(i);
      }
      for (const Budget::Grant& grant : budget_.grant(now)) {
        const size_t i = askers.extract(grant.id).mapped();
        granted_[i] += grant.bytes;
        first_wait_[i] = std::min(first_wait_[i], now - kStart - senders[i].begins);
        if (senders[i].releases) budget_.release(grant.bytes, now, senders[i].rack);
        ask(i);
      }
    }
  }

  double share(size_t sender) const {
    return granted_[sender] / (budget_.bytes_per_second() * to_seconds(kLength));
  }
  Duration first_wait(size_t sender) const { return first_wait_[sender]; }

 private:
  Budget budget_;
  std::vector<uint64_t> granted_;
  std::vector<Duration> first_wait_;
};

TEST(Budgets, LeaveARackAShareWhateverAnotherClaimsOrKeeps) {
  for (const uint64_t cap : {8e6, 1e9}) {
    for (const auto claim :
         {AskGrant::BULK, AskGrant::PAUSED, AskGrant::RECOVERY, AskGrant::Urgency(99)}) {
      for (const bool releases : {true, false}) {
        SCOPED_TRACE(fmt::format("{} {} {}", cap, static_cast<int>(claim), releases));
        const Contest::Sender hostile{"hostile", claim, 2000, releases};
        EXPECT_GT(Contest(cap, {hostile, {.rack = "honest", .begins = 1s}}).share(1), 0.2);
        const Contest::Sender paused{.rack = "honest", .urgency = AskGrant::PAUSED, .begins = 5s};
        EXPECT_LT(Contest(cap, {hostile, {"honest"}, paused}).first_wait(2), 40ms);
      }
    }
  }
}

TEST(Budgets, ServeARecoveryBeforeMovesButAfterAPausedGuest) {
  for (const uint64_t cap : {4e6, 1e9}) {
    const Contest::Sender recovery{.urgency = AskGrant::RECOVERY};
    const Contest with_bulk(cap, {recovery, {.asks = 30}});
    EXPECT_GT(with_bulk.share(0), 0.8);
    EXPECT_GT(with_bulk.share(1), 0.1);
    const Contest with_last_rounds(cap, {recovery, {.urgency = AskGrant::CATCHING_UP, .asks = 30}});
    EXPECT_GT(with_last_rounds.share(0), 0.45);
    EXPECT_GT(with_last_rounds.share(1), 0.45);
    const Contest::Sender paused{.urgency = AskGrant::PAUSED, .begins = 5s};
    EXPECT_LT(Contest(cap, {recovery, {.asks = 8}, paused}).first_wait(2), 40ms);
  }
}

TEST(Budgets, MakeUpForWhatCrossedWithoutAGrant) {
  Budget budget;
  budget.set_cap(80e6);
  budget.charge(10e6, kStart);
  budget.ask(1000, AskGrant::PAUSED, kStart);
  EXPECT_THAT(budget.grant(kStart + 999ms), testing::IsEmpty());
  EXPECT_THAT(budget.grant(kStart + 1100ms), testing::SizeIs(1));
}

TEST(Budgets, CountAGrantFromItsDeliveryAndNotAtAllIfItWasNotUsed) {
  for (const bool is_used : {true, false}) {
    Budget budget;
    budget.set_cap(8 * 12'000);  // one grant a second
    for (int i = 0; i < 2; ++i) budget.ask(kGiB, AskGrant::BULK, kStart);
    const uint64_t bytes = budget.grant(kStart).at(0).bytes;
    ASSERT_THAT(budget.grant(kStart + 900ms), testing::IsEmpty());
    is_used ? budget.release(bytes, kStart + 100ms) : budget.refund(bytes);
    EXPECT_EQ(budget.grant(kStart + 1100ms).size(), is_used ? 0 : 1);
    EXPECT_EQ(budget.grant(kStart + 1102ms).size(), is_used ? 1 : 0);
    EXPECT_EQ(budget.total(), is_used ? 2 * bytes : bytes);
  }
}

TEST(Budgets, GrantAgainWithinTwoSecondsOfAMuchLowerCap) {
  Budget budget;
  budget.set_cap(25e9);
  for (int i = 0; i < 10; ++i) budget.ask(kGiB, AskGrant::BULK, kStart);
  for (const Budget::Grant& grant : budget.grant(kStart)) budget.release(grant.bytes, kStart);
  budget.charge(10 * kMiB, kStart);
  budget.set_cap(10e6);
  EXPECT_THAT(budget.grant(kStart + 900ms), testing::IsEmpty());
  EXPECT_THAT(budget.grant(kStart + 2s), testing::Not(testing::IsEmpty()));
}

TEST(Budget, IsIdleBetweenBurstsAlthoughTheirAsksWait) {
  const auto mean_idle_share = [](int asks_in_burst) {
    Budget budget;
    budget.set_cap(800e6);
    double sum = 0;
    for (int ms = 0; ms < 1000; ++ms) {
      const Time now = Time() + 1h + 1ms * ms;
      for (int i = 0; ms % 100 == 0 && i < asks_in_burst; ++i)
        budget.ask(100'000, proto::AskGrant::BULK, now);
      for (const Budget::Grant& grant : budget.grant(now)) budget.release(grant.bytes, now);
      if (ms >= 500 && ms < 900) sum += budget.idle_share(now);
    }
    return sum / 400;
  };
  EXPECT_NEAR(mean_idle_share(50), 0.5, 0.02);
  EXPECT_NEAR(mean_idle_share(100), 0, 0.02);
}

TEST(Budget, GrantsOnAThinCapAreWorthTheirMessages) {
  constexpr double kMessageBytes = 320;
  Budget budget;
  budget.set_cap(25'000'000);
  EXPECT_LT(kMessageBytes / budget.largest_grant(), 0.02);
}

}  // namespace
}  // namespace gangway::rack
