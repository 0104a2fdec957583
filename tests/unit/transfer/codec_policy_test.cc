#include "transfer/codec_policy.h"

#include <gmock/gmock.h>

namespace gangway::transfer {
namespace {

using enum page::Effort;

// A host whose pace is set by its cores, by the cap, or by something else.
class Codec : public testing::Test {
 protected:
  struct Limits {
    double cores;
    double cap;  // these two in GB/s
    double other = 100;
    double all_cores = 8;  // of the host, whose guests take the rest
    double link = 100;
    bool has_idle_cores = false;
    bool is_congested = false;
  };

  // Sends two thousand pulls, and counts the last thousand by their codec.
  std::map<page::Effort, int> send(Limits limits) {
    const std::map<page::Effort, std::pair<double, double>> seconds_and_bytes{
        {kLeast, {1, 0.8}}, {kQuick, {2.5, 0.53}}, {kCore, {4.5, 0.43}}};
    std::map<page::Effort, int> counts;
    for (int pull = 0; pull < 2000; ++pull) {
      const page::Effort codec = policy_.choose();
      seconds_ += (seconds_and_bytes.at(codec).first - seconds_) / 32;
      bytes_ += (seconds_and_bytes.at(codec).second - bytes_) / 32;
      const double by_cores = limits.cores / seconds_;
      const double rate =
          std::min({by_cores, limits.cap / bytes_, limits.other, limits.link / bytes_});
      now_ += from_seconds(256 * kPageSize / (rate * 1e9));
      policy_.on_reply({.pages = 256,
                        .idle_share = 1 - rate * bytes_ / limits.cap,
                        .cap_per_core = limits.cap * 1e9 / limits.all_cores,
                        .worked = 2ms,
                        .took = rate == by_cores || limits.link < limits.cap ? 6ms : 2ms,
                        .queue_delay = rate == limits.link / bytes_ ? 40ms : 0ms,
                        .lacks_cores = !limits.has_idle_cores,
                        .now = now_,
                        .is_congested = limits.is_congested});
      if (pull >= 1000) ++counts[codec];
    }
    return counts;
  }

  CodecPolicy policy_;
  Time now_{};
  double seconds_ = 4.5;  // these two for each GB, of recent pulls
  double bytes_ = 0.43;
};

TEST_F(Codec, FollowsTheBottleneckBothWays) {
  EXPECT_EQ(send({.cores = 4, .cap = 0.25})[kCore], 1000);
  EXPECT_EQ(send({.cores = 2, .cap = 5})[kLeast], 1000);
  EXPECT_EQ(send({.cores = 4, .cap = 0.25})[kCore], 1000);
}

TEST_F(Codec, MixesTwoCodecsIfOneFillsTheCapAndTheOtherTheCores) {
  auto counts = send({.cores = 2, .cap = 0.8});
  EXPECT_GT(counts[kLeast], 300);
  EXPECT_GT(counts[kQuick], 300);
}

TEST_F(Codec, AnIdleCapAloneCostsNoBytes) {
  EXPECT_EQ(send({.cores = 8, .cap = 5, .other = 0.5})[kCore], 1000);
}

TEST_F(Codec, AFastHostSavesItsIdleCoresUntilTheCapIsFull) {
  EXPECT_EQ(send({.cores = 16, .cap = 5, .other = 2, .has_idle_cores = true})[kLeast], 1000);
  EXPECT_EQ(send({.cores = 16, .cap = 0.5, .other = 2, .has_idle_cores = true})[kCore], 1000);
}

TEST_F(Codec, AFastHostSpendsItsIdleCoresOnADestinationThatCannotKeepUp) {
  const Limits limits{
      .cores = 16, .cap = 5, .other = 2, .has_idle_cores = true, .is_congested = true};
  EXPECT_EQ(send(limits)[kCore], 1000);
}

TEST_F(Codec, ALargeGuestUnderAHighCapBeginsCheaplyAndGoesBackIfItIsSlow) {
  now_ += 1min;
  policy_.expect_bulk(0.25e9, now_);
  EXPECT_EQ(policy_.choose(), kCore);
  policy_.expect_bulk(5e9, now_);
  EXPECT_EQ(policy_.choose(), kLeast);
  EXPECT_EQ(send({.cores = 8, .cap = 5, .other = 0.2})[kCore], 1000);
  policy_.expect_bulk(5e9, now_);
  EXPECT_EQ(policy_.choose(), kCore) << "a busy host knows better";
}

TEST_F(Codec, AThinLinkKeepsToZstdEvenIfJobsWakeLate) {
  EXPECT_EQ(send({.cores = 8, .cap = 10, .link = 0.5})[kCore], 1000);
}

TEST_F(Codec, AHostWithIdleCoresKeepsToZstdEvenIfJobsWait) {
  EXPECT_EQ(send({.cores = 2, .cap = 5, .has_idle_cores = true})[kCore], 1000);
}

TEST_F(Codec, ALargeHostKeepsToZstdUnderALowCap) {
  EXPECT_LT(send({.cores = 1, .cap = 0.25})[kCore], 100);
  EXPECT_EQ(send({.cores = 1, .cap = 0.25, .all_cores = 32})[kCore], 1000);
}

TEST_F(Codec, AHostThatSendsLittleKeepsToZstd) {
  EXPECT_EQ(send({.cores = 0.1, .cap = 5})[kCore], 1000);
}

}  // namespace
}  // namespace gangway::transfer
