// What a host's disk reveals, and what a host that returns with a large vault costs its rack.
#include <fcntl.h>

#include "ledger/rules/vault_keys.h"
#include "support/small_cluster.h"
#include "vault/frame.h"

namespace gangway {
namespace {

using proto::MoveRecord;

class Vaults : public testing::Test {
 protected:
  page::Fingerprint name_of(std::string_view page) const {
    const page::Fingerprinter fingerprinter(cluster_.gang.secret(),
                                            cluster_.gang.fingerprint_bytes(), "", 0);
    return fingerprinter(page::sha256(as_bytes(page)));
  }

  // A log that an earlier daemon left, with a frame for each of the pages 1 to `pages`.
  void leave_log_on(const std::string& host, size_t pages) {
    constexpr vault::LogId kLog = 7;
    const std::string rack_key = MemoryLedger::rack_key(cluster_.gang.id(), host.substr(0, 1));
    const vault::LogKey key{kLog, vault::Cipher::fastest(ledger::derive_log_key(rack_key, kLog))};
    create_directories(cluster_.data_dir(host) / "vault");
    const File log = File::open(
        cluster_.data_dir(host) / fmt::format("vault/{}.{:016x}.log", cluster_.gang.id(), kLog),
        O_WRONLY | O_CREAT);
    for (size_t number = 1; number <= pages; ++number) {
      const std::string page = pages_from(number, 1);
      log.write(
          vault::Frame::make(key, {.fingerprints = {name_of(page)}}, as_bytes(page), kPageSize)
              .bytes()
              .span());
    }
  }

  proto::PageCounts move_page(uint64_t number) {
    const MoveRecord move = cluster_.move(cluster_.boot("a1", pages_from(number, 1)), "b1");
    EXPECT_EQ(move.outcome(), MoveRecord::COMMITTED) << move.reason();
    return move.stats().pages();
  }

  SmallCluster cluster_{{"a1", "b1", "b2"}};
};

// Whoever is given an image gets all of each frame that it uses.
TEST_F(Vaults, ShareFramesOnlyWithinATenant) {
  constexpr size_t kPages = 64;
  auto stores = [&, size = uint64_t{0}](const std::string& tenant) mutable {
    auto& guest = cluster_.boot("a1", pages_from(1, kPages));
    cluster_.ledger.guests[guest.name].mutable_definition()->set_tenant(tenant);
    EXPECT_EQ(cluster_.move(guest, "b1").outcome(), MoveRecord::COMMITTED);
    const uint64_t before =
        std::exchange(size, cluster_.ledger.guests[guest.name].image().manifest());
    return vault::Extent{size}.offset() - vault::Extent{before}.offset() >= kPages * kPageSize;
  };
  EXPECT_TRUE(stores("bank"));
  EXPECT_TRUE(stores("shop"));
  EXPECT_FALSE(stores("bank"));
  EXPECT_FALSE(stores("shop"));
  EXPECT_EQ(cluster_.arrivals('b'), kPages);
}

TEST_F(Vaults, RevealNoPageNoNameAndNoKey) {
  constexpr size_t kPages = 20;
  auto& guest = cluster_.boot("a1", pages_from(1, kPages));
  ASSERT_EQ(cluster_.move(guest, "b1").outcome(), MoveRecord::COMMITTED);
  std::vector<std::string> secrets{cluster_.ledger.guests.at(guest.name).image().key(),
                                   MemoryLedger::rack_key(cluster_.gang.id(), "b")};
  for (size_t number = 1; number <= kPages; ++number) {
    const std::string page = pages_from(number, 1);
    const page::Fingerprint name = name_of(page);
    secrets.push_back(page.substr(100, 16));
    secrets.emplace_back(as_text(page::sha256(as_bytes(page)).bytes));
    secrets.emplace_back(reinterpret_cast<const char*>(&name), sizeof name);
  }
  for (const std::string host : {"b1", "b2"}) {
    const std::string log = read_file(cluster_.logs_on(host).at(0));
    for (const std::string& secret : secrets) EXPECT_EQ(log.find(secret), std::string::npos);
  }
}

// As the host of a restored guest does, which had been a mirror of its move.
TEST_F(Vaults, ReclaimAnImageThatTheHostHearsOfButDoesNotHold) {
  move_page(1);
  cluster_.ledger.alter_assignments = [](proto::HostAssignments& assignments) {
    for (proto::GuestRecord& guest : *assignments.mutable_guests()) {
      guest.mutable_image()->clear_hosts();
      guest.mutable_image()->add_hosts("b1");
    }
  };
  cluster_.close_gang();
  cluster_.poke("b2");
  run_until([&] { return cluster_.logs_on("b2").empty(); });
  EXPECT_EQ(cluster_.logs_on("b1").size(), 1);
}

TEST_F(Vaults, ThatAreStillLoadingHoldUpNoMoveAndAreSharedOnceLoaded) {
  constexpr size_t kPages = 200;
  move_page(1000);
  leave_log_on("b3", kPages);
  cluster_.ledger.denied_keys = {"b3"};  // so that its loading does not end
  cluster_.start_host("b3");
  cluster_.await_hosts();
  move_page(1001);

  cluster_.ledger.denied_keys.clear();
  for (size_t number = 1; move_page(number).found_in_rack() == 0; ++number) {
    ASSERT_LT(number, kPages);
  }
}

}  // namespace
}  // namespace gangway
