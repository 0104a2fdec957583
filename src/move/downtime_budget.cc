#include "move/downtime_budget.h"

#include <algorithm>

namespace gangway::move {
namespace {

// Shares of the limit.
constexpr double kMargin = 0.04;  // for resuming the guest
constexpr double kMinHandover = 1.0 / 12;
constexpr double kMaxHandover = 1.0 / 3;

// Work in a pause has taken up to this many times as long as predicted, on hosts that were busy.
constexpr double kPredictionError = 2.5;
// Most reads of all memory were no longer than this many times their forecast
// (journal/full-read.md).
constexpr double kReadingError = 1.3;
constexpr double kTrustAfterLatePages = 2.0 / 3;

Duration scaled(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

// A guest whose quiet stop took most of the limit must still be able to move.
Duration DowntimeBudget::available() const {
  return limit_ - scaled(limit_, kMargin) - std::min(quiet_stops_, limit_ / 2);
}

Duration DowntimeBudget::handover_reserve() const {
  return std::clamp(handover_, scaled(limit_, kMinHandover), scaled(limit_, kMaxHandover));
}

bool DowntimeBudget::handover_fits() const { return handover_ <= handover_reserve(); }

Duration DowntimeBudget::final_allowance() const {
  const Duration all = available() - handover_reserve();
  return scaled(std::max(all - devices_, all / 4), trust_ / kPredictionError);
}

Time DowntimeBudget::cancel_at(Time paused_at) const {
  return abort_at(paused_at) -
         std::min(handover_reserve() + starting_, scaled(limit_, kMaxHandover));
}

Time DowntimeBudget::abort_at(Time paused_at) const { return paused_at + available(); }

void DowntimeBudget::after_cancellation(bool pages_were_late) {
  quiet_stops_ = {};
  if (pages_were_late) trust_ *= kTrustAfterLatePages;
}

Duration DowntimeBudget::min_limit_for(Duration reading) {
  return scaled(reading, kReadingError / (1 - kMargin - kMinHandover));
}

Duration DowntimeBudget::suggest_limit(Duration predicted) {
  using Tenths = std::chrono::duration<int64_t, std::deci>;
  return std::chrono::ceil<Tenths>(scaled(predicted, kPredictionError));
}

}  // namespace gangway::move
