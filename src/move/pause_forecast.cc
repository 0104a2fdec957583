#include "move/pause_forecast.h"

namespace gangway::move {
namespace {

constexpr Duration kFastestHandover = 2ms;  // three round trips and a transaction

}  // namespace

Task<Duration> PauseForecast::find_shortest(guest::LocalGuest& guest,
                                            guest::MemoryVerifier& verifier) {
  co_await verifier.inspect(Priority::kNormal);
  if (!verifier.doubt()) co_return kFastestHandover;
  co_return (co_await make(guest, verifier)).shortest;
}

Task<PauseForecast> PauseForecast::make(guest::LocalGuest& guest, guest::MemoryVerifier& verifier) {
  constexpr Duration kMissRemembered = 1min;  // longer than a drain asks before it refuses a guest
  co_await verifier.inspect(Priority::kNormal);
  PauseForecast forecast{co_await guest.measure_read_bytes_per_second()};
  forecast.shortest = kFastestHandover;
  if (verifier.doubt())
    forecast.shortest += forecast.time_to_read(co_await guest.count_pages_in_use());
  // The sample knows nothing of what else keeps this host's cores and memory busy.
  if (const auto& [limit, at] = guest.missed_limit;
      verifier.doubt() && limit > 0s && now() < at + kMissRemembered) {
    forecast.shortest = std::max(forecast.shortest, limit + kFastestHandover);
  }
  co_return forecast;
}

}  // namespace gangway::move
