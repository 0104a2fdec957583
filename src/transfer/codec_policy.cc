#include "transfer/codec_policy.h"

#include <algorithm>
#include <utility>

namespace gangway::transfer {
namespace {

// journal/codecs.md has the measurements.
constexpr double kPagesPerCodec = 8192;    // a step to the next takes some tens of replies
constexpr double kWantedIdleShare = 0.05;  // a full uplink shows up to 3%
constexpr double kMaxStep = 4;             // towards a cheaper codec, against 1 for each step back
constexpr Duration kWakingTime = 200us;    // of a thread, on a host with free cores
// Below this, zstd takes under a third of a core, so a cheaper codec would only cost bytes.
constexpr double kMinBytesPerSecond = 100e6;
// Below this, zstd could fill the whole cap with a quarter of this host's cores. Then something
// else has taken them, and to free so few would gain less than the bytes cost.
constexpr double kMinCapPerCore = 25e6;
constexpr Duration kLongQueue = 20ms;  // half of what a SendWindow keeps before a full path
constexpr Duration kPeriod = 100ms;

}  // namespace

page::Effort CodecPolicy::choose() const {
  if (shortage_ < kPagesPerCodec) return page::Effort::kCore;
  return shortage_ < 2 * kPagesPerCodec ? page::Effort::kQuick : page::Effort::kLeast;
}

void CodecPolicy::on_reply(const Reply& reply) {
  const bool has_waited =
      reply.lacks_cores && reply.took - reply.worked > kWakingTime + reply.worked / 4;
  const double step = sends_much(reply) && reply.cap_per_core > kMinCapPerCore && has_waited &&
                              reply.queue_delay < kLongQueue
                          ? std::min(reply.idle_share / kWantedIdleShare - 1, kMaxStep)
                          : (reply.lacks_cores ? -1 : -kMaxStep);
  shortage_ = std::clamp(shortage_ + step * reply.pages, 0.0, 2.5 * kPagesPerCodec);
}

bool CodecPolicy::sends_much(const Reply& reply) {
  pages_in_period_ += reply.pages;
  if (const Duration period = reply.now - period_began_; period >= kPeriod) {
    sends_much_ =
        std::exchange(pages_in_period_, 0) * kPageSize > kMinBytesPerSecond * to_seconds(period);
    period_began_ = reply.now;
  }
  return sends_much_;
}

}  // namespace gangway::transfer
