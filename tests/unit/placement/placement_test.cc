#include "placement/placement.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>
#include <span>

#include "base/units.h"
#include "placement/sampling.h"
#include "support/sampled_guests.h"

namespace gangway::placement {
namespace {

constexpr uint64_t kGuest = 256 * kMiB;
const Kind kLoner{200};

class PlacementTest : public testing::Test {
 protected:
  int add_rack(int hosts = 0, uint64_t memory = 0) {
    const int rack = problem_.racks.size();
    problem_.racks.push_back({.bytes_per_second = 100e6});
    for (int i = 0; i < hosts; ++i) {
      problem_.hosts.push_back({.rack = rack, .free_memory = memory, .free_disk = 1e15});
    }
    return rack;
  }

  void add_movers(int rack, int count, const Kind& kind, uint64_t memory = kGuest,
                  double dirty = 0) {
    for (int i = 0; i < count; ++i) {
      Content content{.samples = draw_samples(kind, ++seed_),
                      .bytes_per_sample = memory / 256.0,
                      .compressed_share = kind.compressed_share,
                      .dirty_bytes_per_second = dirty};
      content.nonzero_bytes = content.samples.size() * content.bytes_per_sample;
      problem_.movers.push_back({.source_rack = rack,
                                 .source_host = 3 * rack + i % 3,
                                 .memory = memory,
                                 .content = std::make_shared<Content>(content)});
    }
  }

  void add_mix(int rack, int scale = 1) {
    add_movers(rack, 30 * scale, kWeb);
    add_movers(rack, 12 * scale, kDatabase);
    add_movers(rack, 12 * scale, kWindows);
    add_movers(rack, 6 * scale, kBuilder);
  }

  void add_residents(int rack, int count, const Kind& kind) {
    for (int i = 0; i < count; ++i) {
      for (const Sample sample : draw_samples(kind, ++seed_))
        problem_.racks[rack].held.push_back(sample);
    }
  }

  // Every test's answer must also be a legal one.
  Placement solve() {
    Placement placement = place(problem_);
    std::set<int> seen(placement.unplaced.begin(), placement.unplaced.end());
    std::vector<uint64_t> used(problem_.hosts.size());
    for (const auto& move : placement.moves) {
      EXPECT_TRUE(seen.insert(move.mover).second);
      used[move.host] += problem_.movers[move.mover].memory;
      EXPECT_LE(used[move.host], problem_.hosts[move.host].free_memory);
    }
    EXPECT_EQ(seen.size(), problem_.movers.size());
    return placement;
  }

  Placement round_robin() const {
    std::map<int, std::vector<int>> by_rack;
    for (int host = 0; host < std::ssize(problem_.hosts); ++host) {
      by_rack[problem_.hosts[host].rack].push_back(host);
    }
    Assignment assignment;
    for (size_t mover = 0; mover < problem_.movers.size(); ++mover) {
      assignment.push_back(std::next(by_rack.begin(), mover % by_rack.size())->second[0]);
    }
    return schedule(problem_, assignment);
  }

  int rack_of(const Placement::Move& move) const { return problem_.hosts[move.host].rack; }
  static double total(const std::vector<double>& bytes) {
    return std::reduce(bytes.begin(), bytes.end());
  }
  static double most(const std::vector<double>& bytes) { return std::ranges::max(bytes); }

