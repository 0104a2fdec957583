#include "control/plan/fast_writers.h"

#include <fmt/format.h>

#include <algorithm>

namespace gangway::control {

constexpr double kWindowSeconds = 5;  // over which a slowdown is measured

std::string why_too_fast(const proto::GuestSurvey& guest, const WriterLimits& limits) {
  const double packed =
      limits.compress ? guest.compressed_share() * (1 - guest.similarity_saving()) : 1;
  const double cap = limits.cap / 8.0;
  const double writes = guest.dirty_bytes_per_second() * guest.changed_share() * packed;
  const double hot_seconds = guest.hot_pages() * kPageSize * packed / cap;
  const bool outruns_its_move = writes * (1 - limits.max_slowdown) > cap;
  // Its hot pages could also be sent in its pause, or under one brief and hard throttle.
  const bool has_much =
      hot_seconds > to_seconds(limits.max_pause) + kWindowSeconds * limits.max_slowdown;
  if (!outruns_its_move || !has_much) return "";
  return fmt::format(
      "it writes {}/s, which a cap of {} cannot catch up with under a --max-slowdown of {:g}%; "
      "raise that or the cap, or allow a longer --max-pause",
      format_bytes(guest.dirty_bytes_per_second()), format_bit_rate(limits.cap),
      100 * limits.max_slowdown);
}

}  // namespace gangway::control
