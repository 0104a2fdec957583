#include "move/pause_forecast.h"

#include "move/downtime_budget.h"

namespace gangway::move {
namespace {

constexpr Duration kFastestHandover = 2ms;  // three round trips and a transaction
constexpr PauseForecast kShortPause{.shortest = kFastestHandover, .min_limit = kFastestHandover};

// The sample for a full read must keep every core busy for some milliseconds. For a short pause a
// rough rate is enough.
constexpr size_t kPagesForFullRead = 512 * kMiB / kPageSize;
constexpr size_t kPagesForShortPause = 16 * kMiB / kPageSize;
constexpr Duration kMaxWaitForTurn = 1s;  // the coordinator is waiting
constexpr Duration kSlowReadRemembered =
    1min;  // longer than a drain asks before it refuses a guest

}  // namespace

Task<PauseForecast> PauseForecast::make(guest::LocalGuest& guest, guest::MemoryVerifier& verifier,
                                        ReadTurn& read_turn) {
  co_await verifier.inspect(Priority::kNormal);
  PauseForecast forecast = kShortPause;
  ReadTurn::Held turn;
  for (const Time end = now() + kMaxWaitForTurn; verifier.doubt() && now() < end;) {
    if ((turn = read_turn.try_take())) break;
    co_await sleep(10ms);
  }
  forecast.read_bytes_per_second = co_await guest.measure_read_bytes_per_second(
      verifier.doubt() ? kPagesForFullRead : kPagesForShortPause);
  if (!verifier.doubt()) co_return forecast;

  // The sample knows nothing of the destination, which reads at the same time.
  const bool was_slow = now() < guest.slow_read.at + kSlowReadRemembered;
  const auto slow = was_slow ? guest.slow_read : guest::LocalGuest::SlowRead();
  const Duration reading =
      std::max(forecast.time_to_read(co_await guest.count_pages_in_use()), slow.took);
  forecast.shortest += reading;
  forecast.min_limit += std::max(DowntimeBudget::min_limit_for(reading), slow.limit);
  co_return forecast;
}

Task<PauseForecast> forecast_pause_only(guest::LocalGuest& guest, guest::MemoryVerifier& verifier,
                                        ReadTurn& read_turn) {
  co_await verifier.inspect(Priority::kNormal);
  if (!verifier.doubt()) co_return kShortPause;
  co_return co_await PauseForecast::make(guest, verifier, read_turn);
}

}  // namespace gangway::move
