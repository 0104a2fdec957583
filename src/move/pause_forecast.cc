#include "move/pause_forecast.h"

#include "base/starvation.h"
#include "move/downtime_budget.h"

namespace gangway::move {
namespace {

// The sample for a full read must keep every core busy for some milliseconds. For a short pause a
// rough rate is enough.
constexpr size_t kPagesForFullRead = 512 * kMiB / kPageSize;
constexpr size_t kPagesForShortPause = 16 * kMiB / kPageSize;
constexpr size_t kMeasurements = 3;  // one alone has been off by three times
// What a sample cannot show; journal/full-read.md has the measurements. The tracking of a move
// splits huge pages, which are then slower to read. And a pause has its messages and its handover
// too.
constexpr double kCostOfSplitPages = 1.25;
constexpr Duration kRestOfPause = 40ms;
constexpr Duration kMaxWaitForTurn = 1s;
// To save, hash and load a device state, apart from the network (journal/device-state.md).
constexpr double kDeviceBytesPerSecond = 100e6;

// It reads as a pause does: alone on the host, if it can.
Task<double> measure_full_read(guest::LocalGuest& guest, FullReads& full_reads, Time hurry_from) {
  const Time deadline = std::min(now() + kMaxWaitForTurn, hurry_from);
  FullReads::Turn turn;
  while (!(turn = full_reads.try_take_turn()) && now() < deadline) co_await sleep(10ms);
  const CoresReserved cores;
  std::vector<double> rates;
  do {
    rates.push_back(co_await guest.measure_read_bytes_per_second(kPagesForFullRead));
  } while (rates.size() < kMeasurements && now() < hurry_from);
  std::ranges::sort(rates);
  co_return rates[rates.size() / 2] / kCostOfSplitPages;
}

}  // namespace

Task<PauseForecast> PauseForecast::make(guest::LocalGuest& guest, guest::MemoryVerifier& verifier,
                                        FullReads& full_reads, Time hurry_from) {
  co_await verifier.inspect(Priority::kNormal);
  PauseForecast forecast;
  if (!verifier.doubt()) {
    forecast.read_bytes_per_second =
        co_await guest.measure_read_bytes_per_second(kPagesForShortPause);
    co_return forecast;
  }
  forecast.read_bytes_per_second = co_await measure_full_read(guest, full_reads, hurry_from);

  // The sample knows nothing of the destination, which reads at the same time.
  const FullReads::Slow slow = full_reads.last_slow(guest.instance());
  const Duration reading =
      std::max(forecast.time_to_read(co_await guest.count_pages_in_use()), slow.took);
  forecast.shortest = reading + kRestOfPause;
  forecast.min_limit += std::max(DowntimeBudget::min_limit_for(reading), slow.limit);
  co_return forecast;
}

Task<> PauseForecast::add_devices(guest::LocalGuest& guest, double cap_bytes_per_second) {
  const auto state =
      co_await blocking().run([&] { return guest.vmm().departure().estimate_large_state(); });
  device_bytes = state.bytes;
  devices = from_seconds(state.bytes / kDeviceBytesPerSecond);
  if (cap_bytes_per_second > 0)
    devices += from_seconds(state.compressed_bytes / cap_bytes_per_second);
  if (state.bytes == 0) co_return;
  shortest = std::max(shortest, kRestOfPause) + devices;
  min_limit = std::max(min_limit, kRestOfPause) + devices;
}

// A pause has two rounds of the disks.
Task<> PauseForecast::add_disks(guest::LocalGuest& guest) {
  tables = co_await blocking().run([&] { return guest.vmm().departure().time_round_of_tables(); });
  shortest += 2 * tables;
  min_limit += 2 * tables;
}

Error PauseForecast::refusal(Duration limit, const guest::Doubt& doubt) const {
  std::string cause = doubt ? ", since all its memory must be read (" + *doubt + ")" : "";
  if (device_bytes > 0)
    cause += fmt::format(", with {} of its displays' pixels", format_bytes(device_bytes));
  if (tables > 0s) cause += ", with the tables of its large qcow2 image";
  return {
      Error::kFailed,
      "its pause would take at least {}{}, too long for a limit of {}; --max-pause {}ms would do",
      format_duration(shortest),
      cause,
      format_duration(limit),
      DowntimeBudget::suggest_limit(shortest) / 1ms};
}

}  // namespace gangway::move