  Problem problem_;
  uint64_t seed_ = 0;
};

TEST_F(PlacementTest, GuestsStayInTheirRackWhileItHasRoom) {
  const int home = add_rack(2, 3 * kGuest);
  add_residents(add_rack(8, 8 * kGuest), 4, kWeb);
  add_movers(home, 8, kWeb);
  const Placement placement = solve();
  EXPECT_EQ(placement.moves.size(), 8);
  EXPECT_EQ(std::ranges::count(placement.moves, 0, &Placement::Move::core_bytes), 6);
}

TEST_F(PlacementTest, TheEstimateHasTheRoundsOfAFastWriter) {
  const int source = add_rack();
  add_rack(1, kGuest);
  add_movers(source, 1, kLoner, kGuest, /*dirty=*/1e9);
  Content content = *problem_.movers[0].content;
  content.hot_bytes = content.nonzero_bytes;
  problem_.movers[0].content = std::make_shared<Content>(content);
  problem_.racks[source].bytes_per_second = 5e6;
  const double first_pass = content.compressed_bytes() / 5e6;
  EXPECT_GT(solve().seconds, 3 * first_pass);
  EXPECT_LT(solve().seconds, 6 * first_pass);
}

TEST_F(PlacementTest, ASoftGroupJoinsItsMemberThatStaysEvenOnAHostThatOthersWouldFill) {
  const int source = add_rack();
  add_rack(2, 2 * kGuest);
  add_rack(1, 2 * kGuest);
  add_movers(source, 6, kWeb);
  problem_.movers[1].soft_group = problem_.movers[4].soft_group = 0;
  for (int home = 0; home < 3; ++home) {
    problem_.soft_groups = {{.is_together = true, .members_on = {{home, 1}}}};
    const Placement placement = solve();
    EXPECT_EQ(placement.moves.size(), 6);
    for (const auto& move : placement.moves)
      EXPECT_EQ(move.host == home, move.mover == 1 || move.mover == 4);
  }
}

TEST_F(PlacementTest, ASoftGroupUsesAsFewOrAsManyHostsAsFitAndLosesNoMember) {
  const int source = add_rack();
  add_rack(4, 4 * kGuest);
  add_rack(3, 4 * kGuest);
  add_movers(source, 8, kWeb);
  for (Problem::Mover& mover : problem_.movers) mover.soft_group = 0;
  for (const bool is_together : {true, false}) {
    problem_.soft_groups = {{is_together}};
    const Placement placement = solve();
    std::set<int> hosts;
    for (const auto& move : placement.moves) hosts.insert(move.host);
    EXPECT_EQ(placement.moves.size(), 8);
    EXPECT_EQ(hosts.size(), is_together ? 2 : 7);
  }
}

TEST_F(PlacementTest, AHostThatHasFailedIsTheLastResort) {
  const int source = add_rack();
  add_rack(1, 100 * kGuest);
  add_rack(1, kGuest);
  add_movers(source, 1, kWeb);
  add_residents(1, 10, kWeb);
  EXPECT_EQ(solve().moves.at(0).host, 0);
  problem_.movers[0].failed_on = {0};
  EXPECT_EQ(solve().moves.at(0).host, 1);
  problem_.movers.push_back(problem_.movers[0]);
  EXPECT_EQ(solve().moves.size(), 2) << "the better host has room for only one";
}

TEST_F(PlacementTest, NothingToPlaceOrNowhereToPutIt) {
  EXPECT_TRUE(solve().moves.empty());
  add_movers(add_rack(), 3, kWeb);
  EXPECT_EQ(solve().unplaced.size(), 3);
}

TEST_F(PlacementTest, GuestsGoWhereTheirLikeAlreadyRun) {
  const int source = add_rack();
  add_rack(4, 4 * kGiB);
  const int windows = add_rack(4, 4 * kGiB);
  const int web = add_rack(4, 4 * kGiB);
  add_residents(windows, 6, kWindows);
  add_residents(web, 6, kWeb);
  add_movers(source, 10, kWindows);
  add_movers(source, 10, kWeb);
  for (const auto& move : solve().moves) EXPECT_EQ(rack_of(move), move.mover < 10 ? windows : web);
}

TEST_F(PlacementTest, OneSourceNeedsOnlyOneRackForClones) {
  add_movers(add_rack(), 300, {2, {{1, 200, 200}}});
  for (int i = 0; i < 6; ++i) add_rack(8, 16 * kGiB);
  const Placement placement = solve();
  EXPECT_EQ(most(placement.bytes_in), total(placement.bytes_in));
}

TEST_F(PlacementTest, BeatsRoundRobinAndLeavesDestinationsSlack) {
  add_mix(add_rack());
  add_mix(add_rack());
  for (int i = 0; i < 6; ++i) add_rack(4, 4 * kGiB);
  const Placement placement = solve();
  EXPECT_LT(total(placement.bytes_in), 0.9 * total(round_robin().bytes_in));
  EXPECT_LT(most(placement.bytes_in), 0.85 * most(placement.bytes_out));
}

TEST_F(PlacementTest, BalancesWhenDestinationsAreTheBottleneck) {
  for (int i = 0; i < 5; ++i) add_mix(add_rack());
  for (int i = 0; i < 2; ++i) add_rack(16, 4 * kGiB);
  const Placement placement = solve();
  EXPECT_LT(most(placement.bytes_in), 1.01 * total(placement.bytes_in) / 2);
  EXPECT_LE(placement.seconds, round_robin().seconds);
}

TEST_F(PlacementTest, ARackWithALowCapGetsLess) {
  for (int i = 0; i < 3; ++i) add_movers(add_rack(), 40, kLoner);
  const int slow = add_rack(16, 4 * kGiB);
  const int fast = add_rack(16, 4 * kGiB);
  problem_.racks[slow].bytes_per_second /= 4;
  const Placement placement = solve();
  EXPECT_NEAR(placement.bytes_in[fast] / placement.bytes_in[slow], 4, 0.3);
}

// Each case is made by cutting full hosts into guests, so a perfect packing exists.
TEST_F(PlacementTest, PacksUnevenSizesWithNextToNoSlack) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    problem_ = {};
    std::mt19937_64 random(seed);
    const int source = add_rack();
    for (int rack = 0; rack < 3; ++rack) add_rack(4, 0);
    for (auto& host : problem_.hosts) {
      for (int guests = 2 + random() % 4; guests > 0; --guests) {
        const uint64_t memory = (3 + random() % 14) * 64 * kMiB;
        host.free_memory += memory;
        add_movers(source, 1, random() % 2 ? kWeb : kWindows, memory);
      }
    }
    std::shuffle(problem_.movers.begin(), problem_.movers.end(), random);
    EXPECT_TRUE(solve().unplaced.empty()) << "seed " << seed;
  }
}

