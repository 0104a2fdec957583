#include "page/name_predictor.h"

#include <gmock/gmock.h>

namespace gangway::page {
namespace {

using Names = std::vector<Name>;
using testing::ElementsAre;

NamePredictor taught(const std::vector<Names>& offers) {
  NamePredictor predictor;
  for (const Names& names : offers) predictor.learn(names);
  return predictor;
}

TEST(NamePredictor, SendsOnlyTheFirstNameOfARunThatItHasSeenTwice) {
  const NamePredictor source = taught({{1, 2, 3, 7, 8, 9}, {7, 8, 9, 1, 2, 3}});
  const Names names{5, 1, 2, 3, 7, 8, 9, 6};
  proto::NameRuns runs;
  const Names sent = source.shorten(names, runs);
  EXPECT_THAT(sent, ElementsAre(5, 1, 7, 6));
  EXPECT_EQ(taught({{1, 2, 3}, {7, 8, 9}}).expand(sent, runs, names.size()), names);
}

TEST(NamePredictor, NeverExpandsToOtherNames) {
  const Names names{1, 2, 3};
  proto::NameRuns runs;
  const Names sent = taught({names, names}).shorten(names, runs);
  EXPECT_EQ(taught({{1, 2}}).expand(sent, runs, 3), std::nullopt);
  EXPECT_EQ(taught({{1, 2, 4}}).expand(sent, runs, 3), std::nullopt);
  EXPECT_EQ(taught({names}).expand(sent, runs, 2), std::nullopt);
  runs.set_lengths(1, UINT32_MAX);
  EXPECT_EQ(taught({{1, 1}}).expand(sent, runs, 3), std::nullopt);
}

TEST(NamePredictor, IsNotMisledByOneGuestThatHasWrittenAPage) {
  const Names names{1, 2, 3};
  proto::NameRuns runs;
  const Names sent = taught({names, names}).shorten(names, runs);
  EXPECT_EQ(taught({names, names, {1, 9, 3}}).expand(sent, runs, 3), names);
}

}  // namespace
}  // namespace gangway::page
