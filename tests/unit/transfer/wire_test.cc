#include "transfer/wire.h"

#include "support/scratch.h"

namespace gangway::transfer {
namespace {

using testing::ElementsAre;
using VerifiedPages = std::vector<PageNumber>;

Runs runs_of(std::vector<uint32_t> values) { return {values.begin(), values.end()}; }

TEST(Wire, WritesPagesAsRuns) {
  for (const VerifiedPages& pages : {VerifiedPages{}, VerifiedPages{0}, VerifiedPages{5},
                                     VerifiedPages{0, 1, 2, 9, 11, 12, 0xffff'fffe}}) {
    Runs runs;
    write_runs(pages, runs);
    EXPECT_EQ(read_runs(runs, 0xffff'ffff, pages.size()), pages);
  }
  Runs runs;
  write_runs(VerifiedPages{3, 4, 5, 9}, runs);
  EXPECT_THAT(runs, ElementsAre(3, 3, 3, 1));
}

TEST(Wire, RefusesRunsOutsideTheGuestOrTooLong) {
  for (const Runs& runs : {runs_of({100, 1}), runs_of({0, 11}), runs_of({0, 6, 0, 6}),
                           runs_of({0xffff'ffff, 2}), runs_of({1, 1, 0, 0xffff'ffff})}) {
    EXPECT_THAT([&] { read_runs(runs, 100, 10); }, Fails(Error::kInvalid, "outside the guest"));
  }
}

TEST(Wire, WritesBitmapsAndRefusesBitsBeyondTheOffer) {
  EXPECT_EQ(write_bitmap({}), "");
  EXPECT_THAT(read_bitmap(write_bitmap({255, 0, 7, 8}), 256), ElementsAre(0, 7, 8, 255));
  EXPECT_THAT([] { read_bitmap(write_bitmap({5}), 5); }, Fails(Error::kInvalid, "not offered"));
}

TEST(Wire, SendsOnlyTheBytesOfANameThatComeFromThePage) {
  for (uint32_t size = 1; size <= 8; ++size) {
    const page::Fingerprinter fingerprinter(1, size, "bank");
    const std::vector fingerprints{fingerprinter(page::sha256(as_bytes("a"))),
                                   fingerprinter(page::sha256(as_bytes("b")))};
    const std::string bytes = write_fingerprints(fingerprints, size);
    EXPECT_EQ(bytes.size(), 2 * size);
    EXPECT_EQ(read_fingerprints(bytes, size, 2, fingerprinter), fingerprints);
    EXPECT_THROW(read_fingerprints(bytes, size, 3, fingerprinter), Error);
  }
}

TEST(Wire, LeavesOutPagesByTheirIndexes) {
  EXPECT_THAT(all_but(VerifiedPages{10, 11, 12, 13}, {0, 2}), ElementsAre(11, 13));
}

}  // namespace
}  // namespace gangway::transfer