TEST_F(PlacementTest, LeavesOutOnlyWhatCannotFit) {
  const int source = add_rack();
  add_rack(2, kGiB);
  add_movers(source, 1, kWeb, 2 * kGiB);
  add_movers(source, 9, kWeb);
  const Placement placement = solve();
  EXPECT_EQ(placement.moves.size(), 8);
  EXPECT_EQ(placement.unplaced.front(), 0);
}

TEST_F(PlacementTest, KeepsAGroupApartAndAvoidsHosts) {
  add_movers(add_rack(), 5, kWeb);
  add_rack(5, 4 * kGiB);
  problem_.hosts[0].groups = {7};
  for (auto& mover : problem_.movers) mover.group = 7;
  problem_.movers[0].avoid = {1, 2, 3, 4};
  const Placement placement = solve();
  std::set<int> hosts;
  for (const auto& move : placement.moves) hosts.insert(move.host);
  EXPECT_EQ(hosts, (std::set{1, 2, 3, 4}));
  EXPECT_EQ(placement.unplaced, std::vector{0});
}

TEST_F(PlacementTest, NeedsDiskOnTheHostAndItsMirror) {
  add_movers(add_rack(), 6, kLoner);
  add_rack(3, 4 * kGiB);
  for (int host = 0; host < 3; ++host) problem_.hosts[host].mirrors = {(host + 1) % 3};
  problem_.hosts[1].free_disk = 0;
  const Placement placement = solve();
  EXPECT_EQ(placement.moves.size(), 6);
  for (const auto& move : placement.moves) EXPECT_EQ(move.host, 2);
}

TEST_F(PlacementTest, SpreadsOverARacksHosts) {
  add_movers(add_rack(), 24, kWeb);
  add_rack(4, 8 * kGiB);
  std::map<int, int> guests;
  for (const auto& move : solve().moves) ++guests[move.host];
  EXPECT_EQ(guests, (std::map<int, int>{{0, 6}, {1, 6}, {2, 6}, {3, 6}}));
}

