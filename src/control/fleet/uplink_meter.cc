#include "control/fleet/uplink_meter.h"

#include <algorithm>
#include <utility>

namespace gangway::control {

void UplinkMeter::note(const proto::RackReport& report, uint64_t cap, Time now) {
  const Totals counted{now, report.bytes_out(), report.bytes_in(), report.idle_us()};
  Totals last = std::exchange(counted_, counted);
  if (std::exchange(term_, report.term()) != report.term()) {
    last = history_.empty() ? counted : Totals();
  }
  const auto seconds_for = [&](uint64_t bytes) { return cap == 0 ? 0 : 8.0 * bytes / cap; };
  Totals sum = history_.empty() ? Totals() : history_.back();
  sum.at = now;
  sum.out += counted.out - last.out;
  sum.in += counted.in - last.in;
  sum.idle_us += counted.idle_us - last.idle_us;
  sum.out_seconds += seconds_for(counted.out - last.out);
  sum.in_seconds += seconds_for(counted.in - last.in);
  history_.push_back(sum);
  while (history_.size() > 2 && history_[1].at <= now - 1s) history_.pop_front();
}

void UplinkMeter::add_totals(api::Uplink& uplink) const {
  if (history_.empty()) return;
  uplink.set_bytes_out(history_.back().out);
  uplink.set_bytes_in(history_.back().in);
  uplink.set_idle_seconds(history_.back().idle_us / 1e6);
}

void UplinkMeter::add_rates(api::Uplink& uplink) const {
  if (history_.empty()) return;
  const Totals& first = history_.front();
  const Totals& last = history_.back();
  const double seconds = to_seconds(last.at - first.at);
  if (seconds <= 0) return;
  // A leader may report any counter, and the rate must fit an integer.
  const auto rate = [&](uint64_t bytes) { return std::min(8.0 * bytes / seconds, 1e18); };
  uplink.set_out_bits_per_second(rate(last.out - first.out));
  uplink.set_in_bits_per_second(rate(last.in - first.in));
  uplink.set_share_of_cap(
      std::max(last.out_seconds - first.out_seconds, last.in_seconds - first.in_seconds) / seconds);
}

}  // namespace gangway::control
