#include "agent/survey.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "agent/compression_trials.h"
#include "move/downtime_budget.h"
#include "move/pause_forecast.h"

namespace gangway::agent {
namespace {

proto::GuestSurvey sample(guest::LocalGuest& local_guest, uint64_t one_in) {
  proto::GuestSurvey found;
  const uint64_t circle =
      local_guest.isolated_tenant().empty() ? 0 : page::hash_text(local_guest.isolated_tenant());
  absl::flat_hash_set<uint32_t> samples;
  uint64_t hashed = 0;
  uint64_t unhashed = 0;
  for (PageNumber page = 0; page < local_guest.pages(); ++page) {
    const page::Digest& digest = local_guest.table().digest(page);
    if (digest.is_zero()) {
      unhashed += local_guest.is_stale(page);
      continue;
    }
    ++hashed;
    const uint64_t value = load<uint64_t>(digest.bytes.data()) ^ circle;
    if ((value & (one_in - 1)) == 0) samples.insert(value >> 32);
  }
  // Samples of only a part would make the guest look smaller than it is.
  if (unhashed < local_guest.pages() / 4)
    found.mutable_samples()->Add(samples.begin(), samples.end());
  found.set_guest(local_guest.name());
  found.set_nonzero_pages(hashed + unhashed);
  return found;
}

// It reads none of the guest's memory unless the pause would have to.
Task<> forecast_pause(guest::LocalGuest& local_guest, bool verify_full, move::FullReads& full_reads,
                      Time hurry_from, proto::GuestSurvey& found) {
  if (local_guest.is_leaving()) co_return;
  const Semaphore::Permit permit = co_await local_guest.lock();
  guest::MemoryVerifier verifier(local_guest,
                                 verify_full ? guest::Doubt("--verify full") : std::nullopt);
  co_await verifier.inspect(Priority::kNormal);
  move::PauseForecast forecast;
  if (verifier.doubt()) {
    forecast = co_await move::PauseForecast::make(local_guest, verifier, full_reads, hurry_from);
  }
  found.set_pause_us(to_microseconds(forecast.shortest));
  found.set_min_pause_us(to_microseconds(forecast.min_limit));
  found.set_suggested_pause_us(
      to_microseconds(move::DowntimeBudget::suggest_limit(forecast.shortest)));
  found.set_reads_all_because(verifier.doubt().value_or(""));
}

}  // namespace

Task<proto::SurveyReply> survey(std::vector<std::shared_ptr<guest::LocalGuest>> local_guests,
                                proto::Survey request, move::FullReads& full_reads) {
  const absl::flat_hash_set<std::string> asked(request.guests().begin(), request.guests().end());
  const absl::flat_hash_set<uint32_t> wanted(request.wanted().begin(), request.wanted().end());
  proto::SurveyReply reply;
  std::vector<std::pair<guest::LocalGuest*, proto::GuestSurvey>> described;
  TaskGroup guests;
  for (const auto& local_guest : local_guests) {
    const bool describe = asked.contains(local_guest->name());
    if (local_guest->is_leaving() || (!describe && wanted.empty())) continue;
    guests.start([&, local_guest, describe]() -> Task<> {
      const Semaphore::Permit permit = co_await local_guest->lock();
      proto::GuestSurvey found = co_await compute().run(
          [&] { return sample(*local_guest, std::max(request.one_in(), 1U)); });
      // A guest whose process has gone must not hide the others.
      const auto sample_compression = [&] {
        found.set_compressed_share(quick_compressed_share(local_guest->memory()));
      };
      found.set_compressed_share(local_guest->compression.share);
      if (describe && found.compressed_share() == 0)
        co_await try_await(compute().run(sample_compression));
      for (const uint32_t value : found.samples()) {
        if (wanted.contains(value)) reply.add_held(value);
      }
      found.set_dirty_bytes_per_second(local_guest->dirty_bytes_per_second());
      found.set_similarity_saving(local_guest->compression.similarity_saving);
      if (describe) described.emplace_back(local_guest.get(), std::move(found));
    });
  }
  co_await guests.join();
  // A forecast may time a read, which the work above would slow down.
  const Time hurry_from = now() + 500ms;  // a drain waits only a second for its survey
  for (auto& [local_guest, found] : described) {
    co_await try_await(
        forecast_pause(*local_guest, request.verify_full(), full_reads, hurry_from, found));
    *reply.add_guests() = std::move(found);
  }
  co_return reply;
}

}  // namespace gangway::agent
