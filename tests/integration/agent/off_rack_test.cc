// Replicas of images that go to another rack than their own.
#include "support/small_cluster.h"

namespace gangway {
namespace {

constexpr size_t kPages = 100;
const std::string kContent = pages_from(1, kPages);

class OffRack : public testing::Test {
 protected:
  OffRack() { cluster_.move(guest_, "b1"); }

  const proto::Image& image() { return cluster_.ledger.guests[guest_.name].image(); }
  void copy_to(const std::string& host) {
    proto::Image& record = *cluster_.ledger.guests[guest_.name].mutable_image();
    record.mutable_off_rack()->set_drain("another");
    record.add_wanted(host);
    cluster_.poke(host);
    run_until([&] { return image().wanted().empty(); });
    EXPECT_EQ(cluster_.read_image(guest_, host), kContent);
  }
  // As the open drain would ask for it.
  void want(const ScriptedGuest& guest, const std::string& host) {
    proto::Image& record = *cluster_.ledger.guests[guest.name].mutable_image();
    record.mutable_off_rack()->set_drain(cluster_.gang.id());
    record.add_wanted(host);
    cluster_.poke(host);
  }
  void await_replicas(const ScriptedGuest& guest) {
    run_until([&] { return cluster_.ledger.guests[guest.name].image().wanted().empty(); });
  }

  SmallCluster cluster_{{"a1", "b1", "b2", "c1", "c2", "c3"}};
  ScriptedGuest& guest_ = cluster_.boot("a1", kContent);
};

TEST_F(OffRack, PagesAreCountedIfTheyCrossTheCore) {
  copy_to("c1");
  EXPECT_EQ(image().off_rack().pages(), kPages);
  copy_to("c2");  // from its neighbour
  EXPECT_EQ(image().off_rack().pages(), kPages);
}

TEST_F(OffRack, ReplicasAndMovesOfOneDrainBringEachPageOnce) {
  const std::string other_content = pages_from(kPages / 2, kPages);
  cluster_.close_gang();
  auto& other = cluster_.boot("a1", other_content);
  cluster_.move(other, "b2");
  cluster_.close_gang();

  cluster_.move(cluster_.boot("a1", pages_from(1, 10)), "c3");
  want(guest_, "c1");
  want(other, "c2");
  await_replicas(guest_);
  await_replicas(other);
  EXPECT_EQ(cluster_.read_image(guest_, "c1"), kContent);
  EXPECT_EQ(cluster_.read_image(other, "c2"), other_content);
  const size_t distinct = kPages / 2 + kPages - 1;
  EXPECT_EQ(
      image().off_rack().pages() + cluster_.ledger.guests[other.name].image().off_rack().pages(),
      distinct - 10);
  EXPECT_EQ(cluster_.move(cluster_.boot("a1", other_content), "c3").stats().pages().crossed(), 0);
  EXPECT_EQ(cluster_.arrivals('c'), distinct);
  EXPECT_EQ(cluster_.resends('c'), 0);
}

TEST_F(OffRack, FramesOfPatchesAndOfNamesakesAreMadeAnew) {
  constexpr size_t kMany = 1000;  // some pairs of them share a fingerprint
  cluster_.close_gang();
  cluster_.gang.set_fingerprint_bytes(2);
  auto& guest = cluster_.boot("a1", pages_from(1, kMany));
  guest.cues.before_pause = [&] {
    for (PageNumber page = 0; page < kMany; ++page) guest.on("a1").write(page, "x");
  };
  EXPECT_GT(cluster_.move(guest, "b1").stats().pages().crossed_as_delta(), 0);
  want(guest, "c1");
  await_replicas(guest);
  EXPECT_EQ(cluster_.read_image(guest, "c1"), guest.memory_at_pause());
  EXPECT_THAT(cluster_.log(), testing::Not(testing::HasSubstr("copied whole")));
}

TEST_F(OffRack, ACopyThatCrawlsUnderTheCapHoldsUpNoRebuildFromANeighbour) {
  auto& large = cluster_.boot("a1", pages_from(1000, 8192));
  cluster_.move(large, "b1");
  auto& near = cluster_.boot("a1", kContent);
  cluster_.move(near, "c2");
  proto::Image& far_image = *cluster_.ledger.guests[large.name].mutable_image();
  const auto is_wanted = [&](const ScriptedGuest& guest) {
    return !cluster_.ledger.guests[guest.name].image().wanted().empty();
  };
  const auto set_cap = [&](uint64_t cap) {
    cluster_.cap_bits_per_second = cap;
    for (const auto* host : {"b1", "c1"}) cluster_.poke(host);
  };
  const size_t logs = cluster_.logs_on("c1").size();
  set_cap(2'000'000);  // at which that image takes over three minutes
  far_image.add_wanted("c1");
  cluster_.poke("c1");
  run_until([&] { return cluster_.logs_on("c1").size() > logs; });

  cluster_.ledger.guests[near.name].mutable_image()->add_wanted("c1");
  cluster_.poke("c1");
  run_until([&] { return !is_wanted(near); });
  EXPECT_TRUE(is_wanted(large));
  set_cap(10'000'000'000);
  run_until([&] { return !is_wanted(large); });
}

TEST_F(OffRack, CrossingsIntoTheImagesRackAreNotResendsIntoTheOther) {
  auto& peer = cluster_.boot("a1", kContent);
  EXPECT_EQ(cluster_.move(peer, "c1").stats().pages().crossed(), kPages);
  copy_to("c3");
  // The hosts read their logs of the gang again, as they do when they restart.
  const proto::Gang gang = cluster_.gang;
  cluster_.close_gang();
  cluster_.gang = gang;
  cluster_.move(cluster_.boot("a1", pages_from(1000, 1)), "c1");
  EXPECT_EQ(cluster_.arrivals('c'), cluster_.distinct_arrivals('c'));
  EXPECT_EQ(cluster_.resends('c'), 0);
  EXPECT_EQ(cluster_.resends('b'), 0);
}

}  // namespace
}  // namespace gangway
