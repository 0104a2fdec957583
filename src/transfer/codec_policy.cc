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
// Above this, zstd takes three cores at the two ends, and holds each page up for longer than all
// other steps together.
constexpr double kFastBytesPerSecond = 600e6;
// Below this, zstd could fill the whole cap with a quarter of this host's cores. Then something
// else has taken them, and to free so few would gain less than the bytes cost.
constexpr double kMinCapPerCore = 25e6;
constexpr Duration kLongQueue = 20ms;  // half of what a SendWindow keeps before a full path
constexpr Duration kPeriod = 100ms;
constexpr Duration kStartUp = 500ms;  // until a move has its lanes and its window
constexpr double kMaxShortage = 2.5 * kPagesPerCodec;

}  // namespace

page::Effort CodecPolicy::choose() const {
  if (shortage_ < kPagesPerCodec) return page::Effort::kCore;
  return shortage_ < 2 * kPagesPerCodec ? page::Effort::kQuick : page::Effort::kLeast;
}

void CodecPolicy::expect_bulk(double cap_bytes_per_second, Time now) {
  if (cap_bytes_per_second < 2 * kFastBytesPerSecond || now < period_began_ + kStartUp) return;
  shortage_ = kMaxShortage;
  period_began_ = now;
  presumed_fast_until_ = now + kStartUp;
}

void CodecPolicy::on_reply(const Reply& reply) {
  measure_speed(reply);
  const bool has_waited =
      reply.lacks_cores && reply.took - reply.worked > kWakingTime + reply.worked / 4;
  // A host near that speed would otherwise go back to zstd whenever it falters.
  const bool is_fast =
      reply.now < presumed_fast_until_ ||
      bytes_per_second_ > kFastBytesPerSecond / (choose() == page::Effort::kCore ? 1 : 2);
  const bool cores_matter = reply.cap_per_core > kMinCapPerCore &&
                            (is_fast || (has_waited && bytes_per_second_ > kMinBytesPerSecond));
  const bool bytes_wait = reply.queue_delay >= kLongQueue || (reply.is_congested && !has_waited);
  const double step = cores_matter && !bytes_wait
                          ? std::min(reply.idle_share / kWantedIdleShare - 1, kMaxStep)
                          : (reply.lacks_cores || is_fast ? -1 : -kMaxStep);
  // The idle share follows only after a while, so a faster host must not take its steps faster.
  const double pages = reply.pages / std::max(1.0, bytes_per_second_ / kFastBytesPerSecond);
  shortage_ = std::clamp(shortage_ + step * pages, 0.0, kMaxShortage);
}

void CodecPolicy::measure_speed(const Reply& reply) {
  pages_in_period_ += reply.pages;
  if (const Duration period = reply.now - period_began_; period >= kPeriod) {
    bytes_per_second_ = std::exchange(pages_in_period_, 0) * kPageSize / to_seconds(period);
    period_began_ = reply.now;
  }
}

}  // namespace gangway::transfer
