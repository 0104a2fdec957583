// Moves whose pages are compressed against bases. SmallCluster checks each guest and its images.
#include "page/proof.h"
#include "support/small_cluster.h"

namespace gangway {
namespace {

using proto::MoveRecord;
constexpr size_t kPages = 100;

proto::PageCounts committed(const MoveRecord& move) {
  EXPECT_EQ(move.outcome(), MoveRecord::COMMITTED) << move.reason();
  return move.stats().pages();
}

class Bases : public testing::Test {
 protected:
  ScriptedGuest& boot_kernel(const std::string& isolated_tenant = "") {
    return cluster_.boot("a1", code_from(1, kPages, ++address_), isolated_tenant);
  }

  // Its last pages are nearly its first ones. The cap keeps the offers short.
  ScriptedGuest& boot_with_repeats() {
    cluster_.cap_bits_per_second = 40'000'000;
    const std::string first = pages_from(1, kPages);
    return cluster_.boot("a1", first + pages_from(1000, 4 * kPages) + first.substr(7) + "1234567");
  }

  SmallCluster cluster_{{"a1", "b1", "b2", "b3"}};
  uint32_t address_ = 0;
};

TEST_F(Bases, InAnEarlierGuestAreFoundOnTheHostOrFetched) {
  committed(cluster_.move(boot_kernel(), "b1"));
  for (const std::string host : {"b1", "b3"}) {
    const auto pages = committed(cluster_.move(boot_kernel(), host));
    EXPECT_EQ(pages.crossed(), kPages);
    EXPECT_EQ(pages.lacked_bases(), 0);
    EXPECT_GT(pages.similarity_saved_bytes(), kPages * kPageSize * 3 / 4);
  }
}

TEST_F(Bases, NeverComeFromAnotherTenant) {
  for (const std::string tenant : {"", "bank", "clinic"}) {
    EXPECT_EQ(committed(cluster_.move(boot_kernel(tenant), "b1")).shared_bases(), 0);
  }
  EXPECT_EQ(committed(cluster_.move(boot_kernel("bank"), "b3")).shared_bases(), kPages);
}

TEST_F(Bases, OfTheSameGuestAreNotCountedAsShared) {
  cluster_.cap_bits_per_second = 40'000'000;
  const std::string memory =
      code_from(1, kPages, 1) + pages_from(1000, 4 * kPages) + code_from(1, kPages, 2);
  const auto pages = committed(cluster_.move(cluster_.boot("a1", memory, "bank"), "b1"));
  EXPECT_EQ(pages.shared_bases(), 0);
}

TEST_F(Bases, AreReadFromTheVaultOnceTheirGuestHasOverwrittenThem) {
  ScriptedGuest& first = boot_kernel();
  committed(cluster_.move(first, "b1"));
  first.on("b1").write(0, zero_pages(kPages));
  const auto pages = committed(cluster_.move(boot_kernel(), "b3"));
  EXPECT_EQ(pages.shared_bases(), kPages);
  EXPECT_EQ(pages.lacked_bases(), 0);
}

TEST_F(Bases, ThatAreLostCostOneRetry) {
  ScriptedGuest& first = boot_kernel();
  committed(cluster_.move(first, "b1"));
  first.on("b1").write(0, zero_pages(kPages));
  cluster_.damage_vault("b1");
  cluster_.damage_vault("b2");
  const auto pages = committed(cluster_.move(boot_kernel(), "b3"));
  EXPECT_EQ(pages.lacked_bases(), kPages);
  EXPECT_EQ(pages.crossed(), kPages);
  EXPECT_EQ(committed(cluster_.move(boot_kernel(), "b3")).lacked_bases(), 0);
  EXPECT_EQ(cluster_.arrivals('b'), 3 * kPages);
  EXPECT_EQ(cluster_.resends('b'), 0);
}

TEST_F(Bases, AreNotNeededByAnImageOrANeighbour) {
  ScriptedGuest& first = boot_kernel();
  committed(cluster_.move(first, "b1"));
  const std::vector<Path> logs_of_bases = cluster_.logs_on("b2");
  ScriptedGuest& second = boot_kernel();
  EXPECT_EQ(committed(cluster_.move(second, "b3")).shared_bases(), kPages);
  for (const Path& log : logs_of_bases) {
    SmallCluster::damage(log);
    SmallCluster::damage(cluster_.data_dir("b1") / "vault" / log.filename());
  }
  first.on("b1").write(0, zero_pages(kPages));
  second.on("b3").write(0, zero_pages(kPages));
  EXPECT_EQ(cluster_.read_image(second, "b3"), second.memory_at_pause());
  EXPECT_EQ(committed(cluster_.move(cluster_.boot("a1", second.memory_at_pause()), "b2")).crossed(),
            0);
}

TEST_F(Bases, InTheSameGuestAreUsed) {
  const auto pages = committed(cluster_.move(boot_with_repeats(), "b1"));
  EXPECT_GT(pages.similarity_saved_bytes(), kPages * kPageSize / 2);
  EXPECT_EQ(pages.lacked_bases(), 0);
}

TEST_F(Bases, ThatGoBadAtTheDestinationCostARetry) {
  ScriptedGuest& guest = boot_with_repeats();
  const proto::MoveOrder order = cluster_.order(guest, "b1");
  run_until([&] { return cluster_.arrivals('b') >= 2 * kPages; });
  for (PageNumber page = 0; page < kPages; page += 4) guest.on("b1").write_untracked(page, "bad");
  EXPECT_GT(committed(cluster_.outcome(guest, order)).lacked_bases(), 0);
  EXPECT_EQ(cluster_.arrivals('b'), 6 * kPages);
}

TEST(RunsOfNames, CostLittleOnceBothEndsKnowThem) {
  SmallCluster cluster({"a1", "b1", "b2"});
  const auto clone_to = [&](const std::string& host) {
    return committed(cluster.move(cluster.boot("a1", pages_from(1, kPages)), host));
  };
  const auto names_to = [&](const std::string& host) {
    return clone_to(host).offer_bytes() - kPages * sizeof(page::Proof);
  };
  const uint64_t in_full = names_to("b1");
  clone_to("b1");
  EXPECT_LT(names_to("b1"), in_full / 10);
  EXPECT_EQ(clone_to("b2").offers_repeated(), 1);
  EXPECT_LT(names_to("b2"), in_full / 10);
  EXPECT_EQ(cluster.arrivals('b'), kPages);
}

}  // namespace
}  // namespace gangway
