#include "page/fingerprint_predictor.h"

#include <gmock/gmock.h>

namespace gangway::page {
namespace {

using Fingerprints = std::vector<Fingerprint>;
using testing::ElementsAre;

FingerprintPredictor taught(const std::vector<Fingerprints>& offers) {
  FingerprintPredictor predictor;
  for (const Fingerprints& fingerprints : offers) predictor.learn(fingerprints);
  return predictor;
}

TEST(FingerprintPredictor, SendsOnlyTheFirstNameOfARunThatItHasSeenTwice) {
  const FingerprintPredictor source = taught({{1, 2, 3, 7, 8, 9}, {7, 8, 9, 1, 2, 3}});
  const Fingerprints fingerprints{5, 1, 2, 3, 7, 8, 9, 6};
  proto::FingerprintRuns runs;
  const Fingerprints sent = source.shorten(fingerprints, runs);
  EXPECT_THAT(sent, ElementsAre(5, 1, 7, 6));
  EXPECT_EQ(taught({{1, 2, 3}, {7, 8, 9}}).expand(sent, runs, fingerprints.size()), fingerprints);
}

TEST(FingerprintPredictor, NeverExpandsToOtherNames) {
  const Fingerprints fingerprints{1, 2, 3};
  proto::FingerprintRuns runs;
  const Fingerprints sent = taught({fingerprints, fingerprints}).shorten(fingerprints, runs);
  EXPECT_EQ(taught({{1, 2}}).expand(sent, runs, 3), std::nullopt);
  EXPECT_EQ(taught({{1, 2, 4}}).expand(sent, runs, 3), std::nullopt);
  EXPECT_EQ(taught({fingerprints}).expand(sent, runs, 2), std::nullopt);
  runs.set_lengths(1, UINT32_MAX);
  EXPECT_EQ(taught({{1, 1}}).expand(sent, runs, 3), std::nullopt);
}

TEST(FingerprintPredictor, IsNotMisledByOneGuestThatHasWrittenAPage) {
  const Fingerprints fingerprints{1, 2, 3};
  proto::FingerprintRuns runs;
  const Fingerprints sent = taught({fingerprints, fingerprints}).shorten(fingerprints, runs);
  EXPECT_EQ(taught({fingerprints, fingerprints, {1, 9, 3}}).expand(sent, runs, 3), fingerprints);
}

}  // namespace
}  // namespace gangway::page