TEST_F(PlacementTest, ASecondAttemptGoesToTheSameRack) {
  add_movers(add_rack(), 1, kLoner);
  for (int i = 0; i < 4; ++i) add_rack(2, kGiB);
  problem_.movers[0].tried_rack = 3;
  EXPECT_EQ(rack_of(solve().moves.at(0)), 3);
}

TEST_F(PlacementTest, TheLongestMovesStartFirstAndOnDifferentHosts) {
  const int source = add_rack();
  add_movers(source, 9, kWeb);
  add_movers(source, 2, {250, {}, 1.0});
  add_movers(source, 1, kDatabase, kGuest, 60e6);  // its rounds make it long
  add_rack(6, 2 * kGuest);
  const Placement placement = solve();
  std::set<int> movers, hosts;
  for (const auto& move : std::span(placement.moves).first(3)) {
    movers.insert(move.mover);
    hosts.insert(move.host);
  }
  EXPECT_EQ(movers, (std::set{9, 10, 11}));
  EXPECT_EQ(hosts.size(), 3);
}

TEST_F(PlacementTest, GuestsThatSendMuchShareNeitherAHostNorAMirror) {
  const int source = add_rack();
  add_movers(source, 9, kWeb);
  add_movers(source, 3, {250, {}, 1.0});
  add_rack(6, 2 * kGuest);
  for (int host = 0; host < 6; ++host) problem_.hosts[host].mirrors = {(host + 1) % 6};
  std::set<int> hosts;
  for (const auto& move : solve().moves) {
    if (move.mover >= 9) hosts.insert({move.host, (move.host + 1) % 6});
  }
  EXPECT_EQ(hosts.size(), 6);
}

TEST_F(PlacementTest, DomainsFillTheHostsCachesEvenly) {
  const int source = add_rack();
  add_movers(source, 4, kWeb);
  add_movers(source, 4, {250, {}, 1.0});
  for (auto& mover : problem_.movers) mover.is_mirrored = false;
  add_rack(2, 4 * kGuest);
  for (int host = 0; host < 2; ++host) problem_.hosts[host].mirrors = {1 - host};
  int heavy_on_first = 0;
  for (const auto& move : solve().moves) heavy_on_first += move.mover >= 4 && move.host == 0;
  EXPECT_EQ(heavy_on_first, 2);
}

TEST_F(PlacementTest, ASecondRackIsUsedIfTheHostsOfOneCannotKeepUp) {
  add_movers(add_rack(), 40, kWeb);
  for (int i = 0; i < 2; ++i) add_rack(2, 16 * kGiB);
  for (auto& host : problem_.hosts) host.bytes_per_second = 50e6;
  const Placement placement = solve();
  EXPECT_NEAR(most(placement.bytes_in) / total(placement.bytes_in), 0.5, 0.05);
}

TEST_F(PlacementTest, GuestsThatSendLittleMoveAmongThoseThatSendMuch) {
  const int source = add_rack();
  add_movers(source, 30, kLoner);
  add_movers(source, 30, kBuilder);
  add_rack(4, 4 * kGiB);
  const Placement placement = solve();
  for (size_t first = 0; first < 60; first += 15) {
    const auto loners = std::ranges::count_if(std::span(placement.moves).subspan(first, 15),
                                              [](const auto& move) { return move.mover < 30; });
    EXPECT_NEAR(loners, 7.5, 5) << "from move " << first;
  }
}

TEST_F(PlacementTest, EverySourceHasAChoiceOfRacksUntilTheEnd) {
  for (int i = 0; i < 2; ++i) add_movers(add_rack(), 40, kLoner);
  for (int i = 0; i < 2; ++i) add_rack(4, 4 * kGiB);
  const Placement placement = solve();
  std::set<std::pair<int, int>> last_flows;
  for (const auto& move : std::span(placement.moves).last(12)) {
    last_flows.emplace(problem_.movers[move.mover].source_rack, rack_of(move));
  }
  EXPECT_EQ(last_flows.size(), 4);
}

