#include "rack/report_clock.h"

#include <algorithm>

namespace gangway::rack {
namespace {

// So short that the clocks drift apart by under a quarter of a millisecond.
constexpr Duration kRemembered = 500ms;
constexpr int32_t kRoundingMs = 2;
constexpr int32_t kMostMs = 50;  // bounds the error if the sender's clock has stood still

uint32_t milliseconds_of(Time time) { return time.time_since_epoch() / 1ms; }

}  // namespace

void ReportClock::stamp(proto::ReleaseGrant& report, Time now) {
  report.set_sent_at_ms(milliseconds_of(now));
}

void ReportClock::backdate(proto::ReleaseGrant& report, Time now) {
  if (report.sent_at_ms() == 0) return;
  const uint32_t transit = milliseconds_of(now) - report.sent_at_ms();
  const auto longer_than = [&](uint32_t other) { return static_cast<int32_t>(transit - other); };
  while (!quickest_.empty() && quickest_.front().first < now - kRemembered) quickest_.pop_front();
  while (!quickest_.empty() && longer_than(quickest_.back().second) <= 0) quickest_.pop_back();
  quickest_.emplace_back(now, transit);
  const int32_t waited = std::min(longer_than(quickest_.front().second), kMostMs) - kRoundingMs;
  if (waited <= 0) return;
  report.add_earlier()->set_bytes(report.delivered());  // whatever the other parts leave
  for (proto::ReleaseGrant::Part& part : *report.mutable_earlier())
    part.set_ms_ago(part.ms_ago() + waited);
}

}  // namespace gangway::rack