TEST_F(PlacementTest, SourcesDivideTheirBytesAlikeWhenEveryUplinkIsNeeded) {
  for (int i = 0; i < 2; ++i) add_movers(add_rack(), 20, kLoner);
  for (int i = 0; i < 2; ++i) add_rack(3, 2 * kGiB);
  std::map<std::pair<int, int>, int> flows;
  for (const auto& move : solve().moves)
    ++flows[{problem_.movers[move.mover].source_rack, rack_of(move)}];
  for (const auto& [flow, guests] : flows) EXPECT_EQ(guests, 10);
}

TEST(SamplingTest, EqualGuestsAreJudgedEqualAndRepeatedPagesCountOnce) {
  const Sampling sampling = choose_sampling(40, 40 * kGuest / kPageSize, 1'600'000'000);
  EXPECT_EQ(sampling.one_in * sampling.thinning, 256);
  const int pages = kGuest / kPageSize;
  std::mt19937_64 random(1);
  std::vector<proto::GuestSurvey> guests(40);
  for (auto& guest : guests) {
    guest.set_nonzero_pages(pages);
    const int distinct = &guest == &guests.back() ? pages / 4 : pages;
    for (int page = 0; page < distinct; ++page) {
      if (random() % sampling.one_in == 0) guest.add_samples(random());
    }
  }
  const std::vector<Content> contents = contents_of(guests, sampling);
  for (const auto& content : std::span(contents).first(39))
    EXPECT_NEAR(content.compressed_bytes() / kGuest, 1, 0.01);
  EXPECT_NEAR(contents.back().compressed_bytes() / kGuest, 0.25, 0.04);
}

TEST(SamplingTest, NoGuestIsBelievedToHaveMorePagesThanCanBeNumbered) {
  std::vector<proto::GuestSurvey> guests(1);
  guests[0].set_nonzero_pages(UINT64_MAX);
  const Content content = contents_of(guests, {.one_in = 32}).front();
  EXPECT_LE(content.nonzero_bytes, 0x1p44);
  EXPECT_LE(content.compressed_bytes(), 0x1p44);
}

TEST_F(PlacementTest, EstimatesFollowTheScopeOfDeduplication) {
  add_movers(add_rack(), 8, {0, {{1, 256, 256}}, 1.0});
  add_rack(2, kGiB);
  for (const auto& [dedup, copies] :
       {std::pair(proto::Gang::RACK, 1), {proto::Gang::HOST, 2}, {proto::Gang::OFF, 8}}) {
    problem_.dedup = dedup;
    EXPECT_NEAR(total(solve().bytes_in) / kGuest, copies * 1.03, copies * 0.03);
  }
}

TEST_F(PlacementTest, FillsNoHostWhileAnotherStandsEmpty) {
  add_movers(add_rack(), 8, kWeb);
  const int sharing = add_rack(2, 4 * kGuest);
  add_residents(sharing, 4, kWeb);
  add_rack(2, 4 * kGuest);
  const auto in_sharing_rack = [&] {
    return std::ranges::count_if(solve().moves,
                                 [&](auto& move) { return rack_of(move) == sharing; });
  };
  EXPECT_EQ(in_sharing_rack(), 8);  // as long as the hosts' sizes are not known
  for (Problem::Host& host : problem_.hosts) host.memory = 4 * kGuest;
  EXPECT_LE(in_sharing_rack(), 6);
  EXPECT_TRUE(solve().unplaced.empty());
  problem_.racks[sharing].is_preferred = true;
  EXPECT_EQ(in_sharing_rack(), 8);
}

TEST_F(PlacementTest, SparesAHostThatIsShortOfCoresUnlessNoOtherHasRoom) {
  add_movers(add_rack(), 4, kLoner);
  add_rack(2, 16 * kGuest);
  for (Problem::Mover& mover : problem_.movers) mover.vcpus = 4;
  for (Problem::Host& host : problem_.hosts) host.cores = 16;
  problem_.hosts[0].vcpus = 32;
  for (const auto& move : solve().moves) EXPECT_EQ(move.host, 1);
  problem_.hosts[1].free_memory = kGuest;
  EXPECT_TRUE(solve().unplaced.empty());
}

TEST_F(PlacementTest, AStagedGuestKeepsItsHostOrElseItsRackBesideNewGuests) {
  const int source = add_rack(), staged = add_rack(2, 2 * kGuest);
  add_residents(add_rack(2, 8 * kGuest), 8, kWeb);
  add_movers(source, 6, kWeb);
  for (int mover = 0; mover < 3; ++mover) {
    problem_.movers[mover].staged_rack = staged;
    problem_.movers[mover].staged_host = 1;
  }
  std::vector<int> hosts(6, kNowhere);
  for (const auto& move : solve().moves) hosts[move.mover] = move.host;
  EXPECT_EQ(std::vector(hosts.begin(), hosts.begin() + 3), (std::vector{1, 1, 0}));
  EXPECT_EQ(std::ranges::count(hosts, kNowhere), 0);
}

TEST_F(PlacementTest, AStagedGuestGivesWayToOneThatFitsNowhereElse) {
  const int source = add_rack(), staged = add_rack(1, 2 * kGuest);
  add_rack(1, kGuest);
  add_movers(source, 1, kWeb);
  add_movers(source, 1, kWeb, 2 * kGuest);
  problem_.movers[0].staged_rack = staged;
  problem_.movers[0].staged_host = 0;
  EXPECT_TRUE(solve().unplaced.empty());
}

TEST_F(PlacementTest, LocalFilesCountAndABaseOnlyOnceAndStagedOnesNotAtAll) {
  const int source = add_rack(), destination = add_rack(2, 2 * kGuest);
  add_movers(source, 3, kWeb);
  const double before = solve().bytes_out[source];
  for (Problem::Mover& mover : problem_.movers) {
    mover.written_file_bytes = 1e9;
    mover.read_file_bytes[7] = 10e9;
  }
  EXPECT_NEAR(solve().bytes_out[source] - before, 13e9, 0.3e9);
  EXPECT_GT(solve().seconds, 130);
  for (Problem::Mover& mover : problem_.movers) mover.staged_rack = destination;
  EXPECT_NEAR(solve().bytes_out[source] - before, 13e9, 0.3e9) << "only their pages are staged";
  for (Problem::Mover& mover : problem_.movers) {
    mover.staged_file_bytes = 1e9;
    mover.staged_files = {7};
  }
  EXPECT_LT(solve().bytes_out[source], 1e9);
  // Its source must still read a staged disk.
  EXPECT_LT(solve().seconds, 30);
  problem_.movers[0].disk_bytes = 30e9;
  EXPECT_NEAR(solve().seconds, 100, 1);
}

TEST_F(PlacementTest, TheLowestRanksStayBehindIfRoomIsShort) {
  const int source = add_rack();
  add_rack(2, 4 * kGuest);
  add_movers(source, 2, kLoner, 4 * kGuest);
  add_movers(source, 3, kLoner);
  for (const auto& [mover, rank] : {std::pair(0, 0), {1, 1}, {2, 100}, {3, 100}, {4, -1}})
    problem_.movers[mover].rank = rank;
  EXPECT_EQ(solve().unplaced, std::vector{0});
}

TEST_F(PlacementTest, NoHostGetsTwoNamesakes) {
  const int source = add_rack();
  add_rack(2, 8 * kGuest);
  add_movers(source, 4, kWeb);
  for (int mover = 0; mover < 3; ++mover) problem_.movers[mover].namesakes = 0;
  const Placement placement = solve();
  ASSERT_EQ(placement.unplaced.size(), 1);
  EXPECT_LT(placement.unplaced[0], 3);
}

}  // namespace
}  // namespace gangway::placement
